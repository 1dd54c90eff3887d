#include "driver_thread.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "base/shutdown_signal.h"

namespace slotlog::driver {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kMaxSubmissionsPerPass = 64;
constexpr Duration kRetryDelay = std::chrono::microseconds(200);
// The thread sleeps for this long at a time, if no order is due meanwhile.
constexpr Duration kSleepTime = std::chrono::microseconds(200);
constexpr Duration kDay = std::chrono::hours(24);

}  // namespace

DriverResults& DriverResults::operator+=(const DriverResults& other) {
  counts += other.counts;
  committed_count += other.committed_count;
  output_count += other.output_count;
  std::ranges::transform(false_message_counts, other.false_message_counts,
                         false_message_counts.begin(), std::plus());
  commit_latency.add_histogram(other.commit_latency);
  accept_latency.add_histogram(other.accept_latency);
  engine_lag.add_histogram(other.engine_lag);
  return *this;
}

template <class Condition>
void DriverThread::wait_until(const Condition& condition, std::string_view description) {
  progress_time_ = Clock::now();
  for (std::uint32_t position = 0; position < firms_.size(); ++position) {
    while (!condition(SessionHandle{position}, firms_[position])) {
      poll_cluster(true);
      check_progress(description);
    }
  }
}

DriverThread::DriverThread(DriverOptions options, std::vector<bench::FirmLoad> loads)
    : options_(std::move(options)),
      client_({.cluster_directory = options_.cluster_directory}),
      reader_({.cluster_directory = options_.cluster_directory}) {
  for (bench::FirmLoad& load : loads) {
    const std::uint32_t firm = load.firm;
    positions_.resize(std::max<std::size_t>(positions_.size(), firm + 1));
    positions_[firm] = static_cast<std::uint32_t>(client_.open_session({.firm = firm}));
    // A stream beyond the end delivers nothing, and reports where the end is.
    firms_.push_back(
        {std::move(load), reader_.open_stream({firm, std::numeric_limits<std::int64_t>::max()})});
  }
  const auto is_open = [this](SessionHandle session, const Firm& firm) {
    return client_.get_status(session) == SessionStatus::kOpen &&
           reader_.get_status(firm.stream) == OutputStreamStatus::kOpen;
  };
  wait_until(is_open, "opening");
  for (std::uint32_t position = 0; position < firms_.size(); ++position) {
    open_stream_at_end(firms_[position]);
    firms_[position].flow.emplace(client_.get_identity(SessionHandle{position}), options_.seed,
                                  options_.stocks);
    schedule_order(position);
  }
  wait_until(is_open, "opening");
}

DriverResults DriverThread::run_load(MonotonicTime start_time) {
  start_time_ = progress_time_ = start_time;
  while (!submissions_.empty() && !is_shutdown_requested()) {
    const Duration now = Clock::now() - start_time_;
    submit_due_orders(now);
    poll_cluster(submissions_.empty() || submissions_.top().first > now + kSleepTime);
    check_progress("submitting");
  }
  for (std::uint32_t position = 0; position < firms_.size(); ++position) {
    client_.close_session(SessionHandle{position});
  }
  wait_until(
      [this](SessionHandle session, const Firm& firm) {
        return client_.get_status(session) == SessionStatus::kClosed && firm.flow->is_settled();
      },
      "settling");
  for (const Firm& firm : firms_) results_.counts += firm.flow->get_counts();
  std::ranges::transform(reader_.get_statistics(), results_.false_message_counts.begin(),
                         &EngineStatistics::false_message_count);
  return results_;
}

// It has processed no earlier message, so none can be void.
void DriverThread::open_stream_at_end(Firm& firm) {
  const std::uint64_t last_sequence = reader_.get_last_sequence(firm.stream).value_or(0);
  reader_.close_stream(firm.stream);
  firm.stream = reader_.open_stream({.firm = firm.load.firm,
                                     .from_sequence = last_sequence + 1,
                                     .from_generation = reader_.get_cluster_generation(),
                                     .previous_index = 0});
}

void DriverThread::schedule_order(std::uint32_t position) {
  Firm& firm = firms_[position];
  if (const std::optional<bench::Arrival> arrival = firm.load.source->take_arrival()) {
    firm.scheduled_offset = arrival->offset;
    submissions_.emplace(arrival->offset, position);
  }
}

// An order that is refused is tried again, so every scheduled order is sent.
void DriverThread::submit_due_orders(Duration now) {
  for (std::size_t count = 0;
       count < kMaxSubmissionsPerPass && !submissions_.empty() && submissions_.top().first <= now;
       ++count) {
    const std::uint32_t position = submissions_.top().second;
    submissions_.pop();
    Firm& firm = firms_[position];
    const SessionHandle session{position};
    const SubmitStatus status =
        client_.submit(session, firm.flow->get_message(), firm.scheduled_offset.count());
    if (status == SubmitStatus::kAccepted) {
      firm.flow->confirm_message(firm.scheduled_offset);
      schedule_order(position);
    } else if (status == SubmitStatus::kSessionEnded) {
      throw std::runtime_error(
          fmt::format("firm {}: {}", firm.load.firm, client_.explain_refusal(session)));
    } else {
      submissions_.emplace(now + kRetryDelay, position);
    }
  }
}

// An order's output follows its commit, so the thread sleeps on the output.
void DriverThread::poll_cluster(bool may_sleep) {
  client_.poll();
  MonotonicTime now = Clock::now();
  for (const Outcome& outcome : client_.get_outcomes()) {
    results_.committed_count += outcome.is_committed ? 1 : 0;
    results_.commit_latency.record_latency(now - start_time_ - Duration(outcome.user_data));
    progress_time_ = now;
  }
  const std::span<const OutputMessage> messages =
      may_sleep ? reader_.wait(kSleepTime) : reader_.poll();
  if (messages.empty()) return;
  progress_time_ = Clock::now();
  handle_output(messages, progress_time_ - start_time_);
}

void DriverThread::handle_output(std::span<const OutputMessage> messages, Duration now) {
  const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
  results_.output_count += messages.size();
  for (const OutputMessage& message : messages) {
    const auto acceptance = firms_[positions_[message.firm]].flow->handle_output(message.payload);
    if (!acceptance) continue;
    results_.accept_latency.record_latency(now - acceptance->scheduled_offset);
    results_.engine_lag.record_latency((wall_time - Duration(acceptance->time_of_day_ns)) % kDay);
  }
}

void DriverThread::check_progress(std::string_view description) {
  if (Clock::now() - progress_time_ < options_.timeout) return;
  std::string cause;
  for (std::uint32_t position = 0; position < firms_.size() && cause.empty(); ++position) {
    cause = reader_.explain_status(firms_[position].stream);
    const SessionHandle session{position};
    if (cause.empty() && client_.get_status(session) != SessionStatus::kClosed) {
      cause = client_.explain_refusal(session);
    }
  }
  throw std::runtime_error(fmt::format("no progress for {} s while {}: {}",
                                       Seconds(options_.timeout).count(), description,
                                       cause.empty() ? "the engines do not answer" : cause));
}

}  // namespace slotlog::driver
