#include "link/net/sender_thread.h"

#include <algorithm>

namespace slotlog::link {
namespace {

std::atomic<std::size_t> active_sender_count = 0;
std::atomic<std::size_t> sender_count = 0;

bool can_share_datagrams(const std::optional<BundleMembership>& first,
                         const std::optional<BundleMembership>& second) {
  return first && second && first->peer_key == second->peer_key &&
         first->offer.group_id == second->offer.group_id;
}

}  // namespace

SenderThread::SenderThread(std::size_t max_active_count)
    : max_active_count_(max_active_count),
      thread_("link-sender", *this, {&active_sender_count, max_active_count}) {
  ++sender_count;
}

SenderThread::~SenderThread() { --sender_count; }

void SenderThread::add_writer(DatagramWriter& writer,
                              const std::optional<BundleMembership>& membership) {
  const auto lock = lock_bundles();
  auto bundle = std::ranges::find_if(bundles_, [&](const Bundle& other) {
    return can_share_datagrams(other.members.front().membership, membership);
  });
  if (bundle == bundles_.end()) bundle = bundles_.emplace(bundle);
  const auto position = std::ranges::find_if(bundle->members, [&](const Member& other) {
    return membership && other.membership &&
           other.membership->carrier_rank > membership->carrier_rank;
  });
  bundle->members.insert(position, {&writer, membership});
  bundle->destination = bundle->members.front().writer->get_destination();
}

void SenderThread::remove_writer(DatagramWriter& writer) {
  const auto lock = lock_bundles();
  for (auto& [members, destination] : bundles_) {
    const auto member = std::ranges::find(members, &writer, &Member::writer);
    if (member == members.end()) continue;
    members.erase(member);
    if (!members.empty()) destination = members.front().writer->get_destination();
  }
  std::erase_if(bundles_, [](const Bundle& bundle) { return bundle.members.empty(); });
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
  for (std::size_t count = 0; count < bundles_.size(); ++count) {
    if (++next_index_ >= bundles_.size()) next_index_ = 0;
    if (serve_bundle(bundles_[next_index_])) return true;
  }
  return false;
}

bool SenderThread::serve_bundle(Bundle& bundle) {
  // The loads overlap their cache misses.
  bool has_request = false;
  for (const Member& member : bundle.members) has_request |= member.writer->has_request();
  if (!has_request) return false;
  DatagramBatch batch(bundle.destination);
  for (Member& member : bundle.members) {
    Route route = bundle.destination.route;
    if (&member != &bundle.members.front() && member.membership) {
      route = member.membership->offer.route;
      route.port_index = bundle.destination.route.port_index;
    }
    member.lock = member.writer->add_request(batch, route);
  }
  batch.send_packets();
  for (Member& member : bundle.members) member.lock = {};
  return true;
}

std::shared_ptr<SenderThread> SenderThreadSet::get_thread(std::uint32_t node_id,
                                                          std::size_t max_active_count) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<SenderThread> thread = threads_[node_id].lock();
  if (!thread) threads_[node_id] = thread = std::make_shared<SenderThread>(max_active_count);
  return thread;
}

}  // namespace slotlog::link
