#include "audit/batch_quorum.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/quorum_value.h"
#include "client/quorum_follower.h"
#include "config/link_setup.h"

namespace slotlog::audit {

using namespace protocol;

namespace {

// Beyond this, the source's records wait in its link until a witness confirms earlier ones.
constexpr std::size_t kMaxUnconfirmedBytes = std::size_t{32} << 20;
// Long enough for the other replicas' failures to arrive, which check_quorum_failures() needs.
constexpr Duration kRetryInterval = std::chrono::seconds(1);

}  // namespace

BatchQuorum::BatchQuorum(const config::ClusterConfig& config, std::uint32_t subscriber_id,
                         std::uint64_t next_index, link::Poller& poller)
    : next_index_(next_index) {
  const config::ClusterConfig quorum_config = client::choose_quorum_transport(config);
  const link::Credentials credentials =
      config::load_credentials(config, {link::Role::kSubscriber, subscriber_id});
  replicas_.reserve(kReplicaCount);
  for (const ReplicaId id : kReplicaIds) {
    replicas_.emplace_back(quorum_config, credentials, id, next_index, poller,
                           client::LogSource::Options{.is_durable = true, .has_large_ring = true});
    replicas_.back().enable_progress_queries();
    replicas_.back().request_one_batch(next_index);
  }
  replicas_[source_].request_bulk_stream(next_index);
}

bool BatchQuorum::poll_records(MonotonicTime now, ByteVector& records) {
  bool has_input = false;
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    has_input |= replica == source_ ? read_source(now) : read_witness(replica, now);
  }
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    if (replica != source_) compare_sample(replica, records);
  }
  if (!has_input) client::check_quorum_failures(replicas_, next_index_);
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) retry_if_trimmed(replica, now);
  const bool has_alternative =
      can_send((source_ + 1) % kReplicaCount) || can_send((source_ + 2) % kReplicaCount);
  if ((!can_send(source_) && has_alternative) ||
      deadline_.detect_miss(next_index_ - 1, timestamp_ns_, get_durable_index(), now)) {
    select_next_source();
  }
  return has_input;
}

void BatchQuorum::reject_records(std::uint64_t next_index) {
  next_index_ = next_index;
  confirmed_bytes_ = 0;
  select_next_source();
}

bool BatchQuorum::read_source(MonotonicTime now) {
  client::LogSource& source = replicas_[source_];
  const bool has_input = has_buffer_space() && !source.poll_entries(now).empty();
  if (source.discard_if_disconnected(next_index_)) {
    unconfirmed_records_.clear();
  } else if (has_input) {
    for (const BatchRecord& batch : source.get_stream().get_batches()) {
      last_record_offset_ = unconfirmed_records_.size();
      unconfirmed_records_.insert(unconfirmed_records_.end(), batch.bytes.begin(),
                                  batch.bytes.end());
    }
  }
  return has_input;
}

bool BatchQuorum::read_witness(std::size_t replica, MonotonicTime now) {
  client::LogSource& witness = replicas_[replica];
  Sample& sample = samples_[replica];
  const bool has_input = !witness.poll_entries(now).empty();
  if (witness.discard_if_disconnected(next_index_)) {
    sample = {confirmed_bytes_};
  } else if (has_input && sample.record.empty()) {
    const ByteSpan bytes = witness.get_stream().get_batches().front().bytes;
    sample.record.assign(bytes.begin(), bytes.end());
  }
  return has_input;
}

void BatchQuorum::compare_sample(std::size_t replica, ByteVector& records) {
  const Sample& sample = samples_[replica];
  if (sample.record.empty() && !replicas_[replica].get_failure()) return;
  if (sample.offset < confirmed_bytes_) return request_sample(replica);
  const std::size_t offset = sample.offset - confirmed_bytes_;
  if (offset >= unconfirmed_records_.size()) return;
  ByteSpan remaining = ByteSpan(unconfirmed_records_).subspan(offset);
  const std::optional<BatchRecord> batch = read_batch_record(remaining);
  // After a difference, either the other witness confirms the source, or its deadline passes.
  if (!batch || !are_equal_bytes(batch->bytes, sample.record)) return;
  const std::size_t size = offset + batch->bytes.size();
  const auto end = unconfirmed_records_.begin() + static_cast<std::ptrdiff_t>(size);
  records.insert(records.end(), unconfirmed_records_.begin(), end);
  next_index_ = get_value(get_tip(batch->header).next_index);
  timestamp_ns_ = batch->header.timestamp_ns;
  unconfirmed_records_.erase(unconfirmed_records_.begin(), end);
  last_record_offset_ -= std::min(last_record_offset_, size);
  confirmed_bytes_ += size;
  request_sample(replica);
}

void BatchQuorum::request_sample(std::size_t replica) {
  const std::size_t offset = unconfirmed_records_.empty() ? 0 : last_record_offset_;
  ByteSpan remaining = ByteSpan(unconfirmed_records_).subspan(offset);
  const std::optional<BatchRecord> batch = read_batch_record(remaining);
  replicas_[replica].request_one_batch(batch ? get_value(batch->header.first_index) : next_index_);
  samples_[replica] = {confirmed_bytes_ + offset};
}

// A replica that has reported a trimmed index may backfill it, and may be the only witness.
void BatchQuorum::retry_if_trimmed(std::size_t replica, MonotonicTime now) {
  const std::optional<client::LogSource::Failure> failure = replicas_[replica].get_failure();
  if (replica == source_ || !failure || !failure->first_index) {
    retry_times_[replica] = MonotonicTime::max();
  } else if (now < retry_times_[replica]) {
    retry_times_[replica] = std::min(retry_times_[replica], now + kRetryInterval);
  } else {
    replicas_[replica].request_one_batch(next_index_);
    samples_[replica] = {confirmed_bytes_};
    retry_times_[replica] = MonotonicTime::max();
  }
}

// Restarts the source's stream if no other replica can send. That also reveals whether it has
// trimmed the next batch.
void BatchQuorum::select_next_source() {
  unconfirmed_records_.clear();
  deadline_.cancel_timeout();
  for (const std::size_t step : {1, 2}) {
    if (!can_send((source_ + step) % kReplicaCount)) continue;
    source_ = (source_ + step) % kReplicaCount;
    break;
  }
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    client::LogSource& log_source = replicas_[replica];
    samples_[replica] = {confirmed_bytes_};
    // check_quorum_failures() needs the failures of two replicas at the same time.
    const bool keeps_failure =
        log_source.get_failure() && log_source.get_stream().get_next_index() == next_index_;
    if (replica == source_) {
      log_source.request_bulk_stream(next_index_);
    } else if (!keeps_failure) {
      log_source.request_one_batch(next_index_);
    }
  }
}

bool BatchQuorum::can_send(std::size_t replica) const {
  return replicas_[replica].is_connected() && !replicas_[replica].get_failure();
}

bool BatchQuorum::has_buffer_space() const {
  return unconfirmed_records_.size() < kMaxUnconfirmedBytes;
}

std::uint64_t BatchQuorum::get_durable_index() const {
  std::array<std::optional<std::uint64_t>, kReplicaCount> indexes;
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    const std::optional<LogIndex> index = replicas_[replica].get_stream().get_durable_index();
    if (index && replicas_[replica].is_connected()) indexes[replica] = get_value(*index);
  }
  return get_second_highest(indexes).value_or(0);
}

void BatchQuorum::send_report(const StandbyReport& report) {
  for (client::LogSource& replica : replicas_) replica.send_standby_report(report);
}

void BatchQuorum::check_start() const { client::check_quorum_start(replicas_, next_index_); }

CommitReports BatchQuorum::list_confirmed_reports() const {
  CommitReports reports;
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    const std::optional<ProgressAnswer>& answer = replicas_[replica].get_progress();
    if (!replicas_[replica].is_connected() || !answer || answer->caught_up_time_ns == 0) continue;
    reports[replica] = {MonotonicTime(Duration(answer->caught_up_time_ns)),
                        get_value(answer->committed_index)};
  }
  return reports;
}

MonotonicTime BatchQuorum::get_next_deadline(MonotonicTime now) const {
  MonotonicTime deadline = MonotonicTime::max();
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    if (replica != source_ || has_buffer_space()) {
      deadline = std::min(deadline, replicas_[replica].get_next_deadline(now));
    }
  }
  return deadline;
}

std::optional<std::uint64_t> BatchQuorum::get_committed_index() const {
  return get_second_highest(client::list_committed_indexes(replicas_));
}

std::string BatchQuorum::describe_connect_failures() const {
  std::vector<std::string> messages;
  for (const client::LogSource& source : replicas_) {
    const auto failure = source.get_channel().get_connect_failure();
    if (failure) messages.push_back(client::describe_failure(*failure));
  }
  return fmt::to_string(fmt::join(messages, "; "));
}

std::size_t BatchQuorum::count_connected_replicas() const {
  return std::ranges::count_if(replicas_, [](const client::LogSource& source) {
    return source.is_connected() && !source.get_channel().get_link()->is_closed();
  });
}

}  // namespace slotlog::audit
