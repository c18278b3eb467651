// clean_graph READS RANK RANKS ROUNDS prints one task's share of the unitigs of the 31-mers that occur twice
// or more, after so many rounds of clipping tips. It leaves out circles. If it dies, run it again.
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <bit>
#include <iostream>
#include <pagepool/hash_table.hpp>

#include "assembler/census.h"
#include "assembler/paths.h"
#include "assembler/share.h"
#include "assembler/table.h"

namespace {

using namespace pagepool::assembler;
using pagepool::Field;
using pagepool::HashTable;

// At first the keys are the 31-mers. Then they are 30-mers, and the 31-mers are the edges between them.
constexpr unsigned kK = 30;
constexpr uint64_t kIsEdge = uint64_t{1} << 63U;

/// An edge's bit is numbered by the base that it adds, and from 4 on the key's other strand.
struct Node {
  uint8_t count = 0;
  uint8_t edges = 0;
  std::array<uint8_t, 2> cut{};  ///< The tips so far. Each round reads one, and writes the other.

  /// A bit for each base that can follow.
  [[nodiscard]] unsigned exits(Strand at, uint32_t round) const {
    return (edges ^ cut[round % 2]) >> (at.forward <= at.reverse ? 0 : 4) & 15U;
  }
  [[nodiscard]] bool is_inner(Strand at, uint32_t round) const {
    return at.forward != at.reverse && std::has_single_bit(exits(at, round)) &&
           std::has_single_bit(exits(at.flipped(), round));
  }
};

struct Edits {
  void add(uint64_t key, Node node) { keys.push_back(key), nodes.push_back(node); }
  void add_edge(Strand edge) {
    for (const Strand way : {edge, edge.flipped()}) {
      const Strand from = Strand::of(way.forward >> 2U, kK);
      const auto bit = static_cast<uint8_t>((from.forward <= from.reverse ? 1U : 16U) << (way.forward & 3U));
      add(from.canonical(), {.edges = bit, .cut = {bit, bit}});
    }
  }

  std::vector<uint64_t> keys;
  std::vector<Node> nodes;
};

/// All the unitigs that start at the nodes of this share, or only the tips.
std::vector<std::string> walk(const HashTable& table, const auto& scan, uint32_t round, bool only_tips) {
  std::vector<Strand> seconds;
  std::string first_bases;
  scan([&](uint64_t key, Node node) {
    for (const Strand at : {Strand::of(key, kK), Strand::of(key, kK).flipped()}) {
      if (only_tips ? node.exits(at.flipped(), round) != 0 : node.is_inner(at, round)) continue;
      for (unsigned bits = node.exits(at, round); bits != 0; bits &= bits - 1) {
        seconds.push_back(at.followed_by(std::countr_zero(bits), kK));
        first_bases += kBases[at.forward >> (2 * kK - 2)];
      }
      if (at.forward == at.reverse) break;
    }
  });
  const size_t longest = only_tips ? longest_tip(kK + 1) : SIZE_MAX;
  std::vector<std::string> unitigs = walk_paths(seconds, kK, longest, [&](std::span<const Strand> from) {
    Edits found;
    for (const Strand at : from) found.add(at.canonical(), {});
    table.look_up_stored(found.keys, found.nodes);
    std::vector<std::optional<Strand>> next(from.size());
    for (size_t i = 0; i < from.size(); ++i) {
      if (const Node node = found.nodes[i]; node.is_inner(from[i], round))
        next[i] = from[i].followed_by(std::countr_zero(node.exits(from[i], round)), kK);
    }
    return next;
  });
  for (size_t i = 0; i < unitigs.size(); ++i) unitigs[i].insert(0, 1, first_bases[i]);
  std::erase_if(unitigs, [&](const std::string& bases) { return bases.size() > longest; });
  return unitigs;
}

}  // namespace

int main(int argc, char** argv) try {
  auto [rank, ranks, rounds] = std::array<uint32_t, 3>{};
  if (argc != 5 || !absl::SimpleAtoi(argv[2], &rank) || !absl::SimpleAtoi(argv[3], &ranks) ||
      !absl::SimpleAtoi(argv[4], &rounds) || rank >= ranks)
    throw std::invalid_argument("give READS RANK RANKS ROUNDS, with a RANK from 0 that is below RANKS");
  Census census(kK + 1);
  const Share share = Share::read({argv[1]}, rank, ranks, std::ref(census));
  const std::vector<std::string>& reads = share.reads;
  const uint64_t keys = census.distinct() * 5 / 4;  // For a while it has both nodes and solid 31-mers.
  using enum Field::Type;
  using enum Field::Rule;
  const auto table = HashTable::create_with_fields(
      "graph", fmt::format("the graph of {}, after {} rounds", share.input, rounds),
      {.value_size = sizeof(Node), .writers = ranks, .expected_keys = keys},
      {{"count", u8, add}, {"edges", u8, bit_or}, {"even", u8, bit_or}, {"odd", u8, bit_or}});
  HashTable::Writer writer = table.writer(rank);
  const auto scan = [&](const auto& visit) { table.scan_stored(each_entry<Node>(visit), rank + 1, ranks); };
  // No stage reads the field that it writes, so a task that is run again sees what it saw the first time.
  uint64_t step = 0;
  const auto is_due = [&] { return writer.barrier(++step), writer.position() < reads.size() + step; };
  const auto stage = [&](const std::string& field, const auto& gather) {
    if (!is_due()) return;
    Edits edits;
    gather(edits);
    writer.update(edits.keys, edits.nodes, reads.size() + step, {field});
  };

  for (Edits edits; writer.position() < reads.size(); edits.keys.clear()) {
    for_each_kmer(reads[writer.position()], kK + 1,
                  [&](Strand at) { edits.keys.push_back(at.canonical() | kIsEdge); });
    edits.nodes.resize(edits.keys.size(), {.count = 1});
    writer.update(edits.keys, edits.nodes, writer.position() + 1, {"count"});
  }
  if (is_due() && rank == 0) writer.retain({"count", 2}, reads.size() + step);
  stage("edges", [&](Edits& edits) {
    scan([&](uint64_t key, Node) {
      if (key >= kIsEdge) edits.add_edge(Strand::of(key - kIsEdge, kK + 1));
    });
  });
  if (is_due() && rank == 0) writer.retain({"edges", 1}, reads.size() + step);
  for (uint32_t round = 0; round < rounds; ++round) {
    stage(round % 2 == 0 ? "odd" : "even", [&](Edits& edits) {
      const auto scan_and_copy_cuts = [&](const auto& visit) {
        scan([&](uint64_t key, Node node) {
          if (const uint8_t cut = node.cut[round % 2]; cut != 0) edits.add(key, {.cut = {cut, cut}});
          visit(key, node);
        });
      };
      for (const std::string& tip : walk(table, scan_and_copy_cuts, round, true))
        for_each_kmer(tip, kK + 1, [&](Strand edge) { edits.add_edge(edge); });
    });
  }
  writer.finish();
  writer.barrier(++step);
  table.seal();
  for (const std::string& unitig : walk(table, scan, rounds, false))
    if (unitig <= reverse_complement(unitig)) std::cout << unitig << '\n';  // Each is walked from both ends.
  if (!std::cout.flush()) throw std::runtime_error("cannot write the unitigs");
} catch (const std::exception& error) {
  std::cerr << "clean_graph: " << error.what() << '\n';
  return 1;
}
