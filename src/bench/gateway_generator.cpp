#include "bench/gateway_generator.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "base/shutdown_signal.h"

namespace slotlog::bench {
namespace {

using namespace std::chrono_literals;
using Clock = MonotonicTime::clock;

// Bounds how long sends keep answers unread. A send takes about ten times as long as an empty poll.
constexpr std::size_t kMaxSendsPerPass = 4;
// Per thread. Many more could outlast the gateway's login timeout, or fill its listen queue.
constexpr std::size_t kMaxPendingLoginCount = 64;
constexpr Duration kRetryInterval = 100us;
constexpr Duration kMaxWait = 1ms;
// A third of the gateway's default idle timeout.
constexpr Duration kHeartbeatInterval = 5s;

}  // namespace

GatewayGenerator::GatewayGenerator(const GeneratorOptions& options,
                                   const GatewayLoadOptions& gateway, std::vector<FirmLoad> firms,
                                   SharedRunState& shared, std::size_t thread_index,
                                   std::uint64_t sample_interval)
    : options_(options),
      gateway_(&gateway),
      shared_(&shared),
      thread_index_(thread_index),
      payloads_(options.seed),
      firms_(firms.size()),
      arrivals_(firms.size()),
      windows_(shared.windows),
      sample_interval_(sample_interval) {
  double order_count = 0;
  for (std::size_t index = 0; index < firms.size(); ++index) {
    Firm& firm = firms_[index];
    firm.history.identity.firm = firms[index].firm;
    firm.source = std::move(firms[index].source);
    firm.next_arrival = firm.source->take_arrival();
    order_count += firms[index].expected_order_count;
  }
  // The run must cause no page fault for them.
  samples_.resize(static_cast<std::size_t>(order_count) / sample_interval + 1);
  samples_.clear();
}

void GatewayGenerator::run_load() {
  log_in_users();
  --shared_->opening_count;
  while ((start_time_ = shared_->start_time) == MonotonicTime::max()) {
    send_heartbeats();
    receive_answers(Clock::now() + kMaxWait);
  }
  wall_start_time_ = WallTime::clock::now() - get_offset();
  for (std::size_t index = 0; index < firms_.size(); ++index) send_output(index, {});

  Duration now = get_offset();
  while (!is_finished(now)) {
    send_due_orders();
    receive_answers(choose_poll_deadline(now));
    now = get_offset();
    if (now >= next_retry_) retry_blocked_connections(now);
    if (now >= next_publication_) publish_progress(now);
  }
  for (Firm& firm : firms_) {
    for (auto arrival = firm.next_arrival; arrival && arrival->offset <= now;
         arrival = firm.source->take_arrival()) {
      ++unsent_count_;
    }
  }
  windows_.flush_windows_before(std::min(now, shared_->duration) + kWindowDuration);
}

void GatewayGenerator::log_in_users() {
  std::vector<Firm*> pending;
  MonotonicTime progress_time = Clock::now();
  for (auto next = firms_.begin(); next != firms_.end() || !pending.empty();) {
    if (is_shutdown_requested()) throw std::runtime_error("interrupted during the logins");
    for (; next != firms_.end() && pending.size() < kMaxPendingLoginCount; ++next) {
      const SoupBinTcpClient& client =
          next->client.emplace(gateway_->get_login(next->history.identity.firm));
      if (!epoll_.add_descriptor(client.get_socket(), EPOLLIN, &*next)) {
        throw_system_error("adding a connection to an epoll set");
      }
      next->send_time = Clock::now();
      pending.push_back(&*next);
    }
    for (Firm* firm : pending) firm->client->send_output();
    send_heartbeats();
    receive_answers(Clock::now() + kMaxWait);
    if (std::erase_if(pending, [](const Firm* firm) { return firm->client->is_logged_in(); }) > 0) {
      progress_time = Clock::now();
    } else if (Clock::now() - progress_time > options_.timeout) {
      throw std::runtime_error(
          fmt::format("timeout: the gateway did not accept the login of firm {}",
                      pending.front()->history.identity.firm));
    }
  }
}

void GatewayGenerator::set_sessions(const std::map<std::uint32_t, SessionIdentity>& sessions) {
  for (Firm& firm : firms_) firm.history.identity = sessions.at(firm.history.identity.firm);
}

// A connection's orders are made just before its send, so all waiting is counted as lag.
void GatewayGenerator::send_due_orders() {
  for (std::size_t count = 0; count < kMaxSendsPerPass; ++count) {
    const Duration now = get_offset();
    if (arrivals_.get_first_offset() > now) return;
    const std::size_t index = arrivals_.get_first_index();
    if (unanswered_count_ == 0) unanswered_since_ = arrivals_.get_first_offset();
    queue_due_orders(firms_[index], now);
    send_output(index, now);
  }
}

void GatewayGenerator::queue_due_orders(Firm& firm, Duration now) {
  for (; firm.next_arrival && firm.next_arrival->offset <= now && firm.client->has_room();
       firm.next_arrival = firm.source->take_arrival()) {
    const Arrival arrival = *firm.next_arrival;
    firm.client->queue_order(payloads_.make_payload(
        firm.history.identity, ++firm.history.sent_count, arrival.payload_size));
    firm.unanswered.push_back(arrival);
    ++unanswered_count_;
    const Duration back_pressure = firm.back_pressure.finish_order(arrival.offset, now);
    submit_delay_.record_latency(now - arrival.offset);
    back_pressure_.record_latency(back_pressure);
    generator_lag_.record_latency(now - arrival.offset - back_pressure);
  }
  firm.send_time = start_time_ + now;
}

void GatewayGenerator::send_output(std::size_t index, Duration now) {
  Firm& firm = firms_[index];
  firm.client->send_output();
  if (firm.client->has_output()) {
    if (firm.next_arrival)
      firm.back_pressure.record_refusal(std::max(now, firm.next_arrival->offset));
    blocked_.push_back(index);
  } else if (firm.next_arrival) {
    return arrivals_.set_offset(index, firm.next_arrival->offset);
  }
  arrivals_.remove_session(index);
}

void GatewayGenerator::retry_blocked_connections(Duration now) {
  next_retry_ = now + kRetryInterval;
  for (const std::size_t index : std::exchange(blocked_, {})) send_output(index, now);
}

void GatewayGenerator::send_heartbeats() {
  const MonotonicTime now = Clock::now();
  for (Firm& firm : firms_) {
    if (!firm.client || now - firm.send_time < kHeartbeatInterval) continue;
    firm.send_time = now;
    firm.client->queue_heartbeat();
    firm.client->send_output();
  }
}

MonotonicTime GatewayGenerator::choose_poll_deadline(Duration now) const {
  if (options_.is_spinning) return {};
  return start_time_ + std::min(arrivals_.get_first_offset(),
                                now + (blocked_.empty() ? kMaxWait : kRetryInterval));
}

void GatewayGenerator::receive_answers(MonotonicTime deadline) {
  for (const epoll_event& event :
       deadline == MonotonicTime{} ? epoll_.poll_events() : epoll_.wait_for_events(deadline)) {
    Firm& firm = *static_cast<Firm*>(event.data.ptr);
    std::optional<Duration> now;
    firm.client->receive_messages([&](ByteSpan answer) {
      if (!now) now = get_offset();
      record_answer(firm, answer, *now);
    });
  }
}

void GatewayGenerator::record_answer(Firm& firm, ByteSpan answer, Duration now) {
  CommitDigest& answered = firm.history.acknowledged;
  const std::uint64_t sequence = answered.order_count + 1;
  const Arrival order = firm.unanswered.empty() ? Arrival{} : firm.unanswered.front();
  const std::size_t size = std::min<std::size_t>(order.payload_size, gateway_->max_answer_size);
  if (firm.unanswered.empty() ||
      !are_equal_bytes(answer, payloads_.make_payload(firm.history.identity, sequence, size))) {
    throw std::runtime_error(fmt::format("message {} of firm {} is not the echo of its order {}",
                                         sequence, firm.history.identity.firm, sequence));
  }
  firm.unanswered.pop_front();
  --unanswered_count_;
  answered.add_order(0, order.payload_size);
  const Duration latency = now - order.offset;
  const Duration arrival_time =
      std::clamp<Duration>(firm.client->get_arrival_time() - wall_start_time_, order.offset, now);
  firm.latency.record_latency(latency);
  windows_.record_latency(order.offset, latency);
  timeline_.record_commit(now, latency);
  socket_latency_.record_latency(arrival_time - order.offset);
  read_lag_.record_latency(now - arrival_time);
  if (answer_count_++ % sample_interval_ == 0 && samples_.size() < samples_.capacity()) {
    samples_.push_back({firm.history.identity.firm, sequence, order.offset});
  }
  if (std::exchange(last_answer_time_, now) == now) return;
  shared_->commit_gaps.record_wait(thread_index_, unanswered_since_, now);
  shared_->commit_gaps.record_commit(thread_index_, now);
}

void GatewayGenerator::publish_progress(Duration now) {
  next_publication_ = now + kWindowDuration;
  published_answer_count_ = answer_count_;
  if (unanswered_count_ > 0)
    shared_->commit_gaps.record_wait(thread_index_, unanswered_since_, now);
  Duration resolved_until = std::min(now, shared_->duration);
  for (const Firm& firm : firms_) {
    const std::optional<Arrival> oldest =
        firm.unanswered.empty() ? firm.next_arrival : firm.unanswered.front();
    if (oldest) resolved_until = std::min(resolved_until, oldest->offset);
  }
  windows_.flush_windows_before(resolved_until);
  send_heartbeats();
}

bool GatewayGenerator::is_finished(Duration now) const {
  if (is_shutdown_requested()) return true;
  if (unanswered_count_ == 0 && blocked_.empty()) return arrivals_.is_empty();
  return now >
         std::max({shared_->duration, last_answer_time_, unanswered_since_}) + options_.timeout;
}

void GatewayGenerator::add_results(Report& report, std::vector<SessionHistory>& histories) const {
  report.counts.committed += answer_count_;
  report.counts.refused += unsent_count_;
  report.counts.unknown += unanswered_count_;
  report.submit_delay.add_histogram(submit_delay_);
  report.back_pressure.add_histogram(back_pressure_);
  report.generator_lag.add_histogram(generator_lag_);
  report.timeline.add_timeline(timeline_);
  for (const Firm& firm : firms_) {
    report.latency.add_histogram(firm.latency);
    report.firms[firm.history.identity.firm] = firm.latency;
    histories.push_back(firm.history);
  }
}

}  // namespace slotlog::bench
