#include "bench/generator.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "base/shutdown_signal.h"

namespace slotlog::bench {
namespace {

using Clock = std::chrono::steady_clock;

// Bounds how long a burst of submissions keeps acknowledgments unread.
constexpr std::size_t kMaxSubmissionsPerPass = 64;
constexpr std::size_t kMaxSubmissionsPerNetworkPass = 256;
constexpr Duration kLinkCheckInterval = std::chrono::milliseconds(100);
constexpr Duration kRetryInterval = std::chrono::microseconds(100);
constexpr Duration kMaxWait = std::chrono::milliseconds(1);
// A spinning generator sleeps only until this long before the next order, to absorb wake-up delay.
constexpr Duration kWakeUpMargin = std::chrono::milliseconds(2);
constexpr Duration kPreallocatedLatency = std::chrono::milliseconds(10);

// An order's user_data is its Arrival, so the generator keeps no state per order.
constexpr unsigned kSizeBits = std::bit_width(kMaxOrderSize);
static_assert(kMaxWorkloadDuration.count() >> (64 - kSizeBits) == 0);

std::uint64_t encode_arrival(const Arrival& arrival) {
  return static_cast<std::uint64_t>(arrival.offset.count()) << kSizeBits | arrival.payload_size;
}

Arrival decode_arrival(std::uint64_t user_data) {
  return {Duration(user_data >> kSizeBits),
          static_cast<std::uint32_t>(user_data & ((1U << kSizeBits) - 1))};
}

}  // namespace

Generator::Generator(const GeneratorOptions& options, std::vector<FirmLoad> firms,
                     SharedRunState& shared, std::size_t thread_index)
    : options_(options),
      shared_(&shared),
      thread_index_(thread_index),
      clients_(options.client, options.has_client_per_firm, options.uses_network),
      payloads_(options.seed),
      queue_(firms.size()),
      windows_(shared.windows) {
  for (FirmLoad& load : firms) {
    sessions_.push_back(
        {.source = std::move(load.source), .history = {.identity = {.firm = load.firm}}});
    sessions_.back().latency.reserve_range(kPreallocatedLatency);
    queue_next_arrival(sessions_.size() - 1);
  }
  // A thread that waits for the lock of the windows sleeps, so the threads publish in turn.
  next_publication_ =
      kWindowDuration * static_cast<int>(thread_index) / static_cast<int>(shared.thread_count);
}

void Generator::run_load() {
  for (const Session& session : sessions_) clients_.open_session(session.history.identity.firm);
  wait_for_sessions();
  if (options_.uses_network) wait_for_links();
  --shared_->opening_count;
  while ((start_time_ = shared_->start_time) == MonotonicTime::max()) {
    clients_.poll_clients(kMaxWait);
  }

  Duration now = get_offset();
  while (!is_finished(now)) {
    submit_due_orders(now);
    poll_clients(now);
    now = get_offset();
    record_outcomes(now);
    if (now >= next_publication_) publish_progress(now);
  }
  resolve_remaining_orders(now);
}

// After a timeout the run starts anyway, and reports the orders of unopened sessions as refused.
void Generator::wait_for_sessions() {
  for (std::size_t index = 0; index < sessions_.size(); ++index) {
    const Client& client = clients_.get_client(index);
    const SessionHandle handle = clients_.get_handle(index);
    const MonotonicTime deadline = Clock::now() + options_.timeout;
    while (client.get_status(handle) != SessionStatus::kOpen || !client.is_available()) {
      if (is_shutdown_requested()) return;
      if (Clock::now() > deadline || client.get_status(handle) > SessionStatus::kOpen) {
        spdlog::warn("the session of firm {} did not open: {}",
                     sessions_[index].history.identity.firm, client.explain_refusal(handle));
        return;
      }
      clients_.poll_clients(kMaxWait);
    }
  }
}

// A session opens with two links. The handshakes of the third must not run during the measurement.
void Generator::wait_for_links() {
  const MonotonicTime deadline = Clock::now() + options_.timeout;
  for (std::size_t previous_count = 0; Clock::now() < deadline;) {
    const std::size_t link_count = clients_.count_links();
    if (link_count <= std::exchange(previous_count, link_count)) return;
    const MonotonicTime check_time = Clock::now() + kLinkCheckInterval;
    while (Clock::now() < check_time) clients_.poll_clients(kMaxWait);
  }
}

// Retrying every blocked session in every pass would slow the generator most under overload.
void Generator::retry_blocked_sessions(Duration now) {
  const bool retries_all = now >= next_retry_;
  if (retries_all) next_retry_ = now + kRetryInterval;
  std::erase_if(blocked_, [&](std::size_t index) {
    const Session& session = sessions_[index];
    const bool is_due = retries_all || !session.is_waiting_for_outcome;
    if (is_due) queue_.set_offset(index, session.next_arrival.value_or(Arrival{}).offset);
    return is_due;
  });
}

void Generator::submit_due_orders(Duration now) {
  if (!has_unresolved_orders() && !queue_.is_empty()) unresolved_since_ = queue_.get_first_offset();
  retry_blocked_sessions(now);
  const std::size_t max_count =
      options_.uses_network ? kMaxSubmissionsPerNetworkPass : kMaxSubmissionsPerPass;
  for (std::size_t count = 0; count < max_count && queue_.get_first_offset() <= now;) {
    const std::size_t index = queue_.get_first_index();
    if (submit_order(index, now)) {
      queue_next_arrival(index);
      ++count;
    } else {
      queue_.remove_session(index);
      blocked_.push_back(index);
    }
  }
}

// Returns false under back pressure.
bool Generator::submit_order(std::size_t index, Duration now) {
  Session& session = sessions_[index];
  SessionHistory& history = session.history;
  const Arrival arrival = session.next_arrival.value_or(Arrival{});
  if (history.sent_count == 0) {
    history.identity = clients_.get_client(index).get_identity(clients_.get_handle(index));
  }
  const SubmitStatus status = clients_.submit_order(
      index, payloads_.make_payload(history.identity, history.sent_count + 1, arrival.payload_size),
      encode_arrival(arrival));
  if (status == SubmitStatus::kBackPressure) {
    session.is_waiting_for_outcome = session.outstanding_count > 0;
    session.back_pressure.record_refusal(now);
    return false;
  }
  const Duration back_pressure = session.back_pressure.finish_order(arrival.offset, now);
  if (status != SubmitStatus::kAccepted) {
    ++counts_.refused;
    return true;
  }
  ++history.sent_count;
  if (session.outstanding_count++ == 0) session.unresolved_since = arrival.offset;
  ++outstanding_count_;
  submit_delay_.record_latency(now - arrival.offset);
  back_pressure_.record_latency(back_pressure);
  generator_lag_.record_latency(now - arrival.offset - back_pressure);
  return true;
}

void Generator::queue_next_arrival(std::size_t index) {
  Session& session = sessions_[index];
  if (const std::optional<Arrival> arrival = session.source->take_arrival()) {
    session.next_arrival = Arrival{arrival->offset, arrival->payload_size};
    queue_.set_offset(index, arrival->offset);
  } else {
    session.next_arrival.reset();
    queue_.remove_session(index);
  }
}

void Generator::poll_clients(Duration now) {
  Duration idle_time = queue_.is_empty() ? kMaxWait : queue_.get_first_offset() - now;
  if (options_.is_spinning) {
    idle_time = has_unresolved_orders() ? Duration::zero() : idle_time - kWakeUpMargin;
  }
  clients_.poll_clients(std::min(idle_time, kMaxWait));
}

void Generator::record_outcomes(Duration now) {
  if (!has_unresolved_orders()) return;
  shared_->commit_gaps.record_wait(thread_index_, unresolved_since_, now);
  clients_.visit_outcomes([&](std::size_t index, const Outcome& outcome) {
    record_outcome(sessions_[index], outcome, now);
  });
  if (last_commit_ == now) shared_->commit_gaps.record_commit(thread_index_, now);
}

void Generator::record_outcome(Session& session, const Outcome& outcome, Duration now) {
  session.is_waiting_for_outcome = false;
  --session.outstanding_count;
  --outstanding_count_;
  if (!outcome.is_committed) {
    ++counts_.unknown;
    return;
  }
  const Arrival arrival = decode_arrival(outcome.user_data);
  session.history.acknowledged.add_order(outcome.index, arrival.payload_size);
  session.unresolved_since = arrival.offset;
  session.latency.record_latency(now - arrival.offset);
  windows_.record_latency(arrival.offset, now - arrival.offset);
  timeline_.record_commit(now, now - arrival.offset);
  ++counts_.committed;
  last_commit_ = now;
}

void Generator::publish_progress(Duration now) {
  next_publication_ += (1 + (now - next_publication_) / kWindowDuration) * kWindowDuration;
  published_committed_count_ = counts_.committed;
  published_refused_count_ = counts_.refused;
  Duration resolved_until = std::min(now, shared_->duration);
  for (const Session& session : sessions_) {
    if (session.outstanding_count > 0) {
      resolved_until = std::min(resolved_until, session.unresolved_since);
    }
    if (session.next_arrival) {
      resolved_until = std::min(resolved_until, session.next_arrival->offset);
    }
  }
  windows_.flush_windows_before(resolved_until);
}

bool Generator::is_finished(Duration now) const {
  if (is_shutdown_requested()) return true;
  if (!has_unresolved_orders()) return queue_.is_empty();
  return now > std::max({shared_->duration, last_commit_, unresolved_since_}) + options_.timeout;
}

void Generator::resolve_remaining_orders(Duration now) {
  counts_.unknown += outstanding_count_;
  for (Session& session : sessions_) {
    for (auto arrival = session.next_arrival; arrival && arrival->offset <= now;
         arrival = session.source->take_arrival()) {
      ++counts_.refused;
    }
  }
  windows_.flush_windows_before(std::min(now, shared_->duration) + kWindowDuration);
}

void Generator::add_results(Report& report, std::vector<SessionHistory>& histories) const {
  report.counts.committed += counts_.committed;
  report.counts.refused += counts_.refused;
  report.counts.unknown += counts_.unknown;
  report.submit_delay.add_histogram(submit_delay_);
  report.back_pressure.add_histogram(back_pressure_);
  report.generator_lag.add_histogram(generator_lag_);
  report.timeline.add_timeline(timeline_);
  for (const Session& session : sessions_) {
    report.latency.add_histogram(session.latency);
    report.firms[session.history.identity.firm] = summarize_histogram(session.latency);
    histories.push_back(session.history);
  }
}

}  // namespace slotlog::bench
