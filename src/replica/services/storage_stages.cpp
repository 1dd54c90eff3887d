#include "replica/services/storage_stages.h"

#include "base/periodic_yield.h"
#include "engine_store/archive_source.h"

namespace slotlog::replica {
namespace {

// A read stays in the cache until the checkpointer has applied it.
constexpr std::size_t kBytesPerRead = 128 * 1024;
constexpr std::size_t kBytesPerPass = 4 * kMebibyte;
// A pass of a lagging checkpointer sends dozens of votes, and the next must read all their replies.
// The checkpointer's own budget bounds the signatures that a peer can cause.
constexpr std::size_t kRequestsPerPass = 256;
// While readers wait for the disk, a sync starts at a commit, but at most every 0.25 ms. Each sync
// pads the log to 4 KiB, so this bounds the padding to 16 MB/s.
constexpr int kDemandedSyncSpeedup = 20;
constexpr std::size_t kObjectResponsesPerPass = 32;
// A backfill fills the link's queue, which keeps a catch-up on that link too far behind for its
// readmission. A liar can prolong a catch-up, so the wait is bounded. See journal/vote-first.md.
constexpr Duration kMaxBackfillDelay = std::chrono::seconds(15);
// A catch-up counts as running for this long after the start and after its last commit.
constexpr Duration kCatchUpTimeout = std::chrono::milliseconds(300);
constexpr Duration kBusyPollInterval = std::chrono::milliseconds(2);
constexpr Duration kIdlePollInterval = consensus::Checkpointer::kResendInterval;

// The newest certified checkpoint can be two intervals old, and an installation restarts the
// replica's threads, so a shorter distance is fetched sooner.
consensus::TransferSettings make_transfer_settings(std::uint64_t checkpoint_interval_bytes) {
  return {.max_replay_bytes =
              std::max<std::uint64_t>(4 * checkpoint_interval_bytes, 64 * kMebibyte)};
}

}  // namespace

SyncStage::SyncStage(storage::ReplicaStorage& storage, Channels& channels, link::Poller& poller)
    : storage_(&storage), channels_(&channels) {
  storage.set_sync_listener([&poller] { poller.wake(); });
}

std::size_t SyncStage::run_pass(MonotonicTime /*now*/) {
  if (!storage_->poll_sync()) return 0;
  channels_->ordering.poller->wake();
  const protocol::LogIndex readable_index = storage_->get_readable_index();
  if (std::exchange(readable_index_, readable_index) != readable_index) {
    channels_->writer.note_commit();
    channels_->wake_delivery_stages();
  }
  return 1;
}

std::size_t WriterStage::run_pass(MonotonicTime now) {
  const bool is_woken = is_idle_ && !channel_->is_idle();
  if (now < next_poll_time_ && !is_woken) return 0;
  channel_->note_poll();
  const Duration delay = storage_->poll_writer();
  if (const auto index = storage_->get_durable_index();
      index != shared_status_->get_durable_index()) {
    shared_status_->publish_durable_index(index);
    channels_->wake_delivery_stages();
  }
  is_idle_ = delay != Duration::zero() && channel_->is_idle();
  next_poll_time_ =
      std::chrono::steady_clock::now() + (is_idle_ ? std::max(delay, kIdlePollInterval) : delay);
  if (!is_idle_ && channel_->has_sync_demand(now))
    next_poll_time_ = now + delay / kDemandedSyncSpeedup;
  return delay == Duration::zero() ? 1 : 0;
}

MaintenanceStage::MaintenanceStage(protocol::ReplicaId id, std::uint64_t checkpoint_interval_bytes,
                                   const protocol::Authenticator& authenticator,
                                   storage::ReplicaStorage& storage, Channels& channels,
                                   const SharedStatus& shared_status)
    : storage_(&storage),
      channels_(&channels),
      shared_status_(&shared_status),
      send_([&channels](protocol::ReplicaId peer, ByteSpan message) {
        channels.get_peer_channel(peer).maintenance_messages.push_bytes(message);
        channels.log_service.poller->wake();
      }),
      reader_(storage.create_reader()),
      checkpointer_(id, checkpoint_interval_bytes, authenticator, storage.get_checkpoint_store(),
                    storage.take_stored_checkpoints(), send_, PeriodicYield()),
      transfer_(id, make_transfer_settings(checkpoint_interval_bytes),
                checkpointer_.get_slot_count(), authenticator, storage.get_transfer_store(),
                storage.get_fetcher(), send_) {
  storage.connect_peers(send_);
}

std::size_t MaintenanceStage::run_pass(MonotonicTime now) {
  if (now >= next_poll_time_) {
    const bool is_idle = follow_log(now);
    // The segments that a backfill adds need their certificates.
    if (!storage_->is_backfilling()) {
      checkpointer_.forget_trimmed_checkpoints(
          storage_->get_transfer_store().get_first_batch_number());
    }
    checkpointer_.run_timers(now);
    const consensus::Status status = shared_status_->get_core_status(now);
    transfer_.set_log_size(
        std::max(checkpointer_.get_table().get_log_size(), status.fetch.committed_byte_count));
    transfer_.set_table_size(checkpointer_.get_table_size());
    // A checkpointer that replays the local log needs nothing that the peers have trimmed.
    if (status.committed.position.batch_number >= checkpointer_.get_next_batch_number()) {
      transfer_.run_timers(now, status.committed.position.batch_number + 1, status.fetch);
    } else if (is_idle) {
      transfer_.run_timers(now, checkpointer_.get_next_batch_number(), status.fetch);
    }
    channels_->registry.publish_order_progress(checkpointer_.get_table());
    const protocol::SessionTable& table = checkpointer_.get_table();
    const protocol::LogIndex close_index = checkpointer_.get_day().previous_close_index;
    storage_->observe_log(table);
    storage_->close_day(close_index,
                        table.get_last_order_index() <= close_index
                            ? engine::find_build_index(table.get_registry().get_engine_ledger())
                            : protocol::LogIndex{});
    if (storage_->poll_maintenance(now, should_defer_backfill(status, now))) next_poll_time_ = now;
    if (storage_->is_archiving())
      next_poll_time_ = std::min(next_poll_time_, now + kBusyPollInterval);
  }
  std::size_t request_count = 0;
  for (PeerChannel& channel : channels_->peers) {
    request_count += handle_requests(channel) + handle_object_responses(channel);
  }
  return request_count;
}

bool MaintenanceStage::should_defer_backfill(const consensus::Status& status, MonotonicTime now) {
  const std::uint64_t byte_count = status.fetch.committed_byte_count;
  if (std::exchange(fetched_byte_count_, byte_count) != byte_count) fetch_time_ = now;
  return status.membership != consensus::Membership::kMember &&
         now < std::min(fetch_time_ + kCatchUpTimeout, start_time_ + kMaxBackfillDelay);
}

std::size_t MaintenanceStage::handle_requests(PeerChannel& channel) {
  return channel.maintenance_requests.consume_bytes(kRequestsPerPass, [&](ByteSpan request) {
    // `transfer_` is first, because it takes only the CertificateRepairResponse that it awaits.
    if (!transfer_.handle_message(channel.peer, request)) {
      checkpointer_.handle_message(channel.peer, request);
    } else if (!storage_->get_fetcher().is_idle()) {
      next_poll_time_ = {};
    }
  });
}

// Each response gets its own time, because the fetcher's window follows the round trips.
std::size_t MaintenanceStage::handle_object_responses(PeerChannel& channel) {
  return channel.object_responses.consume_bytes(kObjectResponsesPerPass, [&](ByteSpan response) {
    // A download may have ended.
    next_poll_time_ = std::chrono::steady_clock::now();
    storage_->get_fetcher().handle_message(get_value(channel.peer), response, next_poll_time_);
  });
}

bool MaintenanceStage::follow_log(MonotonicTime now) {
  // The download shares this thread, and its window shrinks whenever its responses wait.
  if (transfer_.is_replacing_log()) {
    next_poll_time_ = now + kBusyPollInterval;
    return true;
  }
  std::size_t byte_count = 0;
  while (byte_count < kBytesPerPass) {
    ByteSpan records =
        reader_->read_batches(checkpointer_.get_next_batch_number(), UINT64_MAX, kBytesPerRead);
    if (records.empty()) break;
    byte_count += records.size();
    while (const auto batch = protocol::read_batch_record(records))
      checkpointer_.apply_batch(*batch);
  }
  if (byte_count >= kBytesPerPass) return false;
  next_poll_time_ = now + (byte_count != 0 ? kBusyPollInterval : kIdlePollInterval);
  return true;
}

}  // namespace slotlog::replica
