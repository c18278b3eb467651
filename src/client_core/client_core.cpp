#include "client_core/client_core.h"

namespace pagepool {

ClientCore::ClientCore(Network& network, const Settings& settings, ClientProfile profile)
    : network_(network),
      connection_(network, settings, std::move(profile), *this),
      writes_(connection_.profile().nonce, connection_.profile().wall_clock),
      sealed_(connection_.routes(), connection_.settings(), connection_.profile()),
      accesses_(connection_.routes(), connection_.settings(), sealed_, writes_,
                connection_.profile().timeout) {}

void ClientCore::on_lease_ended(Instant now) {
  sealed_.follow_lease();
  accesses_.refuse_all(now);
}

// With its record gone, a write that was sent again could land twice.
void ClientCore::on_new_id() { writes_.abandon_doubts(); }

bool ClientCore::on_cache_message(const Frame& frame) {
  bool accepted = true;
  return (dispatch<Permit>(frame, [&](Permit& permit) { accepted = sealed_.on_permit(std::move(permit)); }) ||
          dispatch<Recall>(frame, [&](const Recall& recall) { sealed_.on_recall(recall); })) &&
         accepted;
}

Instant ClientCore::on_turn(Instant now) {
  const Instant begun = connection_.begin_turn(now);
  if (lease().state() == Lease::State::kRetired) return kNever;
  const Instant accesses = accesses_.on_turn(now);
  network_.send_packs();
  const Instant permit = sealed_.on_turn(now);
  return std::min({begun, accesses, permit, connection_.end_turn(in_flight() > 0, now)});
}

}  // namespace pagepool
