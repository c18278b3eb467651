#include "graph.h"

#include <algorithm>
#include <numeric>

namespace pagepool::assembler {
namespace {

/// A branch that is this many times weaker than its sibling is a sequencing error, not a fork.
constexpr uint64_t kErrorRatio = 4;

}  // namespace

void Graph::add_search(Strand from) {
  Search& search = searches_.emplace_back(Search{.home = Home::of(from.followed_by(0, job_.k), job_)});
  for (uint64_t base = 0; base < kBases.size(); ++base)
    search.wanted[base] = from.followed_by(base, job_.k).canonical();
}

/// Reads one line for each search in a batch, and again for those that must go on to the next line.
void Graph::run_searches() {
  lines_.resize(searches_.size());
  reads_.clear();
  for (size_t i = 0; i < searches_.size(); ++i) {
    const Home home = searches_[i].home;
    reads_.push_back(Request::read_range(table_.region(), job_.first_table_page() + home.bucket,
                                         Bucket::offset_of(home.line),
                                         std::as_writable_bytes(std::span(&lines_[i], 1))));
    reads_.back().user = &searches_[i];
  }
  const auto is_done = [this](const Request& read) {
    if (!read.ok()) return false;
    Search& search = *static_cast<Search*>(read.user);
    const Line& line = lines_[&search - searches_.data()];
    for (uint32_t at = 0; at < line.size; ++at) {
      for (size_t base = 0; base < kBases.size(); ++base) {
        if (line.kmers[at] == search.wanted[base]) search.counts[base] = line.counts[at];
      }
    }
    return !line.is_full();
  };
  for (uint32_t further = 0; !reads_.empty();) {
    table_.run(reads_);
    // After a lapse of the lease they all stay where they are, so that they stay in step.
    if (!std::ranges::all_of(reads_, &Request::ok)) continue;
    std::erase_if(reads_, is_done);
    if (++further == Bucket::kLines) break;
    for (Request& read : reads_)
      read.offset =
          Bucket::offset_of((static_cast<Search*>(read.user)->home.line + further) % Bucket::kLines);
  }
}

/// The one base that follows, unless there is none or the path forks.
std::optional<uint64_t> Graph::only_base(const Search& search) const {
  uint64_t best = 0;
  uint64_t highest = 0;
  uint64_t second = 0;
  for (uint64_t base = 0; base < kBases.size(); ++base) {
    const uint64_t count = search.counts[base] >= min_count_ ? search.counts[base] : 0;
    if (count > highest) best = base;
    second = std::max(second, std::min(highest, count));
    highest = std::max(highest, count);
  }
  if (highest == 0 || second * kErrorRatio > highest) return std::nullopt;
  return best;
}

std::vector<std::optional<Strand>> Graph::steps(std::span<const Strand> from) {
  searches_.clear();
  for (const Strand strand : from) {
    add_search(strand);
    add_search(strand.followed_by(0, job_.k).flipped());  // The way back is the same whichever base follows.
  }
  run_searches();

  std::vector<std::optional<Strand>> next(from.size());
  for (size_t i = 0; i < from.size(); ++i) {
    const std::optional<uint64_t> base = only_base(searches_[2 * i]);
    if (!base || only_base(searches_[2 * i + 1]) != (from[i].reverse & 3U)) continue;
    const Strand after = from[i].followed_by(*base, job_.k);
    // A hairpin leads to the same k-mer's other strand, and a run of one base to the same strand.
    if (after.canonical() != from[i].canonical()) next[i] = after;
  }
  return next;
}

std::vector<std::string> Graph::walks(std::span<const Strand> starts) {
  std::vector<std::string> bases;
  for (const Strand start : starts) bases.push_back(spell(start.forward, job_.k));
  std::vector<Strand> reached(starts.begin(), starts.end());
  std::vector<size_t> walking(starts.size());
  std::iota(walking.begin(), walking.end(), 0);
  while (!reached.empty()) {
    const std::vector<std::optional<Strand>> next = steps(reached);
    reached.clear();
    for (size_t i = 0; i < next.size(); ++i) {
      const size_t walk = walking[i];
      if (!next[i] || next[i]->forward == starts[walk].forward) continue;
      bases[walk].push_back(kBases[next[i]->forward & 3U]);
      walking[reached.size()] = walk;
      reached.push_back(*next[i]);
    }
  }
  return bases;
}

}  // namespace pagepool::assembler
