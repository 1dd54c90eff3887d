#include "simulation/model/output_checks.h"

#include "adversary/behaviors/message_fields.h"
#include "protocol/peer_messages.h"
#include "protocol/view.h"
#include "simulation/model/message_format.h"
#include "simulation/model/violation.h"

namespace slotlog::simulation {
namespace {

using namespace protocol;

void check_intact(const Sender& sender, std::string_view message_name) {
  if (sender.store.is_recovering()) {
    throw Violation("replica {} sent {} while recovering", get_value(sender.id), message_name);
  }
}

// A message that waited for a sync may find later changes stored with those that it asserts.
bool is_overtaken(const Sender& sender, View view) {
  return sender.store.is_on_disk() && view < sender.store.get_buffer().view_record.seal.view;
}

bool has_started_view(const Sender& sender, View view) {
  const View started_view = sender.store.get_buffer().view_record.certificate.subject.view;
  return view == started_view || (view < started_view && is_overtaken(sender, view));
}

// The write-ahead rule, and the seal: a replica acts only in the view of its stored certificate.
void check_stored(const Sender& sender, View view, bool is_stored, std::string_view message_name) {
  const bool is_sealed_view = view == sender.store.get_buffer().view_record.seal.view;
  if (!is_stored || !(is_sealed_view || is_overtaken(sender, view))) {
    throw Violation("replica {} sent {} of {} that its buffer does not record",
                    get_value(sender.id), message_name, format_view(view));
  }
}

// The sync for which a vote waited may have stored its retraction too. No prepared position is
// retracted.
bool may_be_retracted(const Sender& sender, View view, std::uint64_t attempt) {
  if (!sender.store.is_on_disk() || !is_full_view(view) || attempt == Checker::kEveryAttempt) {
    return false;
  }
  const consensus::Status status = sender.get_status();
  return status.retraction_count > 0 &&
         std::pair(view, attempt) < std::pair(status.view, status.attempt);
}

// That sync may also have stored a higher view's commits, without its seal. The vote then equals
// one that was sent before them and delayed on its link.
bool conflicts_with_synced_log(const Sender& sender, const Position& position) {
  const std::size_t batch_count = sender.store.get_readable_count();
  if (!sender.store.is_on_disk() || batch_count == 0) return false;
  if (position.batch_number <= batch_count) return !sender.store.has_committed(position);
  const BatchPointer& last_batch = sender.store.get_committed()[batch_count - 1];
  return last_batch && !sender.checker.is_ancestor(last_batch->header.position, position);
}

// The batch was stored once. It may have been discarded since only if the vote is a repeat, or
// waited for a sync.
void check_support(const Sender& sender, const RankedPosition& subject, std::uint64_t attempt = 0,
                   bool is_retractable = false) {
  const auto& [view, position] = subject;
  const bool is_repeat = !sender.checker.check_vote(sender.id, subject, attempt);
  const bool is_stored = sender.store.has_position(position) ||
                         (sender.checker.has_published(sender.id, position) &&
                          (is_repeat || is_overtaken(sender, view) || is_retractable ||
                           conflicts_with_synced_log(sender, position)));
  if (!is_member(view, sender.id) || !is_stored) {
    throw Violation("replica {} supported {} in {} without being a member that stores it",
                    get_value(sender.id), format_position(position), format_view(view));
  }
}

void check_vote(const Sender& sender, const RankedPosition& subject, std::uint64_t attempt = 0) {
  check_intact(sender, "a vote");
  // A retraction lowers the stored position, but not its view.
  const RankedPosition& voted = sender.store.get_buffer().vote_record.voted;
  const bool is_retractable = may_be_retracted(sender, subject.view, attempt);
  const bool is_recorded =
      get_rank(subject) <= get_rank(voted) || (subject.view == voted.view && is_retractable);
  check_stored(sender, subject.view, is_recorded && has_started_view(sender, subject.view),
               "a vote");
  check_support(sender, subject, attempt, is_retractable);
}

void check_message(const Sender& sender, const Vote& vote) {
  check_vote(sender, vote.subject, vote.attempt);
}
void check_message(const Sender& sender, const Prepared& vote) {
  check_vote(sender, vote.subject, Checker::kEveryAttempt);
  const RankedPosition& recorded = sender.store.get_buffer().vote_record.prepared;
  const bool is_extended = sender.store.is_on_disk() &&
                           (vote.subject.view < recorded.view ||
                            (vote.subject.view == recorded.view &&
                             sender.checker.is_ancestor(vote.subject.position, recorded.position)));
  check_stored(sender, vote.subject.view, vote.subject == recorded || is_extended, "Prepared");
}
void check_message(const Sender& sender, const ViewState& state) {
  check_stored(sender, state.view, /*is_stored=*/true, "ViewState");
}
void check_message(const Sender& sender, const MatchVote& vote) {
  check_vote(sender, vote.subject);
}
void check_message(const Sender& sender, const Certify& certify) {
  if (!is_full_view(certify.subject.view)) check_intact(sender, "a pair view's Certify");
  check_support(sender, certify.subject);
  const RankedPosition& recorded = sender.store.get_buffer().view_record.highest_signed;
  check_stored(sender, certify.subject.view, get_rank(certify.subject) <= get_rank(recorded),
               "Certify");
}
void check_message(const Sender& sender, const Propose& propose) {
  const RankedPosition subject{propose.view, adversary::compute_proposed_position(propose)};
  if (!sender.store.is_on_disk()) return check_vote(sender, subject, propose.attempt);
  // It is no vote, but it needs the stored start of its view.
  check_intact(sender, "Propose");
  check_stored(sender, propose.view, has_started_view(sender, propose.view), "Propose");
}
void check_message(const Sender& sender, const Committed& report) {
  check_intact(sender, "Committed");
  if (!sender.store.has_committed(report.position)) {
    throw Violation("replica {} reported {} as committed before it was", get_value(sender.id),
                    format_position(report.position));
  }
}
void check_message(const Sender& sender, const RegisterWrite& write) {
  // A write that waited for a sync may have the previous epoch.
  if (write.value.epoch > sender.store.get_buffer().epoch) {
    throw Violation("replica {} wrote an epoch that it has not stored", get_value(sender.id));
  }
  const ViewRecord& record = sender.store.get_buffer().view_record;
  if (write.value.seal.view > record.seal.view ||
      get_rank(write.value.certificate.subject) > get_rank(record.certificate.subject)) {
    throw Violation("replica {} wrote a register that its buffer does not record",
                    get_value(sender.id));
  }
}
template <class Message>
void check_message(const Sender& /*sender*/, const Message& /*message*/) {}

template <class Variant>
void check_output(const Sender& sender, ByteSpan message) {
  const auto handler = [&](const auto& decoded) { check_message(sender, decoded); };
  if (!dispatch_message<Variant>(message, handler) || message.size() > kMaxPeerMessageSize) {
    throw Violation("replica {} sent a malformed message", get_value(sender.id));
  }
}

}  // namespace

void check_peer_output(const Sender& sender, ByteSpan message) {
  if (!sender.store.has_started()) {
    throw Violation("replica {} sent to a peer before it raised its epoch", get_value(sender.id));
  }
  check_output<PeerMessage>(sender, message);
}

void check_memnode_output(const Sender& sender, ByteSpan message) {
  check_output<MemnodeRequest>(sender, message);
}

void check_client_output(const Sender& sender, const Acknowledgment& acknowledgment) {
  check_intact(sender, "an acknowledgment");
  sender.checker.check_acknowledgment(sender.id, acknowledgment);
}

// The lane may run after the core has prepared in a later view.
void check_client_output(const Sender& sender, const PreparedAcknowledgment& acknowledgment) {
  check_intact(sender, "a prepared acknowledgment");
  const auto& [order, committed] = acknowledgment;
  const RankedPosition& prepared = sender.store.get_buffer().vote_record.prepared;
  const bool is_stored = prepared.view == committed.view
                             ? order.index < sender.checker.get_next_index(prepared.position)
                             : prepared.view > committed.view;
  if (!is_stored || !is_full_view(committed.view)) {
    throw Violation("replica {} acknowledged index {} as prepared in {}, but has stored {} of {}",
                    get_value(sender.id), get_value(order.index), format_view(committed.view),
                    format_position(prepared.position), format_view(prepared.view));
  }
  sender.checker.check_committed_through(sender.id, committed);
  sender.checker.record_prepared_order(sender.id, committed.view, order);
}

}  // namespace slotlog::simulation
