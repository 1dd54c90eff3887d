#include "replica/ingress/ingress.h"

#include <bit>

namespace slotlog::replica {

using namespace protocol;
using namespace std::chrono_literals;

namespace {

// After this many requests, the lane's other inputs and its outputs have their turn.
constexpr std::size_t kRequestsPerPass = 32;
// On the network a pass also makes system calls, so it reads this many times as many orders.
constexpr std::size_t kNetworkPassFactor = 8;
// The links whose cache misses overlap.
constexpr std::size_t kPrefetchedLinkCount = 8;
// The lines after the head line of an order of up to 152 bytes.
constexpr std::size_t kShortOrderLineCount = 3;

// One visit reads this many records from a link, and more from one that carries many sessions.
constexpr std::size_t kMinRecordShare = 32;
constexpr std::size_t kMaxRecordShare = 256;
constexpr std::size_t kBytesPerShare = 256;

constexpr Duration kFailedReadWork = 200ns;
constexpr Duration kVerifierRetryDelay = 100us;
constexpr Duration kShareRetryDelay = 100us;
constexpr Duration kLivenessInterval = 20ms;
constexpr Duration kMaxLivenessInterval = 200ms;
constexpr Duration kDrainTimeout = 50ms;
constexpr std::size_t kVisitsPerPass = 2;
constexpr std::size_t kVisitsPerLateStep = 16;

}  // namespace

Ingress::Ingress(LaneId lane_id, consensus::Lane& lane, Channels& channels,
                 ConnectionTable& connections, FirmLimits& limits, CreditController& credits,
                 LatencySampler& latency_sampler, SharedStatus& shared_status)
    : channel_(channels.lanes[get_value(lane_id)].get()),
      shared_status_(&shared_status),
      connections_(&connections),
      limits_(&limits),
      credits_(&credits),
      handler_(lane_id, lane, channels, connections, limits, credits, latency_sampler,
               shared_status) {}

std::size_t Ingress::read_requests(MonotonicTime now) {
  now_ = now;
  retry_time_ = MonotonicTime::max();
  handler_.begin_pass(now);
  const bool continues_sweep = read_count_ < ready_positions_.size();
  if (!continues_sweep) find_ready_links();
  std::size_t request_count = 0;
  for (; read_count_ < ready_positions_.size() && request_count < kRequestsPerPass; ++read_count_) {
    prefetch_ready_link(read_count_ + kPrefetchedLinkCount);
    const std::size_t position = ready_positions_[read_count_];
    // read_connections() may have emptied it, and a failed read counts against its firm.
    if (!connections_->get_watches()[position].has_data()) continue;
    Connection& connection = *connections_->get_connections()[position];
    const std::size_t count = read_connection(connection);
    request_count +=
        connection.has_costly_flush ? (count + kNetworkPassFactor - 1) / kNetworkPassFactor : count;
  }
  return request_count + continues_sweep;
}

// A mask is built without a branch on ring contents, so the processor overlaps the cache misses.
void Ingress::find_ready_links() {
  constexpr std::size_t kMaskWidth = 64;
  const auto watches = connections_->get_watches();
  credits_->begin_sweep();
  ready_positions_.clear();
  ready_positions_.reserve(watches.size());
  read_count_ = 0;
  for (std::size_t first = 0; first < watches.size(); first += kMaskWidth) {
    std::uint64_t mask = 0;
    for (std::size_t position = std::min(first + kMaskWidth, watches.size()); position-- > first;) {
      mask = 2 * mask + watches[position].has_data();
    }
    for (; mask != 0; mask &= mask - 1) {
      ready_positions_.push_back(first + std::countr_zero(mask));
      if (ready_positions_.size() <= kPrefetchedLinkCount) {
        prefetch_ready_link(ready_positions_.size() - 1);
      }
    }
  }
  if (credits_->has_limit()) skip_links_over_share();
}

// The decision holds for the whole sweep, so a firm's links take equal turns. It delays no other
// firm, and no block: read_connections() still reads the links that one waits for.
void Ingress::skip_links_over_share() {
  const std::size_t skipped_count = std::erase_if(ready_positions_, [this](std::size_t position) {
    const Connection& connection = *connections_->get_connections()[position];
    return !connection.has_other_firms && !connection.close_time &&
           credits_->exceeds_share(connection.firm);
  });
  if (skipped_count != 0) retry_time_ = now_ + kShareRetryDelay;
}

void Ingress::prefetch_ready_link(std::size_t index) const {
  if (index >= ready_positions_.size()) return;
  const std::size_t position = ready_positions_[index];
  connections_->get_watches()[position].prefetch_lines(1, kShortOrderLineCount);
  prefetch_for_read(&*connections_->get_connections()[position]->link);
}

std::size_t Ingress::read_connections(std::span<const ConnectionId> ids, MonotonicTime now) {
  now_ = now;
  handler_.begin_pass(now);
  std::size_t record_count = 0;
  for (const ConnectionId id : ids) {
    Connection* connection = connections_->find_connection(id);
    if (connection == nullptr || !connection->link->has_input()) continue;
    record_count += read_connection(*connection);
  }
  return record_count;
}

std::size_t Ingress::maintain_links(MonotonicTime now) {
  now_ = now;
  const std::size_t work_count = adopt_links() + handler_.handle_attach_verdicts();
  continue_liveness_round();
  return work_count;
}

std::size_t Ingress::adopt_links() {
  LinkLease link = channel_->firm_links.take_lease();
  if (!link) return 0;
  Connection& connection = connections_->add_connection(std::move(link));
  handler_.check_new_connection(connection);
  Liveness liveness = shared_status_->get_liveness();
  liveness.durable_index = shared_status_->get_durable_index();
  connections_->send_response(connection, liveness);
  return 1;
}

std::size_t Ingress::read_connection(Connection& connection) {
  link::Link& link = *connection.link;
  const std::size_t record_share =
      std::min(kMinRecordShare + connection.proved_slots.size(), kMaxRecordShare);
  std::size_t record_count = 0;
  std::size_t byte_count = 0;
  do {
    if (now_ < connection.resume_time) {
      retry_time_ = std::min(retry_time_, connection.resume_time);
      break;
    }
    if (!handler_.can_handle_record()) {
      retry_time_ = std::min(retry_time_, now_ + kVerifierRetryDelay);
      break;
    }
    const std::optional<ByteSpan> record = link.receive(read_buffer_);
    if (!record) {
      connection.resume_time =
          limits_->charge_waste(connection.firm, kFailedReadWork, now_, connection.has_other_firms);
      break;
    }
    if (record_count == 0) {
      link.prefetch_input();
    } else {
      link.prefetch_records();
    }
    record_count += handler_.handle_record(connection, *record);
    byte_count += record->size();
    if (record_count >= record_share || byte_count >= record_share * kBytesPerShare) {
      if (link.has_input()) credits_->record_unread_input();
      break;
    }
  } while (link.has_input());
  connections_->get_watches()[connection.position] = link.get_watch();
  return record_count;
}

// A round is not work: it must not keep an idle thread spinning. It is spread over its interval
// however long the passes are, and is never restarted, so that no link waits longer than the
// others.
void Ingress::continue_liveness_round() {
  const Liveness liveness = shared_status_->get_liveness();
  if (unvisited_count_ == 0 && (liveness != published_liveness_ || now_ >= next_round_time_)) {
    published_liveness_ = liveness;
    // After a stall of the whole host, the ordering thread has until the next round to run again.
    reported_liveness_ = shared_status_->is_ordering_stalled(std::min(now_, next_round_time_))
                             ? Liveness{.is_recovering = liveness.is_recovering}
                             : liveness;
    is_new_state_ = std::exchange(reported_state_, reported_liveness_) != reported_liveness_;
    reported_liveness_.durable_index = shared_status_->get_durable_index();
    next_round_time_ = now_ + kLivenessInterval;
    unvisited_count_ = connections_->get_connections().size();
  }
  visit_due_connections();
  const bool is_round_due = unvisited_count_ != 0 || liveness != published_liveness_;
  maintenance_time_ = connections_->get_connections().empty() ? MonotonicTime::max()
                      : is_round_due                          ? now_
                                                              : next_round_time_;
}

// A report costs a network link a system call. So that thousands of them cannot starve the orders,
// a round that is late gets only as much time as the rest of the pass took.
void Ingress::visit_due_connections() {
  const auto visit_connections = [this](std::size_t count) {
    for (; count > 0 && unvisited_count_ != 0; --count) visit_connection(--unvisited_count_);
  };
  visit_connections(kVisitsPerPass);
  const Duration remaining_time = std::max(next_round_time_ - now_, Duration{});
  const std::size_t max_unvisited_count =
      connections_->get_connections().size() * remaining_time.count() / kLivenessInterval.count();
  if (unvisited_count_ <= max_unvisited_count) return;
  const MonotonicTime start_time = MonotonicTime::clock::now();
  const MonotonicTime deadline = start_time + (start_time - now_);
  do {
    visit_connections(kVisitsPerLateStep);
    connections_->flush_responses();
  } while (unvisited_count_ > max_unvisited_count && MonotonicTime::clock::now() < deadline);
}

// A client may close its link right after a flush. A faulty one can keep writing to the ring.
bool Ingress::is_draining(Connection& connection) const {
  if (!connection.link->has_input() || handler_.is_key_void(connection)) return false;
  if (!connection.close_time) connection.close_time = now_;
  return now_ < *connection.close_time + kDrainTimeout;
}

void Ingress::visit_connection(std::size_t position) {
  Connection& connection = *connections_->get_connections()[position];
  if (connection.link->is_closed()) {
    if (is_draining(connection)) return;
    handler_.detach_all_slots(connection);
    connections_->remove_connection(position);
    // The last connection has moved, and waits for the next sweep.
    std::erase(ready_positions_, connections_->get_connections().size());
    return;
  }
  handler_.review_slots(connection);
  if (is_new_state_ || now_ >= connection.report_time) send_report(connection);
}

// Many links' reports can fill a slow path or a slow core, either of which raises the failure
// timeout. This replica notices no outage sooner than that, so its reports may be as far apart.
void Ingress::send_report(Connection& connection) {
  const Duration extra_interval =
      connection.has_costly_flush && connections_->has_many_costly_links()
          ? std::clamp(shared_status_->get_failure_timeout(), kLivenessInterval,
                       kMaxLivenessInterval) -
                kLivenessInterval
          : Duration{};
  connection.report_time = now_ + extra_interval;
  reported_liveness_.extra_interval_ms = static_cast<std::uint8_t>(extra_interval / 1ms);
  reported_liveness_.credit = credits_->get_credit();
  reported_liveness_.batch_cost_us = credits_->get_batch_cost().get_cost_us();
  connections_->send_response(connection, reported_liveness_);
}

}  // namespace slotlog::replica
