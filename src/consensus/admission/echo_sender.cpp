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
  first_echo_index_ = 0;
}

void EchoSender::add_echo(const PendingOrder& version) {
  EchoList& list = lists_[version.is_own_first()];
  write_value(&list.descriptors[list.size], version.descriptor);
  if ((version.echo_mask & kWithdrawnBit) != 0) [[unlikely]] {
    const OrderDescriptor withdrawal{version.descriptor.session, version.descriptor.sequence,
                                     kWithdrawalDigest};
    write_value(&list.descriptors[list.size], withdrawal);
  }
  list.size += kOrderDescriptorSize;
  if (list.size == list.descriptors.size()) flush_echoes(version.is_own_first());
}

void EchoSender::flush_echoes(bool is_first) {
  EchoList& list = lists_[is_first];
  if (list.size == 0) return;
  const ByteSpan descriptors(list.descriptors.data(), std::exchange(list.size, 0));
  const View view = context_.get_view();
  const Echo echo{view, is_first, descriptors, context_.get_command_count()};
  if (context_.is_leader()) return context_.send_to_members(echo);
  context_.send_message(get_leader(view), echo);
}

void EchoSender::send_echoes(Duration spacing) {
  if (!context_.is_sealed_member()) return;
  if (first_echo_index_ && is_echoing()) continue_first_echoes();
  if (lists_[0].size + lists_[1].size == 0 || !context_.clock.is_due(last_send_time_ + spacing)) {
    return;
  }
  last_send_time_ = context_.get_time();
  flush_echoes(/*is_first=*/true);
  flush_echoes(/*is_first=*/false);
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
    if (!slot) return first_echo_index_.reset();
    count += echo_slot(*slot, SIZE_MAX);
    first_echo_index_ = get_value(*slot) + 1;
  }
  context_.clock.request_pass();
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
