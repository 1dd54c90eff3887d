#include "gateway/output_connection.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace slotlog::gateway {
namespace {

// The protocol asks for a packet at least once a second.
constexpr Duration kHeartbeatInterval = std::chrono::seconds(1) - 2 * kTimerInterval;
// A stream from here delivers nothing and is never too old, but reports its last sequence.
constexpr std::uint64_t kUnreachedSequence = INT64_MAX;
// Leaves room for a day's offset.
constexpr std::uint64_t kMaxRequestedSequence = std::uint64_t{1} << 62;

}  // namespace

std::string describe_stall(const OutputReader& reader) {
  return reader.is_stalled() ? reader.explain_stall() : "the output has resumed";
}

OutputConnection::OutputConnection(OutputReader& reader, const GatewayOptions& options,
                                   std::shared_ptr<Peer> peer, OutputRequest request,
                                   SentSequence& sent_sequence)
    : reader_(&reader),
      options_(&options),
      peer_(std::move(peer)),
      request_(std::move(request)),
      sent_sequence_(&sent_sequence),
      stream_(open_paused_stream(kUnreachedSequence)) {}

OutputConnection::~OutputConnection() { reader_->close_stream(stream_); }

OutputStreamHandle OutputConnection::open_paused_stream(std::uint64_t from_sequence) {
  const OutputStreamHandle stream =
      reader_->open_stream({.firm = request_.firm,
                            .from_sequence = from_sequence,
                            .from_generation = request_.cluster_generation,
                            .from_output_generation = output_generation_});
  reader_->set_stream_paused(stream, true);
  return stream;
}

void OutputConnection::reopen_stream(std::uint64_t from_sequence) {
  reader_->close_stream(std::exchange(stream_, open_paused_stream(from_sequence)));
}

void OutputConnection::advance_login(MonotonicTime now) try {
  const OutputStreamStatus status = reader_->get_status(stream_);
  if (status == OutputStreamStatus::kNotRetained && std::exchange(is_at_latest_message_, false)) {
    return reopen_stream(++request_.sequence + sequence_offset_);
  }
  if (now >= request_.login_deadline || status == OutputStreamStatus::kNotRetained) {
    return close_connection(explain_login_delay());
  }
  // The replicas have accepted the firm's key, but the engines may not have applied its entry yet.
  if (status == OutputStreamStatus::kRejected && now >= next_reopen_time_) {
    next_reopen_time_ = now + kTimerInterval;
    reopen_stream(reader_->get_next_sequence(stream_));
  }
  if (status != OutputStreamStatus::kOpen) return;
  const std::uint64_t last_sequence = reader_->get_last_sequence(stream_).value_or(0);
  if (state_ == State::kFindingDay) {
    if (const auto day = reader_->get_day(stream_)) select_day(*day, last_sequence);
    return;
  }
  // After a close, `last_sequence` also counts the next day's messages.
  if (const auto day = reader_->get_day(stream_); day && !confirm_sequence(*day)) return;
  // The engines may be replaying the log. Starting earlier than requested would repeat messages,
  // and accepting a wrong request would hide the messages before it.
  if (reader_->get_next_sequence(stream_) - 1 > std::max(last_sequence, sequence_offset_)) return;
  spdlog::info("{}: logged in at sequence {} of day {}", peer_->name, request_.sequence,
               request_.day_number);
  state_ = State::kActive;
  peer_->is_accepted.store(true, std::memory_order_release);
  last_send_time_ = now;
  append_login_accepted(buffer_,
                        request_.session_names->get_name(request_.day_number, output_generation_),
                        request_.sequence);
  send_packets(now);
} catch (const std::runtime_error& error) {
  // Each new stream reads the firm's key file again.
  spdlog::error("{}: {}", peer_->name, error.what());
  close_connection(kOutputFailureReason);
}

void OutputConnection::select_day(const OutputDay& current_day, std::uint64_t last_sequence) {
  // The engines may lag behind the replicas.
  if (current_day.number < request_.day_number + (request_.is_day_closed ? 1 : 0)) return;
  if (!confirm_output_generation()) return;
  const bool is_current = current_day.number == request_.day_number;
  sequence_offset_ =
      (is_current ? current_day.first_sequence : current_day.previous_first_sequence) - 1;
  if (request_.sequence == 0) {
    is_at_latest_message_ = true;
    // One of the first two engines to answer may lag behind what the firm has already seen.
    const std::uint64_t newest_sequence =
        is_current
            ? std::max(SentSequence{output_generation_, last_sequence}, *sent_sequence_).second
            : current_day.first_sequence - 1;
    request_.sequence = std::max(newest_sequence, sequence_offset_ + 1) - sequence_offset_;
  }
  if (!confirm_sequence(current_day)) return;
  reopen_stream(std::min(request_.sequence, kMaxRequestedSequence) + sequence_offset_);
  state_ = State::kOpeningStream;
}

bool OutputConnection::confirm_output_generation() {
  output_generation_ = reader_->get_output_generation(stream_);
  const std::string name =
      request_.session_names->get_name(request_.day_number, output_generation_);
  if (request_.session_name.empty() ? output_generation_ != 0 && request_.sequence > 1
                                    : request_.session_name != name) {
    close_connection(
        fmt::format("`slotlog accept-build` has made output void, and the session is {}", name));
  }
  return !is_closed();
}

bool OutputConnection::confirm_sequence(const OutputDay& current_day) {
  if (current_day.number <= request_.day_number) return true;
  const std::uint64_t message_count = current_day.first_sequence - 1 - sequence_offset_;
  if (current_day.number > request_.day_number + 1) {
    close_connection("the current session is " +
                     request_.session_names->get_name(current_day.number, output_generation_));
  } else if (request_.sequence - 1 > message_count) {
    close_connection(fmt::format("the requested sequence is {}, but the session ended at {}",
                                 request_.sequence, message_count));
  }
  return !is_closed();
}

std::string OutputConnection::explain_login_delay() const {
  if (reader_->get_status(stream_) != OutputStreamStatus::kOpen) {
    return reader_->explain_status(stream_);
  }
  if (state_ == State::kFindingDay) return "no two engines report the current trading day";
  const std::uint64_t last_sequence = reader_->get_last_sequence(stream_).value_or(0);
  return fmt::format("the requested sequence is {}, but the last message is {}", request_.sequence,
                     std::max(last_sequence, sequence_offset_) - sequence_offset_);
}

bool OutputConnection::append_message(const OutputMessage& message) {
  if (state_ != State::kActive) return false;
  const bool was_empty = buffer_.empty();
  if (message.day == request_.day_number) {
    *sent_sequence_ = std::max(*sent_sequence_, {output_generation_, message.sequence});
    append_packet(buffer_, PacketType::kSequencedData, message.payload);
  } else {
    end_session();
  }
  return was_empty;
}

void OutputConnection::end_session() {
  spdlog::info("{}: the session of day {} has ended", peer_->name, request_.day_number);
  append_notice();
  append_packet(buffer_, PacketType::kEndOfSession);
  peer_->end_output(std::exchange(buffer_, {}));
  state_ = State::kClosed;
  set_paused(true);
}

void OutputConnection::send_packets(MonotonicTime now) {
  if (is_closed()) return;
  const std::optional<std::size_t> sent_size = send_output(peer_->get_socket(), buffer_);
  if (!sent_size) return close_connection("the connection failed");
  if (*sent_size > 0) last_send_time_ = now;
  // The buffer therefore holds at most 8 KiB and the messages of one poll.
  set_paused(!buffer_.empty());
}

void OutputConnection::set_paused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) == is_paused) return;
  reader_->set_stream_paused(stream_, is_paused);
}

void OutputConnection::handle_timer(MonotonicTime now) {
  const OutputStreamStatus status = reader_->get_status(stream_);
  if (state_ == State::kActive &&
      (status == OutputStreamStatus::kNotRetained || status == OutputStreamStatus::kRejected)) {
    close_connection(reader_->explain_status(stream_));
  } else if (state_ == State::kActive &&
             reader_->get_output_generation(stream_) != output_generation_) {
    close_connection("`slotlog accept-build` has made output void, and the session name changed");
  } else if (!buffer_.empty()) {
    // A client that drains the socket's buffer is still reading.
    const std::size_t queued_bytes = get_queued_bytes(peer_->get_socket());
    if (std::exchange(queued_bytes_, queued_bytes) > queued_bytes) last_send_time_ = now;
    // The last send may have been a heartbeat interval before the socket became full.
    if (now - last_send_time_ > options_->idle_timeout + kHeartbeatInterval) {
      close_connection("the client read nothing for the idle timeout");
    }
  } else {
    append_control_packets(now);
    if (!buffer_.empty()) send_packets(now);
  }
}

void OutputConnection::append_notice() {
  if (!notice_.empty()) append_debug_packet(buffer_, std::exchange(notice_, {}));
}

void OutputConnection::append_control_packets(MonotonicTime now) {
  append_notice();
  if (std::exchange(is_stall_reported_, reader_->is_stalled()) != reader_->is_stalled()) {
    append_debug_packet(buffer_, describe_stall(*reader_));
  }
  const OutputDay day = reader_->get_day(stream_).value_or(OutputDay{});
  if (day.number > request_.day_number &&
      reader_->get_next_sequence(stream_) >= day.first_sequence) {
    end_session();
  } else if (now - last_send_time_ >= kHeartbeatInterval) {
    append_packet(buffer_, PacketType::kServerHeartbeat);
  }
}

void OutputConnection::close_connection(std::string_view reason) {
  if (is_closed()) return;
  spdlog::info("{}: {}: {}", peer_->name, is_logging_in() ? "login rejected" : "disconnected",
               reason);
  if (state_ == State::kActive) append_notice();
  peer_->end_output(
      std::exchange(buffer_, {}), reason,
      is_logging_in() ? std::optional(RejectCode::kSessionNotAvailable) : std::nullopt);
  state_ = State::kClosed;
  set_paused(true);
}

}  // namespace slotlog::gateway
