#include "base/assertion.h"
#include "consensus/components.h"

namespace slotlog::consensus {

// Hands one peer's decoded message to the component that the current phase selects.
class Core::Components::PeerRouter {
 public:
  PeerRouter(Components& components, ReplicaId source, ByteSpan bytes)
      : core_(components), context_(components.context), source_(source), bytes_(bytes) {}

  // These belong on a lane's link.
  void operator()(const Echo& /*echo*/) { context_.report_malformed(source_); }
  void operator()(const ProposeBlock& /*block*/) { context_.report_malformed(source_); }
  void operator()(const DirectFirmSet& /*firms*/) { context_.report_malformed(source_); }
  void operator()(const LateOrders& /*report*/) { context_.report_malformed(source_); }
  void operator()(const LaneCredit& /*credit*/) { context_.report_malformed(source_); }
  void operator()(const SignedOrders& /*orders*/) { context_.report_malformed(source_); }
  void operator()(const CommandRequest& /*request*/) { context_.report_malformed(source_); }
  void operator()(const TickRequest& /*request*/) { context_.report_malformed(source_); }

  void operator()(const Propose& proposal) {
    core_.detector.note_activity();
    if (context_.phase == Phase::kNonMember) {
      core_.standby.handle_proposal(source_, proposal);
    } else {
      core_.voting.handle_proposal(source_, proposal);
    }
  }

  void operator()(const Vote& vote) { core_.voting.handle_vote(source_, vote); }
  void operator()(const Prepared& prepared) { core_.voting.handle_prepared(source_, prepared); }
  void operator()(const Retract& retract) { core_.voting.handle_retract(source_, retract); }
  void operator()(const Committed& report) {
    core_.ledger.add_commit_report(source_, report.position);
  }

  void operator()(const CertifyMark& mark) {
    if (is_signed_round_message()) core_.signed_path.handle_mark(mark);
  }

  void operator()(const Certify& certify) {
    if (is_view_change_message()) return core_.view_change.handle_signature(source_, certify);
    if (get_rank(certify.subject) <= get_rank(context_.view_record.certificate.subject)) {
      repeat_certificate(certify.subject.view);
    } else if (is_signed_round_message()) {
      core_.signed_path.handle_signature(certify);
    }
  }

  void operator()(const ViewState& state) {
    if (is_view_change_message()) core_.view_change.handle_state(source_, state);
  }

  void operator()(const PositionCertificate& certificate) {
    if (is_view_change_message()) {
      core_.view_change.handle_certificate(source_, certificate);
      core_.advance_view_change();
    } else if (is_signed_round_message()) {
      core_.signed_path.handle_certificate(certificate);
    } else if (context_.phase == Phase::kNonMember) {
      core_.pair_commit.handle_certificate(source_, certificate);
    }
  }

  void operator()(const Ping& ping) {
    context_.send_message(source_, Pong{core_.make_heartbeat(ping.state.ping_time_ns)});
    add_commit_report(ping.state);
    if (ping.state.view < context_.get_view()) {
      context_.send_message(source_, context_.view_record.seal);
    } else if (!is_member(context_.get_view(), source_)) {
      repeat_pair_certificate(ping.state.committed);
    } else if (context_.phase == Phase::kActive &&
               ping.state.committed.batch_number < core_.voting.get_voted().batch_number) {
      core_.voting.repeat_positions(source_);
    }
  }

  void operator()(const Pong& pong) {
    const bool was_silent = core_.detector.is_silent(source_);
    core_.detector.handle_pong(source_, pong.state);
    // A leader that did not read its link may have lost more echoes than the repeats soon replace.
    if (was_silent && !core_.detector.is_silent(source_) &&
        source_ == get_leader(context_.get_view())) {
      context_.send_to_lanes(RepeatEchoes{context_.get_view()});
    }
    // A pong that has queued in the network looks like a lagging clock.
    if (core_.detector.get_pong_time(source_) - core_.detector.get_ping_time(source_) <
        context_.settings.max_clock_skew / 2) {
      context_.wall_clocks.handle_heartbeat(source_, pong.state);
    }
    add_commit_report(pong.state);
  }

  void operator()(const ViewRequest& request) { core_.requests.handle_request(source_, request); }

  void operator()(const SealCertificate& seal) {
    if (seal.view > context_.get_view() &&
        context_.verify_from(source_, [&] { return core_.requests.verify_seal(seal); })) {
      core_.enter_view(seal);
    }
  }

  void operator()(const FetchRequest& request) {
    if (request.first_batch_number > core_.ledger.get_committed().batch_number ||
        context_.is_recovering) {
      core_.uncommitted_service.handle_request(source_, request);
    } else {
      forward_message();
    }
  }

  void operator()(const FetchResponse& response) {
    core_.catch_up.handle_response(source_, response);
  }
  void operator()(const PositionQuery& /*query*/) {
    if (!context_.is_recovering) forward_message();
  }
  void operator()(const PositionAnswer& answer) {
    core_.catch_up.handle_position(source_, answer.position);
  }
  void operator()(const CheckpointCertificate& certificate) {
    core_.catch_up.handle_checkpoint(source_, certificate);
  }

  // Checkpoint and repair messages.
  template <class Message>
  void operator()(const Message& /*message*/) {
    forward_message();
  }

 private:
  [[nodiscard]] bool is_view_change_message() const {
    return context_.phase == Phase::kViewChange && is_member(context_.get_view(), source_);
  }
  [[nodiscard]] bool is_signed_round_message() const {
    return context_.phase == Phase::kActive && context_.is_signed_pair() &&
           source_ == context_.get_partner();
  }

  void add_commit_report(const Heartbeat& state) {
    if (!state.is_recovering) core_.ledger.add_commit_report(source_, state.committed);
  }

  // The peer repeats its signature, so it lacks one of the others.
  void repeat_certificate(View view) {
    if (context_.phase == Phase::kActive && view == context_.get_view()) {
      context_.send_message(source_, context_.view_record.certificate);
    }
  }

  // If the other member withholds its reports, the non-member commits only with a certificate.
  void repeat_pair_certificate(const Position& committed) {
    const RankedPosition& certified = context_.view_record.certificate.subject;
    if (committed.batch_number < certified.position.batch_number) {
      repeat_certificate(certified.view);
    }
  }

  void forward_message() { context_.environment.forward_to_log_service(source_, bytes_); }

  Components& core_;
  Context& context_;
  ReplicaId source_;
  ByteSpan bytes_;
};

void Core::Components::route_peer_message(ReplicaId source, ByteSpan bytes) {
  if (context.is_recovering) commit_bounds.record_log_progress(source, bytes);
  if (context.phase == Phase::kStarting || source == context.get_id()) return;
  if (!dispatch_message<PeerMessage>(bytes, PeerRouter(*this, source, bytes))) {
    context.report_malformed(source);
  }
}

void Core::Components::route_lane_report(LaneId source, ByteSpan bytes) {
  const bool is_decoded = dispatch_message<LaneReport>(
      bytes, [&](const auto& report) { this->handle_report(source, report); });
  SLOTLOG_ASSERT(is_decoded);
}

void Core::Components::handle_report(LaneId lane, const LaneStatus& status) {
  const LaneStatus previous = std::exchange(context.lane_statuses[get_value(lane)], status);
  if (status.arrival_count != previous.arrival_count) detector.note_activity();
}

void Core::Components::handle_report(LaneId /*lane*/, const LaneSuspicion& suspicion) {
  if (context.phase != Phase::kActive || suspicion.view != context.get_view()) return;
  const bool has_suspect = suspicion.suspect != context.get_id();
  context.raise_suspicion(
      has_suspect ? std::optional(suspicion.suspect) : std::nullopt,
      {reinterpret_cast<const char*>(suspicion.reason.data()), suspicion.reason.size()},
      Duration(suspicion.duration_ns));
}

void Core::Components::handle_report(LaneId /*lane*/, const PeerFault& fault) {
  fault.is_malformed ? context.report_malformed(fault.peer) : context.report_invalid(fault.peer);
}

void Core::Components::route_memnode_message(MemnodeId source, ByteSpan bytes) {
  const auto handle_answer = [&]<class Answer>(const Answer& answer) {
    if constexpr (std::is_same_v<Answer, MatchAnswer>) {
      registers.handle_answer(source, answer);
    } else if (const std::optional<SealCertificate> seal =
                   registers.handle_answer(source, answer)) {
      context.phase == Phase::kStarting ? startup.add_seal(*seal) : enter_view(*seal);
    } else if (context.phase != Phase::kStarting) {
      startup.maintain_epoch();
    }
  };
  if (!dispatch_message<MemnodeResponse>(bytes, handle_answer)) {
    ++malformed_memnode_messages_[source];
  }
}

}  // namespace slotlog::consensus
