#include "bench/chooser.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "base/mix.h"
#include "bench/clock.h"

namespace pagepool::bench {
namespace {

uint64_t golden_step(uint64_t pages) {
  auto step = static_cast<uint64_t>(static_cast<double>(pages) / std::numbers::phi);
  while (std::gcd(step, pages) != 1) ++step;
  return step;
}

}  // namespace

Chooser::Chooser(const LoadOptions& options, uint32_t stream)
    : options_(options),
      random_(mix_bits(options.seed) + stream),
      step_(golden_step(options.pages)),
      least_area_(area_to(1.5) - 1),
      most_area_(area_to(static_cast<double>(options.pages) + 0.5)) {}

uint64_t Chooser::page(Duration elapsed) {
  const uint64_t pages = options_.pages;
  if (options_.distribution == Distribution::kZipf) return zipf_rank() * step_ % pages;
  if (options_.distribution == Distribution::kUniform || fraction() >= options_.hot_accesses)
    return below(pages);
  const uint64_t period = elapsed / options_.hot_period;
  const auto width = static_cast<uint64_t>(options_.hot_pages * static_cast<double>(pages));
  return ((period + 1) * step_ + below(std::max<uint64_t>(width, 1))) % pages;
}

Operation Chooser::operation() {
  if (fraction() < options_.reads) return Operation::read;
  const double kind = fraction();
  if (kind < options_.write_ifs) return Operation::write_if;
  return kind < options_.write_ifs + options_.adds ? Operation::fetch_add : Operation::write;
}

Duration Chooser::gap(double rate) { return from_seconds(-std::log1p(-fraction()) / rate); }

/// Hörmann and Derflinger's rejection-inversion, which is exact and needs no table.
uint64_t Chooser::zipf_rank() {
  while (true) {
    const double area = std::lerp(least_area_, most_area_, fraction());
    const double rank = std::clamp(std::round(rank_at(area)), 1.0, static_cast<double>(options_.pages));
    if (area >= area_to(rank + 0.5) - std::pow(rank, -options_.zipf_exponent))
      return static_cast<uint64_t>(rank);
  }
}

/// The integral of x^-exponent from 1.
double Chooser::area_to(double rank) const {
  const double power = 1 - options_.zipf_exponent;
  return power == 0 ? std::log(rank) : std::expm1(power * std::log(rank)) / power;
}

double Chooser::rank_at(double area) const {
  const double power = 1 - options_.zipf_exponent;
  return std::exp(power == 0 ? area : std::log1p(power * area) / power);
}

}  // namespace pagepool::bench
