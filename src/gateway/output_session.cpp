#include "gateway/output_session.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "gateway/worker.h"

namespace slotlog::gateway {
namespace {

// A stream from here delivers nothing and is never too old, but reports its last sequence.
constexpr std::uint64_t kUnreachedSequence = INT64_MAX;
// Leaves room for a day's offset.
constexpr std::uint64_t kMaxRequestedSequence = std::uint64_t{1} << 62;

}  // namespace

std::string describe_stall(const OutputReader& reader) {
  return reader.is_stalled() ? reader.explain_stall() : "the output has resumed";
}

void post_notice(const ConnectionAddress& address, std::string text) {
  Worker::post_update(
      address.queues->from_output, address.id,
      [text = std::move(text)](Connection& connection) { connection.append_notice(text); });
}

void post_close(const ConnectionAddress& address, Disconnection disconnection) {
  Worker::post_update(address.queues->from_output, address.id,
                      [disconnection = std::move(disconnection)](Connection& connection) {
                        connection.close_connection(disconnection);
                      });
}

OutputSession::OutputSession(OutputReader& reader, const SessionNames& session_names, Login login,
                             SentSequence& sent_sequence)
    : reader_(&reader),
      session_names_(&session_names),
      login_(std::move(login)),
      sent_sequence_(&sent_sequence),
      stream_(open_paused_stream(kUnreachedSequence)) {}

OutputSession::~OutputSession() { reader_->close_stream(stream_); }

OutputStreamHandle OutputSession::open_paused_stream(std::uint64_t from_sequence) {
  OutputStreamOptions options = login_.account.output;
  options.from_sequence = from_sequence;
  options.from_generation = reader_->get_cluster_generation();
  options.from_output_generation = output_generation_;
  const OutputStreamHandle stream = reader_->open_stream(options);
  reader_->set_stream_paused(stream, true);
  return stream;
}

void OutputSession::reopen_stream(std::uint64_t from_sequence) {
  reader_->close_stream(std::exchange(stream_, open_paused_stream(from_sequence)));
  is_paused_ = true;
  update_pause();
}

void OutputSession::advance_login(MonotonicTime now) try {
  if (is_closed()) return;
  if (state_ == State::kPreviousMessageConfirmed) open_requested_stream();
  const OutputStreamStatus status = reader_->get_status(stream_);
  if (status == OutputStreamStatus::kNotRetained && std::exchange(is_at_latest_message_, false)) {
    return reopen_stream(++login_.sequence + sequence_offset_);
  }
  if (now >= login_.deadline || status == OutputStreamStatus::kNotRetained) {
    return close_connection(
        {now >= login_.deadline ? Cause::kLoginTimeout : Cause::kOutputUnavailable,
         explain_login_delay()});
  }
  // The replicas have accepted the firm's key, but the engines may not have applied its entry yet.
  if (status == OutputStreamStatus::kRejected && now >= next_reopen_time_) {
    next_reopen_time_ = now + kTimerInterval;
    rejection_cause_ = reader_->explain_status(stream_);
    reopen_stream(reader_->get_next_sequence(stream_));
  }
  if (status != OutputStreamStatus::kOpen) return;
  rejection_cause_.clear();
  const std::uint64_t last_sequence = reader_->get_last_sequence(stream_).value_or(0);
  if (state_ == State::kFindingDay) {
    if (const auto day = reader_->get_day(stream_)) select_day(*day, last_sequence);
    return;
  }
  if (state_ == State::kReadingPreviousMessage) return;
  // After a close, `last_sequence` also counts the next day's messages.
  if (const auto day = reader_->get_day(stream_); day && !confirm_sequence(*day)) return;
  // The engines may be replaying the log. Starting earlier than requested would repeat messages,
  // and accepting a wrong request would hide the messages before it.
  if (reader_->get_next_sequence(stream_) - 1 > std::max(last_sequence, sequence_offset_)) return;
  state_ = State::kActive;
  Worker::post_update(login_.address.queues->from_output, login_.address.id,
                      [name = session_names_->get_name(get_day_number(), output_generation_),
                       sequence = login_.sequence](Connection& connection) {
                        connection.accept_login(name, sequence);
                      });
  update_pause();
} catch (const std::runtime_error& error) {
  // Each new stream reads the firm's key file again.
  spdlog::error("{}: {}", login_.name, error.what());
  close_connection(kOutputFailure);
}

void OutputSession::select_day(const OutputDay& current_day, std::uint64_t last_sequence) {
  // The engines may lag behind the replicas.
  if (current_day.number < get_day_number() + (login_.is_day_closed ? 1 : 0)) return;
  if (!confirm_output_generation()) return;
  const bool is_current = current_day.number == get_day_number();
  sequence_offset_ =
      (is_current ? current_day.first_sequence : current_day.previous_first_sequence) - 1;
  if (login_.sequence == 0) {
    is_at_latest_message_ = true;
    // A correct engine may lag behind what the firm has already seen from the other two.
    const std::uint64_t newest_sequence =
        is_current
            ? std::max(SentSequence{output_generation_, last_sequence}, *sent_sequence_).second
            : current_day.first_sequence - 1;
    login_.sequence = std::max(newest_sequence, sequence_offset_ + 1) - sequence_offset_;
  }
  if (!confirm_sequence(current_day)) return;
  open_requested_stream();
}

void OutputSession::open_requested_stream() {
  const bool reads_previous = state_ == State::kFindingDay && login_.first_void_index;
  state_ = reads_previous ? State::kReadingPreviousMessage : State::kOpeningStream;
  reopen_stream(std::min(login_.sequence, kMaxRequestedSequence) + sequence_offset_ -
                (reads_previous ? 1 : 0));
}

// If both sites' logs have its entry, both have the same output up to this message.
void OutputSession::confirm_previous_message(const OutputMessage& message) {
  if (message.index >= login_.first_void_index.value() || message.day != get_day_number()) {
    return close_connection(
        {Cause::kSessionUnavailable,
         fmt::format("a promotion has made message {} void, and the session is {}",
                     login_.sequence - 1, login_.session_name)});
  }
  state_ = State::kPreviousMessageConfirmed;
}

bool OutputSession::confirm_output_generation() {
  output_generation_ = reader_->get_output_generation(stream_);
  const std::string name = session_names_->get_name(get_day_number(), output_generation_);
  if (login_.session_name.empty() ? output_generation_ != 0 && login_.sequence > 1
                                  : login_.session_name != name) {
    close_connection(
        {Cause::kSessionUnavailable,
         fmt::format("`slotlog accept-build` has made output void, and the session is {}", name)});
  }
  return !is_closed();
}

bool OutputSession::confirm_sequence(const OutputDay& current_day) {
  if (current_day.number <= get_day_number()) return true;
  const std::uint64_t message_count = current_day.first_sequence - 1 - sequence_offset_;
  if (current_day.number > get_day_number() + 1) {
    close_connection({Cause::kSessionUnavailable,
                      "the current session is " +
                          session_names_->get_name(current_day.number, output_generation_)});
  } else if (login_.sequence - 1 > message_count) {
    close_connection({Cause::kSessionUnavailable,
                      fmt::format("the requested sequence is {}, but the session ended at {}",
                                  login_.sequence, message_count)});
  }
  return !is_closed();
}

std::string OutputSession::explain_login_delay() const {
  if (!rejection_cause_.empty()) return rejection_cause_;
  if (reader_->get_status(stream_) != OutputStreamStatus::kOpen) {
    return reader_->explain_status(stream_);
  }
  if (state_ == State::kFindingDay) return "no two engines report the current trading day";
  const std::uint64_t last_sequence = reader_->get_last_sequence(stream_).value_or(0);
  return fmt::format("the requested sequence is {}, but the last message is {}", login_.sequence,
                     std::max(last_sequence, sequence_offset_) - sequence_offset_);
}

void OutputSession::forward_message(const OutputMessage& message) {
  if (state_ == State::kReadingPreviousMessage) return confirm_previous_message(message);
  if (state_ != State::kActive) return;
  if (message.day != get_day_number()) return end_session();
  *sent_sequence_ = std::max(*sent_sequence_, {output_generation_, message.sequence});
  Worker::post_message(login_.address, message.payload, message.index);
  add_to_counter(login_.counters->message_count, 1);
  uncredited_bytes_ += kPacketHeaderSize + message.payload.size();
  update_pause();
}

void OutputSession::add_credit(std::size_t byte_count) {
  uncredited_bytes_ -= byte_count;
  update_pause();
}

// A worker therefore holds at most one window and the messages of one poll.
void OutputSession::update_pause() {
  const bool is_paused = (state_ != State::kActive && state_ != State::kReadingPreviousMessage) ||
                         uncredited_bytes_ >= kOutputWindowBytes;
  if (std::exchange(is_paused_, is_paused) == is_paused) return;
  reader_->set_stream_paused(stream_, is_paused);
}

void OutputSession::handle_timer() {
  if (state_ != State::kActive) return;
  const OutputStreamStatus status = reader_->get_status(stream_);
  const OutputDay day = reader_->get_day(stream_).value_or(OutputDay{});
  const bool has_whole_day =
      day.number > get_day_number() && reader_->get_next_sequence(stream_) >= day.first_sequence;
  // A client that has the whole day needs no message of the next one.
  if (status == OutputStreamStatus::kRejected ||
      (status == OutputStreamStatus::kNotRetained && !has_whole_day)) {
    return close_connection({Cause::kOutputUnavailable, reader_->explain_status(stream_)});
  }
  if (reader_->get_output_generation(stream_) != output_generation_) {
    return close_connection(
        {Cause::kOutputUnavailable,
         "`slotlog accept-build` has made output void, and the session name changed"});
  }
  if (std::exchange(is_stall_reported_, reader_->is_stalled()) != reader_->is_stalled()) {
    post_notice(login_.address, describe_stall(*reader_));
  }
  if (has_whole_day) end_session();
}

void OutputSession::end_session() {
  close_connection(
      {Cause::kDayClosed, fmt::format("the session of day {} has ended", get_day_number())});
}

void OutputSession::close_connection(Disconnection disconnection) {
  post_close(login_.address, std::move(disconnection));
  state_ = State::kClosed;
  update_pause();
}

}  // namespace slotlog::gateway
