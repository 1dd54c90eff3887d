#pragma once

#include <functional>
#include <list>
#include <variant>
#include <vector>

#include "engine/extract_signer.h"
#include "engine/firm_link.h"
#include "engine/mailbox.h"
#include "engine/output_lease_policy.h"
#include "engine/polling_thread.h"
#include "link/handshake/listener.h"

namespace slotlog::engine {

// A list of FirmRecords.
struct OutputBatch {
  struct FirmRecord {
    std::uint32_t firm = 0;
    // An encoded OutputRecord.
    ByteSpan record;
  };

  // Calls `visitor` with the firm and the OutputRecord of each message.
  template <class Visitor>
  void visit_records(const Visitor& visitor) const {
    protocol::visit_list<FirmRecord>(records, [&](const FirmRecord& item) {
      visitor(item.firm, protocol::decode_value<protocol::OutputRecord>(item.record).value());
    });
  }

  ByteVector records;
};

// A snapshot follows the entry `index`.
struct SegmentEnd {
  std::uint64_t index = 0;
  // It is EngineLedger::import_index.
  bool ends_chain = false;
};

// A DayHistory follows the last output of a day, and precedes a SegmentEnd.
using OutputCommand = std::variant<OutputBatch, SegmentEnd, OutputRestart, DayHistory>;

// The thread that stores the state machine's output and serves it to firms. It owns the engine's
// listener, and passes on the links of peer engines and subscribers.
class OutputService {
 public:
  using PeerLinkHandler = std::function<void(std::unique_ptr<link::Link>)>;

  // The references must outlive the service.
  OutputService(Context& context, const StoredOutput& stored, PeerLinkHandler on_peer_link);

  // The first command is an OutputRestart. The caller waits for has_room() between batches.
  void push_command(OutputCommand command);
  [[nodiscard]] bool has_room() const;
  void rethrow_failure() const { thread_.rethrow_failure(); }

  // Call after the commands of each step that applied entries, with that step's start. While such
  // steps are short and frequent, the caller's thread runs the service.
  void finish_step(MonotonicTime start_time);
  // Call while waiting for entries. Returns a work count.
  std::size_t run_leased_pass() { return thread_.run_leased_pass(); }

 private:
  std::size_t run_pass(MonotonicTime now);
  std::size_t run_commands();
  void check_keys();
  std::size_t sign_extracts(MonotonicTime now);
  std::size_t update_links();
  void forward_batch(const OutputBatch& batch);
  void handle_command(const OutputBatch& batch);
  void handle_command(const SegmentEnd& end);
  void handle_command(const OutputRestart& restart);
  void handle_command(const DayHistory& days);

  Context* context_;
  PeerLinkHandler on_peer_link_;
  OutputLeasePolicy lease_policy_;
  Mailbox<OutputCommand> commands_;
  link::Poller poller_;
  OutputHistory history_;
  StreamGate gate_;
  ExtractSigner signer_{*context_, history_};
  // The history has all output up to this entry. It advances only while the signer has links.
  std::uint64_t complete_index_ = 0;
  link::Listener listener_;
  StreamsByOutput streams_by_output_;
  std::list<FirmLink> links_;
  // Those of the present pass.
  std::vector<OutputCommand> taken_commands_;
  bool has_history_ = false;
  std::uint64_t registry_version_ = 0;
  std::uint64_t fetched_segment_count_ = 0;
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
  PollingThread thread_;
};

}  // namespace slotlog::engine
