#pragma once

#include <mutex>
#include <optional>

#include "client/merged_stream.h"
#include "client/reopen_queue.h"
#include "client/replica_channel.h"
#include "config/live_config.h"
#include "protocol/codec.h"

namespace slotlog::client {

// Carries all streams of an OutputReader to one engine. Credit keeps a correct engine from
// overrunning the ring, so any loss or invalid message ends the link, and the next link opens every
// stream again.
class EngineChannel {
 public:
  // The references must outlive the channel.
  EngineChannel(std::shared_ptr<config::LiveConfig> config, protocol::ReplicaId engine,
                OutputStreamTable& streams, MergedStream& merged_stream, link::Poller& poller,
                bool is_durable)
      : config_(std::move(config)),
        engine_(engine),
        streams_(&streams),
        merged_stream_(&merged_stream),
        poller_(&poller),
        is_durable_(is_durable) {}

  // The first stream's firm authenticates the link.
  void open_stream(OutputStreamTable::Slot& slot);
  void close_stream(const OutputStream& stream);
  void send_credit(OutputStream& stream);
  void flush();

  // Passes responses to their streams. Returns a work count. `is_required` while fewer
  // than two engines are serving.
  std::size_t poll_channel(MonotonicTime now, bool is_required);
  // Whether the engine is running and has been asked for every stream.
  [[nodiscard]] bool is_serving(MonotonicTime now) const {
    return reopen_queue_.is_empty() && get_engine_state(now) == protocol::EngineState::kRunning;
  }
  [[nodiscard]] bool is_connected() const { return get_link() != nullptr; }
  [[nodiscard]] protocol::EngineState get_engine_state(MonotonicTime now) const {
    const bool is_heard = is_connected() && now - protocol::kEngineStallTimeout < response_time_;
    return is_heard ? engine_state_ : protocol::EngineState::kUnreachable;
  }
  // Of the engine's replica, as reported on the present link.
  [[nodiscard]] protocol::LogIndex get_durable_index() const { return durable_index_; }
  [[nodiscard]] EngineStatistics get_statistics() const;

 private:
  // Checks the membership for the connector's thread, with the key of an active stream. The link
  // outlives its dialer's key, with which the replicas would refuse the check.
  struct MembershipCheck {
    std::mutex mutex;
    std::function<MonotonicTime(bool has_failed)> function;
  };

  [[nodiscard]] link::Link* get_link() const { return channel_ ? channel_->get_link() : nullptr; }
  void dial_engine(const OutputStreamTable::Slot& slot);
  [[nodiscard]] link::Credentials make_credentials(const OutputStreamTable::Slot& slot) const;
  void update_membership_check();
  void drop_link();
  void send_open(OutputStreamTable::Slot& slot);
  // A stream of the firm whose id follows the dialer's, in cyclic order. Null without streams.
  const OutputStreamTable::Slot* find_next_dialer();
  void handle_rejection(link::FailureReason reason);
  void retry_refused_streams();
  // Returns a work count.
  std::size_t reopen_next_stream(MonotonicTime now, bool is_required);
  std::size_t read_responses(link::Link& link);
  bool handle_record(ByteSpan record);
  bool handle_response(const protocol::OutputChunk& chunk);
  bool handle_response(const protocol::OutputRefusal& refusal);
  bool handle_response(const protocol::OutputHeartbeat& heartbeat);
  bool handle_response(const protocol::MergedOutput& output) {
    return merged_stream_->handle_records(engine_, output.records);
  }
  void handle_refusal(OutputStreamTable::Slot& slot, protocol::LogIndex first_void_index = {});

  template <class Request>
  void send_request(const Request& request) {
    if (link::Link* link = get_link()) {
      link->send(protocol::encode_message<protocol::OutputRequest>(request, send_buffer_));
    }
  }

  std::shared_ptr<config::LiveConfig> config_;
  protocol::ReplicaId engine_;
  OutputStreamTable* streams_;
  MergedStream* merged_stream_;
  link::Poller* poller_;
  bool is_durable_;
  protocol::LogIndex durable_index_{};
  std::optional<ReplicaChannel> channel_;
  protocol::KeyOwner dialer_;
  std::shared_ptr<MembershipCheck> membership_check_ = std::make_shared<MembershipCheck>();
  MonotonicTime check_update_time_{};
  bool has_large_rings_ = false;
  MonotonicTime retry_time_{};
  // Until then, and as of the latest poll, the engine may still hold this reader's previous link.
  MonotonicTime overlap_end_time_{};
  bool may_overlap_ = false;
  ReopenQueue reopen_queue_;
  // If false, the engine has refused no active stream.
  bool has_refusals_ = false;
  protocol::EngineState engine_state_ = protocol::EngineState::kUnreachable;
  MonotonicTime response_time_ = MonotonicTime::min();
  // In ring bytes of the current link.
  std::uint64_t consumed_bytes_ = 0;
  std::uint64_t credited_bytes_ = 0;
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
  ByteVector send_buffer_;
};

}  // namespace slotlog::client
