#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "directory/store.h"
#include "service/etcd/etcd_client.h"

namespace pagepool {

/// The directory's Store: an EtcdClient on a thread of its own.
class EtcdStore final : public Store {
 public:
  /// `deliver` is called on the store's thread with each answer.
  EtcdStore(const EtcdCluster& cluster, std::function<void(StoreAnswer)> deliver);

  void commit(StoreRequestId id, StoreTransaction transaction) override;
  void read(StoreRequestId id, StoreRead read) override;

 private:
  void submit(StoreRequestId id, std::function<StoreAnswer()> call);
  void work(const std::stop_token& stop);

  EtcdClient client_;
  std::function<void(StoreAnswer)> deliver_;
  std::mutex mutex_;
  std::condition_variable_any submitted_;
  StoreRequestId id_{};
  std::function<StoreAnswer()> call_;
  std::jthread worker_;
};

}  // namespace pagepool
