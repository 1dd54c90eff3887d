#pragma once

#include <variant>

#include "protocol/certificates.h"

// Messages between a replica and a memory node. The link identifies the register's owner.
namespace slotlog::protocol {

// One claim raises a register's counter by at most this much, beyond what any node has stored.
inline constexpr std::uint64_t kMaxEpochRaise = 1U << 20;

using StartNonce = std::array<std::byte, 16>;

struct RequestId {
  StartNonce nonce{};
  std::uint64_t counter = 0;

  bool operator==(const RequestId&) const = default;
};

// The highest epoch that has been claimed for a register, and the process that claimed it first.
// `counter` is at least the register's epoch. A zero `nonce` belongs to no process.
struct Claim {
  Epoch counter{};
  StartNonce nonce{};

  bool operator==(const Claim&) const = default;
};

// Answered by a RegisterAnswer.
struct RegisterRead {
  RequestId id;
};

// Answered by a RegisterAnswer. If `counter` exceeds the stored one, the node stores it, up to the
// bound of kMaxEpochRaise, with the nonce of `id`. So a `counter` of 0 only reads.
struct RegisterClaim {
  RequestId id;
  Epoch counter{};
  // The time since the sender's process started.
  std::uint64_t process_age_ns = 0;
};

// Answered by a RegisterAnswer, also when refused. An epoch above the stored one is a raise: the
// node handles it as a claim, and if the counter then equals that epoch, it stores the epoch and
// clears the fields that fail verification. If the epochs are equal, it keeps the higher-ranked
// value of each field.
struct RegisterWrite {
  RequestId id;
  Register value;
  // A node with fewer changes of the membership ignores the write, because it would take a new
  // replica's signatures for forgeries.
  std::uint64_t required_change_count = 0;
};

// A vote in a pair view. If `epoch` differs from the stored one, the node ignores the vote and
// sends a RegisterAnswer. Otherwise it records the vote, and if `matched` rises, it sends a
// MatchAnswer to both members, each with the id of that member's latest vote. A vote that ranks at
// or below `matched` gets a MatchAnswer too, so a repeated vote repairs a lost answer.
struct MatchVote {
  RequestId id;
  Epoch epoch{};
  RankedPosition subject;
};

using MemnodeRequest = std::variant<MatchVote, RegisterRead, RegisterWrite, RegisterClaim>;

struct RegisterAnswer {
  RequestId id;
  PerMemnode<Epoch> node_epochs;
  PerReplica<Register> registers;
  RankedPosition matched;
  // Of the requester's register.
  Claim claim;
  // The request was a RegisterClaim, and the process that raised the register's epoch started after
  // the requester.
  bool has_younger_owner = false;
};

// A RegisterAnswer in which each register is reduced to the view of its seal certificate.
struct MatchAnswer {
  RequestId id;
  PerMemnode<Epoch> node_epochs;
  PerReplica<View> seal_views;
  RankedPosition matched;
};

using MemnodeResponse = std::variant<MatchAnswer, RegisterAnswer>;

}  // namespace slotlog::protocol
