#pragma once

#include <memory>

#include "gateway/options.h"
#include "gateway/peer.h"
#include "gateway/session_name.h"
#include "slotlog/output_reader.h"

namespace slotlog::gateway {

inline constexpr std::string_view kOutputFailureReason =
    "the gateway cannot read the firm's output";

// The text that announces the present value of `reader.is_stalled()`.
[[nodiscard]] std::string describe_stall(const OutputReader& reader);

struct OutputRequest {
  std::uint32_t firm = 0;
  // As in LoginRequest.
  std::uint64_t sequence = 0;
  std::string session_name;
  std::uint32_t day_number = 1;
  // The replicas have reported the close of that day.
  bool is_day_closed = false;
  const SessionNames* session_names = nullptr;
  std::uint64_t cluster_generation = 1;
  MonotonicTime login_deadline;
};

// An output generation, and a sequence in it.
using SentSequence = std::pair<std::uint32_t, std::uint64_t>;

// The server-to-client half of an authenticated connection: the answer to the login, then the
// firm's output of one trading day, heartbeats and End of Session. A slow client pauses its stream,
// so the buffer is bounded.
class OutputConnection {
 public:
  // Opens a stream. Throws what OutputReader::open_stream() throws. `sent_sequence` is the highest
  // that any connection of the firm was sent, and must outlive this object.
  OutputConnection(OutputReader& reader, const GatewayOptions& options, std::shared_ptr<Peer> peer,
                   OutputRequest request, SentSequence& sent_sequence);
  OutputConnection(const OutputConnection&) = delete;
  OutputConnection& operator=(const OutputConnection&) = delete;
  ~OutputConnection();

  // Answers the login once the engines have reported. It may replace the stream.
  void advance_login(MonotonicTime now);
  // Returns whether the buffer was empty before.
  bool append_message(const OutputMessage& message);
  void send_packets(MonotonicTime now);
  void set_notice(std::string text) { notice_ = std::move(text); }
  // Checks the stream and the timeout, and sends a notice, End of Session or a heartbeat if due.
  void handle_timer(MonotonicTime now);
  void close_connection(std::string_view reason);

  [[nodiscard]] OutputStreamHandle get_stream() const { return stream_; }
  [[nodiscard]] bool is_logging_in() const { return state_ < State::kActive; }
  [[nodiscard]] bool is_closed() const { return state_ == State::kClosed; }
  [[nodiscard]] std::size_t get_unsent_bytes() const { return buffer_.size(); }
  [[nodiscard]] bool has_unsent_output() const { return !buffer_.empty(); }

 private:
  enum class State : std::uint8_t {
    kFindingDay,
    kOpeningStream,
    kActive,
    kClosed,
  };

  [[nodiscard]] OutputStreamHandle open_paused_stream(std::uint64_t from_sequence);
  void reopen_stream(std::uint64_t from_sequence);
  void select_day(const OutputDay& current_day, std::uint64_t last_sequence);
  // Rejects the login and returns false if its sequence may count void output.
  bool confirm_output_generation();
  // Rejects the login and returns false if its day has closed before the requested sequence.
  bool confirm_sequence(const OutputDay& current_day);
  [[nodiscard]] std::string explain_login_delay() const;
  void append_control_packets(MonotonicTime now);
  void append_notice();
  void end_session();
  void set_paused(bool is_paused);

  OutputReader* reader_;
  const GatewayOptions* options_;
  std::shared_ptr<Peer> peer_;
  OutputRequest request_;
  SentSequence* sent_sequence_;
  // Of the session, once its day is selected.
  std::uint32_t output_generation_ = 0;
  State state_ = State::kFindingDay;
  OutputStreamHandle stream_;
  // How many messages the firm had before the requested day. A SoupBinTCP sequence omits them.
  std::uint64_t sequence_offset_ = 0;
  // The login asked for sequence 0, and the stream starts at the most recent message.
  bool is_at_latest_message_ = false;
  bool is_stall_reported_ = false;
  std::string notice_;
  MonotonicTime next_reopen_time_;
  bool is_paused_ = true;
  ByteVector buffer_;
  MonotonicTime last_send_time_;
  // In the socket, at the latest check of the idle timeout.
  std::size_t queued_bytes_ = 0;
};

}  // namespace slotlog::gateway
