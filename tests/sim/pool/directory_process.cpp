#include "pool/directory_process.h"

namespace pagepool::sim {
namespace {

/// Adds the real time for which it exists to a total.
class Stopwatch {
 public:
  explicit Stopwatch(Duration& total) : total_(total) {}
  ~Stopwatch() { total_ += std::chrono::steady_clock::now() - started_; }
  Stopwatch(const Stopwatch&) = delete;
  Stopwatch& operator=(const Stopwatch&) = delete;

 private:
  Duration& total_;
  std::chrono::steady_clock::time_point started_ = std::chrono::steady_clock::now();
};

}  // namespace

DirectoryProcess::DirectoryProcess(Wire& wire, Computer& computer, Etcd& etcd, const Settings& settings,
                                   Levels levels)
    : Actor(wire, computer, Job::kDirectory, computer.name),
      etcd_(etcd),
      directory_(*this, *this, settings, computer.name, wire.world().random().next(), kOneProgram, levels) {
  wire.listen(*this, kDirectoryPort);
  run(*this);
}

void DirectoryProcess::begin_stop() {
  post([this] {
    stopping_ = true;
    directory_.begin_stop();
  });
}

void DirectoryProcess::commit(StoreRequestId id, StoreTransaction transaction) {
  etcd_.commit(id, std::move(transaction), reaches_etcd_, reply());
}

void DirectoryProcess::read(StoreRequestId id, StoreRead read) {
  etcd_.read(id, std::move(read), reaches_etcd_, reply());
}

Etcd::Reply DirectoryProcess::reply() {
  return [this](const StoreAnswer& answer) {
    post([this, answer] {
      const Stopwatch watch(busy_);
      directory_.on_store(answer, clock());
    });
  };
}

void DirectoryProcess::on_frame(LinkId link, const Frame& frame, Instant now) {
  const Stopwatch watch(busy_);
  directory_.on_frame(link, frame, now);
}

Instant DirectoryProcess::on_turn(Instant now) {
  const Stopwatch watch(busy_);
  return directory_.on_turn(now);
}

void DirectoryProcess::on_step() {
  if (directory_.halted() || (stopping_ && directory_.stopped())) world().after(0ns, [this] { kill(); });
}

}  // namespace pagepool::sim
