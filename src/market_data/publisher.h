#pragma once

#include "base/backoff.h"
#include "gateway/session_name.h"
#include "market_data/packet_sender.h"
#include "market_data/request_server.h"
#include "market_data/sender_thread.h"
#include "slotlog/output_reader.h"

namespace slotlog::market_data {

// Sends a public stream as MoldUDP64. A session is a trading day, with the name and the sequence
// numbers that a gateway gives it. Both depend only on the log, so all publishers agree.
class Publisher {
 public:
  // Throws InputError and std::system_error.
  explicit Publisher(const PublisherOptions& options);

  // Waits briefly for messages, and sends what is due. Throws std::runtime_error once the stream
  // has ended.
  void poll_stream();
  // Whether it has read the messages that existed at its start.
  [[nodiscard]] bool is_ready() const {
    return day_number_ != 0 && next_sequence_ >= first_sent_sequence_;
  }
  [[nodiscard]] std::optional<link::NetworkEndpoint> get_request_endpoint() const {
    return server_ ? std::optional(server_->get_endpoint()) : std::nullopt;
  }

 private:
  void open_stream(std::uint64_t from_sequence);
  void start_reading(const OutputDay& day);
  // Reads again from `skipped_count` messages after the first one of the day.
  void skip_messages(std::uint64_t skipped_count);
  void reread_day();
  // Returns whether the stream is open.
  bool check_stream();
  void publish_messages(std::span<const OutputMessage> messages);
  // Requires an idle sender thread. Sets `packets_` to the unsent messages.
  void take_unsent_packets();
  // Leaves them unsent while the sender thread is busy.
  void send_new_messages();
  // Returns once every message has been sent.
  void flush_messages();
  void start_session(std::uint32_t day_number, std::uint64_t next_sequence);
  void end_session(std::uint32_t next_day_number);
  void send_heartbeat(MonotonicTime now);

  PublisherOptions options_;
  config::ClusterConfig config_;
  OutputReader reader_;
  gateway::SessionNames names_;
  PacketSender sender_;
  // Only this thread changes the history, so it reads without the lock.
  std::mutex history_mutex_;
  MessageHistory history_;
  std::optional<RequestServer> server_;

  // Until the day is known, a stream beyond the end of the output.
  OutputStreamHandle stream_{};
  std::uint32_t output_generation_ = 0;
  // 0 until it is known.
  std::uint32_t day_number_ = 0;
  // Both are sequences of the stream. Earlier messages only fill the history.
  std::uint64_t next_sequence_ = 0;
  std::uint64_t first_sent_sequence_ = 0;
  // The first sequence of the day. At the start two engines report the day, but a stale and a lying
  // one may have missed a close. So after skipped messages, the first one that is read must confirm
  // the day.
  std::uint64_t day_first_sequence_ = 0;
  bool is_day_unconfirmed_ = false;
  bool has_reread_day_ = false;
  // The history ends with the messages of `packets_`, and then the unsent ones.
  std::vector<Packet> packets_;
  std::uint64_t batch_message_count_ = 0;
  std::uint64_t unsent_count_ = 0;
  // It starts short, so that a consumer soon notices the loss of the last packet.
  Backoff heartbeat_delay_;
  MonotonicTime heartbeat_time_{};
  // Each recent End of Session, and how often it is still repeated. The oldest is first.
  std::vector<std::pair<Header, int>> session_ends_;
  bool is_stalled_ = false;
  SenderThread sender_thread_{sender_, config_.settings.idle_mode, [this] { reader_.wake(); }};
};

}  // namespace slotlog::market_data
