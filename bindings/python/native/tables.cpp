#include "tables.h"

#include <pybind11/stl.h>

#include "buffer.h"
#include "copies.h"
#include "pagepool/hash_table.hpp"
#include "without_gil.h"

namespace pagepool::python {
namespace {

namespace py = pybind11;
using Writer = HashTable::Writer;
/// A name, a type, a rule and a count.
using FieldTuple = std::tuple<std::string, uint8_t, uint8_t, uint32_t>;
/// A double alone would round large integers.
using Bound = std::variant<int64_t, uint64_t, double>;

/// The program's client, or else what one of the table's own needs: the pool's file, a timeout and, for a
/// copy, its ancestry.
using Way = std::variant<std::tuple<std::string, int64_t, std::optional<AncestryTuple>>, Client*>;

Holder<HashTable> hold(HashTable table) { return Holder<HashTable>(new HashTable(std::move(table))); }

Options options_for(const Way& way) {
  const auto& [config, timeout_us, ancestry] = std::get<0>(way);
  return {
      .config = config, .timeout = std::chrono::microseconds(timeout_us), .context = context_for(ancestry)};
}

Holder<HashTable> create_table(const Way& way, const std::string& name, const std::string& input,
                               const TableShape& shape, const std::optional<std::vector<FieldTuple>>& given) {
  const auto* client = std::get_if<Client*>(&way);
  if (!given) {
    return hold(client != nullptr ? HashTable::create(**client, name, input, shape)
                                  : HashTable::create(name, input, shape, options_for(way)));
  }
  std::vector<Field> fields;
  for (const auto& [field, type, rule, count] : *given)
    fields.push_back({field, Field::Type{type}, Field::Rule{rule}, count});
  return hold(client != nullptr
                  ? HashTable::create_with_fields(**client, name, input, shape, fields)
                  : HashTable::create_with_fields(name, input, shape, fields, options_for(way)));
}

std::vector<FieldTuple> fields_of(const HashTable& table) {
  std::vector<FieldTuple> all;
  for (const auto& [name, type, rule, count] : table.fields())
    all.emplace_back(name, static_cast<uint8_t>(type), static_cast<uint8_t>(rule), count);
  return all;
}

Holder<HashTable> open_table(const Way& way, const std::string& name, const std::string& input) {
  const auto* client = std::get_if<Client*>(&way);
  return hold(client != nullptr ? HashTable::open(**client, name, input)
                                : HashTable::open(name, input, options_for(way)));
}

Holder<HashTable> open_any_table(const Way& way, const std::string& name) {
  const auto* client = std::get_if<Client*>(&way);
  return hold(client != nullptr ? HashTable::open_any(**client, name)
                                : HashTable::open_any(name, options_for(way)));
}

Holder<HashTable> adopt(const HashTable& table, const std::string& input, uint32_t writers) {
  return hold(table.adopt(input, writers));
}

template <auto kLookUp>
void look_up(const HashTable& table, py::handle keys, py::handle values, py::handle found) {
  const Buffer from(keys, Use::kSource);
  const Buffer into(values, Use::kTarget);
  const Buffer flags(found, Use::kTarget);
  const Waiting waiting;
  (table.*kLookUp)(from.bytes(), into.bytes(),
                   {reinterpret_cast<bool*>(flags.bytes().data()), flags.bytes().size()});
}

/// Memory that NumPy takes over without a copy. It grows by realloc(), which moves no large block.
class Column {
 public:
  void append(const void* bytes, size_t size) {
    if (size == 0) return;
    void* larger = std::realloc(bytes_.get(), size_ + size);
    if (larger == nullptr) throw std::bad_alloc();
    std::ignore = bytes_.release();
    bytes_.reset(static_cast<uint8_t*>(larger));
    std::memcpy(bytes_.get() + std::exchange(size_, size_ + size), bytes, size);
  }
  py::buffer_info lend() { return {bytes_.get(), static_cast<py::ssize_t>(size_)}; }

 private:
  std::unique_ptr<uint8_t, void (*)(void*)> bytes_{static_cast<uint8_t*>(std::malloc(1)), std::free};
  size_t size_ = 0;
};

template <auto kScan>
std::pair<Column, Column> scan(const HashTable& table, uint32_t part, uint32_t parts) {
  std::pair<Column, Column> all;
  const auto keep = [&, shape = table.shape()](const HashTable::Entries& entries) {
    all.first.append(entries.keys, entries.size * shape.key_size);
    all.second.append(entries.values, entries.size * shape.value_size);
  };
  (table.*kScan)(keep, part, parts);
  return all;
}

/// A writer that refuses a second call during the first, whether of another thread or of a signal's handler.
class GuardedWriter {
 public:
  explicit GuardedWriter(Writer writer) : writer_(std::move(writer)) {}

  uint64_t position() { return idle().position(); }
  bool is_finished() { return idle().is_finished(); }
  template <void (Writer::*kCall)()>
  void store() {
    wait_for([](Writer& writer) { (writer.*kCall)(); });
  }
  void add_ones(py::handle keys, uint64_t position) {
    const Buffer from(keys, Use::kSource);
    wait_for([&](Writer& writer) { writer.add(from.bytes(), position); });
  }
  template <void (Writer::*kCall)(KeyItems, Items<const std::byte>, uint64_t)>
  void give_pairs(py::handle keys, py::handle values, uint64_t position) {
    const Buffer first(keys, Use::kSource);
    const Buffer second(values, Use::kSource);
    wait_for([&](Writer& writer) { (writer.*kCall)(first.bytes(), second.bytes(), position); });
  }
  void update(py::handle keys, py::handle values, uint64_t position, const std::vector<std::string>& only) {
    const Buffer first(keys, Use::kSource);
    const Buffer second(values, Use::kSource);
    wait_for([&](Writer& writer) { writer.update(first.bytes(), second.bytes(), position, only); });
  }
  void erase(py::handle keys, uint64_t position) {
    const Buffer from(keys, Use::kSource);
    wait_for([&](Writer& writer) { writer.erase(from.bytes(), position); });
  }
  void retain(const std::string& field, Bound at_least, Bound at_most, uint64_t position) {
    const auto widen = [](auto bound) { return static_cast<long double>(bound); };
    wait_for([&](Writer& writer) {
      writer.retain({field, std::visit(widen, at_least), std::visit(widen, at_most)}, position);
    });
  }
  void barrier(uint64_t step, int64_t timeout_us) {
    wait_for([&](Writer& writer) { writer.barrier(step, std::chrono::microseconds(timeout_us)); });
  }

 private:
  Writer& idle() {
    if (is_busy_)
      throw Error(Status::invalid, "the writer is in another call: give each thread a writer of its own");
    return writer_;
  }
  template <typename Call>
  void wait_for(const Call& call) {
    Writer& writer = idle();
    is_busy_ = true;
    const std::unique_ptr<bool, void (*)(bool*)> turn(&is_busy_, [](bool* is_busy) { *is_busy = false; });
    const Waiting waiting;
    call(writer);
  }

  Writer writer_;
  bool is_busy_ = false;  ///< The GIL guards it.
};

Holder<GuardedWriter> take_writer(const HashTable& table, uint32_t number) {
  // If a signal's handler has raised, the writer is freed with the GIL held again, as a Holder must be.
  Holder<GuardedWriter> writer;
  {
    const Waiting waiting;
    writer.reset(new GuardedWriter(table.writer(number)));
  }
  return writer;
}

}  // namespace

void declare_tables(py::module_& module) {
  const py::call_guard<Waiting> waits;
  const py::keep_alive<0, 1> keeps_client;
  py::class_<TableShape>(module, "TableShape")
      .def(py::init<uint32_t, uint32_t, bool, uint32_t, uint32_t, uint64_t>())
      .def_readonly("key_size", &TableShape::key_size)
      .def_readonly("value_size", &TableShape::value_size)
      .def_readonly("writers", &TableShape::writers);

  py::class_<Column>(module, "Column", py::buffer_protocol()).def_buffer(&Column::lend);

  py::class_<GuardedWriter, Holder<GuardedWriter>>(module, "Writer")
      .def("position", &GuardedWriter::position)
      .def("add_ones", &GuardedWriter::add_ones)
      .def("add", &GuardedWriter::give_pairs<&Writer::add>)
      .def("insert", &GuardedWriter::give_pairs<&Writer::insert>)
      .def("update", &GuardedWriter::update)
      .def("erase", &GuardedWriter::erase)
      .def("retain", &GuardedWriter::retain)
      .def("barrier", &GuardedWriter::barrier)
      .def("flush", &GuardedWriter::store<&Writer::flush>)
      .def("finish", &GuardedWriter::store<&Writer::finish>)
      .def("is_finished", &GuardedWriter::is_finished);

  py::class_<HashTable, Holder<HashTable>>(module, "HashTable")
      .def_static("create", &create_table, waits, keeps_client)
      .def_static("open", &open_table, waits, keeps_client)
      .def_static("open_any", &open_any_table, waits, keeps_client)
      .def("adopt", &adopt, waits, keeps_client)
      .def("ancestry", &ancestry_tuple_of<HashTable>)
      .def("region_id", &HashTable::region_id)
      .def("input", &HashTable::input)
      .def("shape", &HashTable::shape)
      .def("fields", &fields_of)
      .def("count_keys", &HashTable::count_keys, waits)
      .def("count_keys_stored", &HashTable::count_keys_stored, waits)
      .def("merge", &HashTable::merge, waits)
      .def("writer", &take_writer, keeps_client)
      .def("look_up", &look_up<&HashTable::look_up>)
      .def("look_up_stored", &look_up<&HashTable::look_up_stored>)
      .def("scan", &scan<&HashTable::scan>, waits)
      .def("scan_stored", &scan<&HashTable::scan_stored>, waits)
      .def("seal", &HashTable::seal, waits)
      .def("limit_cache", &HashTable::limit_cache, waits)
      .def("drop", &HashTable::drop, waits);
}

}  // namespace pagepool::python
