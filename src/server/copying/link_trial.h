#pragma once

#include <deque>
#include <vector>

#include "protocol/echo.h"
#include "server/links/partners.h"

namespace pagepool {

/// Lets the budget find the capacity of a new server's link before any access uses it, by giving it echoes
/// to pace as if they were copies. They go to several servers, so that only this one's link fills.
class LinkTrial {
 public:
  LinkTrial(NodeContext& context, Partners& partners) : context_(context), partners_(partners) {}
  ~LinkTrial();
  LinkTrial(const LinkTrial&) = delete;
  LinkTrial& operator=(const LinkTrial&) = delete;

  /// Another server's echo.
  void reflect(LinkId link, const Echo& echo, Bytes payload);
  void on_return(const Echo& echo, Bytes payload);
  void on_heartbeat();
  void on_turn();

  [[nodiscard]] bool is_active() const { return !mirrors_.empty(); }

 private:
  struct Outstanding {
    uint64_t number = 0;
    uint32_t pages = 0;
    Instant expires{};
  };

  void choose_mirrors();
  void send(LinkId link, const Echo& echo, Bytes payload);
  void expire_until(Instant time);

  NodeContext& context_;
  Partners& partners_;
  std::vector<NodeId> mirrors_;
  std::deque<Outstanding> outstanding_;
  CopyBudget::Booking booking_;
  uint64_t sent_ = 0;
  bool over_ = false;
};

}  // namespace pagepool
