#pragma once

#include "membership/observation.h"
#include "protocol/authenticator.h"
#include "protocol/registry.h"

namespace slotlog::membership {

// A replica's part in agreement, read after its registry.
struct LogState {
  // It is a member of a view that commits.
  bool is_working = false;
  protocol::View view{};
  protocol::LogTip committed;
};

struct Plan {
  protocol::ReplicaReport report;
  // The change that the replica admits to the log without an operator's signature.
  std::optional<protocol::MembershipChange> derived;
  // The members derive it too, so the replica submits it.
  bool is_agreed = false;
  // The next change, once a peer has also signed it.
  std::optional<protocol::CertifiedChange> certified;
};

// A replica's rules for the next change of the membership. It has no I/O, thread or clock.
// spec/membership.pml models them.
class ChangePlanner {
 public:
  // A member that disagrees may be faulty. After this time the replica submits without it.
  static constexpr Duration kAgreementTimeout = std::chrono::seconds(2);

  // `keyring` signs as replica `id`, and must outlive this object.
  ChangePlanner(protocol::ReplicaId id, const protocol::Keyring& keyring)
      : id_(id), keyring_(&keyring) {}

  Plan make_plan(const Observation& observation, const protocol::Registry& registry,
                 const LogState& log, MonotonicTime now);

 private:
  void certify_change(const Observation& observation, const protocol::MembershipChange& change,
                      Plan& plan) const;
  std::optional<protocol::MembershipChange> derive_finish(const Observation& observation,
                                                          const LogState& log, Plan& plan);
  [[nodiscard]] std::optional<protocol::MembershipChange> derive_promotion(
      const Observation& observation) const;
  bool check_agreement(const Observation& observation, const LogState& log,
                       const crypto::Digest& proposal, MonotonicTime now);

  protocol::ReplicaId id_;
  const protocol::Keyring* keyring_;
  // Of the latest exclusion that this replica has reported.
  protocol::ReplicaReport exclusion_;
  // Since when a peer has agreed with `agreed_proposal_`.
  crypto::Digest agreed_proposal_{};
  MonotonicTime agreement_time_{};
};

}  // namespace slotlog::membership
