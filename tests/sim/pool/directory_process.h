#pragma once

#include "directory/directory.h"
#include "pool/etcd.h"
#include "pool/tape.h"

namespace pagepool::sim {

inline constexpr uint16_t kDirectoryPort = 7000;

/// One start of a directory.
class DirectoryProcess final : public Actor, private Store, private Machine {
 public:
  DirectoryProcess(Wire& wire, Computer& computer, Etcd& etcd, const Settings& settings,
                   Levels levels = kLevels, bool is_taped = false);

  [[nodiscard]] const Directory& directory() const { return directory_.value(); }
  [[nodiscard]] bool leads() const { return alive() && directory().leads(); }
  void cut_from_etcd(Time until) { reaches_etcd_ = std::max(reaches_etcd_, until); }
  /// The real time that its logic has taken. Nothing in the simulation depends on it.
  [[nodiscard]] Duration busy() const { return busy_; }
  /// Asks it to hand over, as SIGTERM does. It exits when it has.
  void begin_stop();

  [[nodiscard]] bool awaits_etcd() const { return awaits_etcd_; }
  /// Of itself and of etcd. It must be taped, and not await etcd.
  void take_running_image();
  void resume_running_image(bool links_survive, bool clock_goes_back);

 private:
  void commit(StoreRequestId id, StoreTransaction transaction) override;
  void read(StoreRequestId id, StoreRead read) override;
  void on_accept(LinkId link, Role role, Instant now) override { directory_->on_accept(link, role, now); }
  void on_frame(LinkId link, const Frame& frame, Instant now) override;
  void on_close(LinkId link, CloseReason reason, Instant now) override {
    directory_->on_close(link, reason, now);
  }
  Instant on_turn(Instant now) override;
  void on_step() override;
  [[nodiscard]] Etcd::Reply reply();

  Etcd& etcd_;
  std::function<void(Network&)> make_;
  std::optional<Tape> tape_;
  std::optional<Directory> directory_;
  MemoryStore image_of_etcd_;
  uint32_t resumptions_ = 0;
  bool awaits_etcd_ = false;
  Time reaches_etcd_{};
  Duration busy_{};
  bool stopping_ = false;
};

}  // namespace pagepool::sim
