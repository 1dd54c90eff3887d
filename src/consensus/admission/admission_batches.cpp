// The part of Admission that handles whole batches. Blocks name orders, so whether a replica holds
// a batch whole is its own matter: at anything unusual it unpacks the batch into single orders.

#include "base/assertion.h"
#include "consensus/admission/admission.h"

namespace slotlog::consensus {
namespace {

// Of the stalled batches of a link, this many are echoed again in each interval.
constexpr std::size_t kMaxRepeatedBatches = 16;
// In failure timeouts. Only single orders expire, and can be echoed one by one.
constexpr int kUnpackTimeouts = 2;

}  // namespace

[[gnu::flatten]] void Admission::add_batch(const ReceivedBatch& batch) {
  const HeldBatch* held =
      batch.refused_orders.none() ? batches_.hold_batch(batch, context_.table) : nullptr;
  if (held == nullptr) [[unlikely]] {
    return add_single_orders(batch);
  }
  if (context_.is_leader()) {
    mark_link_ready(batch.source.link_index);
  } else if (echoes_.is_echoing() && !is_direct(*held)) {
    echoes_.add_batch_echo(*held);
  }
}

void Admission::add_single_orders(const ReceivedBatch& batch) {
  const ReplicaMask echo_mask = find_echo_mask(batch.record.orders);
  std::size_t index = 0;
  visit_orders(batch.record.orders, [&](const Order& order) {
    if (!batch.refused_orders[index++] && check_window(order, /*is_signed=*/false)) {
      const Digest digest = compute_order_digest(order);
      hold_order(order, digest, /*is_signed=*/false);
      add_echoes({order.session, order.sequence, digest}, echo_mask);
    }
    return true;
  });
}

bool Admission::is_direct(const HeldBatch& batch) const {
  return visit_orders(batch.get_orders(), [this](const Order& order) {
    return direct_firms_.is_direct(get_slot(order.session));
  });
}

void Admission::mark_link_ready(std::uint32_t link_index) {
  if (std::exchange(batches_.get_link(link_index).is_ready, true)) return;
  if (ready_links_.full()) ready_links_.set_capacity(2 * ready_links_.capacity());
  ready_links_.push_back(link_index);
}

// The batch is hashed only if a follower has echoed one that starts with the same order.
ReplicaMask Admission::find_echo_mask(ByteSpan orders, const HeldBatch* held) const {
  Order first;
  if (ByteSpan rest = orders;
      !read_unchecked_order(rest, first) || !pending_.has_slot(get_slot(first.session))) {
    return 0;
  }
  const VersionTable& versions = pending_.get_versions(get_slot(first.session));
  if (versions.find_version(first.session, first.sequence, [](const PendingOrder& version) {
        return version.is_batch;
      }) == nullptr) {
    return 0;
  }
  const PendingOrder* version = versions.find_version(
      held != nullptr ? held->get_descriptor() : describe_batch(orders), /*is_batch=*/true);
  return version != nullptr ? version->echo_mask : 0;
}

// A follower holds the first version of each order of a batch that it has echoed.
void Admission::add_echoes(const OrderDescriptor& order, ReplicaMask echo_mask) {
  if (echo_mask == 0) return;
  const SessionSlot slot = get_slot(order.session);
  if (PendingOrder* version = pending_.get_versions(slot).find_version(order)) {
    version->echo_mask |= echo_mask;
    version->first_mask |= echo_mask;
    ready_slots_.push_slot_if(slot, is_echoed(*version));
  }
}

// The leader returns the echo of a batch that it does not hold whole and will not receive, and the
// follower then echoes the single orders.
void Admission::handle_batch_echoes(ReplicaId source, ByteSpan descriptors) {
  returned_echoes_.clear();
  visit_list<OrderDescriptor>(descriptors, [&](const OrderDescriptor& batch) {
    if (record_batch_echo(source, batch)) append_value(returned_echoes_, batch);
  });
  echoes_.return_batch_echoes(source, returned_echoes_);
}

bool Admission::record_batch_echo(ReplicaId source, const OrderDescriptor& batch) {
  const SessionSlot slot = get_slot(batch.session);
  if (!context_.has_slot(slot) || batch.sequence == 0 || is_event(batch.sequence)) return false;
  const VersionTable& versions = pending_.get_versions(slot);
  PendingOrder* version = versions.find_version(batch, /*is_batch=*/true);
  const bool is_repeat = version != nullptr && (version->echo_mask & make_echo_bit(source)) != 0;
  if (version == nullptr && may_add_unheld(batch)) {
    pending_.add_unheld_version(source, batch, /*is_batch=*/true);
  } else if (version != nullptr) {
    version->echo_mask |= make_echo_bit(source);
  }
  if (const PendingOrder* single = versions.find_version(
          batch.session, batch.sequence, [](const PendingOrder& other) { return other.is_held; })) {
    // A follower that has echoed that order singly has unpacked the batch already.
    return (single->echo_mask & make_echo_bit(source)) == 0;
  }
  if (!batches_.may_hold(slot, batch.sequence)) {
    return is_repeat && !context_.environment.request_orders(slot);
  }
  mark_link_ready(batches_.get_link_index(slot));
  return false;
}

void Admission::return_batch_echoes(const Order& order) {
  pending_.get_versions(get_slot(order.session))
      .find_version(order.session, order.sequence, [this](const PendingOrder& version) {
        for (const ReplicaId peer : context_.peers) {
          if (!version.is_batch || (version.echo_mask & make_echo_bit(peer)) == 0) continue;
          returned_echoes_.clear();
          append_value(returned_echoes_, version.descriptor);
          echoes_.return_batch_echoes(peer, returned_echoes_);
        }
        return false;
      });
}

void Admission::handle_returned_echo(const OrderDescriptor& batch) {
  unpack_queued_order(batch.session, batch.sequence, /*echoes_direct_orders=*/true);
}

void Admission::unpack_batch(const HeldBatch& batch, bool echoes_direct_orders) {
  const ReplicaMask echo_mask = find_echo_mask(batch.get_orders(), &batch);
  batches_.forget_orders(batch);
  visit_list<Order>(batch.get_orders(), [&](const Order& order) {
    const OrderDescriptor descriptor{order.session, order.sequence, compute_order_digest(order)};
    const SessionSlot slot = get_slot(order.session);
    if (batch.was_prepared) note_prepared_order(descriptor);
    pending_.set_first_sequence(slot, context_.table.get_cursor(slot).next_sequence);
    // The batch was within the quota, and its echo promises that its orders are kept.
    const PendingOrder* version =
        pending_.hold_order(order, descriptor.digest, /*is_signed=*/false, UINT32_MAX);
    SLOTLOG_ASSERT(version != nullptr);
    add_echoes(descriptor, echo_mask);
    if (batch.is_unpacked) return;
    if (echoes_direct_orders && echoes_.is_echoing()) return echoes_.add_echo(*version);
    announce_version(*version);
  });
  context_.clock.request_pass();
}

void Admission::unpack_first_queued(std::uint32_t link_index, bool echoes_direct_orders) {
  const HeldBatch& batch = batches_.pop_queued(link_index);
  unpack_batch(batch, echoes_direct_orders);
  batches_.free_batch(batch);
  if (context_.is_leader()) mark_link_ready(link_index);
}

bool Admission::may_be_queued(SessionId session, std::uint64_t sequence) const {
  const SessionSlot slot = get_slot(session);
  return batches_.may_hold(slot, sequence) && batches_.find_first_queued(slot) != nullptr &&
         get_generation(session) == context_.table.get_cursor(slot).generation &&
         (!is_voted(session, sequence) || batches_.get_voted().empty()) &&
         pending_.get_versions(slot).find_version(
             session, sequence, [](const PendingOrder& version) { return version.is_held; }) ==
             nullptr;
}

void Admission::unpack_queued_order(SessionId session, std::uint64_t sequence,
                                    bool echoes_direct_orders) {
  while (may_be_queued(session, sequence)) {
    unpack_first_queued(batches_.get_link_index(get_slot(session)), echoes_direct_orders);
  }
}

void Admission::unpack_held_orders(SessionSlot slot) {
  const std::uint32_t link_index = batches_.get_link_index(slot);
  const auto is_other_slot = [slot](const Order& order) { return get_slot(order.session) != slot; };
  for (HeldBatch* batch : batches_.get_voted()) {
    if (batch->source.link_index != link_index || batch->is_unpacked ||
        visit_orders(batch->get_orders(), is_other_slot)) {
      continue;
    }
    batch->is_unpacked = true;
    unpack_batch(*batch);
    if (!batches_.has_orders(slot)) return;
  }
  while (batches_.has_orders(slot)) unpack_first_queued(link_index);
}

void Admission::unpack_link(std::uint32_t link_index) {
  while (batches_.get_link(link_index).first != nullptr) unpack_first_queued(link_index);
}

void Admission::unpack_all_batches() {
  SLOTLOG_ASSERT(batches_.get_voted().empty());
  for (const std::uint32_t link_index : batches_.list_links()) unpack_link(link_index);
  pending_.remove_batch_echoes();
}

void Admission::check_stalled_links() {
  if (batches_.is_empty() || !context_.clock.fire_timer(stall_check_time_, context_.timeout))
    return;
  const bool may_repeat = echoes_.is_echoing() &&
                          !context_.environment.has_send_backlog(get_leader(context_.get_view()));
  for (const std::uint32_t link_index : batches_.list_links()) {
    HeldBatches::Link& link = batches_.get_link(link_index);
    if (!link.stall_time) {
      link.stall_time = context_.get_time();
    } else if (context_.get_time() >=
               context_.get_wait_deadline(*link.stall_time, kUnpackTimeouts)) {
      unpack_link(link_index);
    } else if (context_.is_leader()) {
      mark_link_ready(link_index);
    } else if (may_repeat) {
      const HeldBatch* batch = link.first;
      for (std::size_t count = 0; batch != nullptr && count < kMaxRepeatedBatches; ++count) {
        echoes_.add_batch_echo(*std::exchange(batch, batch->next));
      }
      context_.clock.request_pass();
    }
  }
}

template <class Predicate>
std::optional<SessionSlot> Admission::add_first_queued(std::uint32_t link_index, bool is_echoed,
                                                       const Predicate& is_named) {
  const HeldBatch& batch = *batches_.get_link(link_index).first;
  const std::size_t first_count = block_.order_count;
  std::size_t count = first_count;
  SessionSlot slot{};
  const bool is_next = visit_orders(batch.get_orders(), [&](const Order& order) {
    slot = get_slot(order.session);
    SessionCursor& voted = slots_[slot].voted;
    if (!is_named(slot) || !voted.is_open || get_generation(order.session) != voted.generation ||
        order.sequence != voted.next_sequence) [[unlikely]] {
      return false;
    }
    replaced_cursors_[count] = voted;
    block_.slots[count++] = slot;
    ++voted.next_sequence;
    voted.is_disconnected = false;
    return true;
  });
  block_.order_count = count;
  if (!is_next) [[unlikely]] {
    revert_cursors(first_count);
    return slot;
  }
  HeldBatch& taken = batches_.pop_queued(link_index);
  batches_.add_voted(taken);
  block_.items.push_back({nullptr, &taken, is_echoed});
  block_.byte_count += taken.byte_count;
  return std::nullopt;
}

// A batch that follows a ready single order waits for its turn. Any other that is not next is
// unpacked, so that it holds up no other firm of its link.
[[gnu::flatten]] bool Admission::take_link_turn() {
  const std::uint32_t link_index = ready_links_.front();
  HeldBatches::Link& link = batches_.get_link(link_index);
  const std::size_t turn_end = block_.byte_count + kBytesPerTurn;
  bool is_ready = true;
  while (link.first != nullptr && block_.byte_count < turn_end) {
    const HeldBatch& batch = *link.first;
    const bool is_echoed = !is_direct(batch);
    is_ready = !is_echoed || find_echo_mask(batch.get_orders(), &batch) == member_echo_mask_;
    if (!is_ready) break;
    if (!block_.has_space(batch.source.order_count, batch.byte_count)) return false;
    const auto refused_slot =
        add_first_queued(link_index, is_echoed, [](SessionSlot) { return true; });
    if (!refused_slot) continue;
    if (!ready_slots_.has_slot(*refused_slot)) unpack_first_queued(link_index);
    break;
  }
  ready_links_.pop_front();
  link.is_ready = false;
  if (is_ready && link.first != nullptr) mark_link_ready(link_index);
  return true;
}

[[gnu::flatten]] bool Admission::take_named_batch(SessionSlot slot, ByteSpan& slots) {
  while (const HeldBatch* batch =
             batches_.has_orders(slot) ? batches_.find_first_queued(slot) : nullptr) {
    const std::uint32_t link_index = batch->source.link_index;
    ByteSpan rest = slots;
    const auto is_named = [&rest](SessionSlot held_slot) {
      SessionSlot named_slot{};
      return read_value(rest, named_slot) && named_slot == held_slot;
    };
    if (block_.has_space(batch->source.order_count, batch->byte_count) &&
        !add_first_queued(link_index, /*is_echoed=*/false, is_named)) [[likely]] {
      slots = rest;
      return true;
    }
    const SessionCursor& voted = slots_[slot].voted;
    if (!may_be_queued(make_session_id(slot, voted.generation), voted.next_sequence)) break;
    unpack_first_queued(link_index);
  }
  return false;
}

HeldBatch* Admission::take_committed_batch(const Order& entry, ByteSpan entries) {
  const SessionSlot slot = get_slot(entry.session);
  if (!batches_.has_orders(slot) || entry.session == kCommandSession) return nullptr;
  if (entry.type != EntryType::kOrder) {
    if (!is_event(entry.sequence)) unpack_held_orders(slot);
    return nullptr;
  }
  const auto is_held = [](const PendingOrder& version) { return version.is_held; };
  while (batches_.may_hold(slot, entry.sequence) &&
         pending_.get_versions(slot).find_version(entry.session, entry.sequence, is_held) ==
             nullptr) {
    const HeldBatch* batch = batches_.find_first_queued(slot);
    if (batch == nullptr) {
      unpack_held_orders(slot);
    } else if (are_equal_bytes(
                   entries.first(std::min<std::size_t>(entries.size(), batch->byte_count)),
                   batch->get_orders())) {
      if (context_.is_leader()) mark_link_ready(batch->source.link_index);
      return &batches_.pop_queued(batch->source.link_index);
    } else {
      unpack_first_queued(batch->source.link_index);
    }
  }
  return nullptr;
}

}  // namespace slotlog::consensus
