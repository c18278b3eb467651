#pragma once

#include <vector>

#include "protocol/machine.h"
#include "protocol/settings.h"
#include "protocol/view_part.h"

namespace pagepool {

/// A shard's connection to whichever directory leads.
class DirectoryLink {
 public:
  DirectoryLink(Network& network, const Settings& settings, std::vector<Address> directories)
      : network_(network), settings_(settings), directories_(std::move(directories)) {}

  /// Gives up on a silent directory, and dials the next when it is time. True if it did: the caller sends
  /// Join.
  [[nodiscard]] bool redial_if_due(Instant now);
  void on_view(const View& view, Instant now);
  void on_part(Instant now);
  /// Closes the link, and tries the next directory soon.
  void drop(Instant now);

  /// Lost if no directory has taken this shard in. Whoever needs an answer sends again after a complete View.
  template <typename Message>
  void send(const Message& message) {
    if (joined_) network_.send(link_, message);
  }

  [[nodiscard]] LinkId link() const { return link_; }
  [[nodiscard]] bool joined() const { return joined_; }
  /// As in the last View that had one.
  [[nodiscard]] Instant beat() const { return beat_; }
  [[nodiscard]] Instant due() const { return due_; }
  /// What each Report is to say of the server, whichever member sends it.
  [[nodiscard]] Stopping stopping() const { return stopping_; }
  void set_stopping(Stopping stopping) { stopping_ = stopping; }

 private:
  void on_heard(Instant now);

  Network& network_;
  const Settings& settings_;
  std::vector<Address> directories_;
  size_t current_ = 0;
  size_t failures_ = 0;
  LinkId link_ = kNoLink;
  bool joined_ = false;
  Stopping stopping_{};
  Instant beat_{};
  Instant due_{};
};

}  // namespace pagepool
