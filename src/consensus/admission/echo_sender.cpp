#include "consensus/admission/echo_sender.h"

namespace slotlog::consensus {
namespace {

constexpr std::size_t kMaxFirstEchoesPerPass = 2048;
// Orders that faulty clients leave pending must not fill the link with repeats.
constexpr std::size_t kMaxRepeatsPerInterval = 512;
constexpr std::size_t kMaxRepeatsPerSlot = 64;

}  // namespace

void EchoSender::restart_echoes() {
  for (EchoList& list : lists_) list.size = 0;
  repeat_all_echoes();
}

void EchoSender::repeat_all_echoes() {
  is_unechoed_.assign(is_unechoed_.size(), true);
  first_echo_index_ = 0;
  has_unechoed_batches_ = true;
  for (const std::uint32_t link_index : batches_.list_links()) {
    HeldBatches::Link& link = batches_.get_link(link_index);
    link.echo_cursor = link.first;
  }
}

void EchoSender::repeat_firm_echoes(FirmId firm) {
  if (get_value(firm) >= context_.table.get_firm_count()) return;
  for (std::uint32_t number = 0; number < kSessionsPerFirm; ++number) {
    const SessionSlot slot = make_session_slot(firm, number);
    is_unechoed_[get_value(slot)] = true;
    if (!batches_.has_orders(slot)) continue;
    HeldBatches::Link& link = batches_.get_link(batches_.get_link_index(slot));
    link.echo_cursor = link.first;
    has_unechoed_batches_ = true;
  }
  first_echo_index_ = 0;
}

void EchoSender::add_echo(const PendingOrder& version) {
  OrderDescriptor descriptor = version.descriptor;
  if ((version.echo_mask & kWithdrawnBit) != 0) descriptor.digest = kWithdrawalDigest;
  add_descriptor(version.is_own_first() ? Kind::kFirst : Kind::kLater, descriptor);
}

void EchoSender::add_batch_echo(const HeldBatch& batch) {
  add_descriptor(Kind::kBatch, batch.get_descriptor());
}

void EchoSender::return_batch_echoes(ReplicaId follower, ByteSpan descriptors) {
  if (descriptors.empty()) return;
  context_.send_message(follower, Echo{context_.get_view(), /*is_first=*/true, descriptors,
                                       context_.get_command_count(), /*names_batches=*/true});
}

void EchoSender::add_descriptor(Kind kind, const OrderDescriptor& descriptor) {
  EchoList& list = lists_[get_value(kind)];
  write_value(&list.descriptors[list.size], descriptor);
  list.size += kOrderDescriptorSize;
  if (list.size == list.descriptors.size()) flush_echoes(kind);
}

void EchoSender::flush_echoes(Kind kind) {
  EchoList& list = lists_[get_value(kind)];
  if (list.size == 0) return;
  const ByteSpan descriptors(list.descriptors.data(), std::exchange(list.size, 0));
  const View view = context_.get_view();
  const Echo echo{view, kind != Kind::kLater, descriptors, context_.get_command_count(),
                  kind == Kind::kBatch};
  if (context_.is_leader()) return context_.send_to_members(echo);
  context_.send_message(get_leader(view), echo);
}

// The leader drops an echo that overtakes the seal certificate, and it has that by the view's
// start.
void EchoSender::send_echoes(Duration spacing) {
  if (context_.phase != Phase::kActive) return;
  if (first_echo_index_ && is_echoing()) continue_first_echoes();
  if (has_unechoed_batches_ && is_echoing()) continue_batch_echoes();
  if (lists_[0].size + lists_[1].size + lists_[2].size == 0 ||
      !context_.clock.is_due(last_send_time_ + spacing)) {
    return;
  }
  last_send_time_ = context_.get_time();
  for (const Kind kind : {Kind::kFirst, Kind::kLater, Kind::kBatch}) flush_echoes(kind);
}

void EchoSender::repeat_echoes(bool is_busy) {
  const Duration interval =
      is_busy ? context_.timeout : std::max(context_.timeout, context_.settings.idle_ping_interval);
  if (is_echoing() && pending_.get_version_count() > 0 &&
      context_.clock.fire_timer(last_repeat_time_, interval) &&
      !context_.environment.has_send_backlog(get_leader(context_.get_view()))) {
    repeat_stalled_echoes();
    send_echoes({});
  }
}

std::size_t EchoSender::echo_slot(SessionSlot slot, std::size_t limit) {
  std::size_t count = 0;
  pending_.visit_versions(slot, limit, [&](const PendingOrder& version) {
    if (version.age < PendingOrder::kEchoExpiryAge) add_echo(version);
    ++count;
  });
  return count;
}

void EchoSender::continue_first_echoes() {
  for (std::size_t count = 0; count < kMaxFirstEchoesPerPass;) {
    const std::optional<SessionSlot> slot = pending_.find_occupied_slot(*first_echo_index_);
    if (!slot) {
      is_unechoed_.assign(is_unechoed_.size(), false);
      return first_echo_index_.reset();
    }
    if (is_unechoed_[get_value(*slot)]) count += echo_slot(*slot, SIZE_MAX);
    is_unechoed_[get_value(*slot)] = false;
    first_echo_index_ = get_value(*slot) + 1;
  }
  context_.clock.request_pass();
}

// One batch of each link in turn, which is the order in which the leader takes them.
void EchoSender::continue_batch_echoes() {
  for (std::size_t count = 0; has_unechoed_batches_ && count < kMaxFirstEchoesPerPass;) {
    has_unechoed_batches_ = false;
    for (const std::uint32_t link_index : batches_.list_links()) {
      HeldBatch*& batch = batches_.get_link(link_index).echo_cursor;
      if (batch == nullptr) continue;
      count += batch->source.order_count;
      add_batch_echo(*std::exchange(batch, batch->next));
      has_unechoed_batches_ = true;
    }
  }
  if (has_unechoed_batches_) context_.clock.request_pass();
}

void EchoSender::repeat_stalled_echoes() {
  for (std::size_t count = 0; count < kMaxRepeatsPerInterval;) {
    const std::optional<SessionSlot> slot = pending_.find_occupied_slot(repeat_index_);
    repeat_index_ = slot ? get_value(*slot) + 1 : 0;
    if (!slot) return;
    if (pending_.probe_stall(*slot)) count += echo_slot(*slot, kMaxRepeatsPerSlot);
  }
}

}  // namespace slotlog::consensus
