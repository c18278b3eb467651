#pragma once

#include <absl/container/btree_set.h>

#include <vector>

#include "host/due_slots.h"
#include "host/outcomes.h"
#include "host/routes.h"
#include "host/sealed_reads.h"
#include "host/wait_histogram.h"
#include "host/write_order.h"
#include "protocol/agent_messages.h"
#include "protocol/scan.h"

namespace pagepool {

inline constexpr size_t kMostInFlight = size_t{1} << 20U;

/// The requests in flight: sends each to the right node, tries again, and ends it by its deadline.
class Accesses {
 public:
  struct Parts : Routes {
    const Settings& settings;
    WriteOrder& writes;
    WaitHistogram& waits;
    SealedReads& sealed;
  };

  Accesses(const Parts& parts, Duration default_timeout) : parts_(parts), default_timeout_(default_timeout) {}

  void submit(Request& request, uint64_t cookie, FailedPages* batch, Instant now);
  /// False if no honest node could have sent it.
  [[nodiscard]] bool on_answer(NodeLink& link, const Answer& answer, Bytes payload, Instant now);
  [[nodiscard]] bool on_bounced(NodeLink& link, const Bounced& bounced, Instant now);
  /// Links or mappings have changed: the next turns try again whatever waits or has lost its link.
  void reroute(Instant now);
  /// Ends every request with the lease's refusal. Writes in doubt can be resolved under the next lease.
  void refuse_all(Instant now);
  [[nodiscard]] Instant on_turn(Instant now);

  void take_completed(std::vector<Completed>& into) {
    into.clear();
    into.swap(completed_);
  }
  [[nodiscard]] size_t in_flight() const { return flights_.size() - free_.size(); }

 private:
  /// An access with less than this fraction of its time left is near its end.
  static constexpr int kLastAttemptFraction = 8;

  struct Flight {
    enum class State : uint8_t { kFree, kQueued, kPaused, kWaiting, kSent, kSuperseded };

    /// A superseded write is not: it only waits to be given the outcome of the one that stands for it.
    [[nodiscard]] bool is_live() const { return state != State::kFree && state != State::kSuperseded; }
    [[nodiscard]] bool writes() const { return is_write(request->operation); }
    [[nodiscard]] bool may_have_landed() const { return writes() && (doubt || state == State::kSent); }
    [[nodiscard]] Duration span() const { return deadline - submitted; }
    /// With less than half its time left, a call would only add to the work that a node does for nothing.
    [[nodiscard]] Instant halfway() const { return submitted + span() / 2; }
    [[nodiscard]] bool follows_failure() const {
      return batch != nullptr && state == State::kQueued && writes() && batch->contains(key);
    }

    Request* request = nullptr;
    uint64_t cookie = 0;
    FailedPages* batch = nullptr;
    PageKey key = 0;
    Instant submitted{};
    Instant deadline{};
    Instant due{};  ///< When its pause ends, and otherwise the deadline.
    // The latest attempt.
    uint64_t tag = 0;
    LinkId link{};
    Epoch epoch{};
    Instant sent{};

    NodeId waits_for{};       ///< While it is kWaiting, for room on that link.
    uint32_t superseded = 0;  ///< How many earlier writes it stands for.
    Slot earlier = kNoSlot;   ///< The last of those.
    uint32_t step_bytes = 0;  ///< What its step takes, with those of the writes that it stands for.
    uint32_t checksum = 0;
    uint32_t pauses = 0;
    State state = State::kFree;
    Status failure = Status::retry;  ///< What the deadline would end it with.
    bool rerun = false;
    bool doubt = false;  ///< An attempt before the latest went unanswered.
    bool verify = false;
    bool fills_cache = false;  ///< The latest attempt reads the whole page, whatever part the request wants.
  };

  /// What goes with every attempt at a write.
  struct Sending {
    Bytes payload;  ///< Valid until the next call to sending_of().
    uint64_t superseded = 0;
    uint32_t checksum = 0;
  };

  [[nodiscard]] uint64_t next_tag(Slot slot) { return ++attempts_ * kMostInFlight + slot; }
  [[nodiscard]] static Slot slot_of(uint64_t tag) { return static_cast<Slot>(tag % kMostInFlight); }

  [[nodiscard]] Status check(const Request& request) const;
  [[nodiscard]] Slot take_slot();
  void finish(Slot slot, Status status, Instant now);
  void release(Slot slot, Instant now);

  // accesses_outcomes.cpp
  [[nodiscard]] bool on_read(Slot slot, const Answer& answer, Bytes payload, Instant now);
  [[nodiscard]] bool on_written(Slot slot, const Answer& answer, Bytes payload, Instant now);
  void finish_with_outcomes(Slot slot, Instant now);
  /// Sets `outcomes_`. False if the answer cannot be this write's.
  [[nodiscard]] bool find_outcomes(Slot slot, const Answer& answer, Bytes payload);

  // accesses_routing.cpp
  void attempt(Slot slot, Instant now);
  void send(Slot slot, NodeLink& link, Epoch epoch, Instant now);
  void on_not_here(Slot slot, bool named, Instant now);

  // accesses_retries.cpp
  void pause(Slot slot, Instant now);
  void hold_back(Slot slot, Instant now);
  void wait_for_room(Slot slot, NodeId node);
  void wait_for_window(Slot slot, NodeId node, Instant now);
  void stop_waiting(Slot slot);
  /// False if it left some that have room for the next turn.
  [[nodiscard]] bool admit_waiting(Instant now);
  void time_out(Slot slot, Instant now);
  void sweep(Slot first, Instant now);

  // accesses_combining.cpp
  [[nodiscard]] static bool can_go_as_one(const Flight& earlier, const Flight& later);
  [[nodiscard]] Slot combine(Slot front);
  [[nodiscard]] Sending sending_of(Slot slot);
  [[nodiscard]] std::vector<Request*> sharing_doubt(const Flight& last) const;
  void finish_superseded(const Flight& last, Instant now);
  void finish_unsendable_rerun(Slot slot, Instant now);

  Parts parts_;
  Duration default_timeout_;
  std::vector<Flight> flights_;
  std::vector<Slot> free_;
  std::vector<Slot> unblocked_;  ///< Writes that have come to the front of their page's queue.
  std::vector<Completed> completed_;
  std::vector<std::byte> steps_ = std::vector<std::byte>(kMostStepBytes);
  std::vector<Outcome> outcomes_;  ///< Of the requests that the write which is being answered stands for.
  uint64_t attempts_ = 0;
  DueSlots due_;
  absl::btree_set<std::pair<NodeId, uint64_t>> waiting_;  ///< The node and the tag of each that is kWaiting.
};

}  // namespace pagepool
