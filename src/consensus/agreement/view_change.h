#pragma once

#include "consensus/catch_up/catch_up.h"
#include "consensus/peers/register_client.h"

namespace slotlog::consensus {

// Takes a sealed member to the certificate of the view's start position, which extends everything
// that commits in a lower view.
class ViewChange {
 public:
  ViewChange(Context& context, Ledger& ledger, RegisterClient& registers, CatchUp& catch_up)
      : context_(context), ledger_(ledger), registers_(registers), catch_up_(catch_up) {}

  // The rest requires Phase::kViewChange, and messages from members.

  // The seal certificate is stored.
  void begin_attempt();
  void handle_state(ReplicaId source, const ViewState& state);
  void handle_signature(ReplicaId source, const Certify& certify);
  void handle_certificate(ReplicaId source, const PositionCertificate& certificate);
  // Returns the start certificate once it is complete.
  std::optional<PositionCertificate> advance_attempt();
  // Of this attempt or an earlier one.
  [[nodiscard]] const Position& get_latest_base() const { return latest_base_; }

 private:
  struct Member {
    std::optional<ViewState> state;
    std::optional<Certify> signature;
    bool is_signature_verified = false;
  };

  struct Attempt {
    MonotonicTime start_time;
    MonotonicTime last_repeat_time;
    MonotonicTime naming_time;
    MonotonicTime last_read_time;
    // The two other memory nodes are the ones whose answers count.
    std::optional<MemnodeId> unread_node;
    // The highest valid certificate held, shown or read.
    PositionCertificate certificate;
    PerReplica<Member> members;
    std::optional<ViewState> sent_state;
    std::optional<Certify> own_signature;
    bool needs_read = true;
  };

  template <class Predicate>
  [[nodiscard]] bool is_true_of_members(const Predicate& predicate) const;
  void name_memnodes();
  // Returns the named nodes' `matched`, or nothing while one has not shown this replica's seal.
  std::optional<RankedPosition> read_named_nodes();
  void publish_state(const RankedPosition& matched);
  [[nodiscard]] std::optional<Position> choose_start(const RankedPosition& base) const;
  [[nodiscard]] bool is_behind_a_member(const RankedPosition& base) const;
  bool has_signature(ReplicaId member, const Position& start);
  bool have_both_peers_signed(const Position& start);
  bool may_sign(const Position& start, const RankedPosition& base);
  void try_signing();
  std::optional<PositionCertificate> assemble_certificate();
  void check_start_conflict();
  void run_timers();
  [[nodiscard]] std::optional<ReplicaId> find_late_member() const;

  Context& context_;
  Ledger& ledger_;
  RegisterClient& registers_;
  CatchUp& catch_up_;
  Attempt attempt_;
  Position latest_base_;
};

}  // namespace slotlog::consensus
