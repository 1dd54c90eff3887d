#pragma once

#include <optional>

#include "base/time.h"
#include "protocol/service_messages.h"
#include "replica/runtime/link_registry.h"
#include "replica/runtime/shared_registry.h"
#include "replica/runtime/standby_progress.h"
#include "replica/services/engine_monitor.h"
#include "replica/services/extract_signer.h"
#include "replica/services/stream_reader.h"
#include "replica/status/shared_status.h"

namespace slotlog::replica {

// Streams the committed log over one subscriber link, within the subscriber's credit. It keeps a
// cursor and at most one disk read, so a slow or dead subscriber delays nothing.
class SubscriberStream {
 public:
  SubscriberStream(LinkLease link, StreamReader reader, const SharedRegistry& registry,
                   const CatchUpMonitor& catch_up, const SharedStatus& status,
                   WriterChannel& writer, StandbyProgress& standby, ExtractSigner& extract_signer,
                   EngineMonitor& engine)
      : link_(std::move(link)),
        reader_(std::move(reader)),
        registry_(&registry),
        freshness_(catch_up),
        status_(&status),
        writer_(&writer),
        standby_(&standby),
        extract_signer_(&extract_signer),
        engine_(&engine) {}

  // Reads a few requests and sends at most one LogData. Returns the work count.
  std::size_t run_pass(MonotonicTime now, ring::ReadBuffer& read_buffer);

  [[nodiscard]] MonotonicTime get_next_deadline() const;
  // An engine that fails sends its last report just before it closes the link.
  [[nodiscard]] bool is_closed() const { return link_->is_closed() && is_read_after_close_; }
  [[nodiscard]] const link::PeerIdentity& get_peer() const { return link_->get_peer(); }
  // Call it once is_closed().
  void release_standby() const;

 private:
  struct Cursor {
    std::uint64_t stream_id = 0;
    bool is_durable = false;
    protocol::LogIndex next_index{};
    // That of the last LogData.
    protocol::LogIndex durable_index{};
    // Unknown until the stream's first index is committed.
    std::optional<std::uint64_t> next_batch_number;
    std::uint64_t sent_bytes = 0;
    std::uint64_t byte_limit = 0;
    MonotonicTime heartbeat_time{};
    // Set while the stream is paced, the disk is being read, or a damaged batch awaits its repair.
    std::optional<MonotonicTime> resume_time;
  };

  std::size_t read_requests(ring::ReadBuffer& read_buffer);
  void handle_request(const protocol::Subscribe& request);
  void handle_request(const protocol::Credit& credit);
  void handle_request(const protocol::ExtractQuery& query);
  void handle_request(const protocol::ProgressQuery& query);
  void handle_request(const protocol::SyncDemand& /*demand*/) {
    writer_->demand_syncs_until(MonotonicTime::clock::now() + protocol::SyncDemand::kDuration);
  }
  void handle_request(const protocol::StandbyReport& report) {
    standby_->add_report(&*link_, get_peer().id, report, MonotonicTime::clock::now());
  }
  void handle_request(const protocol::TimerDue& request) {
    engine_->handle_request(get_peer(), request);
  }
  void handle_request(const protocol::EngineLedgerQuery& query) {
    const protocol::EngineLedgerAnswer answer{query.request_id, freshness_.get_freshness(),
                                              status_->get_durable_index(),
                                              registry_->get_engine_ledger()};
    if (close_void_link()) return;
    link_->send(protocol::encode_message<protocol::SubscriberResponse>(answer, buffer_));
    link_->flush();
  }
  void handle_request(const protocol::RecordSubmission& submission) {
    engine_->handle_request(get_peer(), submission);
  }
  void handle_request(const protocol::EngineReport& report) {
    engine_->handle_request(get_peer(), report);
  }
  void handle_request(const protocol::EngineRefusals& refusals) {
    engine_->handle_request(get_peer(), refusals);
  }
  [[nodiscard]] ByteSpan read_records(Cursor& cursor, MonotonicTime now);
  // Returns whether a committed command has made the link's key void.
  bool close_void_link();
  // Returns whether the next entry is trimmed, in which case it has sent a LogError.
  bool end_trimmed_stream(const Cursor& cursor);
  [[nodiscard]] bool is_durable_report_due(const Cursor& cursor) const;
  void send_records(Cursor& cursor, ByteSpan records, MonotonicTime now);

  LinkLease link_;
  StreamReader reader_;
  const SharedRegistry* registry_;
  // The latest registry in which the link's key was valid.
  RegistryPointer checked_registry_;
  // With a buffer on a disk, the reader's committed index follows the core's after a sync.
  FreshnessTracker freshness_;
  const SharedStatus* status_;
  WriterChannel* writer_;
  StandbyProgress* standby_;
  ExtractSigner* extract_signer_;
  EngineMonitor* engine_;
  bool is_read_after_close_ = false;
  std::optional<Cursor> cursor_;
  ByteVector buffer_;
};

}  // namespace slotlog::replica
