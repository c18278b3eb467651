// clean_graph READS RANK RANKS ROUNDS prints one task's share of the unitigs of the 31-mers that occur twice
// or more, after so many rounds of clipping tips. It leaves out circles. If it dies, run it again.
#include <absl/strings/numbers.h>

#include <bit>
#include <iostream>
#include <optional>
#include <pagepool/hash_table.hpp>

#include "assembler/fingerprint.h"
#include "assembler/kmer.h"
#include "assembler/sequences.h"

namespace {

using namespace pagepool::assembler;
using pagepool::Field;
using pagepool::HashTable;

constexpr unsigned kK = 30;  // The keys are 30-mers, so the 31-mers are the edges between them.
constexpr size_t kLongestTip = 92;

/// An edge is numbered by the base that it adds, and from 4 on the key's other strand.
struct Node {
  std::array<uint8_t, 8> seen{};
  uint8_t count = 0;
  uint8_t tips = 0;
  uint8_t cut = 0;  ///< The tips of earlier rounds.
};

/// A bit for each base that can follow. A 30-mer that is its own other strand has each edge twice.
unsigned exits(Strand at, const Node& node) {
  unsigned bits = 0;
  for (unsigned base = 0; base < 4; ++base) {
    const unsigned seen = (at.forward <= at.reverse ? node.seen[base] : 0) +
                          (at.forward >= at.reverse ? node.seen[4 + base] : 0);
    bits |= (seen >= 2 ? 1U : 0U) << base;
  }
  return bits &
         ~((at.forward <= at.reverse ? node.cut : 0U) | (at.forward >= at.reverse ? node.cut >> 4U : 0U));
}

bool is_inner(Strand at, const Node& node) {
  return at.forward != at.reverse && std::has_single_bit(exits(at, node)) &&
         std::has_single_bit(exits(at.flipped(), node));
}

/// Some keys, each with what one sequence shows of it.
struct Sightings {
  void add(std::string_view bases) {
    for (size_t start = 0, end = 0; start < bases.size(); start = end + 1) {
      end = std::min(bases.find(kGap, start), bases.size());
      std::optional<Strand> last;
      for_each_kmer(bases.substr(start, end - start), kK, [&](Strand at) {
        if (last) note(*last, at.forward & 3U);
        keys.push_back(at.canonical());
        nodes.push_back({.count = static_cast<uint8_t>(at.forward == at.reverse ? 2 : 1)});
        if (last) note(at.flipped(), last->reverse & 3U);
        last = at;
      });
    }
  }
  void note(Strand from, uint64_t base) {
    const uint64_t edge = base + (from.forward <= from.reverse ? 0 : 4);
    ++nodes.back().seen[edge];
    nodes.back().tips |= 1U << edge;
  }

  std::vector<uint64_t> keys;
  std::vector<Node> nodes;
};

/// Walks all the unitigs that start at the nodes of this share, or only the tips, and steps them together.
std::vector<std::string> walk(const HashTable& table, const auto& for_each_node, bool only_tips) {
  std::vector<std::pair<Strand, std::string>> walks;
  for_each_node([&](Strand key, const Node& node) {
    for (const Strand at : {key, key.flipped()}) {
      const unsigned bits =
          (only_tips ? exits(at.flipped(), node) == 0 : !is_inner(at, node)) ? exits(at, node) : 0;
      for (unsigned base = 0; base < 4; ++base)
        if ((bits >> base & 1U) != 0) walks.emplace_back(at.followed_by(base, kK), spell(at.forward, kK));
      if (key.forward == key.reverse) break;
    }
  });
  std::vector<std::string> unitigs;
  for (Sightings next; !walks.empty(); next.keys.clear()) {
    for (const auto& [at, bases] : walks) next.keys.push_back(at.canonical());
    next.nodes.resize(walks.size());
    table.look_up_stored(next.keys, next.nodes);
    for (auto node = next.nodes.begin(); auto& [at, bases] : std::exchange(walks, {})) {
      bases += kBases[at.forward & 3U];
      if (!is_inner(at, *node)) {
        unitigs.push_back(std::move(bases));
      } else if (!only_tips || bases.size() < kLongestTip) {
        walks.emplace_back(at.followed_by(std::countr_zero(exits(at, *node)), kK), std::move(bases));
      }
      ++node;
    }
  }
  return unitigs;
}

}  // namespace

int main(int argc, char** argv) try {
  uint32_t rank = 0;
  uint32_t ranks = 0;
  uint32_t rounds = 0;
  if (argc != 5 || !absl::SimpleAtoi(argv[2], &rank) || !absl::SimpleAtoi(argv[3], &ranks) ||
      !absl::SimpleAtoi(argv[4], &rounds) || rank >= ranks)
    throw std::invalid_argument("give READS RANK RANKS ROUNDS, with a RANK from 0 that is below RANKS");
  Fingerprint all;
  std::vector<std::string> reads;
  for_each_sequence({argv[1]}, [&, number = uint64_t{0}](std::string_view bases) mutable {
    all.add(bases);
    if (number++ % ranks == rank) reads.emplace_back(bases);
  });
  using enum Field::Type;
  using enum Field::Rule;
  const auto table = HashTable::create_with_fields(
      "graph", fmt::format("the graph of {}, after {} rounds", all.text(), rounds),
      {.value_size = sizeof(Node), .writers = ranks},
      {{"seen", u8, add, 8}, {"count", u8, add}, {"tips", u8, bit_or}, {"cut", u8, bit_or}});
  HashTable::Writer writer = table.writer(rank);
  const auto for_each_node = [&](const auto& visit) {
    const auto visit_all = [&](const HashTable::Entries& some) {
      for (size_t i = 0; i < some.size; ++i)
        visit(Strand::of(static_cast<const Kmer*>(some.keys)[i], kK),
              static_cast<const Node*>(some.values)[i]);
    };
    table.scan_stored(visit_all, rank + 1, ranks);
  };
  // No stage reads the fields that it writes, so a task that is run again sees what it saw the first time.
  auto stage = [&, step = uint64_t{0}](const auto& work) mutable {
    writer.barrier(++step);
    if (Sightings edits; writer.position() < reads.size() + step) work(edits, reads.size() + step);
  };

  for (Sightings edits; writer.position() < reads.size(); edits.keys.clear(), edits.nodes.clear()) {
    edits.add(reads[writer.position()]);
    writer.update(edits.keys, edits.nodes, writer.position() + 1, {"seen", "count"});
  }
  stage([&](Sightings& /*edits*/, uint64_t position) {
    if (rank == 0) writer.retain({"count", 2}, position);
  });
  for (uint32_t round = 0; round < rounds; ++round) {
    stage([&](Sightings& edits, uint64_t position) {
      for (const std::string& tip : walk(table, for_each_node, true)) edits.add(tip);
      writer.update(edits.keys, edits.nodes, position, {"tips"});
    });
    stage([&](Sightings& edits, uint64_t position) {
      for_each_node([&](Strand key, const Node& node) {
        if (node.tips == 0) return;
        edits.keys.push_back(key.forward);
        edits.nodes.push_back({.cut = node.tips});
      });
      writer.update(edits.keys, edits.nodes, position, {"cut"});
    });
  }
  writer.finish();
  stage([](Sightings& /*edits*/, uint64_t /*position*/) {});
  table.seal();

  for (const std::string& unitig : walk(table, for_each_node, false)) {
    std::string other(unitig.rbegin(), unitig.rend());
    for (char& base : other) base = kBases[3 - kBases.find(base)];
    if (unitig <= other) std::cout << unitig << '\n';  // Each is walked from both ends.
  }
  if (!std::cout.flush()) throw std::runtime_error("cannot write the unitigs");
} catch (const std::exception& error) {
  std::cerr << "clean_graph: " << error.what() << '\n';
  return 1;
}
