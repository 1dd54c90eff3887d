#pragma once

#include "base/backoff.h"
#include "consensus/catch_up/catch_up.h"
#include "consensus/peers/register_client.h"

namespace slotlog::consensus {

// Commits what the memory nodes show for a pair view. The non-member asks them only while the
// members' commit reports disagree, so a member that withholds acknowledgments blocks no client.
class PairCommit {
 public:
  PairCommit(Context& context, Ledger& ledger, RegisterClient& registers, CatchUp& catch_up)
      : context_(context), ledger_(ledger), registers_(registers), catch_up_(catch_up) {}

  void reset_view();
  // A member's certificate, on the non-member.
  void handle_certificate(ReplicaId source, const PositionCertificate& certificate);
  // Requires a pair view, and Phase::kActive or a non-member that is not recovering.
  void advance_commit();

 private:
  bool is_report_unconfirmed();
  void query_memnodes();
  void store_certificate(ReplicaId source);

  Context& context_;
  Ledger& ledger_;
  RegisterClient& registers_;
  CatchUp& catch_up_;

  // Stays fixed until it commits, so that a fetch can reach it.
  std::optional<Position> committable_;
  PerReplica<std::optional<PositionCertificate>> certificates_;
  PositionCertificate verified_certificate_;
  // One member reported `awaited_number_` at `wait_time_`.
  std::uint64_t awaited_number_ = 0;
  MonotonicTime wait_time_;
  // Until this time, the non-member asks the nodes without waiting for the second report.
  MonotonicTime assistance_end_time_;
  // Doubles while commits stay at `queried_number_`, so a false report costs little.
  Backoff query_interval_{Duration{}, context_.settings.idle_ping_interval};
  std::uint64_t queried_number_ = 0;
  MonotonicTime last_query_time_;
};

}  // namespace slotlog::consensus
