// The file is one of bbolt's: B+trees of pages, in the machine's byte order. Its bucket "key" maps each
// revision, in order, to a protobuf message with a key and a value.
#include "service/etcd/database_file.h"

#include <endian.h>
#include <unistd.h>

#include <functional>
#include <protozero/pbf_reader.hpp>
#include <stdexcept>
#include <vector>

namespace pagepool {
namespace {

struct PageHeader {
  enum Kind : uint16_t { kBranch = 1, kLeaf = 2 };
  uint64_t id;
  uint16_t kind;
  uint16_t count;
  uint32_t overflow;
};

/// Their offsets count from the element itself.
struct BranchElement {
  uint32_t offset;
  uint32_t key_size;
  uint64_t child;
};

struct LeafElement {
  uint32_t flags;
  uint32_t offset;
  uint32_t key_size;
  uint32_t value_size;
};

struct Bucket {
  uint64_t root;  ///< Zero if its one page follows.
  uint64_t sequence;
};

/// Each of the first two pages has one, and commits write them in turn.
struct Meta {
  uint32_t magic;
  uint32_t version;
  uint32_t page_size;
  uint32_t flags;
  Bucket buckets;
  uint64_t free_list;
  uint64_t pages;
  uint64_t transaction;
  uint64_t checksum;
};

std::string_view part_of(std::string_view bytes, uint64_t offset, uint64_t size) {
  if (bytes.substr(offset).size() < size) throw std::out_of_range("past the end");
  return bytes.substr(offset, size);
}

template <typename T>
T read_as(std::string_view bytes, uint64_t offset = 0) {
  T value;
  part_of(bytes, offset, sizeof value).copy(reinterpret_cast<char*>(&value), sizeof value);
  return value;
}

std::optional<Meta> meta_at(std::string_view file, uint64_t offset) {
  const std::string_view bytes = part_of(file, offset + sizeof(PageHeader), sizeof(Meta));
  uint64_t fnv1a = 0xcbf29ce484222325;
  for (const char byte : bytes.substr(0, offsetof(Meta, checksum)))
    fnv1a = (fnv1a ^ static_cast<uint8_t>(byte)) * 0x100000001b3;
  const auto meta = read_as<Meta>(bytes);
  return meta.checksum == fnv1a && meta.page_size > 0 ? std::optional(meta) : std::nullopt;
}

Meta latest_meta(std::string_view file) {
  const auto first = meta_at(file, 0);
  const auto second = meta_at(file, first ? first->page_size : sysconf(_SC_PAGESIZE));
  if (first && (!second || first->transaction >= second->transaction)) return *first;
  if (!second) throw std::out_of_range("no sound meta page");
  return *second;
}

/// The first key follows the last element.
template <typename Element>
void check_count(const PageHeader& header, std::string_view elements) {
  if (header.count > 0 && read_as<Element>(elements).offset != header.count * sizeof(Element))
    throw std::out_of_range("a wrong count");
}

/// Throws std::out_of_range at anything malformed.
class Trees {
 public:
  using Visit = std::function<void(std::string_view key, std::string_view value)>;

  explicit Trees(std::string_view file) : file_(file), meta_(latest_meta(file)) {}

  void for_each_in(std::string_view name, const Visit& visit) {
    bool is_found = false;
    walk(page(meta_.buckets.root), [&](std::string_view key, std::string_view value) {
      if (key != name) return;
      is_found = true;
      const uint64_t root = read_as<Bucket>(value).root;
      walk(root != 0 ? page(root) : value.substr(sizeof(Bucket)), visit);
    });
    if (!is_found) throw std::out_of_range("no such bucket");
  }

 private:
  std::string_view page(uint64_t id) {
    const std::string_view bytes = file_.substr(id * meta_.page_size);
    // A flipped link can close a loop, or lead to one page by many ways.
    if (read_as<PageHeader>(bytes).id != id || ++visited_ > file_.size() / meta_.page_size)
      throw std::out_of_range("a wrong link");
    return bytes;
  }

  void walk(std::string_view root, const Visit& visit) {
    for (std::vector<std::string_view> ahead{root}; !ahead.empty();) {
      const std::string_view bytes = ahead.back();
      ahead.pop_back();
      const auto header = read_as<PageHeader>(bytes);
      const std::string_view elements = bytes.substr(sizeof header);
      if (header.kind == PageHeader::kBranch) {
        check_count<BranchElement>(header, elements);
        for (size_t place = header.count; place-- > 0;)
          ahead.push_back(page(read_as<BranchElement>(elements, place * sizeof(BranchElement)).child));
        continue;
      }
      if (header.kind != PageHeader::kLeaf) throw std::out_of_range("not a tree's page");
      check_count<LeafElement>(header, elements);
      for (size_t at = 0; at < header.count * sizeof(LeafElement); at += sizeof(LeafElement)) {
        const auto leaf = read_as<LeafElement>(elements, at);
        visit(part_of(elements, at + leaf.offset, leaf.key_size),
              part_of(elements, at + leaf.offset + leaf.key_size, leaf.value_size));
      }
    }
  }

  std::string_view file_;
  Meta meta_;
  uint64_t visited_ = 0;
};

void apply_revision(DatabaseKeys& keys, std::string_view revision, std::string_view message) {
  constexpr size_t kRevisionBytes = 17;  // A deletion's has one more.
  constexpr auto kBytes = protozero::pbf_wire_type::length_delimited;
  std::string_view key;
  std::string_view value;
  for (protozero::pbf_reader fields(message.data(), message.size()); fields.next();) {
    if (fields.wire_type() != kBytes || (fields.tag() != 1 && fields.tag() != 5)) {
      fields.skip();
      continue;
    }
    std::string_view& field = fields.tag() == 1 ? key : value;
    const auto view = fields.get_view();
    field = {view.data(), view.size()};
  }
  if (revision.size() == kRevisionBytes + 1 && revision.back() == 't') {
    keys.erase(key);
  } else {
    keys[key] = value;
  }
}

}  // namespace

std::optional<DatabaseKeys> keys_in_database(std::string_view file) try {
  DatabaseKeys keys;
  Trees(file).for_each_in("key", std::bind_front(apply_revision, std::ref(keys)));
  return keys;
} catch (const std::out_of_range&) {
  return std::nullopt;
} catch (const protozero::exception&) {
  return std::nullopt;
}

std::string_view database_in_request(std::string_view body) {
  if (body.size() < sizeof(uint64_t)) return {};
  const std::string_view rest = body.substr(sizeof(uint64_t));
  return rest.substr(std::min<uint64_t>(be64toh(read_as<uint64_t>(body)), rest.size()));
}

}  // namespace pagepool
