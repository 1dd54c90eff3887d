#include "market_data/publisher.h"

#include <spdlog/spdlog.h>

#include "config/config_file.h"
#include "protocol/engine_messages.h"

namespace slotlog::market_data {
namespace {

using Clock = MonotonicTime::clock;

constexpr Duration kMaxWait = std::chrono::milliseconds(100);
constexpr Duration kFirstHeartbeatDelay = std::chrono::milliseconds(10);
// With the default heartbeat interval, these take 10 s.
constexpr int kEndRepeatCount = 16;
// Estimates how many of the day's messages the history can hold.
constexpr std::uint64_t kTypicalMessageBytes = 40;
// With more, the stream waits for the sender thread.
constexpr std::uint64_t kMaxUnsentCount = 8192;

}  // namespace

Publisher::Publisher(const PublisherOptions& options)
    : options_(options),
      config_(config::load_cluster_config(options.cluster_directory)),
      reader_({options.cluster_directory, options.is_durable}),
      names_(config_),
      sender_(options),
      history_(options.history_bytes, options.max_packet_bytes),
      heartbeat_delay_(std::min(kFirstHeartbeatDelay, options.heartbeat_interval),
                       options.heartbeat_interval) {
  if (options.request_port)
    server_.emplace(options, sender_.get_source_address(), history_, history_mutex_);
  open_stream(protocol::kMaxOutputSequence);
}

// It has sent no earlier message, so none can be void.
void Publisher::open_stream(std::uint64_t from_sequence) {
  stream_ = reader_.open_stream({.from_sequence = from_sequence,
                                 .from_generation = reader_.get_cluster_generation(),
                                 .previous_index = 0,
                                 .from_output_generation = output_generation_,
                                 .public_stream = options_.stream,
                                 .key_name = options_.key_name});
  next_sequence_ = from_sequence;
}

void Publisher::start_reading(const OutputDay& day) {
  const std::uint64_t end_sequence =
      std::max(day.first_sequence, reader_.get_last_sequence(stream_).value_or(0) + 1);
  const std::uint64_t message_count = end_sequence - day.first_sequence;
  const std::uint64_t unsent_count =
      std::min(message_count, options_.from_sequence.value_or(UINT64_MAX) - 1);
  first_sent_sequence_ = day.first_sequence + unsent_count;
  day_first_sequence_ = day.first_sequence;
  day_number_ = day.number;
  output_generation_ = reader_.get_output_generation(stream_);
  const std::uint64_t held_count =
      std::max<std::uint64_t>(options_.history_bytes / kTypicalMessageBytes, 1);
  skip_messages(unsent_count - std::min(unsent_count, held_count));
}

void Publisher::skip_messages(std::uint64_t skipped_count) {
  reader_.close_stream(stream_);
  open_stream(day_first_sequence_ + skipped_count);
  start_session(day_number_, skipped_count + 1);
  is_day_unconfirmed_ = skipped_count != 0 && !is_ready();
}

// A later day's sequences count from its first message, which was skipped.
void Publisher::reread_day() {
  if (std::exchange(has_reread_day_, true)) {
    throw std::runtime_error(
        fmt::format("the engines report day {}, but retain only messages of a later day: start the "
                    "publisher again",
                    day_number_));
  }
  skip_messages(0);
}

void Publisher::poll_stream() {
  const std::span<const OutputMessage> messages =
      reader_.wait(is_ready() ? std::min(kMaxWait, heartbeat_time_ - Clock::now()) : kMaxWait);
  if (day_number_ != 0 && reader_.get_output_generation(stream_) != output_generation_) {
    throw std::runtime_error(
        "`slotlog accept-build` has changed the session names: restart the publisher");
  }
  if (!messages.empty()) {
    if (std::exchange(is_day_unconfirmed_, false) && messages.front().day != day_number_) {
      return reread_day();
    }
    publish_messages(messages);
  }
  send_new_messages();
  const std::optional<OutputDay> day = check_stream() ? reader_.get_day(stream_) : std::nullopt;
  if (day && day_number_ == 0) return start_reading(*day);
  if (day && !is_day_unconfirmed_ && day->number > day_number_ &&
      next_sequence_ >= day->first_sequence)
    end_session(day->number);
  if (const MonotonicTime now = Clock::now(); is_ready() && now >= heartbeat_time_)
    send_heartbeat(now);
}

bool Publisher::check_stream() {
  if (std::exchange(is_stalled_, reader_.is_stalled()) != reader_.is_stalled()) {
    spdlog::warn("{}", is_stalled_ ? reader_.explain_stall() : "the output has resumed");
  }
  const OutputStreamStatus status = reader_.get_status(stream_);
  if (status <= OutputStreamStatus::kOpen) return status == OutputStreamStatus::kOpen;
  if (status == OutputStreamStatus::kRejected || is_ready() || day_number_ == 0) {
    throw std::runtime_error(reader_.explain_status(stream_));
  }
  // The engines retain less than the history could hold.
  skip_messages(next_sequence_ - day_first_sequence_ +
                (first_sent_sequence_ - next_sequence_ + 1) / 2);
  return false;
}

void Publisher::publish_messages(std::span<const OutputMessage> messages) {
  while (!messages.empty()) {
    if (messages.front().day > day_number_) end_session(messages.front().day);
    const std::span<const OutputMessage> run(
        messages.begin(), std::ranges::upper_bound(messages, day_number_, {}, &OutputMessage::day));
    messages = messages.subspan(run.size());
    {
      const std::lock_guard lock(history_mutex_);
      history_.trim_messages(batch_message_count_ + unsent_count_);
      for (const OutputMessage& message : run) history_.append_message(message.payload);
    }
    next_sequence_ += run.size();
    unsent_count_ += std::min<std::uint64_t>(
        run.size(), next_sequence_ - std::min(next_sequence_, first_sent_sequence_));
  }
  heartbeat_delay_.reset_delay();
  // A busy session must not delay the repetitions of its predecessor's end.
  if (session_ends_.empty()) heartbeat_time_ = Clock::now() + heartbeat_delay_.get_delay();
}

void Publisher::take_unsent_packets() {
  packets_.clear();
  batch_message_count_ = std::exchange(unsent_count_, 0);
  if (batch_message_count_ == 0) return;
  Header next = history_.get_end();
  next.sequence -= batch_message_count_;
  next.message_count = kEndOfSession - 1;
  while (const std::optional<Packet> packet = history_.find_packet(next)) {
    next.sequence += packets_.emplace_back(*packet).header.message_count;
  }
}

void Publisher::send_new_messages() {
  if (unsent_count_ >= kMaxUnsentCount) sender_thread_.wait_until_idle();
  if (unsent_count_ == 0 || sender_thread_.is_busy()) return;
  take_unsent_packets();
  sender_thread_.send_batch(packets_);
}

void Publisher::flush_messages() {
  sender_thread_.wait_until_idle();
  take_unsent_packets();
  sender_.send_packets(packets_);
}

void Publisher::start_session(std::uint32_t day_number, std::uint64_t next_sequence) {
  flush_messages();
  SessionName name{};
  names_.get_name(day_number, output_generation_).copy(name.data(), name.size());
  day_number_ = day_number;
  const std::lock_guard lock(history_mutex_);
  history_.start_session(name, next_sequence);
}

void Publisher::end_session(std::uint32_t next_day_number) {
  session_ends_.emplace_back(history_.get_end(), kEndRepeatCount).first.message_count =
      kEndOfSession;
  day_first_sequence_ = next_sequence_;
  start_session(next_day_number, 1);
  heartbeat_delay_.reset_delay();
  send_heartbeat(Clock::now());
}

// During a stall it sends no heartbeat, which would claim that no message is missing.
void Publisher::send_heartbeat(MonotonicTime now) {
  flush_messages();
  heartbeat_time_ = now + heartbeat_delay_.get_delay();
  heartbeat_delay_.double_delay();
  packets_.clear();
  for (auto& [header, repeat_count] : session_ends_) {
    --repeat_count;
    packets_.push_back({header, {}});
  }
  std::erase_if(session_ends_, [](const auto& end) { return end.second == 0; });
  const Header end = history_.get_end();
  if (!is_stalled_ && (packets_.empty() || end.sequence > 1)) packets_.push_back({end, {}});
  sender_.send_packets(packets_);
}

}  // namespace slotlog::market_data
