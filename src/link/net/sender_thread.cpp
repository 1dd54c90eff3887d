#include "link/net/sender_thread.h"

#include "link/os/background_thread.h"

namespace slotlog::link {
namespace {

std::atomic<std::size_t> active_sender_count = 0;
std::atomic<std::size_t> sender_count = 0;

}  // namespace

SenderThread::SenderThread(std::size_t max_active_count)
    : shared_queue_(&get_process_service<SharedSendQueue>()),
      max_active_count_(max_active_count),
      thread_("link-sender", *this, {&active_sender_count, max_active_count}) {
  ++sender_count;
}

SenderThread::~SenderThread() { --sender_count; }

void SenderThread::add_writer(DatagramWriter& writer,
                              const std::optional<BundleMembership>& membership) {
  const auto lock = lock_bundles();
  bundles_.add_writer(writer, membership);
}

void SenderThread::remove_writer(DatagramWriter& writer) {
  const auto lock = lock_bundles();
  bundles_.remove_writer(writer);
}

std::unique_lock<std::mutex> SenderThread::lock_bundles() {
  ++waiter_count_;
  std::unique_lock lock(mutex_);
  --waiter_count_;
  return lock;
}

bool SenderThread::delegate_request(MonotonicTime now, MonotonicTime& lease_end) {
  if (now >= lease_end) lease_end = thread_.get_lease_end();
  if (now < lease_end) return true;
  // Threads that relieve only a minority of the polling threads take more than they give.
  if (sender_count.load(std::memory_order_relaxed) <= 2 * max_active_count_)
    thread_.count_direct_call(now);
  return false;
}

// One bundle per call, so that the thread renews its lease between system calls.
bool SenderThread::run_task() {
  if (waiter_count_.load(std::memory_order_relaxed) > 0) return false;
  const std::lock_guard lock(mutex_);
  return bundles_.serve_next_bundle() ||
         shared_queue_->serve_request(thread_.get_lease_end(), shared_queue_index_);
}

std::shared_ptr<SenderThread> SenderThreadSet::get_thread(std::uint32_t node_id,
                                                          std::size_t max_active_count) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<SenderThread> thread = threads_[node_id].lock();
  if (!thread) threads_[node_id] = thread = std::make_shared<SenderThread>(max_active_count);
  return thread;
}

}  // namespace slotlog::link
