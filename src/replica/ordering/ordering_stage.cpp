#include "replica/ordering/ordering_stage.h"

#include <ctime>

#include "replica/fencing.h"

namespace slotlog::replica {

using namespace protocol;
using namespace std::chrono_literals;

namespace {

constexpr std::size_t kReportsPerQueue = 256;
constexpr std::size_t kLogMessagesPerPass = 1;
constexpr Duration kMinPublishInterval = 1ms;
// Between these reads the monotonic clock, which each pass reads anyway, advances the wall time.
constexpr Duration kWallClockInterval = 100us;

// Unlike the monotonic clock, this one includes the time for which the host was suspended.
Duration read_boot_time() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

OrderingStage::OrderingStage(Options options, Channels& channels, SharedStatus& shared_status)
    : channels_(&channels),
      shared_status_(&shared_status),
      links_{.before_flush = std::move(options.before_flush)},
      router_(channels, links_),
      core_(options.create_core(router_)) {
  channels.ordering.unhashed_size = 0;
}

std::size_t OrderingStage::run_pass(MonotonicTime now) {
  prefetch_inputs();
  now_ = now;
  reader_.begin_pass(now);
  if (now >= wall_clock_time_ + kWallClockInterval) read_wall_clock();
  core_->set_time(now, wall_time_ + (now - wall_clock_time_));

  std::size_t work_count = read_lane_reports();
  if (work_count > 0) request_time_ = now;
  for (PeerChannel& channel : channels_->peers) work_count += read_peer(channel);
  for (const MemnodeId node : kMemnodeIds) work_count += read_memnode(node);
  const bool is_full_pass = work_count == 0 || now >= full_pass_time_ + kFullPassInterval;
  if (is_full_pass) {
    full_pass_time_ = now;
    const std::size_t link_count = links_.update_links(channels_->ordering.node_links);
    if (link_monitor_.update_retired_peers(links_, link_count > 0, channels_->registry)) {
      core_->clear_commit_claims();
    }
    work_count += link_count + read_worker_results();
  }

  link_monitor_.report_closed_links(links_, *core_);
  core_->finish_pass();
  router_.finish_pass();
  if (const std::size_t hashed_size = core_->hash_blocks()) {
    channels_->ordering.unhashed_size.fetch_sub(hashed_size, std::memory_order_relaxed);
    ++work_count;
  }
  if (work_count > 0) work_time_ = now;
  if (is_full_pass &&
      (core_->is_live() != is_published_live_ || now >= publish_time_ + kMinPublishInterval)) {
    publish_status();
  }
  return work_count;
}

// The monotonic clock is read last, so that a pause between the reads cannot advance timestamps.
void OrderingStage::read_wall_clock() {
  wall_time_ = std::chrono::system_clock::now();
  const Duration boot_time = read_boot_time();
  wall_clock_time_ = std::chrono::steady_clock::now();
  core_->set_suspended_time(boot_time - wall_clock_time_.time_since_epoch());
}

MonotonicTime OrderingStage::get_next_deadline() const {
  // Without orders the input is mostly heartbeats, which are not worth a wake-up of their own.
  const bool is_status_stale =
      work_time_ > publish_time_ && work_time_ < request_time_ + SharedStatus::kMaxPublishInterval;
  const Duration publish_interval =
      is_status_stale ? kMinPublishInterval : SharedStatus::kMaxPublishInterval;
  const Duration max_delay =
      router_.has_lane_backlog() ? LosslessSender::kRetryDelay : publish_interval;
  return std::min({core_->get_next_deadline(), reader_.get_retry_time(),
                   publish_time_ + publish_interval, now_ + max_delay});
}

bool OrderingStage::has_queued_input() const {
  return std::ranges::any_of(channels_->lanes,
                             [](const auto& lane) { return lane->reports.has_message(); });
}

std::size_t OrderingStage::read_peer(PeerChannel& channel) {
  const auto handle_message = [&](const auto& message) {
    if (!link_monitor_.is_retired(channel.peer)) this->handle_received(channel.peer, message);
  };
  const std::size_t message_count =
      reader_.read_messages(channel.peer, links_.replicas[channel.peer], handle_message);
  if (reader_.is_paused(channel.peer)) return message_count;
  return message_count +
         channel.received.consume_messages<ReceivedMessage>(
             kLogMessagesPerPass, [&](const auto& message) {
               handle_message(message);
               reader_.get_limiter(channel.peer).charge_records(now_, 1, get_encoded_size(message));
             });
}

void OrderingStage::handle_received(ReplicaId peer, ByteSpan message) {
  core_->handle_peer_message(peer, message);
}

void OrderingStage::handle_received(ReplicaId peer, const DigestedResponse& digested) {
  core_->handle_fetch_response(peer, digested.response, crypto::cast_to_digests(digested.digests));
}

void OrderingStage::handle_received(ReplicaId peer, NewLogLink /*notice*/) {
  core_->handle_link_event(peer, consensus::LinkEvent::kNewLogLink);
}

std::size_t OrderingStage::read_memnode(MemnodeId node) {
  const LinkLease& link = links_.memnodes[node];
  std::size_t record_count = 0;
  while (link && record_count < reader_.get_message_share() && link->has_input()) {
    ++record_count;
    const std::optional<ByteSpan> record = link->receive(reader_.get_buffer());
    if (!record) break;
    link->prefetch_records();
    core_->handle_memnode_message(node, *record);
  }
  return record_count;
}

// A record would otherwise cost one cache miss for its head line, and then another for its body.
void OrderingStage::prefetch_inputs() const {
  for (const auto& lane : channels_->lanes) lane->reports.prefetch_message();
  for (const LinkLease& link : links_.replicas.values) {
    if (link) link->prefetch_records();
  }
  for (const LinkLease& link : links_.memnodes.values) {
    if (link) link->prefetch_record();
  }
}

std::size_t OrderingStage::read_lane_reports() {
  std::size_t report_count = 0;
  for (std::size_t index = 0; index < channels_->lanes.size(); ++index) {
    report_count += channels_->lanes[index]->reports.consume_bytes(
        kReportsPerQueue,
        [&](ByteSpan report) { core_->handle_lane_report(static_cast<LaneId>(index), report); });
  }
  return report_count;
}

std::size_t OrderingStage::read_worker_results() {
  std::size_t job_count = channels_->ordering.due_timers.consume_values<LogIndex>(
      1, [this](LogIndex applied_index) { core_->handle_due_timer(applied_index); });
  for (const auto& signer : channels_->signers) {
    job_count += signer->results.consume_values<consensus::SignatureJob>(
        1, [this](const auto& job) { core_->handle_signature_job(job); });
  }
  return job_count;
}

void OrderingStage::publish_status() {
  link_monitor_.report_forged_records(links_, *core_);
  const consensus::Status status = core_->get_status();
  if (status.is_superseded) throw SupersededError();
  if (std::exchange(published_index_, status.committed.next_index) != status.committed.next_index) {
    channels_->writer.note_commit();
  }
  publish_time_ = now_;
  is_published_live_ = status.is_live;
  channels_->catch_up.apply_status(status, now_);
  if (shared_status_->publish_core_status(status, now_)) {
    for (const auto& lane : channels_->lanes) lane->poller->wake();
  }
  for (const ReplicaId peer : kReplicaIds)
    reader_.get_limiter(peer).apply_status(now_, status, peer);
}

}  // namespace slotlog::replica
