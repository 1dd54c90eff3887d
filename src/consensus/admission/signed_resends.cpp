#include "consensus/admission/signed_resends.h"

namespace slotlog::consensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration kClientSuspension = 200ms;
constexpr std::size_t kMaxTimedResends = 4;
// In failure timeouts. Only the leader knows whose echo is missing, so a follower lets it act
// first.
constexpr int kLeaderCensorshipTimeouts = 2;
constexpr int kFollowerCensorshipTimeouts = 3;

std::uint64_t get_last_sequence(const SignedOrders& message) {
  return message.first_sequence + message.order_count - 1;
}

// Covers every field: is_valid() derives the others from `orders`.
bool is_same_resend(const SignedOrders& first, const SignedOrders& second) {
  return first.signature == second.signature && first.firm_revision == second.firm_revision &&
         std::ranges::equal(first.orders, second.orders);
}

}  // namespace

bool SignedResends::is_resolved(const SignedOrders& message) const {
  const SessionTable& table = context_.table;
  const FirmRecord firm = table.get_registry().get_firm(get_firm(message.session));
  return firm.status != FirmStatus::kActive || firm.revision != message.firm_revision ||
         gate_.is_refused(message) ||
         table.get_cursor(get_slot(message.session))
             .is_resolved(message.session, get_last_sequence(message));
}

void SignedResends::discard_resends() {
  slots_.clear();
  waiting_slots_.clear();
  timed_resends_.clear();
  context_.status.has_inherited_resend = false;
}

void SignedResends::add_client_resend(SignedOrders message) {
  message.firm_revision =
      context_.table.get_registry().get_firm(get_firm(message.session)).revision;
  add_resend(context_.get_id(), message);
}

void SignedResends::add_resend(ReplicaId source, const SignedOrders& message) {
  const SessionSlot slot = get_slot(message.session);
  if (!context_.has_slot(slot)) return;
  const SessionCursor& committed = context_.table.get_cursor(slot);
  const bool is_from_client = source == context_.get_id();
  for (std::uint32_t offset = 0; is_from_client && offset < message.order_count; ++offset) {
    admission_.acknowledge_again(message.session, message.first_sequence + offset);
  }
  // A resend with an uncommitted predecessor starts no timer. Its sender repeats it.
  if (is_resolved(message) || !(committed.is_resolved(message.session, message.first_sequence) ||
                                committed.is_next(message.session, message.first_sequence))) {
    return;
  }
  if (!is_from_client && !context_.may_verify(source)) return;
  SlotResends& resends = slots_[slot];
  ResendPointer& kept = resends.by_source[source];
  if (is_from_client && context_.get_time() < resends.client_resume_time) return;
  if (!kept || is_resolved(kept->message)) {
    // The gate charges for no order that is held.
    admission_.unpack_slot(slot);
    if (!gate_.admit_resend(source, message)) return;
    const auto same = std::ranges::find_if(resends.by_source.values, [&](const auto& other) {
      return other && is_same_resend(other->message, message);
    });
    if (same != resends.by_source.values.end()) {
      kept = *same;
    } else {
      kept = std::make_shared<Resend>(
          Resend{ByteVector(message.orders.begin(), message.orders.end()), message});
      kept->message.orders = kept->orders;
    }
    queue_verification(source, kept);
  } else if (kept->is_deferred) {
    queue_verification(source, kept);
  }
  // The peer's timer runs, and the leader may have missed an earlier echo.
  if (!is_from_client && kept->is_verified()) hold_orders(*kept);
}

// The non-member does not see what a lying member forwards, and suspects nobody of censorship. So
// its resends wait for the firm's limit like the client's own. It repeats them.
void SignedResends::queue_verification(ReplicaId source, const ResendPointer& resend) {
  if (resend->is_requested) return;
  resend->is_deferred = !is_member(context_.get_view(), source) &&
                        !gate_.admit_resend(context_.get_id(), resend->message);
  if (!resend->is_deferred) verification_queues_[source].push_back(resend);
}

// A refusal resolves a resend only until the resume. If it were kept without a verification, it
// would then block each repeat.
bool SignedResends::discard_if_resolved(const ResendPointer& resend) {
  if (!is_resolved(resend->message)) return false;
  if (const auto found = slots_.find(get_slot(resend->message.session)); found != slots_.end()) {
    std::ranges::replace(found->second.by_source.values, resend, ResendPointer{});
  }
  return true;
}

// Serves the sources in turn, so that no source delays another by more than its share.
void SignedResends::request_verifications() {
  for (std::size_t empty_count = 0;
       empty_count < kReplicaCount && verifications_.size() < kMaxOutstandingVerifications;) {
    auto& queue = verification_queues_.values[next_queue_index_];
    next_queue_index_ = (next_queue_index_ + 1) % kReplicaCount;
    empty_count = queue.empty() ? empty_count + 1 : 0;
    if (queue.empty()) continue;
    const ResendPointer resend = queue.front().lock();
    queue.pop_front();
    if (!resend || discard_if_resolved(resend) || std::exchange(resend->is_requested, true)) {
      continue;
    }
    const VerificationId id{++verification_count_};
    verifications_.emplace(id, resend);
    resend->request_time = context_.get_time();
    context_.environment.request_verification(id, resend->message);
  }
}

void SignedResends::handle_verification(VerificationId id, std::span<const Digest> order_digests,
                                        std::uint64_t command_count) {
  const auto found = verifications_.find(id);
  if (found == verifications_.end()) return;
  const ResendPointer resend = std::move(found->second);
  verifications_.erase(found);
  if (discard_if_resolved(resend)) return;

  if (order_digests.size() != resend->message.order_count) {
    // A command that this lane has yet to apply may have replaced the key.
    return refuse_resend(resend,
                         command_count <= context_.table.get_registry().get_command_count());
  }
  admission_.unpack_slot(get_slot(resend->message.session));
  if (!charge_resend(resend)) return;
  resend->verification_time = context_.get_time() - resend->request_time;
  resend->order_digests.assign(order_digests.begin(), order_digests.end());
  hold_orders(*resend);
  schedule_slot(get_slot(resend->message.session));
}

// Another session's resend may have overdrawn the firm's bucket during the verification.
bool SignedResends::charge_resend(const ResendPointer& resend) {
  auto& by_source = slots_[get_slot(resend->message.session)].by_source;
  const bool is_from_peer = std::ranges::any_of(
      context_.peers, [&](ReplicaId peer) { return by_source[peer] == resend; });
  if (!is_from_peer && !gate_.admit_resend(context_.get_id(), resend->message)) {
    by_source[context_.get_id()].reset();
    return false;
  }
  resend->exceeds_limit = gate_.is_overdrawn(get_firm(resend->message.session));
  gate_.charge_resend(resend->message);
  return true;
}

bool SignedResends::admit_forwarding(const Resend& resend) {
  return !(resend.exceeds_limit && gate_.is_overdrawn(get_firm(resend.message.session))) &&
         gate_.admit_forwarding(resend.message);
}

void SignedResends::refuse_resend(const ResendPointer& resend, bool is_key_current) {
  SlotResends& resends = slots_[get_slot(resend->message.session)];
  for (const ReplicaId source : kReplicaIds) {
    if (resends.by_source[source] != resend) continue;
    resends.by_source[source].reset();
    if (!is_key_current) continue;
    if (source == context_.get_id()) {
      ++context_.status.invalid_signature_count;
      resends.client_resume_time = context_.get_time() + kClientSuspension;
    } else {
      context_.report_invalid(source);
    }
  }
}

void SignedResends::hold_orders(const Resend& resend) {
  const Digest* digest = resend.order_digests.data();
  visit_list<Order>(resend.orders, [&](const Order& order) {
    admission_.add_order(order, *digest++, /*is_signed=*/true);
  });
  admission_.expedite_orders(resend.message, resend.order_digests);
}

void SignedResends::schedule_slot(SessionSlot slot) {
  if (!std::exchange(slots_[slot].is_scheduled, true)) waiting_slots_.push_back(slot);
}

SignedResends::ResendPointer SignedResends::find_verified(const SlotResends& resends) const {
  for (const ResendPointer& resend : resends.by_source.values) {
    if (resend && resend->is_verified() && !is_resolved(resend->message)) return resend;
  }
  return nullptr;
}

void SignedResends::start_view() {
  view_start_time_ = context_.get_time();
  for (TimedResend& timed : timed_resends_) timed = {timed.resend, view_start_time_};
  context_.status.has_inherited_resend = !timed_resends_.empty();
}

void SignedResends::advance_resends() {
  if (slots_.empty()) return;
  request_verifications();
  rotate_timed_resends();
  context_.status.has_inherited_resend = false;
  for (TimedResend& timed : timed_resends_) advance_timed_resend(timed);
  if (context_.clock.fire_timer(last_scan_time_, context_.settings.get_max_floor())) {
    remove_resolved_slots();
    // A rate limit has deferred these.
    for (const auto& [slot, resends] : slots_) {
      if (!resends.is_scheduled && find_verified(resends)) schedule_slot(slot);
    }
  }
}

void SignedResends::rotate_timed_resends() {
  std::erase_if(timed_resends_, [this](const TimedResend& timed) {
    if (!is_resolved(timed.resend->message)) return false;
    waiting_slots_.push_back(get_slot(timed.resend->message.session));
    return true;
  });
  while (!waiting_slots_.empty() && timed_resends_.size() < kMaxTimedResends) {
    SlotResends& resends = slots_[waiting_slots_.front()];
    waiting_slots_.pop_front();
    const ResendPointer resend = find_verified(resends);
    resends.is_scheduled = resend != nullptr && admit_forwarding(*resend);
    if (!resends.is_scheduled) continue;
    timed_resends_.push_back({resend, context_.get_time()});
    // While this replica's verifier has a queue, its peers' verifiers probably have one too.
    if (verifications_.empty()) {
      delays_.note_signed_order(resend->message.session, get_last_sequence(resend->message),
                                resend->verification_time);
    }
  }
}

void SignedResends::advance_timed_resend(TimedResend& timed) {
  const SignedOrders& message = timed.resend->message;
  context_.status.has_inherited_resend |= timed.start_time == view_start_time_;
  const bool is_first = timed.forward_time == MonotonicTime{};
  if (context_.clock.fire_timer(timed.forward_time, 2 * context_.timeout)) {
    for (const ReplicaId peer : context_.peers) {
      if (is_first || !context_.environment.has_send_backlog(peer)) {
        context_.send_message(peer, message);
      }
    }
    hold_orders(*timed.resend);
  }
  const int timeout_count =
      context_.is_leader() ? kLeaderCensorshipTimeouts : kFollowerCensorshipTimeouts;
  // Stalls still count towards the longest timeout.
  if (context_.phase == Phase::kActive &&
      context_.clock.is_due(std::min(
          context_.get_wait_deadline(timed.start_time, timeout_count),
          timed.start_time + kFollowerCensorshipTimeouts * context_.settings.max_timeout))) {
    context_.raise_suspicion(
        context_.is_leader() ? admission_.find_awaited_member(get_slot(message.session))
                             : get_leader(context_.get_view()),
        "a signed order did not commit in time", timeout_count * context_.failure_timeout);
  }
}

void SignedResends::remove_resolved_slots() {
  for (auto entry = slots_.begin(); entry != slots_.end();) {
    SlotResends& resends = entry->second;
    bool is_kept = resends.is_scheduled || context_.get_time() < resends.client_resume_time;
    for (ResendPointer& resend : resends.by_source.values) {
      if (resend && is_resolved(resend->message)) resend.reset();
      is_kept = is_kept || resend;
    }
    entry = is_kept ? std::next(entry) : slots_.erase(entry);
  }
}

}  // namespace slotlog::consensus
