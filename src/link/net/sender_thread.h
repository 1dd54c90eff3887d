#pragma once

#include <map>
#include <mutex>

#include "link/net/bundle_set.h"
#include "link/net/helper_thread.h"
#include "link/net/shared_send_queue.h"

namespace slotlog::link {

// Serves the DatagramWriters of links to one peer while they are busy, because each request would
// occupy the polling thread for 5 us. The requests of a bundle's links leave in one system call.
// All methods are thread-safe.
class SenderThread final : private HelperThread::Task {
 public:
  // It declines to become active while `max_active_count` others of this process are.
  explicit SenderThread(std::size_t max_active_count);
  ~SenderThread();

  void add_writer(DatagramWriter& writer, const std::optional<BundleMembership>& membership = {});
  // After this call, the thread does not use `writer`.
  void remove_writer(DatagramWriter& writer);

  // Call after posting a request. Returns false if the caller must serve it. `lease_end` is the
  // caller's copy of HelperThread::get_lease_end().
  [[nodiscard]] bool delegate_request(MonotonicTime now, MonotonicTime& lease_end);
  // Serves the next bundle or lone writer that has a request, or else one of the process's
  // SharedSendQueue. Returns false if there is none.
  bool run_task() override;

 private:
  [[nodiscard]] std::unique_lock<std::mutex> lock_bundles();

  // The spinning thread would otherwise take the mutex again before a waiter wakes.
  std::atomic<int> waiter_count_ = 0;
  std::mutex mutex_;
  BundleSet bundles_;
  SharedSendQueue* shared_queue_;
  std::size_t shared_queue_index_ = 0;
  std::size_t max_active_count_;
  HelperThread thread_;
};

// One SenderThread for the nodes with each id, while a link uses it. Thread-safe.
class SenderThreadSet {
 public:
  // The call that creates the thread sets its `max_active_count`.
  [[nodiscard]] std::shared_ptr<SenderThread> get_thread(std::uint32_t node_id,
                                                         std::size_t max_active_count);

 private:
  std::mutex mutex_;
  std::map<std::uint32_t, std::weak_ptr<SenderThread>> threads_;
};

}  // namespace slotlog::link
