#include "audit/batch_quorum.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/quorum_follower.h"
#include "client/second_highest.h"
#include "config/link_setup.h"

namespace slotlog::audit {

using namespace protocol;

BatchQuorum::BatchQuorum(const config::ClusterConfig& config, std::uint32_t subscriber_id,
                         std::uint64_t next_index, link::Poller& poller)
    : next_index_(next_index) {
  const config::ClusterConfig quorum_config = client::choose_quorum_transport(config);
  const link::Credentials credentials =
      config::load_credentials(config, {link::Role::kSubscriber, subscriber_id});
  sources_.reserve(kReplicaCount);
  for (const ReplicaId id : kReplicaIds) {
    sources_.emplace_back(quorum_config, credentials, id, next_index, poller,
                          client::LogSource::Options{.is_durable = true, .has_large_window = true});
    sources_.back().enable_progress_queries();
  }
}

bool BatchQuorum::poll_records(MonotonicTime now, ByteVector& records) {
  bool has_input = false;
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    if (!unmatched_[replica].empty()) continue;
    client::LogSource& source = sources_[replica];
    has_input |= !source.poll_entries(now).empty();
    unmatched_[replica] = source.get_stream().get_batches();
    discard_old_batches(replica);
    client::skip_if_behind(source, next_index_);
  }
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    if (sources_[replica].discard_if_disconnected(next_index_) ||
        client::rewind_if_unmatchable(sources_, replica, next_index_, now)) {
      unmatched_[replica] = {};
    }
  }
  while (const BatchRecord* batch = find_agreed_batch()) {
    records.insert(records.end(), batch->bytes.begin(), batch->bytes.end());
    next_index_ = get_value(get_tip(batch->header).next_index);
    for (std::size_t replica = 0; replica < kReplicaCount; ++replica) discard_old_batches(replica);
  }
  if (!has_input) client::check_quorum_failures(sources_, next_index_);
  return has_input;
}

void BatchQuorum::check_start() const { client::check_quorum_start(sources_, next_index_); }

CommitReports BatchQuorum::list_confirmed_reports() const {
  CommitReports reports;
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    const std::optional<ProgressAnswer>& answer = sources_[replica].get_progress();
    if (!sources_[replica].is_connected() || !answer || answer->caught_up_time_ns == 0) continue;
    reports[replica] = {MonotonicTime(Duration(answer->caught_up_time_ns)),
                        get_value(answer->committed_index)};
  }
  return reports;
}

void BatchQuorum::discard_old_batches(std::size_t replica) {
  std::span<const BatchRecord>& batches = unmatched_[replica];
  while (!batches.empty() && get_value(get_tip(batches.front().header).next_index) <= next_index_) {
    batches = batches.subspan(1);
  }
}

const BatchRecord* BatchQuorum::find_agreed_batch() const {
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    const std::span<const BatchRecord> left = unmatched_[replica];
    const std::span<const BatchRecord> right = unmatched_[(replica + 1) % kReplicaCount];
    if (!left.empty() && !right.empty() &&
        get_value(left.front().header.first_index) <= next_index_ &&
        are_equal_bytes(left.front().bytes, right.front().bytes)) {
      return &left.front();
    }
  }
  return nullptr;
}

MonotonicTime BatchQuorum::get_next_deadline(MonotonicTime now) const {
  MonotonicTime deadline = MonotonicTime::max();
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    if (unmatched_[replica].empty()) {
      deadline = std::min(deadline, sources_[replica].get_next_deadline(now));
    }
  }
  return deadline;
}

std::optional<std::uint64_t> BatchQuorum::get_committed_index() const {
  return client::get_second_highest(client::list_committed_indexes(sources_));
}

std::string BatchQuorum::describe_connect_failures() const {
  std::vector<std::string> messages;
  for (const client::LogSource& source : sources_) {
    const auto failure = source.get_channel().get_connect_failure();
    if (failure) messages.push_back(client::describe_failure(*failure));
  }
  return fmt::to_string(fmt::join(messages, "; "));
}

std::size_t BatchQuorum::count_connected_replicas() const {
  return std::ranges::count_if(sources_, [](const client::LogSource& source) {
    return source.is_connected() && !source.get_channel().get_link()->is_closed();
  });
}

}  // namespace slotlog::audit
