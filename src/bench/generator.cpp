#include "bench/generator.h"

#include <spdlog/spdlog.h>

#include <bit>
#include <set>

#include "base/prefetch.h"
#include "base/shutdown_signal.h"
#include "base/units.h"

namespace slotlog::bench {
namespace {

using Clock = std::chrono::steady_clock;

// Bounds how long a burst of submissions keeps acknowledgments unread.
constexpr std::size_t kMaxSubmissionsPerPass = 64;
constexpr std::size_t kMaxSubmissionsPerNetworkPass = 256;
// A backlog submits this many orders before the other sessions have their turn. In all three
// limits, an order counts once more for each `kBytesPerSubmission`.
constexpr std::size_t kMaxSubmissionsPerTurn = 32;
constexpr std::size_t kBytesPerSubmission = 512;
constexpr Duration kLinkCheckInterval = std::chrono::milliseconds(100);
constexpr Duration kMinRetryInterval = std::chrono::microseconds(10);
constexpr Duration kRetryIntervalPerSession = std::chrono::microseconds(1);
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
        {.source = std::move(load.source),
         .history = {.identity = {.firm = load.firm}, .partition = load.partition}});
    Session& session = sessions_.back();
    session.latency.reserve_range(kPreallocatedLatency);
    take_next_arrival(session);
    if (session.next_arrival) queue_.set_offset(sessions_.size() - 1, session.next_arrival->offset);
  }
  // A thread that waits for the lock of the windows sleeps, so the threads publish in turn.
  next_publication_ =
      kWindowDuration * static_cast<int>(thread_index) / static_cast<int>(shared.thread_count);
}

void Generator::run_load() {
  for (const Session& session : sessions_) {
    clients_.open_session(session.history.identity.firm, session.history.partition);
  }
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
  firm_latencies_.flush_latencies();
  resolve_remaining_orders(now);
}

// After a timeout the run starts anyway, and reports the orders of unopened sessions as refused.
void Generator::wait_for_sessions() {
  std::set<std::uint32_t> failed_partitions;
  for (std::size_t index = 0; index < sessions_.size(); ++index) {
    const SessionHistory& history = sessions_[index].history;
    if (failed_partitions.contains(history.partition)) continue;
    const Client& client = clients_.get_client(index);
    const SessionHandle handle = clients_.get_handle(index);
    const MonotonicTime deadline = Clock::now() + options_.timeout;
    while (client.get_status(handle) != SessionStatus::kOpen || !client.is_available()) {
      if (is_shutdown_requested()) return;
      if (Clock::now() > deadline || client.get_status(handle) > SessionStatus::kOpen) {
        spdlog::warn("the session of firm {} did not open: {}", history.identity.firm,
                     client.explain_refusal(handle));
        failed_partitions.insert(history.partition);
        break;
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

// Firms are independent, so one firm's backlog must not delay the due orders of another. Each turn
// therefore ends by moving its session behind those that are due.
void Generator::submit_due_orders(Duration now) {
  if (!has_unresolved_orders() && !queue_.is_empty()) unresolved_since_ = queue_.get_first_offset();
  const std::size_t max_count =
      options_.uses_network ? kMaxSubmissionsPerNetworkPass : kMaxSubmissionsPerPass;
  for (std::size_t count = 0; count < max_count && queue_.get_first_offset() <= now;) {
    count += take_turn(queue_.get_first_index(), now, now - Duration(max_count - count));
    if (!queue_.is_empty()) prefetch_session(sessions_[queue_.get_first_index()]);
  }
}

void Generator::prefetch_session(const Session& session) {
  for (std::size_t offset = 0; offset < sizeof(Session); offset += kCacheLineSize) {
    prefetch_for_write(reinterpret_cast<const std::byte*>(&session) + offset);
  }
}

std::size_t Generator::take_turn(std::size_t index, Duration now, Duration next_turn_offset) {
  Session& session = sessions_[index];
  prefetch_for_write(session.source.get());
  std::size_t count = 0;
  for (; session.next_arrival; take_next_arrival(session)) {
    const Arrival arrival = *session.next_arrival;
    if (arrival.offset > now || count >= kMaxSubmissionsPerTurn) {
      queue_.set_offset(index, std::max(arrival.offset, next_turn_offset));
      return count;
    }
    count += 1 + arrival.payload_size / kBytesPerSubmission;
    set_blocked(session, !submit_order(index, now));
    if (session.is_blocked) {
      queue_.set_offset(index, now + get_retry_interval());
      return count;
    }
  }
  queue_.remove_session(index);
  return count;
}

void Generator::set_blocked(Session& session, bool is_blocked) {
  blocked_count_ += is_blocked;
  blocked_count_ -= std::exchange(session.is_blocked, is_blocked);
}

// An outcome also ends the wait. More frequent retries would slow the generator most in overload.
Duration Generator::get_retry_interval() const {
  if (!options_.is_spinning) return kMaxWait;
  return kMinRetryInterval + kRetryIntervalPerSession * static_cast<int>(blocked_count_);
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

void Generator::take_next_arrival(Session& session) {
  if (const std::optional<Arrival> arrival = session.source->take_arrival()) {
    session.next_arrival = Arrival{arrival->offset, arrival->payload_size};
    ++session.scheduled_count;
  } else {
    session.next_arrival.reset();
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
  clients_.visit_outcomes(
      [&](std::size_t index, const Outcome& outcome) { record_outcome(index, outcome, now); });
  if (last_commit_ == now) shared_->commit_gaps.record_commit(thread_index_, now);
}

void Generator::record_outcome(std::size_t index, const Outcome& outcome, Duration now) {
  Session& session = sessions_[index];
  if (session.is_blocked) {
    set_blocked(session, false);
    queue_.set_offset(index, now);
  }
  --session.outstanding_count;
  --outstanding_count_;
  if (!outcome.is_committed) {
    ++counts_.unknown;
    return;
  }
  const Arrival arrival = decode_arrival(outcome.user_data);
  session.history.acknowledged.add_order(outcome.index, arrival.payload_size);
  session.unresolved_since = arrival.offset;
  firm_latencies_.record_latency(session.latency, now - arrival.offset);
  windows_.record_latency(arrival.offset, now - arrival.offset);
  timeline_.record_commit(now, now - arrival.offset);
  ++counts_.committed;
  session.timely_count += now <= shared_->duration;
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
    for (; session.next_arrival && session.next_arrival->offset <= now;
         take_next_arrival(session)) {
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
    const SessionHistory& history = session.history;
    report.add_latencies(history.identity.firm, history.partition, session.latency);
    PartitionReport& partition = report.partitions[history.partition];
    partition.submitted_count += session.scheduled_count - (session.next_arrival ? 1 : 0);
    partition.committed_count += history.acknowledged.order_count;
    histories.push_back(history);
  }
}

void Generator::add_firm_rates(std::vector<FirmRates>& rates) const {
  const double seconds = Seconds(shared_->duration).count();
  for (const Session& session : sessions_) {
    rates.push_back({static_cast<double>(session.scheduled_count) / seconds,
                     static_cast<double>(session.timely_count) / seconds, &session.latency});
  }
}

}  // namespace slotlog::bench
