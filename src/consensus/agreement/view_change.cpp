#include "consensus/agreement/view_change.h"

#include "base/assertion.h"

namespace slotlog::consensus {
namespace {

const RankedPosition& get_higher(const RankedPosition& first, const RankedPosition& second) {
  return get_rank(second) > get_rank(first) ? second : first;
}

}  // namespace

void ViewChange::begin_attempt() {
  SLOTLOG_ASSERT(context_.phase == Phase::kViewChange);
  attempt_ = {context_.get_time(), context_.get_time()};
  attempt_.certificate = context_.view_record.certificate;
  registers_.send_write();
}

template <class Predicate>
bool ViewChange::is_true_of_members(const Predicate& predicate) const {
  return std::ranges::all_of(context_.peers, [&](ReplicaId peer) {
    return !is_member(context_.get_view(), peer) || predicate(peer);
  });
}

void ViewChange::handle_state(ReplicaId source, const ViewState& state) {
  SLOTLOG_ASSERT(context_.phase == Phase::kViewChange);
  if (state.view != context_.get_view()) return;
  if (get_rank(state.certificate.subject) > get_rank(attempt_.certificate.subject)) {
    if (!context_.verify_from(
            source, [&] { return context_.authenticator.verify_certificate(state.certificate); })) {
      return;
    }
    attempt_.certificate = state.certificate;
  }
  attempt_.members[source].state = state;
  if (source == get_leader(state.view)) attempt_.unread_node = state.unread_node;
}

void ViewChange::handle_signature(ReplicaId source, const Certify& certify) {
  SLOTLOG_ASSERT(context_.phase == Phase::kViewChange);
  Member& member = attempt_.members[source];
  if (certify.subject.view == context_.get_view() && !member.signature) member.signature = certify;
}

// A correct follower signs only the leader's position, so this attempt cannot finish. A follower
// cannot tell which of its peers lied, so it names neither and turns to the one that failed least
// recently.
void ViewChange::check_start_conflict() {
  const ReplicaId leader = get_leader(context_.get_view());
  const std::optional<Certify>& chosen =
      context_.is_leader() ? attempt_.own_signature : attempt_.members[leader].signature;
  for (const ReplicaId peer : context_.peers) {
    const std::optional<Certify>& signature = attempt_.members[peer].signature;
    if (chosen && signature && signature->subject != chosen->subject) {
      context_.raise_suspicion(context_.is_leader() ? std::optional(peer) : std::nullopt,
                               "the members sign different start positions");
    }
  }
}

void ViewChange::handle_certificate(ReplicaId source, const PositionCertificate& certificate) {
  SLOTLOG_ASSERT(context_.phase == Phase::kViewChange);
  if (!attempt_.own_signature || certificate.subject != attempt_.own_signature->subject) return;
  for (const ReplicaId peer : context_.peers) {
    Member& member = attempt_.members[peer];
    const Signature& signature = certificate.signatures[peer];
    if (!is_member(context_.get_view(), peer) ||
        (member.is_signature_verified && member.signature->subject == certificate.subject)) {
      continue;
    }
    if (!context_.verify_from(source, [&] {
          return context_.authenticator.verify_position(peer, certificate.subject, signature);
        })) {
      return;
    }
    member.signature = Certify{certificate.subject, signature};
    member.is_signature_verified = true;
  }
}

std::optional<PositionCertificate> ViewChange::advance_attempt() {
  if (!attempt_.own_signature) try_signing();
  if (auto certificate = assemble_certificate()) return certificate;
  check_start_conflict();
  run_timers();
  return std::nullopt;
}

void ViewChange::try_signing() {
  if (context_.is_leader()) name_memnodes();
  const std::optional<RankedPosition> matched = read_named_nodes();
  attempt_.needs_read = !matched;
  if (!matched) return;
  publish_state(*matched);

  const RankedPosition& base = get_higher(attempt_.certificate.subject, *matched);
  if (base.view >= context_.get_view()) return;
  latest_base_ = base.position;
  catch_up_.require_position(base.position);
  attempt_.needs_read = is_behind_a_member(base);
  if (attempt_.needs_read && registers_.has_quorum_for_last_request() &&
      context_.clock.fire_timer(attempt_.last_read_time, context_.timeout / 64)) {
    registers_.send_write();
  }
  std::optional<Position> start;
  if (context_.is_leader()) {
    start = choose_start(base);
  } else if (const auto& signature = attempt_.members[get_leader(context_.get_view())].signature) {
    start = signature->subject.position;
  }
  if (!start || !may_sign(*start, base)) return;

  ledger_.get_tree().pin_path(*start);
  const RankedPosition subject{context_.get_view(), *start};
  context_.record_signing(subject);
  attempt_.own_signature = Certify{subject, context_.authenticator.sign_position(subject)};
  attempt_.needs_read = false;
  context_.send_to_members(*attempt_.own_signature);
  // The members then verify each other's signatures concurrently.
  context_.environment.flush_messages();
}

// Names two nodes that answered. If a member does not follow, it may not reach one of them.
void ViewChange::name_memnodes() {
  const auto has_answered = [&](MemnodeId node) {
    return registers_.find_sealed_answer(node) != nullptr;
  };
  const auto answer_count = std::ranges::count_if(kMemnodeIds, has_answered);
  std::optional<MemnodeId>& unread = attempt_.unread_node;
  if (answer_count == 2) {
    const MemnodeId missing = *std::ranges::find_if_not(kMemnodeIds, has_answered);
    if (unread != missing) attempt_.naming_time = context_.get_time();
    unread = missing;
  } else if (answer_count == 3 && !unread) {
    unread = kMemnodeIds[get_value(context_.get_view()) / kViewShapeCount % kMemnodeCount];
    attempt_.naming_time = context_.get_time();
  } else if (answer_count == 3 && !is_true_of_members([&](ReplicaId peer) {
               const std::optional<ViewState>& state = attempt_.members[peer].state;
               return state && state->unread_node == unread;
             }) &&
             context_.clock.fire_timer(attempt_.naming_time, context_.timeout * 2 / 3)) {
    unread = kMemnodeIds[(get_value(*unread) + 1) % kMemnodeCount];
  }
}

std::optional<RankedPosition> ViewChange::read_named_nodes() {
  if (!attempt_.unread_node) return std::nullopt;
  RankedPosition matched;
  for (const MemnodeId node : kMemnodeIds) {
    if (node == attempt_.unread_node) continue;
    const RegisterAnswer* answer = registers_.find_sealed_answer(node);
    if (answer == nullptr) return std::nullopt;
    matched = get_higher(matched, answer->matched);
    if (const PositionCertificate* certificate =
            registers_.find_certificate(*answer, get_rank(attempt_.certificate.subject))) {
      attempt_.certificate = *certificate;
    }
  }
  return matched;
}

void ViewChange::publish_state(const RankedPosition& matched) {
  const ViewState state{context_.get_view(),     attempt_.certificate,
                        ledger_.get_committed(), context_.vote_record.prepared,
                        *attempt_.unread_node,   matched};
  const std::optional<ViewState>& sent = attempt_.sent_state;
  if (sent && sent->certificate.subject == state.certificate.subject &&
      sent->unread_node == state.unread_node && sent->matched == state.matched) {
    return;
  }
  attempt_.sent_state = state;
  context_.send_to_members(state);
}

// `matched` cannot be shown, so a member that read less than another reads again.
bool ViewChange::is_behind_a_member(const RankedPosition& base) const {
  return !is_true_of_members([&](ReplicaId peer) {
    const std::optional<ViewState>& state = attempt_.members[peer].state;
    const bool is_relevant = context_.is_leader() || peer == get_leader(context_.get_view());
    return !is_relevant || !state || state->unread_node != attempt_.unread_node ||
           get_rank(state->matched) <= get_rank(base);
  });
}

// The longest position that any member requires, once all of them report the same base.
std::optional<Position> ViewChange::choose_start(const RankedPosition& base) const {
  Position start = base.position;
  const auto include_member = [&](const Position& committed, const RankedPosition& prepared) {
    if (committed.batch_number >= start.batch_number) start = committed;
    if (prepared.view == base.view && prepared.position.batch_number > start.batch_number) {
      start = prepared.position;
    }
  };
  const bool has_all_states = is_true_of_members([&](ReplicaId peer) {
    const std::optional<ViewState>& state = attempt_.members[peer].state;
    if (!state || state->unread_node != attempt_.unread_node ||
        get_rank(get_higher(state->certificate.subject, state->matched)) != get_rank(base)) {
      return false;
    }
    include_member(state->committed, state->prepared);
    return true;
  });
  include_member(ledger_.get_committed(), context_.vote_record.prepared);
  return has_all_states ? std::optional(start) : std::nullopt;
}

bool ViewChange::has_signature(ReplicaId member_id, const Position& start) {
  Member& member = attempt_.members[member_id];
  if (!member.signature || member.signature->subject.position != start) return false;
  if (!member.is_signature_verified) {
    member.is_signature_verified = context_.verify_from(member_id, [&] {
      return context_.authenticator.verify_position(member_id, member.signature->subject,
                                                    member.signature->signature);
    });
  }
  return member.is_signature_verified;
}

bool ViewChange::have_both_peers_signed(const Position& start) {
  return is_full_view(context_.get_view()) &&
         is_true_of_members([&](ReplicaId peer) { return has_signature(peer, start); });
}

bool ViewChange::may_sign(const Position& start, const RankedPosition& base) {
  const BatchTree& tree = ledger_.get_tree();
  if (!tree.contains(start)) {
    if (have_both_peers_signed(start)) catch_up_.require_position(start);
    return false;
  }
  const VoteRecord& votes = context_.vote_record;
  if (!tree.extends(start, base.position)) return false;
  if (votes.prepared.view == base.view && !tree.extends(start, votes.prepared.position)) {
    return false;
  }
  const bool adds_nothing = start.batch_number <= std::max(base.position.batch_number,
                                                           ledger_.get_committed().batch_number);
  const bool is_voted = votes.voted.view == base.view && tree.extends(votes.voted.position, start);
  return (!context_.is_recovering && (adds_nothing || is_voted)) || have_both_peers_signed(start);
}

std::optional<PositionCertificate> ViewChange::assemble_certificate() {
  if (!attempt_.own_signature) return std::nullopt;
  PositionCertificate certificate{attempt_.own_signature->subject};
  const Position& start = certificate.subject.position;
  certificate.signatures[context_.get_id()] = attempt_.own_signature->signature;
  const bool is_complete = is_true_of_members([&](ReplicaId peer) {
    if (!has_signature(peer, start)) return false;
    certificate.signatures[peer] = attempt_.members[peer].signature->signature;
    return true;
  });
  // The tree loses `start` only if a higher view has committed beyond it.
  if (!is_complete || !ledger_.get_tree().contains(start)) return std::nullopt;
  return certificate;
}

void ViewChange::run_timers() {
  if (context_.clock.fire_timer(attempt_.last_repeat_time, context_.timeout / 4)) {
    if (attempt_.needs_read) registers_.send_write();
    if (attempt_.sent_state) context_.send_to_members(*attempt_.sent_state);
    if (attempt_.own_signature) context_.send_to_members(*attempt_.own_signature);
  }
  if (!context_.clock.is_due(context_.get_wait_deadline(attempt_.start_time))) return;
  context_.raise_suspicion(find_late_member(), "the view change did not finish in time",
                           context_.failure_timeout);
}

// The followers wait for the leader's state and signature, and the leader for their states.
std::optional<ReplicaId> ViewChange::find_late_member() const {
  const ReplicaId leader = get_leader(context_.get_view());
  for (const ReplicaId peer : context_.peers) {
    const Member& member = attempt_.members[peer];
    const bool is_late = attempt_.own_signature ? !member.is_signature_verified : !member.state;
    if (is_member(context_.get_view(), peer) && is_late &&
        (context_.is_leader() || attempt_.members[leader].state || peer == leader)) {
      return peer;
    }
  }
  return std::nullopt;
}

}  // namespace slotlog::consensus
