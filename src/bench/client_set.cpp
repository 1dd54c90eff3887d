#include "bench/client_set.h"

#include <algorithm>
#include <thread>

#include "config/market.h"

namespace slotlog::bench {
namespace {

// Client::wait() polls an idle client this often.
constexpr Duration kIdlePollPeriod = std::chrono::milliseconds(4);
// No call waits for several clients at once, so the thread sleeps for this long at most.
constexpr Duration kMaxSleep = std::chrono::microseconds(50);
// Polling a client on the network takes tens of microseconds. A pass over all of them would last so
// long that a busy firm's window fills, which no firm with a thread of its own would see.
constexpr std::size_t kMaxNetworkTurnCount = 4;
constexpr std::size_t kUrgentOutstandingCount = 64;

}  // namespace

ClientSet::ClientSet(ClientOptions options, bool has_client_per_session, bool uses_network)
    : options_(std::move(options)),
      has_client_per_session_(has_client_per_session),
      max_turn_count_(uses_network && has_client_per_session ? kMaxNetworkTurnCount : SIZE_MAX) {}

void ClientSet::open_session(std::uint32_t firm, std::uint32_t partition) {
  if (has_client_per_session_ || !partition_members_.contains(partition)) {
    ClientOptions options = options_;
    options.cluster_directory =
        config::get_partition_directory(options.cluster_directory, partition);
    members_.push_back({Client(options)});
    partition_members_[partition] = static_cast<std::uint32_t>(members_.size() - 1);
  }
  const std::uint32_t member_index = partition_members_[partition];
  Member& member = members_[member_index];
  sessions_.push_back({member_index, member.client.open_session({.firm = firm})});
  member.session_indexes.push_back(static_cast<std::uint32_t>(sessions_.size() - 1));
}

std::size_t ClientSet::count_links() const {
  std::size_t link_count = 0;
  for (const Member& member : members_) {
    for (const auto& replica : member.client.get_statistics().replicas) {
      link_count += replica.link_count;
    }
  }
  return link_count;
}

SubmitStatus ClientSet::submit_order(std::size_t session_index, std::span<const std::byte> payload,
                                     std::uint64_t user_data) {
  const std::size_t index = sessions_[session_index].member_index;
  Member& member = members_[index];
  const SubmitStatus status = member.client.submit(get_handle(session_index), payload, user_data);
  if (status == SubmitStatus::kAccepted && member.outstanding_count++ == 0) {
    busy_members_.push_back(index);
  }
  return status;
}

void ClientSet::poll_clients(Duration timeout) {
  members_with_outcomes_.clear();
  if (members_.size() == 1) {
    poll_member(0, timeout);
  } else {
    poll_idle_members();
    poll_busy_members();
    if (members_with_outcomes_.empty()) std::this_thread::sleep_for(std::min(timeout, kMaxSleep));
  }
  if (members_with_outcomes_.empty()) return;
  std::erase_if(busy_members_,
                [this](std::size_t index) { return members_[index].outstanding_count == 0; });
}

void ClientSet::poll_member(std::size_t index, Duration timeout) {
  Member& member = members_[index];
  if (timeout > Duration::zero()) {
    member.client.wait(timeout);
  } else {
    member.client.poll();
  }
  const std::size_t outcome_count = member.client.get_outcomes().size();
  member.outstanding_count -= outcome_count;
  if (outcome_count > 0) members_with_outcomes_.push_back(index);
}

void ClientSet::poll_busy_members() {
  const auto turn_end = busy_members_.begin() + static_cast<std::ptrdiff_t>(std::min(
                                                    busy_members_.size(), max_turn_count_));
  for (auto index = busy_members_.begin(); index != busy_members_.end(); ++index) {
    if (index < turn_end || members_[*index].outstanding_count >= kUrgentOutstandingCount) {
      poll_member(*index, {});
    }
  }
  std::rotate(busy_members_.begin(), turn_end, busy_members_.end());
}

// The polls are spread over the period, so that no pass is long.
void ClientSet::poll_idle_members() {
  const MonotonicTime now = MonotonicTime::clock::now();
  const Duration step = kIdlePollPeriod / static_cast<int>(members_.size());
  next_idle_poll_time_ = std::max(next_idle_poll_time_, now - kIdlePollPeriod + step);
  for (; next_idle_poll_time_ <= now; next_idle_poll_time_ += step) {
    next_idle_member_ = (next_idle_member_ + 1) % members_.size();
    if (members_[next_idle_member_].outstanding_count == 0) poll_member(next_idle_member_, {});
  }
}

}  // namespace slotlog::bench
