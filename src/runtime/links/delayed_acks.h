#pragma once

#include <boost/intrusive/list.hpp>

#include "runtime/system.h"

namespace pagepool {

/// Keeps TCP's acknowledgements riding on the next message, even on links that are seldom used.
///
/// Linux holds an acknowledgement for 40 ms. Once one has waited in vain, it acknowledges each message at
/// once with a packet of its own, ahead of the answer. Only a call after that moment undoes this. See
/// journal/packets-for-an-access.md.
class DelayedAcks {
 public:
  /// One for each link.
  struct Entry
      : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    int socket = -1;
    Instant heard{};
  };

  void on_received(Entry& entry, const Descriptor& socket, Instant now);
  /// Something has been sent on the link, or it ends.
  static void forget(Entry& entry) { entry.unlink(); }
  /// Needs no turn of its own: a loop that has none has no packets to save.
  void restore(Instant now);

 private:
  boost::intrusive::list<Entry, boost::intrusive::constant_time_size<false>> unanswered_;  ///< Oldest first.
};

}  // namespace pagepool
