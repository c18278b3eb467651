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
                                   Levels levels, bool is_taped)
    : Actor(wire, computer, Job::kDirectory, computer.name),
      etcd_(etcd),
      make_([this, settings, levels, seed = wire.world().random().next()](Network& network) {
        directory_.emplace(network, static_cast<Store&>(*this), settings, name(), seed, kOneProgram, levels);
      }) {
  make_(is_taped ? tape_.emplace(*this).new_network() : *this);
  wire.listen(*this, kDirectoryPort);
  if (!tape_) {
    run(*this);
    return;
  }
  tape_->insert(*this);
  run(*tape_);
}

void DirectoryProcess::take_running_image() {
  world().trace("== an image is taken of {} and etcd", name());
  tape_.value().end();
  image_of_etcd_ = etcd_.contents();
}

void DirectoryProcess::resume_running_image(bool links_survive, bool clock_goes_back) {
  post([this, links_survive, clock_goes_back] {
    world().trace("== {} and etcd go back to an image in which they run", name());
    ++resumptions_;
    etcd_.contents() = image_of_etcd_;
    const auto remake = [this] {
      directory_.reset();
      make_(tape_->new_network());
    };
    tape_.value().go_back(remake, links_survive, clock_goes_back);
  });
}

void DirectoryProcess::begin_stop() {
  post([this] {
    stopping_ = true;
    directory_->begin_stop();
  });
}

void DirectoryProcess::commit(StoreRequestId id, StoreTransaction transaction) {
  if (tape_ && tape_->is_playing()) return;
  etcd_.commit(id, std::move(transaction), reaches_etcd_, reply());
}

void DirectoryProcess::read(StoreRequestId id, StoreRead read) {
  if (tape_ && tape_->is_playing()) return;
  etcd_.read(id, std::move(read), reaches_etcd_, reply());
}

Etcd::Reply DirectoryProcess::reply() {
  awaits_etcd_ = true;
  return [this, asked_in = resumptions_](const StoreAnswer& answer) {
    post([this, asked_in, answer] {
      if (asked_in != resumptions_) return;
      awaits_etcd_ = false;
      const Stopwatch watch(busy_);
      if (!tape_) return directory_->on_store(answer, clock());
      tape_->call([this, answer](Instant now) { directory_->on_store(answer, now); }, clock());
    });
  };
}

void DirectoryProcess::on_frame(LinkId link, const Frame& frame, Instant now) {
  const Stopwatch watch(busy_);
  directory_->on_frame(link, frame, now);
}

Instant DirectoryProcess::on_turn(Instant now) {
  const Stopwatch watch(busy_);
  return directory_->on_turn(now);
}

void DirectoryProcess::on_step() {
  if (directory_->halted() || (stopping_ && directory_->stopped())) world().after(0ns, [this] { kill(); });
}

}  // namespace pagepool::sim
