// Clients and an operator send a leading directory any messages that decode, while three shards behave.
#include "directory/directory.h"
#include "base/overloaded.h"
#include "directory/table/table.h"
#include "protocol/setting_entries.h"

#include <nlohmann/json.hpp>

#include "tests/fuzz/script.h"
#include "tests/support/memory_store.h"

namespace pagepool::fuzz {
namespace {

constexpr std::array kCommands{"status",    "locate",  "move",           "drain",        "cancel_drain",
                               "rebalance", "hosts",   "fence",          "declare_dead", "layout",
                               "restart",   "stop",    "events",         "top",          "settings",
                               "keys",      "upgrade", "declare_current"};
constexpr std::array kFields{"region",
                             "page",
                             "to",
                             "server",
                             "replacement",
                             "rate",
                             "batch",
                             "paused",
                             "dry_run",
                             "existing",
                             "enabled",
                             "now",
                             "host",
                             "abandon_timed_out",
                             "after",
                             "all",
                             "allow_same_zone",
                             "cancel",
                             "drain_cancels",
                             "from",
                             "job",
                             "level",
                             "lost",
                             "name",
                             "patience_ms",
                             "prints",
                             "process",
                             "retired_by",
                             "roll_call",
                             "servers",
                             "set",
                             "use_reserve",
                             "waiting",
                             "zone"};
constexpr std::array kNames{"r", "s0", "s1", "s2", "h"};

class Stage final : private Store {
 public:
  explicit Stage(Script& script) : script_(script) {
    while (!directory_.leads()) pass(50ms);
    for (uint16_t index = 0; LinkId & link : shards_) {
      const std::string name = fmt::format("s{}", index++);
      link = accept(Role::kServer);
      const ShardProfile profile{
          .server = name, .zone = name, .address = {name, 1}, .capacity_pages = 1 << 16};
      deliver(directory_, link, Join{profile, index}, now_);
      pass(1ms);
    }
    pass(1ms);
    deliver(directory_, accept(Role::kOperator), RegionCall{1, RegionVerb::kCreate, "r", 200}, now_);
    pass(1ms);
  }

  void step() {
    const uint8_t choice = script_.byte();
    LinkId& link = callers_.at(choice % callers_.size());
    const Role role = &link == &callers_.front() ? Role::kOperator : Role::kClient;
    if (link == kNoLink || !network_.is_open(link)) {
      link = accept(role);
      if (role == Role::kClient && choice % 16 != 15) deliver(directory_, link, Enrol{"h", raw(link)}, now_);
      pass(1us);
    }
    if (choice < 220 && network_.is_open(link)) {
      const Overloaded make_plausible{
          [this](AdminCall& call, Bytes /*page*/) { call = {command()}; },
          [this](RegionCall& call, Bytes /*page*/) {
            call.key = page_key(directory_.table().totals().newest_region, page_of(call.key));
          },
      };
      script_.send_any(directory_, link, now_, make_plausible);
    } else if (choice < 230 && network_.is_open(link)) {
      network_.close(link);
      directory_.on_close(link, CloseReason::kBroken, now_);
    }
    pass(choice < 230 ? 1us : script_.pause());
    POOL_CHECK(!directory_.halted(), "a caller has halted the directory: {}", *directory_.halted());
  }

 private:
  void commit(StoreRequestId id, StoreTransaction transaction) override {
    answer_ = store_.run(id, transaction);
  }
  void read(StoreRequestId id, StoreRead read) override { answer_ = store_.run(id, read); }

  LinkId accept(Role role) {
    const LinkId link = network_.accept();
    directory_.on_accept(link, role, now_);
    return link;
  }

  std::string command() {
    nlohmann::json call{{"command", kCommands.at(script_.byte() % kCommands.size())}};
    for (int left = script_.byte() % 5; left > 0; --left) {
      nlohmann::json& field = call[kFields.at(script_.byte() % kFields.size())];
      const uint8_t kind = script_.byte() % 10;
      if (kind < kNames.size()) field = kNames.at(kind);
      if (kind == 5) field = script_.number();
      if (kind == 6) field = script_.draw<int64_t>();
      if (kind == 7) field = script_.draw<bool>();
      if (kind == 8) field = {kNames.at(script_.byte() % kNames.size())};
      if (kind == 9) {
        const std::string setting(setting_entries()[script_.byte() % setting_entries().size()].name);
        field = {{setting, script_.number()}};
      }
    }
    return call.dump();
  }

  void pass(Duration span) {
    now_ += span;
    for (const LinkId link : shards_) {
      if (link == kNoLink || !network_.is_open(link) || network_.take<View>(link).empty()) continue;
      deliver(directory_, link, Report{}, now_);
    }
    for (directory_.on_turn(now_); answer_; directory_.on_turn(now_)) {
      const StoreAnswer answer = *std::exchange(answer_, std::nullopt);
      directory_.on_store(answer, now_);
    }
  }

  Script& script_;
  FakeNetwork network_;
  MemoryStore store_;
  std::optional<StoreAnswer> answer_;
  Directory directory_{network_, *this, {}, "d0", 1};
  std::array<LinkId, 3> shards_{};
  std::array<LinkId, 3> callers_{};
  Instant now_{1h};
};

}  // namespace
}  // namespace pagepool::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  return pagepool::fuzz::play<pagepool::fuzz::Stage>(data, size);
}
