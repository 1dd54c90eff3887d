#pragma once

#include <optional>
#include <variant>

#include "protocol/certificates.h"

// Messages between a replica and a memory node. The link identifies the register's owner.
namespace slotlog::protocol {

// One write raises a register's epoch by at most this much, beyond what any node has stored.
inline constexpr std::uint64_t kMaxEpochRaise = 1U << 20;

// Each start takes a new range of epochs. It raises its register to the range's base and then to a
// random epoch above it, which distinguishes it from a simultaneous start.
inline constexpr std::uint64_t kEpochRangeSize = kMaxEpochRaise / 2;

constexpr Epoch get_range_base(Epoch epoch) {
  return Epoch{get_value(epoch) / kEpochRangeSize * kEpochRangeSize};
}

constexpr Epoch get_next_range_base(Epoch epoch) {
  return Epoch{get_value(get_range_base(epoch)) + kEpochRangeSize};
}

// An intact buffer keeps its epoch while only the next base is stored, because the raise to that
// base may replace no higher epoch, also after a restart.
constexpr Epoch select_buffer_epoch(Epoch buffer_epoch, Epoch begun_epoch, bool is_recovering) {
  return !is_recovering && begun_epoch == get_next_range_base(buffer_epoch) ? buffer_epoch
                                                                            : begun_epoch;
}

// Bits of RequestId::counter, which a memory node of release 0.3.0 echoes unchanged. With the
// first, the other bits are the age of the sender's process in microseconds. The node adds the
// second to its answer if the sender's register has entered its range within that time.
inline constexpr std::uint64_t kProcessAgeFlag = std::uint64_t{1} << 63;
inline constexpr std::uint64_t kRecentRangeFlag = std::uint64_t{1} << 62;

// With this bit, a RegisterWrite is conditional, and the 20 bits below it hold the difference
// between its epoch and the highest that it may replace.
inline constexpr std::uint64_t kConditionalRaiseFlag = std::uint64_t{1} << 61;
inline constexpr unsigned kRaiseDistanceShift = 41;

using StartNonce = std::array<std::byte, 16>;

struct RequestId {
  StartNonce nonce{};
  std::uint64_t counter = 0;

  [[nodiscard]] std::uint64_t get_sequence_number() const {
    if (get_raise_distance()) return counter % (std::uint64_t{1} << kRaiseDistanceShift);
    return counter & ~(kProcessAgeFlag | kRecentRangeFlag);
  }
  [[nodiscard]] std::optional<std::uint64_t> get_raise_distance() const {
    if ((counter & kConditionalRaiseFlag) == 0) return std::nullopt;
    return (counter % kConditionalRaiseFlag) >> kRaiseDistanceShift;
  }
  bool operator==(const RequestId&) const = default;
};

// Answered by a RegisterAnswer.
struct RegisterRead {
  RequestId id;
};

// Answered by a RegisterAnswer, also when refused. An epoch below the stored one is refused. An
// epoch above it is a raise: the node clears stored fields that fail verification and stores the
// lower of `value.epoch` and the bound of kMaxEpochRaise. If the epochs then are equal, it keeps
// the higher-ranked value of each field. See also kConditionalRaiseFlag.
struct RegisterWrite {
  RequestId id;
  Register value;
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

using MemnodeRequest = std::variant<MatchVote, RegisterRead, RegisterWrite>;

struct RegisterAnswer {
  RequestId id;
  PerMemnode<Epoch> node_epochs;
  PerReplica<Register> registers;
  RankedPosition matched;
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
