#include "calls.h"
#include "pagepool/hash_table.h"
#include "pagepool/hash_table.hpp"

// These stand for the checks that callers get.
#undef pagepool_table_look_up
#undef pagepool_table_look_up_stored
#undef pagepool_writer_add
#undef pagepool_writer_insert
#undef pagepool_writer_update
#undef pagepool_writer_erase

struct pagepool_table : pagepool::HashTable {};

struct pagepool_writer {
  pagepool::HashTable::Writer writer;
  pagepool::TableShape shape;
};

namespace {

using pagepool::c::guarded;
using pagepool::c::options_from;
using pagepool::c::required;

template <typename Byte, typename Void>
std::span<Byte> array_of(Void* items, size_t count, size_t size, const char* name) {
  if (count > SIZE_MAX / 64) throw pagepool::Error(pagepool::Status::invalid, "the count is too large");
  return {static_cast<Byte*>(count * size == 0 ? items : required(items, name)), count * size};
}

pagepool_status scan_by(decltype(&pagepool::HashTable::scan) scan, pagepool_table* table, uint32_t part,
                        uint32_t parts, pagepool_visitor visit, void* user) {
  return guarded([&] {
    required(visit, "visit");
    const auto pass_on = [&](const pagepool::HashTable::Entries& entries) {
      if (!visit(user, entries.keys, entries.values, entries.size))
        throw pagepool::Error(pagepool::Status::retry, "the program stopped the call");
    };
    std::invoke(scan, required(table, "table"), pass_on, part, parts);
  });
}

pagepool_status look_up_by(decltype(&pagepool::HashTable::look_up) look_up, pagepool_table* table,
                           const void* keys, size_t count, void* values, bool* found) {
  return guarded([&] {
    const pagepool::TableShape shape = required(table, "table")->shape();
    std::invoke(look_up, table, array_of<const std::byte>(keys, count, shape.key_size, "keys"),
                array_of<std::byte>(values, count, shape.value_size, "values"),
                std::span(found, found != nullptr ? count : 0));
  });
}

pagepool_status count_by(decltype(&pagepool::HashTable::count_keys) count_keys, pagepool_table* table,
                         uint32_t part, uint32_t parts, uint64_t* count) {
  return guarded([&] {
    required(count, "count");
    *count = std::invoke(count_keys, required(table, "table"), part, parts);
  });
}

pagepool::TableShape shape_from(const pagepool_table_shape* shape) {
  const auto [key_size, value_size, counts, writers, neighbour_bits, expected_keys] =
      *required(shape, "shape");
  return {key_size, value_size, counts, writers, neighbour_bits, expected_keys};
}

pagepool::Field field_from(const pagepool_field& field) {
  // A number that is too large must stay an unknown one.
  return {required(field.name, "a field's name"),
          static_cast<pagepool::Field::Type>(std::min(field.type, 255U)),
          static_cast<pagepool::Field::Rule>(std::min(field.rule, 255U)), field.count};
}

std::vector<pagepool::Field> fields_from(const pagepool_field* fields, size_t count) {
  std::vector<pagepool::Field> all;
  for (const pagepool_field& field : std::span(required(fields, "fields"), count))
    all.push_back(field_from(field));
  return all;
}

template <typename Open>
pagepool_status give_table(pagepool_table** table, const Open& open) {
  return guarded([&] {
    *required(table, "table") = nullptr;
    *table = new pagepool_table{open()};
  });
}

}  // namespace

pagepool_status pagepool_table_create_for(const char* name, const char* input,
                                          const pagepool_table_shape* shape, const pagepool_options* options,
                                          pagepool_table** table) {
  return give_table(table, [&] {
    return pagepool::HashTable::create(required(name, "name"), required(input, "input"), shape_from(shape),
                                       options_from(options));
  });
}

pagepool_status pagepool_table_create_with_fields(const char* name, const char* input,
                                                  const pagepool_table_shape* shape,
                                                  const pagepool_field* fields, size_t field_count,
                                                  const pagepool_options* options, pagepool_table** table) {
  return give_table(table, [&] {
    return pagepool::HashTable::create_with_fields(required(name, "name"), required(input, "input"),
                                                   shape_from(shape), fields_from(fields, field_count),
                                                   options_from(options));
  });
}

pagepool_status pagepool_table_open_for(const char* name, const char* input, const pagepool_options* options,
                                        pagepool_table** table) {
  return give_table(table, [&] {
    return pagepool::HashTable::open(required(name, "name"), required(input, "input"), options_from(options));
  });
}

pagepool_status pagepool_table_open_any(const char* name, const pagepool_options* options,
                                        pagepool_table** table) {
  return give_table(
      table, [&] { return pagepool::HashTable::open_any(required(name, "name"), options_from(options)); });
}

pagepool_status pagepool_create_table(pagepool_client* client, const char* name, const char* input,
                                      const pagepool_table_shape* shape, const pagepool_field* fields,
                                      size_t field_count, pagepool_table** table) {
  return give_table(table, [&] {
    required(client, "client");
    required(name, "name");
    required(input, "input");
    if (field_count == 0) return pagepool::HashTable::create(*client, name, input, shape_from(shape));
    return pagepool::HashTable::create_with_fields(*client, name, input, shape_from(shape),
                                                   fields_from(fields, field_count));
  });
}

pagepool_status pagepool_open_table(pagepool_client* client, const char* name, const char* input,
                                    pagepool_table** table) {
  return give_table(table, [&] {
    return pagepool::HashTable::open(*required(client, "client"), required(name, "name"),
                                     required(input, "input"));
  });
}

pagepool_status pagepool_open_any_table(pagepool_client* client, const char* name, pagepool_table** table) {
  return give_table(table, [&] {
    return pagepool::HashTable::open_any(*required(client, "client"), required(name, "name"));
  });
}

pagepool_status pagepool_table_adopt(pagepool_table* table, const char* input, uint32_t writers) {
  return guarded([&] { *table = {required(table, "table")->adopt(required(input, "input"), writers)}; });
}

void pagepool_table_close(pagepool_table* table) { delete table; }

pagepool_status pagepool_table_get_shape(pagepool_table* table, pagepool_table_shape* shape) {
  return guarded([&] {
    const auto [key_size, value_size, counts, writers, neighbour_bits, expected_keys] =
        required(table, "table")->shape();
    *required(shape, "shape") = {key_size, value_size, counts, writers, neighbour_bits, expected_keys};
  });
}

pagepool_status pagepool_table_get_field(pagepool_table* table, size_t number, pagepool_field* field) {
  return guarded([&] {
    const std::vector<pagepool::Field>& all = required(table, "table")->fields();
    if (number >= all.size())
      throw pagepool::Error(pagepool::Status::out_of_range,
                            fmt::format("the table has {} fields", all.size()));
    const auto& [name, type, rule, count] = all[number];
    *required(field, "field") = {name.c_str(), static_cast<uint32_t>(type), static_cast<uint32_t>(rule),
                                 count};
  });
}

pagepool_status pagepool_table_get_input(pagepool_table* table, const char** input) {
  // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): the header fills the name up with zeros.
  return guarded([&] { *required(input, "input") = required(table, "table")->input().data(); });
}

pagepool_status pagepool_table_look_up(pagepool_table* table, const void* keys, size_t count, void* values,
                                       bool* found) {
  return look_up_by(&pagepool::HashTable::look_up, table, keys, count, values, found);
}

pagepool_status pagepool_table_look_up_stored(pagepool_table* table, const void* keys, size_t count,
                                              void* values, bool* found) {
  return look_up_by(&pagepool::HashTable::look_up_stored, table, keys, count, values, found);
}

pagepool_status pagepool_table_scan(pagepool_table* table, uint32_t part, uint32_t parts,
                                    pagepool_visitor visit, void* user) {
  return scan_by(&pagepool::HashTable::scan, table, part, parts, visit, user);
}

pagepool_status pagepool_table_scan_stored(pagepool_table* table, uint32_t part, uint32_t parts,
                                           pagepool_visitor visit, void* user) {
  return scan_by(&pagepool::HashTable::scan_stored, table, part, parts, visit, user);
}

pagepool_status pagepool_table_count_keys(pagepool_table* table, uint32_t part, uint32_t parts,
                                          uint64_t* count) {
  return count_by(&pagepool::HashTable::count_keys, table, part, parts, count);
}

pagepool_status pagepool_table_count_keys_stored(pagepool_table* table, uint32_t part, uint32_t parts,
                                                 uint64_t* count) {
  return count_by(&pagepool::HashTable::count_keys_stored, table, part, parts, count);
}

pagepool_status pagepool_table_merge(pagepool_table* table) {
  return guarded([&] { required(table, "table")->merge(); });
}

pagepool_status pagepool_table_seal(pagepool_table* table) {
  return guarded([&] { required(table, "table")->seal(); });
}

pagepool_status pagepool_table_limit_cache(pagepool_table* table, size_t bytes) {
  return guarded([&] { required(table, "table")->limit_cache(bytes); });
}

pagepool_status pagepool_table_drop(pagepool_table* table) {
  return guarded([&] { required(table, "table")->drop(); });
}

pagepool_status pagepool_writer_take(pagepool_table* table, uint32_t number, pagepool_writer** writer) {
  return guarded([&] {
    *required(writer, "writer") = nullptr;
    *writer = new pagepool_writer{required(table, "table")->writer(number), table->shape()};
  });
}

pagepool_status pagepool_writer_get_position(pagepool_writer* writer, uint64_t* position) {
  return guarded([&] {
    required(position, "position");
    *position = required(writer, "writer")->writer.position();
  });
}

pagepool_status pagepool_writer_add(pagepool_writer* writer, const void* keys, const void* amounts,
                                    size_t count, uint64_t position) {
  return guarded([&] {
    const auto all =
        array_of<const std::byte>(keys, count, required(writer, "writer")->shape.key_size, "keys");
    if (amounts == nullptr) return writer->writer.add(all, position);
    writer->writer.add(all, array_of<const std::byte>(amounts, count, writer->shape.value_size, "amounts"),
                       position);
  });
}

pagepool_status pagepool_writer_insert(pagepool_writer* writer, const void* keys, const void* values,
                                       size_t count, uint64_t position) {
  return guarded([&] {
    const pagepool::TableShape& shape = required(writer, "writer")->shape;
    writer->writer.insert(array_of<const std::byte>(keys, count, shape.key_size, "keys"),
                          array_of<const std::byte>(values, count, shape.value_size, "values"), position);
  });
}

pagepool_status pagepool_writer_update(pagepool_writer* writer, const void* keys, const void* values,
                                       size_t count, uint64_t position, const char* const* only) {
  return guarded([&] {
    const pagepool::TableShape& shape = required(writer, "writer")->shape;
    std::vector<std::string> names;
    if (only != nullptr) required(*only, "the first of `only`");
    for (; only != nullptr && *only != nullptr; ++only) names.emplace_back(*only);
    writer->writer.update(array_of<const std::byte>(keys, count, shape.key_size, "keys"),
                          array_of<const std::byte>(values, count, shape.value_size, "values"), position,
                          names);
  });
}

pagepool_status pagepool_writer_erase(pagepool_writer* writer, const void* keys, size_t count,
                                      uint64_t position) {
  return guarded([&] {
    const pagepool::TableShape& shape = required(writer, "writer")->shape;
    writer->writer.erase(array_of<const std::byte>(keys, count, shape.key_size, "keys"), position);
  });
}

pagepool_status pagepool_writer_retain(pagepool_writer* writer, const char* field, long double at_least,
                                       long double at_most, uint64_t position) {
  return guarded([&] {
    required(writer, "writer")->writer.retain({field != nullptr ? field : "", at_least, at_most}, position);
  });
}

pagepool_status pagepool_writer_barrier(pagepool_writer* writer, uint64_t step, uint64_t timeout_us) {
  const std::chrono::microseconds timeout(std::min<uint64_t>(timeout_us, INT64_MAX));
  return guarded([&] { required(writer, "writer")->writer.barrier(step, timeout); });
}

pagepool_status pagepool_writer_flush(pagepool_writer* writer) {
  return guarded([&] { required(writer, "writer")->writer.flush(); });
}

pagepool_status pagepool_writer_finish(pagepool_writer* writer) {
  return guarded([&] { required(writer, "writer")->writer.finish(); });
}

pagepool_status pagepool_writer_is_finished(pagepool_writer* writer, bool* is_finished) {
  return guarded(
      [&] { *required(is_finished, "is_finished") = required(writer, "writer")->writer.is_finished(); });
}

pagepool_status pagepool_writer_close(pagepool_writer* writer) {
  const std::unique_ptr<pagepool_writer> owned(writer);
  return owned ? pagepool_writer_flush(writer) : pagepool_status{PAGEPOOL_OK};
}
