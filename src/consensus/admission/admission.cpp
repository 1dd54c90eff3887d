#include "consensus/admission/admission.h"

namespace slotlog::consensus {

Admission::Admission(LaneContext& context, PendingOrders& pending, HeldBatches& batches,
                     EchoSender& echoes, DirectFirms& direct_firms)
    : context_(context),
      pending_(pending),
      batches_(batches),
      echoes_(echoes),
      direct_firms_(direct_firms),
      slots_(context.table.get_firm_count()),
      diverged_slots_(slots_.get_slot_count()),
      ready_slots_(slots_.get_slot_count()) {
  for (std::uint32_t index = 0; index < slots_.get_slot_count(); ++index) {
    slots_[SessionSlot{index}].voted = context.table.get_cursor(SessionSlot{index});
  }
}

[[gnu::flatten]] void Admission::add_order(const Order& order, const Digest& digest,
                                           bool is_signed) {
  if (!check_window(order, is_signed)) return;
  hold_order(order, digest, is_signed);
  if (context_.is_leader()) return_batch_echoes(order);
}

bool Admission::check_window(const Order& order, bool is_signed) {
  const SessionSlot slot = get_slot(order.session);
  if (!context_.has_slot(slot)) return false;
  unpack_slot(slot);
  const SessionCursor& committed = context_.table.get_cursor(slot);
  if (!is_in_window(order.session, order.sequence) &&
      !pending_.is_in_standby_window(committed, order)) {
    if (!is_signed) acknowledge_again(order.session, order.sequence);
    return false;
  }
  pending_.set_first_sequence(slot, committed.next_sequence);
  return true;
}

void Admission::hold_order(const Order& order, const Digest& digest, bool is_signed) {
  PendingOrder* version = is_signed ? nullptr : pending_.hold_order(order, digest, is_signed);
  if (version == nullptr) version = hold_unusual_order(order, digest, is_signed);
  if (version != nullptr) announce_version(*version);
}

void Admission::announce_version(const PendingOrder& version) {
  const SessionSlot slot = get_slot(version.descriptor.session);
  const bool is_direct = direct_firms_.is_direct(slot) && is_ordinary(version);
  if (!echoes_.is_echoing()) {
    ready_slots_.push_slot_if(slot, is_direct || is_echoed(version));
  } else if (!is_direct) {
    echoes_.add_echo(version);
  }
}

// A client's window advances when its orders are prepared, so those count towards no limit.
bool Admission::is_in_window(SessionId session, std::uint64_t sequence) const {
  const SessionSlot slot = get_slot(session);
  if (PendingOrders::is_in_window(context_.table.get_cursor(slot), session, sequence)) [[likely]] {
    return true;
  }
  const SlotState& state = slots_[slot];
  return !context_.table.get_cursor(slot).is_resolved(session, sequence) &&
         session == state.prepared_session &&
         sequence < state.prepared_end + PendingOrders::kWindow;
}

PendingOrder* Admission::hold_unusual_order(const Order& order, const Digest& digest,
                                            bool is_signed) {
  const SessionSlot slot = get_slot(order.session);
  SlotState& state = slots_[slot];
  if (is_signed || pending_.find_held({order.session, order.sequence, digest}) != nullptr) {
    state.resent_end = std::max(state.resent_end, order.sequence + 1);
    return is_signed ? pending_.hold_order(order, digest, is_signed) : nullptr;
  }
  const SessionCursor& committed = context_.table.get_cursor(slot);
  if (order.session != state.prepared_session ||
      get_generation(order.session) != committed.generation) {
    return nullptr;
  }
  std::size_t prepared_bytes = 0;
  for (std::uint64_t sequence = committed.next_sequence; sequence < state.prepared_end;
       ++sequence) {
    const PendingOrder* version = pending_.get_versions(slot).find_version(
        order.session, sequence, [](const PendingOrder& other) { return other.is_unsigned; });
    if (version != nullptr) prepared_bytes += version->payload_size;
  }
  return pending_.hold_order(order, digest, is_signed, prepared_bytes);
}

PendingOrder* Admission::find_version(const Order& entry) {
  const OrderDescriptor descriptor{entry.session, entry.sequence, compute_order_digest(entry)};
  return pending_.get_versions(get_slot(entry.session)).find_version(descriptor);
}

void Admission::add_derived_entry(const Order& entry) {
  if (entry.session != kCommandSession) unpack_slot(get_slot(entry.session));
  pending_.hold_order(entry, compute_order_digest(entry), /*is_signed=*/true);
  PendingOrder& version = *find_version(entry);
  version.echo_mask &= ~kWithdrawnBit;
  if (echoes_.is_echoing() ||
      (entry.type == EntryType::kSessionDisconnect && context_.is_sealed_member())) {
    echoes_.add_echo(version);
  }
  if (!echoes_.is_echoing()) ready_slots_.push_slot_if(get_slot(entry.session), is_echoed(version));
  context_.clock.request_pass();
}

void Admission::withdraw_derived_entry(const Order& entry) {
  PendingOrder* version = find_version(entry);
  if (version == nullptr) return;
  version->echo_mask |= kWithdrawnBit;
  withdrawal_times_[get_slot(entry.session)] = context_.get_time();
  if (echoes_.is_echoing()) echoes_.add_echo(*version);
}

bool Admission::is_derived(const OrderDescriptor& descriptor) const {
  const PendingOrder* version = pending_.find_held(descriptor);
  return version != nullptr && (version->echo_mask & kWithdrawnBit) == 0;
}

// The allowance also covers the repetition of a lost withdrawal.
bool Admission::has_withdrawn_entry(ByteSpan descriptors, MonotonicTime arrival_time) const {
  if (descriptors.empty() || withdrawal_times_.empty()) return false;
  const Duration allowance = context_.failure_timeout + 2 * context_.settings.idle_ping_interval;
  bool is_withdrawn = false;
  visit_list<OrderDescriptor>(descriptors, [&](const OrderDescriptor& descriptor) {
    const PendingOrder* version =
        is_event(descriptor.sequence) ? pending_.find_held(descriptor) : nullptr;
    is_withdrawn |= version != nullptr && (version->echo_mask & kWithdrawnBit) != 0 &&
                    arrival_time > withdrawal_times_.at(get_slot(descriptor.session)) + allowance;
  });
  return is_withdrawn && context_.is_sealed_member();
}

void Admission::acknowledge_again(SessionId session, std::uint64_t sequence) {
  const SessionTable& table = context_.table;
  if (!context_.may_report_commits() ||
      !table.get_cursor(get_slot(session)).is_resolved(session, sequence)) {
    return;
  }
  if (const auto acknowledgment = table.find_acknowledgment(session, sequence)) {
    context_.environment.send_acknowledgment(*acknowledgment);
  }
}

void Admission::expedite_orders(const SignedOrders& orders, std::span<const Digest> order_digests) {
  slots_[get_slot(orders.session)].expedited_end = orders.first_sequence + orders.order_count;
  direct_firms_.note_signed_order(get_firm(orders.session));
  if (!echoes_.is_echoing()) return;
  for (std::size_t offset = 0; offset < order_digests.size(); ++offset) {
    const OrderDescriptor descriptor{orders.session, orders.first_sequence + offset,
                                     order_digests[offset]};
    if (const PendingOrder* version = pending_.find_held(descriptor)) echoes_.add_echo(*version);
  }
  context_.clock.request_pass();
}

// A later generation needs its open, so a liar can fill the windows of open sessions only.
bool Admission::may_add_unheld(const OrderDescriptor& descriptor) const {
  const auto& [session, sequence, digest] = descriptor;
  const SessionSlot slot = get_slot(session);
  if (!context_.has_slot(slot)) return false;
  const SessionCursor& committed = context_.table.get_cursor(slot);
  if (!is_in_window(session, sequence)) return committed.is_next_event(session, sequence);
  return get_generation(session) == committed.generation || sequence == 0 ||
         pending_.get_versions(slot).find_version(
             session, 0, [](const PendingOrder& open) { return open.is_held; }) != nullptr;
}

void Admission::prefetch_versions(ByteSpan descriptors) const {
  if (!pending_.has_backlog()) return;
  visit_list<OrderDescriptor>(descriptors, [&](const OrderDescriptor& descriptor) {
    pending_.prefetch_version(descriptor.session, descriptor.sequence);
  });
}

[[gnu::flatten]] bool Admission::handle_echo(ReplicaId source, const Echo& echo) {
  if (echo.view != context_.get_view() || !context_.is_sealed_member() || !context_.is_leader() ||
      !is_member(echo.view, source) || echo.command_count < context_.get_command_count()) {
    const bool is_from_leader = echo.view == context_.get_view() && source == get_leader(echo.view);
    if (is_from_leader && echo.names_batches) {
      visit_list<OrderDescriptor>(
          echo.descriptors, [this](const OrderDescriptor& batch) { handle_returned_echo(batch); });
    }
    return is_from_leader && !echo.names_batches;
  }
  if (echo.names_batches) {
    handle_batch_echoes(source, echo.descriptors);
    return false;
  }
  std::uint64_t sequence_bits = 0;
  const ReplicaMask source_bit = make_echo_bit(source);
  const ReplicaMask first_bit = echo.is_first ? source_bit : 0;
  prefetch_versions(echo.descriptors);
  visit_list<OrderDescriptor>(echo.descriptors, [&](const OrderDescriptor& descriptor) {
    const SessionSlot slot = get_slot(descriptor.session);
    if (!pending_.has_slot(slot)) return;
    sequence_bits |= descriptor.sequence;
    if (batches_.has_orders(slot)) unpack_queued_order(descriptor.session, descriptor.sequence);
    if (PendingOrder* version = pending_.get_versions(slot).find_version(descriptor)) [[likely]] {
      version->echo_mask |= source_bit;
      version->first_mask |= first_bit;
      return ready_slots_.push_slot_if(slot, is_echoed(*version));
    }
    if (descriptor.digest == kWithdrawalDigest) [[unlikely]] {
      return handle_withdrawal(source, OrderDescriptor(descriptor));
    }
    if (pending_.get_versions(slot).find_version(descriptor.session, descriptor.sequence,
                                                 is_ordinary) != nullptr) {
      direct_firms_.note_different_order(get_firm(slot));
    }
    if (may_add_unheld(OrderDescriptor(descriptor))) {
      PendingOrder* version = pending_.add_unheld_version(source, OrderDescriptor(descriptor));
      if (version != nullptr) version->first_mask = first_bit;
    }
  });
  return is_event(sequence_bits);
}

// An unheld version without an echo counts towards no quota, so only the true digest is withdrawn.
void Admission::handle_withdrawal(ReplicaId source, const OrderDescriptor& withdrawal) {
  const Order entry{withdrawal.session, withdrawal.sequence, EntryType::kSessionDisconnect};
  if (!is_valid(entry)) return;
  PendingOrder* version = find_version(entry);
  if (version != nullptr) version->echo_mask &= static_cast<ReplicaMask>(~make_echo_bit(source));
}

void Admission::reset_view() {
  pending_.clear_echoes();
  pending_.set_standby(!is_member(context_.get_view(), context_.get_id()));
  member_echo_mask_ = 0;
  for (const ReplicaId peer : context_.peers) {
    if (is_member(context_.get_view(), peer)) {
      member_echo_mask_ |= make_echo_bit(peer);
    }
  }
  while (!ready_slots_.is_empty()) ready_slots_.pop_slot();
  for (const std::uint32_t link_index : ready_links_)
    batches_.get_link(link_index).is_ready = false;
  ready_links_.clear();
}

// A non-member calls this after each fetch, so it must not visit every slot.
void Admission::reset_voted_log(ByteSpan entries) {
  for (auto slot = diverged_slots_.find_slot(0); slot;
       slot = diverged_slots_.find_slot(get_value(*slot))) {
    slots_[*slot].voted = context_.table.get_cursor(*slot);
    diverged_slots_.remove_slot_if(*slot, true);
  }
  if (context_.is_leader()) {
    for (auto slot = pending_.find_occupied_slot(0); slot;
         slot = pending_.find_occupied_slot(get_value(*slot) + 1)) {
      ready_slots_.push_slot_if(*slot, true);
    }
    for (const std::uint32_t link_index : batches_.list_links()) mark_link_ready(link_index);
  }
  visit_list<LaneEntry>(entries, [this](const LaneEntry& entry) {
    context_.table.require_slot(get_slot(entry.session));
    mark_diverged_slot(get_slot(entry.session));
    slots_[get_slot(entry.session)].voted.advance_past({entry.session, entry.sequence, entry.type});
  });
}

// A command comes first, so that a firm cannot starve it. An open precedes orders: otherwise a
// client could starve its own signed open, and have the leader suspected. An order makes a
// disconnect obsolete.
template <class Predicate>
const PendingOrder* Admission::find_next(SessionSlot slot, const SessionCursor& voted,
                                         const VersionTable& versions, const Predicate& predicate) {
  const SessionId session = make_session_id(slot, voted.generation);
  const PendingOrder* order =
      voted.is_open ? versions.find_version(session, voted.next_sequence, predicate) : nullptr;
  if (versions.special_count == 0) [[likely]] {
    return order;
  }
  const auto find_event = [&](SessionId id, std::uint64_t sequence) -> const PendingOrder* {
    return get_slot(id) == slot && voted.is_next_event(id, sequence)
               ? versions.find_version(id, sequence, predicate)
               : nullptr;
  };
  if (const auto* command = find_event(kCommandSession, voted.get_command_sequence())) {
    return command;
  }
  const SessionId successor = make_session_id(slot, voted.generation + 1);
  if (const PendingOrder* open = versions.find_version(successor, 0, predicate)) return open;
  return order != nullptr ? order : find_event(session, make_event_sequence(voted.next_sequence));
}

bool Admission::add_to_block(SlotState& state, const PendingOrder& version) {
  const std::size_t size = kOrderHeaderSize + version.payload_size;
  if (!block_.has_space(1, size)) return false;
  const OrderDescriptor& descriptor = version.descriptor;
  block_.is_ended = version.type == EntryType::kAdministration;
  block_.byte_count += size;
  block_.items.push_back({&version, nullptr, is_echoed(version)});
  replaced_cursors_[block_.order_count] = state.voted;
  block_.slots[block_.order_count++] = get_slot(descriptor.session);
  state.voted.advance_past({descriptor.session, descriptor.sequence, version.type});
  if (descriptor.sequence == 0) state.expedited_end = state.resent_end = 0;
  return true;
}

[[gnu::flatten]] const BlockDraft& Admission::take_ready_orders() {
  block_.clear_items();
  while (has_ready_orders()) {
    if (pending_.has_backlog()) {
      prefetch_turn(ready_slots_.peek_slot(VersionTable::kPrefetchDistance));
    }
    if (!ready_slots_.is_empty() && !take_turn(ready_slots_.get_front())) break;
    if (!ready_links_.empty() && !take_link_turn()) break;
  }
  return block_;
}

void Admission::prefetch_turn(SessionSlot slot) const {
  pending_.get_versions(slot).prefetch_bucket(slots_[slot].voted.next_sequence);
  pending_.get_versions(slot).prefetch_bucket(slots_[slot].voted.next_sequence + 1);
}

bool Admission::take_turn(SessionSlot slot) {
  SlotState& state = slots_[slot];
  const VersionTable& versions = pending_.get_versions(slot);
  const bool is_direct = direct_firms_.is_direct(slot);
  const auto is_ready_version = [&](const PendingOrder& version) {
    return (is_direct && is_ordinary(version)) || is_echoed(version);
  };
  const std::size_t turn_end = block_.byte_count + kBytesPerTurn;
  const PendingOrder* version = nullptr;
  while ((version = find_next(slot, state.voted, versions, is_ready_version)) != nullptr &&
         (block_.byte_count < turn_end || version->descriptor.sequence < state.expedited_end)) {
    if (!add_to_block(state, *version)) return false;
    if (pending_.has_backlog()) {
      version->prefetch_payload();
      versions.prefetch_bucket(version->descriptor.sequence + 2);
    }
  }
  ready_slots_.pop_slot();
  if (version != nullptr) ready_slots_.push_slot_if(slot, true);
  return true;
}

const PendingOrder* Admission::find_named_order(SessionSlot slot, ByteSpan& descriptors) {
  refused_slot_ = slot;
  if (slot == kDescribedEntry) [[unlikely]] {
    OrderDescriptor descriptor;
    if (!read_value(descriptors, descriptor)) return nullptr;
    refused_slot_ = get_slot(descriptor.session);
    unpack_queued_order(descriptor.session, descriptor.sequence);
    return pending_.find_held(descriptor);
  }
  if (!slots_.has_slot(slot)) return nullptr;
  const SessionCursor& voted = slots_[slot].voted;
  return pending_.get_versions(slot).find_version(
      make_session_id(slot, voted.generation), voted.next_sequence,
      [](const PendingOrder& version) {
        return version.is_own_first() && version.type == EntryType::kOrder;
      });
}

// A lane holds only its own firms' orders, so a block cannot take those of another lane.
[[gnu::flatten]] const BlockDraft& Admission::take_named_orders(ByteSpan slots,
                                                                ByteSpan descriptors) {
  block_.clear_items();
  const auto take_order = [this](const PendingOrder& version) {
    SlotState& state = slots_[get_slot(version.descriptor.session)];
    if (pending_.has_backlog()) {
      version.prefetch_payload();
      pending_.prefetch_version(version.descriptor.session,
                                version.descriptor.sequence + VersionTable::kPrefetchDistance);
    }
    return state.voted.is_next(version.descriptor.session, version.descriptor.sequence) &&
           add_to_block(state, version);
  };
  if (pending_.has_backlog()) {
    visit_list<SessionSlot>(slots, [this](SessionSlot slot) {
      if (!slots_.has_slot(slot)) return;
      pending_.get_versions(slot).prefetch_bucket(slots_[slot].voted.next_sequence);
    });
  }
  for (ByteSpan rest = slots; !slots.empty(); rest = slots) {
    SessionSlot slot{};
    static_cast<void>(read_value(rest, slot));
    if (take_named_batch(slot, slots)) continue;
    slots = rest;
    const PendingOrder* version = find_named_order(slot, descriptors);
    if (version == nullptr || !take_order(*version)) {
      revert_block();
      break;
    }
  }
  return block_;
}

void Admission::revert_cursors(std::size_t first_index) {
  while (block_.order_count > first_index) {
    --block_.order_count;
    slots_[block_.slots[block_.order_count]].voted = replaced_cursors_[block_.order_count];
  }
}

void Admission::revert_block() {
  revert_cursors(0);
  for (; !block_.items.empty(); block_.items.pop_back()) {
    const BlockDraft::Item& item = block_.items.back();
    if (item.batch == nullptr) {
      ready_slots_.push_slot_if(get_slot(item.order->descriptor.session), context_.is_leader());
      continue;
    }
    if (context_.is_leader()) mark_link_ready(item.batch->source.link_index);
    batches_.return_voted();
  }
}

std::optional<ReplicaId> Admission::find_awaited_member(SessionSlot slot) const {
  const PendingOrder* version =
      find_next(slot, slots_[slot].voted, pending_.get_versions(slot),
                [](const PendingOrder& candidate) { return candidate.is_held; });
  const SessionCursor& voted = slots_[slot].voted;
  if (version == nullptr &&
      !may_be_queued(make_session_id(slot, voted.generation), voted.next_sequence)) {
    return std::nullopt;
  }
  if (!context_.is_leader()) return get_leader(context_.get_view());
  const HeldBatch* batch = version == nullptr ? batches_.find_first_queued(slot) : nullptr;
  const ReplicaMask echo_mask =
      batch != nullptr ? find_echo_mask(batch->get_orders(), batch) : version->echo_mask;
  for (const ReplicaId peer : context_.peers) {
    if ((member_echo_mask_ & ~echo_mask) == make_echo_bit(peer)) return peer;
  }
  return std::nullopt;
}

}  // namespace slotlog::consensus
