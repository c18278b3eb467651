#include "service/etcd/table_check.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "directory/log/reader.h"
#include "runtime/cache_files.h"
#include "service/etcd/database_file.h"
#include "service/etcd/log_end.h"
#include "service/etcd/members.h"

namespace pagepool {
namespace {

/// A running member finds keys by an index in its memory. So until it restarts, an entry whose key has
/// flipped still comes in its place.
bool has_flipped_log_key(const StoreKeys& keys, const StoreRead& read, const StoreAnswer& answer) {
  if (read.keys.end != keys.log_and_head(0).end) return false;
  return std::ranges::any_of(answer.found, [&](const KeyValue& stored) {
    if (stored.key == keys.head()) return false;
    const auto entry = decode_entry(stored.value);
    return !entry || stored.key != keys.log(entry->after.index);
  });
}

TableCheck load_table(PoolId pool, const std::function<std::optional<StoreAnswer>(const StoreRead&)>& read) {
  const auto table = std::make_shared<Table>();
  const StoreKeys keys(pool);
  LogReader reader(keys, *table);
  while (const auto answer = read(reader.next_read())) {
    const bool has_flipped_key = has_flipped_log_key(keys, reader.next_read(), *answer);
    const LogReader::Progress progress = reader.on_answer(*answer);
    if (reader.head().level > kLevels.newest || has_unknown_field(reader.stored_head().value_or("")))
      return {TableCheck::Outcome::kUnknown, "a later release wrote it: upgrade this program"};
    if (progress == LogReader::Progress::kStuck) return {TableCheck::Outcome::kDamaged, reader.problem()};
    if (has_flipped_key) return {TableCheck::Outcome::kDamaged, "a key of the directory's log is damaged"};
    const Head& head = reader.head();
    if (progress == LogReader::Progress::kCurrent)
      return {TableCheck::Outcome::kLoads, {}, head.position.term, head.commits, table};
  }
  return {TableCheck::Outcome::kUnknown, "it does not answer"};
}

/// A bit that flips in the key of the head's latest revision brings back the head before. That one loads, if
/// the commit changed nothing else.
bool has_stray_later_head(const DatabaseKeys& keys, std::string key) {
  const auto age_of = [&](std::string_view name) {
    const auto found = keys.find(name);
    const Head head = found != keys.end() ? decode_head(found->second).value_or(Head{}) : Head{};
    return std::pair(head.position.index, head.commits);
  };
  const auto own = age_of(key);
  for (char& byte : key) {
    const char sound = byte;
    for (unsigned bit = 0; bit < 8; ++bit) {
      byte = static_cast<char>(static_cast<uint8_t>(sound) ^ (1U << bit));
      if (age_of(key) > own) return true;
    }
    byte = sound;
  }
  return false;
}

TableCheck unreadable() { return {TableCheck::Outcome::kUnknown, "etcd's database cannot be read"}; }

/// No two heads are the same, so those that the database has already, or that failed, are passed over.
void catch_up(DatabaseKeys& keys, const std::string& head, std::span<const StoreTransaction> logged) {
  for (const StoreTransaction& transaction : logged) {
    const auto stored = keys.find(head);
    const bool holds = stored == keys.end() ? !transaction.expected : transaction.expected == stored->second;
    if (transaction.key != head || !holds) continue;
    for (const KeyValue& put : transaction.puts) keys[put.key] = put.value;
    for (const KeyRange& range : transaction.deletes) {
      if (range.first < range.end) keys.erase(keys.lower_bound(range.first), keys.lower_bound(range.end));
    }
  }
}

TableCheck check_database(std::string_view database, PoolId pool,
                          std::span<const StoreTransaction> logged = {}) {
  auto keys = keys_in_database(database);
  if (!keys) return {TableCheck::Outcome::kDamaged, "etcd's database is malformed"};
  const std::string head = StoreKeys(pool).head();
  const bool has_flipped_head = has_stray_later_head(*keys, head);
  catch_up(*keys, head, logged);
  TableCheck table = load_table(pool, [&](const StoreRead& read) {
    StoreAnswer answer{.outcome = StoreOutcome::kDone};
    auto next = keys->lower_bound(read.keys.first);
    const auto end = keys->lower_bound(read.keys.end);
    for (; next != end && answer.found.size() < read.limit; ++next)
      answer.found.push_back({std::string(next->first), std::string(next->second)});
    answer.more = next != end;
    return answer;
  });
  if (table.loads() && has_flipped_head)
    return {TableCheck::Outcome::kDamaged, "the key of the directory's latest commit is damaged"};
  return table;
}

}  // namespace

bool TableCheck::is_empty() const { return loads() && commits == 0 && table->position().index == 0; }

bool TableCheck::has_had_regions() const { return loads() && table->totals().newest_region != 0; }

bool TableCheck::has_all_of(const TableCheck& other) const {
  return loads() && other.loads() && table->extends(other.table->position()) &&
         (term != other.term || commits >= other.commits);
}

TableCheck check_table(EtcdGateway& member, PoolId pool, Reading reading) {
  return load_table(pool, [&](const StoreRead& read) -> std::optional<StoreAnswer> {
    nlohmann::json request = request_of(read);
    request["serializable"] = reading == Reading::kAlone;
    const auto reply = member.post("/v3/kv/range", request);
    if (!reply) return std::nullopt;
    return answer_from(*reply, StoreOutcome::kDone);
  });
}

// A bad sector would kill a process that had mapped the file.
TableCheck check_table_on_disk(const std::filesystem::path& data_dir, PoolId pool) try {
  const std::filesystem::path path = data_dir / "member/snap/db";
  if (!exists(path)) {
    if (!read_stored_log(data_dir).end.empty()) return unreadable();
    return {.outcome = TableCheck::Outcome::kLoads, .table = std::make_shared<Table>()};
  }
  std::string database(file_size(path), '\0');
  database.resize(read_fully(open_file(path, O_RDONLY), std::as_writable_bytes(std::span(database)), path));
  return database.empty() ? unreadable() : check_database(database, pool, logged_transactions(data_dir));
} catch (const std::runtime_error&) {
  return unreadable();
}

TableCheck check_table_in_request(const Descriptor& body, PoolId pool) {
  const MappedMemory mapped(size_of_file(body, "etcd's database"), PROT_READ, body.get());
  if (mapped.bytes().empty()) return unreadable();
  return check_database(
      database_in_request({reinterpret_cast<const char*>(mapped.bytes().data()), mapped.bytes().size()}),
      pool);
}

}  // namespace pagepool
