#include "replica/ingress/request_handler.h"

namespace slotlog::replica {

using namespace protocol;

namespace {

constexpr Duration kVerificationWork = std::chrono::microseconds(100);
// A firm's key may change again long after its first refusal on a link.
constexpr Duration kMaxRegistryAge = std::chrono::seconds(2);
// The state of fewer slots stays in a lane's cache.
constexpr std::size_t kMinPrefetchedSlotCount = 512;

bool has_proved_key(const Connection& connection, SessionSlot slot) {
  return get_firm(slot) == connection.firm || connection.proved_slots.contains(slot);
}

}  // namespace

RequestHandler::RequestHandler(LaneId lane_id, consensus::Lane& lane, Channels& channels,
                               ConnectionTable& connections, FirmLimits& limits,
                               CreditController& credits, LatencySampler& latency_sampler,
                               SharedStatus& shared_status)
    : lane_id_(lane_id),
      lane_count_(static_cast<std::uint32_t>(channels.lanes.size())),
      lane_(&lane),
      slots_(&channels.slots),
      catch_up_(&channels.catch_up),
      verifier_poller_(channels.verifier_poller),
      channel_(channels.lanes[get_value(lane_id)].get()),
      connections_(&connections),
      limits_(&limits),
      credits_(&credits),
      shared_status_(&shared_status),
      revocation_(channels, connections),
      latency_sampler_(&latency_sampler) {}

std::size_t RequestHandler::handle_record(Connection& connection, ByteSpan record) {
  connection.input_time = now_;
  record_size_ = record.size();
  request_count_ = 1;
  const bool is_decoded = dispatch_message<ClientRequest>(
      record, [&](const auto& request) { this->handle_request(connection, request); });
  if (!is_decoded) drop_record(connection, DropReason::kMalformed);
  return request_count_;
}

bool RequestHandler::admit_orders(SessionSlot slot, std::uint32_t order_count) {
  return limits_->admit_orders(slot, order_count, now_,
                               [&] { return lane_->get_commit_count(slot); });
}

bool RequestHandler::admit_order(Connection& connection, SessionSlot slot) {
  if (!check_attached(connection, slot)) return false;
  if (admit_orders(slot, 1)) [[likely]] {
    return true;
  }
  drop_record(connection, DropReason::kRateLimited);
  return false;
}

// A link with several firms is always read, so nothing would bound the debt from its orders.
void RequestHandler::charge_share(const Connection& connection, std::size_t order_count,
                                  std::size_t payload_size) {
  if (credits_->has_limit() && !connection.has_other_firms) {
    credits_->charge_orders(connection.firm, order_count, payload_size);
  }
}

void RequestHandler::handle_request(Connection& connection, const Order& order) {
  if (order.type == EntryType::kOrder && !lane_->needs_orders()) return;
  if (!admit_order(connection, get_slot(order.session))) return;
  charge_share(connection, 1, order.payload.size());
  latency_sampler_->record_order(order, now_);
  lane_->handle_order(order, compute_order_digest(order));
}

// An order that is refused does not fail the others.
[[gnu::flatten]] void RequestHandler::handle_request(Connection& connection,
                                                     const OrderBatch& record) {
  if (!lane_->needs_orders()) return;
  if (connection.proved_slots.size() >= kMinPrefetchedSlotCount) prefetch_slots(record.orders);
  consensus::ReceivedBatch batch{
      {connection.id.bits, static_cast<std::uint32_t>(connection.id.get_table_index()), 0, now_},
      record};
  std::uint32_t& count = batch.source.order_count;
  for (ByteSpan orders = record.orders; !orders.empty(); ++count) {
    Order order;
    if (count == kMaxOrderBatchCount || !read_unchecked_order(orders, order)) [[unlikely]] {
      record_size_ = record.orders.size();
      return drop_record(connection, DropReason::kMalformed);
    }
    record_size_ = get_encoded_size(order);
    if (!admit_batched_order(connection, order)) [[unlikely]] {
      batch.refused_orders.set(count);
    }
  }
  request_count_ = count;
  lane_->handle_batch(batch);
}

void RequestHandler::prefetch_slots(ByteSpan orders) const {
  Order order;
  for (std::size_t count = 0; count < kMaxOrderBatchCount && read_unchecked_order(orders, order);
       ++count) {
    const SessionSlot slot = get_slot(order.session);
    if (!slots_->has_slot(slot)) return;
    slots_->prefetch_owner(slot);
    limits_->prefetch_slot(slot);
    lane_->prefetch_slot(slot);
  }
}

bool RequestHandler::admit_batched_order(Connection& connection, const Order& order) {
  if (order.type != EntryType::kOrder || !is_valid(order)) [[unlikely]] {
    drop_record(connection, DropReason::kMalformed);
    return false;
  }
  if (!admit_order(connection, get_slot(order.session))) return false;
  credits_->record_order(get_slot(order.session), order.payload.size());
  charge_share(connection, 1, order.payload.size());
  return true;
}

void RequestHandler::handle_request(Connection& connection, const SignedOrders& orders) {
  const SessionSlot slot = get_slot(orders.session);
  // A delayed client signs each order once, which its commits pay for.
  if (check_attached(connection, slot) &&
      (admit_orders(slot, orders.order_count) || check_request_rate(connection, slot))) {
    charge_share(connection, orders.order_count, orders.orders.size());
    lane_->handle_signed_orders(orders);
  }
}

// A superseded process may still ask, and so learns its outcomes without taking the slot back.
void RequestHandler::handle_request(Connection& connection, const SessionQuery& query) {
  if (!has_proved_key(connection, query.slot)) {
    drop_record(connection, DropReason::kUnattached);
  } else if (check_request_rate(connection, query.slot)) {
    if (!query.is_probe && connection.proved_slots.contains(query.slot)) {
      claims_.record_claim(query.slot, connection.id, query.generation);
    }
    connections_->requester = &connection;
    lane_->handle_session_query(query);
    connections_->requester = nullptr;
  }
}

void RequestHandler::handle_request(Connection& connection, const Attach& attach) {
  if (!slots_->has_slot(attach.slot)) {
    refuse_attach(connection, {attach.slot, AttachStatus::kUnknownFirm},
                  estimate_read_work(1, record_size_));
  } else if (get_lane(get_firm(attach.slot), lane_count_) != lane_id_) {
    refuse_attach(connection, {attach.slot, AttachStatus::kWrongLane},
                  estimate_read_work(1, record_size_));
  } else if (has_proved_key(connection, attach.slot)) {
    if (check_request_rate(connection, attach.slot) && !attach.is_probe) {
      attach_slot(connection, attach.slot);
    }
  } else if (revocation_.is_revoked(get_firm(attach.slot))) {
    refuse_attach(connection, {attach.slot, AttachStatus::kWrongKey},
                  estimate_read_work(1, record_size_));
  } else if (!admit_verification(connection, get_firm(attach.slot))) {
    // The signature may be valid, so there is no answer. The client repeats the Attach.
    drop_record(connection, DropReason::kUnattached);
  } else {
    // The link waits for the verdict, so that the requests behind the Attach count.
    connection.resume_time = MonotonicTime::max();
    connection.attach_command_count = revocation_.get_command_count();
    connection.is_attach_probe = attach.is_probe;
    connection.is_attach_check_final = is_registry_current(connection, get_firm(attach.slot));
    ++attach_check_count_;
    channel_->attach_checks.push_message<VerifierRequest>(
        AttachCheck{connection.id, attach, connection.link->get_channel_binding()});
    verifier_poller_->wake();
  }
}

// A lagging replica may lack the firm's key, and a liar could repeat its refusal. The client
// repeats an Attach that has no answer.
bool RequestHandler::is_registry_current(const Connection& connection, FirmId firm) const {
  const auto found = connection.refusal_times.find(firm);
  return catch_up_->get_caught_up_time() >= (found != connection.refusal_times.end()
                                                 ? std::max(found->second, now_ - kMaxRegistryAge)
                                                 : now_);
}

// A pause would stop the link's other firms, so retries with an outdated key have their own limit.
bool RequestHandler::admit_verification(Connection& connection, FirmId firm) {
  const auto found = connection.refused_firms.find(firm);
  if (found == connection.refused_firms.end()) return true;
  if (found->second == 0) {
    return limits_->admit_attach_retry(connection.firm, now_, connection.has_other_firms);
  }
  --found->second;
  return true;
}

void RequestHandler::handle_request(Connection& connection, const Detach& detach) {
  if (!release_slot(connection, detach.slot)) {
    static_cast<void>(check_attached(connection, detach.slot));
    return;
  }
  const auto proved = connection.proved_slots.find(detach.slot);
  if (proved != connection.proved_slots.end()) proved->second = false;
  report_link_loss(connection, {detach.slot});
}

std::size_t RequestHandler::handle_attach_verdicts() {
  if (attach_check_count_ == 0) return 0;
  return channel_->attach_verdicts.consume_values<AttachVerdict>(1, [&](const auto& verdict) {
    --attach_check_count_;
    Connection* connection = connections_->find_connection(verdict.requester);
    if (connection == nullptr || connection->link->is_closed()) return;
    connection->resume_time = now_;
    if (connection->attach_command_count != revocation_.get_command_count()) return;
    const FirmId firm = get_firm(verdict.slot);
    if (verdict.is_valid) {
      connection->refused_firms.erase(firm);
      connection->refusal_times.erase(firm);
      connection->proved_slots.try_emplace(verdict.slot, false);
      if (!connection->is_attach_probe) attach_slot(*connection, verdict.slot);
      return;
    }
    const bool is_first_failure = connection->refused_firms.try_emplace(firm).second;
    connection->refusal_times.try_emplace(firm, now_);
    if (connection->is_attach_check_final) {
      connections_->send_response(*connection, AttachResult{verdict.slot, AttachStatus::kWrongKey});
    }
    const bool is_waste = is_first_failure && !limits_->excuse_wrong_key(firm, now_);
    count_refused_attach(*connection, is_waste ? kVerificationWork : Duration{});
  });
}

void RequestHandler::attach_slot(Connection& connection, SessionSlot slot) {
  Connection* previous = connections_->find_connection(slots_->get_owner(slot));
  if (previous != nullptr && previous != &connection) previous->lost_slots.insert(slot);
  slots_->set_input_time(connection.id, now_);
  slots_->set_owner(slot, connection.id);
  connection.proved_slots[slot] = true;
  connection.has_other_firms |= get_firm(slot) != connection.firm;
  if (connection.proved_slots.size() > 1) connections_->add_bundle(connection);
  connections_->send_response(connection, AttachResult{slot, AttachStatus::kAttached});
}

void RequestHandler::refuse_attach(Connection& connection, AttachResult result, Duration work) {
  connections_->send_response(connection, result);
  count_refused_attach(connection, work);
}

// The refusal proves no fault: this replica may lack the firm or its current key.
void RequestHandler::count_refused_attach(Connection& connection, Duration work) {
  shared_status_->count_drop(connection.firm, DropReason::kUnattached);
  charge_waste(connection, work);
}

void RequestHandler::review_slots(Connection& connection) {
  slots_->set_input_time(connection.id, connection.input_time);
  for (const SessionSlot slot : connection.lost_slots) {
    const auto proved = connection.proved_slots.find(slot);
    if (proved != connection.proved_slots.end()) {
      report_if_superseded(connection, slot, proved->second);
    }
  }
  connection.lost_slots.clear();
}

void RequestHandler::report_if_superseded(Connection& connection, SessionSlot slot,
                                          bool& is_attached) {
  if (!is_attached || slots_->get_owner(slot) == connection.id) return;
  is_attached = false;
  connections_->send_response(connection, AttachResult{slot, AttachStatus::kSuperseded});
}

void RequestHandler::detach_all_slots(const Connection& connection) {
  // Another thread may have closed the link for a command that this pass has not seen.
  revocation_.follow_registry();
  std::vector<SessionSlot> slots;
  for (const auto& [slot, is_attached] : connection.proved_slots) {
    if (release_slot(connection, slot)) slots.push_back(slot);
  }
  for (const SessionSlot slot : connection.revoked_slots) release_slot(connection, slot);
  report_link_loss(connection, std::move(slots));
}

bool RequestHandler::release_slot(const Connection& connection, SessionSlot slot) {
  const bool is_owner = slots_->get_owner(slot) == connection.id;
  if (is_owner) slots_->clear_owner(slot, connection.id);
  return claims_.release_claim(slot, connection.id) || is_owner;
}

void RequestHandler::report_link_loss(const Connection& connection,
                                      std::vector<SessionSlot> slots) {
  std::erase_if(slots, [this](SessionSlot slot) {
    return claims_.has_claim(slot, lane_->get_generation(slot));
  });
  lane_->handle_link_loss(slots, revocation_.is_key_void(connection));
}

bool RequestHandler::check_attached(Connection& connection, SessionSlot slot) {
  if (slots_->get_owner(slot) == connection.id) [[likely]] {
    return true;
  }
  const auto found = connection.proved_slots.find(slot);
  const bool is_proved = found != connection.proved_slots.end();
  if (is_proved) report_if_superseded(connection, slot, found->second);
  if ((is_proved || connection.revoked_slots.contains(slot)) &&
      limits_->admit_late_record(slot, estimate_read_work(1, record_size_), now_)) {
    shared_status_->count_drop(connection.firm, DropReason::kUnattached);
  } else {
    drop_record(connection, DropReason::kUnattached);
  }
  return false;
}

bool RequestHandler::check_request_rate(Connection& connection, SessionSlot slot) {
  if (limits_->admit_request(slot, now_)) return true;
  drop_record(connection, DropReason::kRateLimited);
  return false;
}

void RequestHandler::drop_record(Connection& connection, DropReason reason) {
  shared_status_->count_drop(connection.firm, reason);
  charge_waste(connection, estimate_read_work(1, record_size_));
}

void RequestHandler::charge_waste(Connection& connection, Duration work) {
  connection.resume_time =
      limits_->charge_waste(connection.firm, work, now_, connection.has_other_firms);
}

}  // namespace slotlog::replica
