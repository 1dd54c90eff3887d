#include "consensus/admission.h"

namespace slotlog::consensus {
namespace {

// The leader takes at most this many orders from one session before it turns to the next.
constexpr std::size_t kOrdersPerTurn = 8;
// Orders that faulty clients leave pending must not fill the link with repeats.
constexpr std::size_t kMaxRepeatedEchoes = 256;
constexpr std::size_t kMaxFirstEchoesPerPass = 2048;

}  // namespace

Admission::Admission(Context& context, PendingOrders& pending, const Ledger& ledger)
    : context_(context),
      pending_(pending),
      ledger_(ledger),
      slots_(ledger.get_table().get_slot_count()),
      ready_slots_(slots_.size()) {}

void Admission::add_order(const Order& order, const Digest& digest, bool is_signed) {
  const SessionSlot slot = get_slot(order.session);
  if (!ledger_.get_table().has_slot(slot)) return;
  const SessionCursor& committed = ledger_.get_table().get_cursor(slot);
  if (!PendingOrders::is_in_window(committed, order.session, order.sequence)) {
    if (!is_signed) acknowledge_again(order.session, order.sequence);
    return;
  }
  PendingOrder* version = pending_.hold_order(order, digest, is_signed);
  if (version == nullptr) return;
  if (is_echoing()) {
    append_echo(*version);
  } else if (is_ready(*version)) {
    queue_slot(slot);
  }
}

void Admission::acknowledge_again(SessionId session, std::uint64_t sequence) {
  const SessionTable& table = ledger_.get_table();
  if (!context_.may_report_commits() ||
      !table.get_cursor(get_slot(session)).is_resolved(session, sequence)) {
    return;
  }
  if (const Acknowledgment* acknowledgment = table.find_acknowledgment(session, sequence)) {
    context_.environment.send_acknowledgment(*acknowledgment);
  }
}

void Admission::expedite_orders(const SignedOrders& orders, std::span<const Digest> order_digests) {
  slots_[get_value(get_slot(orders.session))].expedited_end =
      orders.first_sequence + orders.order_count;
  if (!is_echoing()) return;
  PendingOrders::List& list = pending_.get_list();
  for (std::size_t offset = 0; offset < order_digests.size(); ++offset) {
    PendingOrder* version = pending_.find_version(
        orders.session, orders.first_sequence + offset, [&](const PendingOrder& other) {
          return other.descriptor.digest == order_digests[offset];
        });
    if (version == nullptr) continue;
    append_echo(*version);
    list.splice(list.end(), list, list.iterator_to(*version));
  }
  flush_echoes();
}

void Admission::handle_echo(ReplicaId source, const Echo& echo) {
  if (echo.view != context_.get_view() || !context_.is_sealed_member() || !context_.is_leader() ||
      !is_member(echo.view, source)) {
    return;
  }
  const SessionTable& table = ledger_.get_table();
  visit_list<OrderDescriptor>(echo.descriptors, [&](const OrderDescriptor& descriptor) {
    const SessionSlot slot = get_slot(descriptor.session);
    if (!table.has_slot(slot) ||
        !PendingOrders::is_in_window(table.get_cursor(slot), descriptor.session,
                                     descriptor.sequence)) {
      return;
    }
    const PendingOrder* version = pending_.add_echo(source, descriptor);
    if (version != nullptr && is_ready(*version)) queue_slot(slot);
  });
}

void Admission::append_echo(PendingOrder& version) {
  version.echo_time = context_.get_time();
  append_value(echo_descriptors_, version.descriptor);
  if (echo_descriptors_.size() == kMaxBatchOrderCount * kOrderDescriptorSize) flush_echoes();
}

void Admission::flush_echoes() {
  if (echo_descriptors_.empty()) return;
  context_.send_message(get_leader(context_.get_view()),
                        Echo{context_.get_view(), echo_descriptors_});
  echo_descriptors_.clear();
}

void Admission::send_echoes(bool is_busy) {
  if (!is_echoing()) return;
  if (!pending_.get_list().empty()) repeat_echoes(is_busy);
  flush_echoes();
}

// A follower's list is in order of echo time, with the orders not yet echoed in this view first.
void Admission::repeat_echoes(bool is_busy) {
  PendingOrders::List& list = pending_.get_list();
  const auto rotate_list = [&] { list.splice(list.end(), list, list.begin()); };
  for (std::size_t count = 0; list.front().echo_time == MonotonicTime{}; ++count) {
    if (count == kMaxFirstEchoesPerPass) return context_.clock.request_pass();
    append_echo(list.front());
    rotate_list();
  }
  const Duration interval =
      is_busy ? context_.timeout : std::max(context_.timeout, context_.settings.idle_ping_interval);
  if (!context_.clock.fire_timer(last_repeat_time_, interval)) return;
  for (std::size_t count = 0;
       count < kMaxRepeatedEchoes && list.front().echo_time + interval <= context_.get_time();
       ++count) {
    append_echo(list.front());
    rotate_list();
  }
}

void Admission::reset_view() {
  pending_.clear_echoes();
  echo_descriptors_.clear();
  member_echo_mask_ = 0;
  for (const ReplicaId peer : context_.peers) {
    if (is_member(context_.get_view(), peer)) {
      member_echo_mask_ |= static_cast<std::uint8_t>(1U << get_value(peer));
    }
  }
  for (const SessionSlot slot : ready_slots_) slots_[get_value(slot)].is_queued = false;
  ready_slots_.clear();
}

void Admission::start_view(const Position& start) {
  const std::vector<SessionCursor>& committed = ledger_.get_table().get_cursors();
  for (std::size_t index = 0; index < slots_.size(); ++index)
    slots_[index].voted = committed[index];
  std::vector<const BatchTree::Node*> path;
  ledger_.get_tree().collect_path(start, path);
  for (const BatchTree::Node* node : path) {
    visit_list<Order>(context_.store.get_batch(node->handle).record.get_orders(),
                      [&](const Order& order) {
                        slots_.at(get_value(get_slot(order.session))).voted.advance_past(order);
                      });
  }
}

void Admission::queue_slot(SessionSlot slot) {
  if (!std::exchange(slots_[get_value(slot)].is_queued, true)) ready_slots_.push_back(slot);
}

// An open comes first: otherwise a client could starve its own signed open, and blame the leader.
template <class Predicate>
const PendingOrder* Admission::find_next(SessionSlot slot, const Predicate& predicate) const {
  const SessionCursor& voted = slots_[get_value(slot)].voted;
  const PendingOrder* open =
      pending_.find_version(make_session_id(slot, voted.generation + 1), 0, predicate);
  if (open != nullptr || !voted.is_open) return open;
  return pending_.find_version(make_session_id(slot, voted.generation), voted.next_sequence,
                               predicate);
}

void Admission::advance_voted(const PendingOrder& version) {
  const SessionSlot slot = get_slot(version.descriptor.session);
  SessionCursor& voted = slots_[get_value(slot)].voted;
  undo_log_.emplace_back(slot, voted);
  voted.advance_past(version.get_order());
  if (version.descriptor.sequence == 0) slots_[get_value(slot)].expedited_end = 0;
}

const Admission::OrderList& Admission::take_ready_orders() {
  batch_.clear();
  undo_log_.clear();
  const auto is_ready_version = [&](const PendingOrder& version) { return is_ready(version); };
  std::size_t record_size = kBatchHeaderSize;
  for (std::size_t turn_count = 0; !ready_slots_.empty();) {
    const SessionSlot slot = ready_slots_.front();
    const PendingOrder* version = find_next(slot, is_ready_version);
    if (version == nullptr ||
        (turn_count >= kOrdersPerTurn &&
         version->descriptor.sequence >= slots_[get_value(slot)].expedited_end)) {
      ready_slots_.pop_front();
      slots_[get_value(slot)].is_queued = false;
      if (version != nullptr) queue_slot(slot);
      turn_count = 0;
      continue;
    }
    record_size += kOrderHeaderSize + version->payload.size();
    if (batch_.size() == kMaxBatchOrderCount || record_size > kMaxBatchRecordSize) break;
    batch_.push_back(version);
    advance_voted(*version);
    ++turn_count;
  }
  return batch_;
}

const Admission::OrderList* Admission::find_orders(ByteSpan descriptors) {
  batch_.clear();
  std::size_t record_size = kBatchHeaderSize;
  for (OrderDescriptor descriptor; read_value(descriptors, descriptor);) {
    const PendingOrder* version = pending_.find_held(descriptor);
    if (version == nullptr) return nullptr;
    batch_.push_back(version);
    record_size += kOrderHeaderSize + version->payload.size();
  }
  return record_size <= kMaxBatchRecordSize ? &batch_ : nullptr;
}

bool Admission::admit_found_orders() {
  undo_log_.clear();
  for (const PendingOrder* version : batch_) {
    const OrderDescriptor& descriptor = version->descriptor;
    if (!slots_[get_value(get_slot(descriptor.session))].voted.is_next(descriptor.session,
                                                                       descriptor.sequence)) {
      revert_batch();
      return false;
    }
    advance_voted(*version);
  }
  return true;
}

void Admission::revert_batch() {
  for (std::size_t index = undo_log_.size(); index-- > 0;) {
    const auto& [slot, cursor] = undo_log_[index];
    slots_[get_value(slot)].voted = cursor;
    if (context_.is_leader()) queue_slot(slot);
  }
  undo_log_.clear();
}

std::optional<ReplicaId> Admission::find_missing_echo(SessionSlot slot) const {
  const PendingOrder* version =
      find_next(slot, [](const PendingOrder& candidate) { return candidate.is_held; });
  if (version == nullptr) return std::nullopt;
  for (const ReplicaId peer : context_.peers) {
    if ((((member_echo_mask_ & ~version->echo_mask) >> get_value(peer)) & 1) != 0) return peer;
  }
  return std::nullopt;
}

}  // namespace slotlog::consensus
