#include "service/etcd/etcd_store.h"

#include "base/check.h"

namespace pagepool {

EtcdStore::EtcdStore(const EtcdCluster& cluster, std::function<void(StoreAnswer)> deliver)
    : client_(cluster),
      deliver_(std::move(deliver)),
      worker_([this](const std::stop_token& stop) { work(stop); }) {}

void EtcdStore::commit(StoreRequestId id, StoreTransaction transaction) {
  submit(id, [this, transaction = std::move(transaction)] { return client_.commit(transaction); });
}

void EtcdStore::read(StoreRequestId id, StoreRead read) {
  submit(id, [this, read = std::move(read)] { return client_.read(read); });
}

void EtcdStore::submit(StoreRequestId id, std::function<StoreAnswer()> call) {
  {
    const std::scoped_lock lock(mutex_);
    POOL_CHECK(!call_, "request {} while {} is outstanding", raw(id), raw(id_));
    id_ = id;
    call_ = std::move(call);
  }
  submitted_.notify_one();
}

void EtcdStore::work(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (submitted_.wait(lock, stop, [this] { return call_ != nullptr; })) {
    const StoreRequestId id = id_;
    const auto call = std::exchange(call_, nullptr);
    lock.unlock();
    StoreAnswer answer = call();
    answer.id = id;
    deliver_(std::move(answer));
    lock.lock();
  }
}

}  // namespace pagepool
