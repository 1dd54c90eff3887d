#pragma once

#include "gateway/login.h"
#include "gateway/session_name.h"
#include "slotlog/output_reader.h"

namespace slotlog::gateway {

inline const Disconnection kOutputFailure{Cause::kOutputUnavailable,
                                          "the gateway cannot read the firm's output"};

// The text that announces the present value of `reader.is_stalled()`.
[[nodiscard]] std::string describe_stall(const OutputReader& reader);

// For the output stage's thread. Both follow the messages that the connection has been sent.
void post_notice(const ConnectionAddress& address, std::string text);
void post_close(const ConnectionAddress& address, Disconnection disconnection);

// An output generation, and a sequence in it.
using SentSequence = std::pair<std::uint32_t, std::uint64_t>;

// The output stage's part of a connection: the answer to the login, then the user's output of one
// trading day. A slow client pauses its stream.
class OutputSession {
 public:
  // Opens a stream. Throws what OutputReader::open_stream() throws. `sent_sequence` is the highest
  // that any connection was sent of the same output. The references must outlive this object.
  OutputSession(OutputReader& reader, const SessionNames& session_names, Login login,
                SentSequence& sent_sequence);
  OutputSession(const OutputSession&) = delete;
  OutputSession& operator=(const OutputSession&) = delete;
  ~OutputSession();

  // Answers the login once the engines have reported. It may replace the stream.
  void advance_login(MonotonicTime now);
  void forward_message(const OutputMessage& message);
  void add_credit(std::size_t byte_count);
  // Checks the stream, and reports a stall or the end of the day.
  void handle_timer();

  [[nodiscard]] OutputStreamHandle get_stream() const { return stream_; }
  [[nodiscard]] bool is_logging_in() const { return state_ < State::kActive; }

 private:
  enum class State : std::uint8_t {
    kFindingDay,
    // The stream starts one message early, whose index shows whether the client has void output.
    kReadingPreviousMessage,
    kPreviousMessageConfirmed,
    kOpeningStream,
    kActive,
    kClosed,
  };

  [[nodiscard]] bool is_closed() const { return state_ == State::kClosed; }
  [[nodiscard]] std::uint32_t get_day_number() const { return login_.account.day_number; }
  [[nodiscard]] OutputStreamHandle open_paused_stream(std::uint64_t from_sequence);
  void reopen_stream(std::uint64_t from_sequence);
  void select_day(const OutputDay& current_day, std::uint64_t last_sequence);
  void open_requested_stream();
  void confirm_previous_message(const OutputMessage& message);
  // Rejects the login and returns false if its sequence may count void output.
  bool confirm_output_generation();
  // Rejects the login and returns false if its day has closed before the requested sequence.
  bool confirm_sequence(const OutputDay& current_day);
  [[nodiscard]] std::string explain_login_delay() const;
  void end_session();
  void close_connection(Disconnection disconnection);
  void update_pause();

  OutputReader* reader_;
  const SessionNames* session_names_;
  Login login_;
  SentSequence* sent_sequence_;
  // Of the session, once its day is selected.
  std::uint32_t output_generation_ = 0;
  State state_ = State::kFindingDay;
  OutputStreamHandle stream_;
  std::size_t uncredited_bytes_ = 0;
  bool is_paused_ = true;
  // The login asked for sequence 0, and the stream starts at the most recent message.
  bool is_at_latest_message_ = false;
  bool is_stall_reported_ = false;
  // How many messages the stream had before the requested day. A SoupBinTCP sequence omits them.
  std::uint64_t sequence_offset_ = 0;
  MonotonicTime next_reopen_time_;
  // Why the engines rejected an earlier stream of this login. Empty once one has opened.
  std::string rejection_cause_;
};

}  // namespace slotlog::gateway
