#include "protocol/probe_train.h"

#include <algorithm>

namespace pagepool {
namespace {

constexpr uint32_t kMostProbes = 64;

}  // namespace

void ProbeTrain::start(uint32_t probes) {
  left_ = std::clamp(probes, 1U, kMostProbes);
  echoed_ = false;
}

bool ProbeTrain::advance(Network& network, LinkId link) {
  if (under_way_ || is_over()) return false;
  under_way_ = true;
  const MutableBytes page = network.start(link, Probe{++number_}, kPageSize);
  std::ranges::fill(page, static_cast<std::byte>(number_));
  checksum_ = page_checksum(number_, page);
  return true;
}

ProbeTrain::Echo ProbeTrain::on_echo(const Probe& probe, Bytes payload) {
  if (!under_way_ || probe.number != number_ || page_checksum(number_, payload) != checksum_)
    return Echo::kWrong;
  under_way_ = false;
  --left_;
  return std::exchange(echoed_, true) ? Echo::kLater : Echo::kFirst;
}

bool echo_probe(Network& network, LinkId link, const Frame& frame) {
  return frame.payload.size() == kPageSize &&
         dispatch<Probe>(frame, [&](const Probe& probe) { network.send(link, probe, frame.payload); });
}

}  // namespace pagepool
