#pragma once

#include <optional>
#include <string_view>
#include <variant>

#include "protocol/certificates.h"
#include "protocol/codec.h"

// Who holds each seat, which is the id of a replica or memory node. The changes of one cluster
// generation are numbered from 1, and each is the message of an AdminAction::kChangeMembership.
namespace slotlog::protocol {

inline constexpr std::uint32_t kMaxSpareCount = 64;

enum class ChangeKind : std::uint8_t {
  // `id` is a replica. Fences its holder and names the next. Only kFinishReplica can follow.
  kBeginReplica,
  // Gives the seat to that holder, and ends the validity of the former key's signatures.
  kFinishReplica,
  // `id` is a memory node.
  kReplaceMemnode,
  // `id` is an engine.
  kSetEngineKey,
  // `id` is a spare.
  kAddSpare,
  kRemoveSpare,
  // No spare is promoted between these two.
  kBeginMaintenance,
  kEndMaintenance,
};

constexpr bool is_valid(ChangeKind kind) { return kind <= ChangeKind::kEndMaintenance; }

// For example "begin_replica".
std::string_view get_kind_name(ChangeKind kind);

// A node's key and address. It has no address if `port` is 0.
struct LoggedNode {
  crypto::PublicKey key{};
  // Padded with zeros.
  std::array<std::byte, 255> host{};
  std::uint16_t port = 0;

  bool operator==(const LoggedNode&) const = default;
};

// The fields that `kind` does not use are zero.
struct MembershipChange {
  std::uint64_t generation = 0;
  std::uint64_t number = 0;
  ChangeKind kind = ChangeKind::kBeginReplica;
  std::uint32_t id = 0;
  // The new holder, or what a new spare may run.
  LoggedNode replica;
  LoggedNode memnode;
  // Of the new spare, or the engine's new one.
  crypto::PublicKey key{};
  // The keys that the nodes refuse from now on.
  std::array<crypto::PublicKey, 2> retired_keys{};
  // Of kFinishReplica: the former key's signatures are valid up to this view and this checkpoint.
  View last_view{};
  std::uint64_t last_batch_number = 0;

  bool operator==(const MembershipChange&) const = default;
};

constexpr bool is_valid(const MembershipChange& change) {
  const bool has_seat = change.kind <= ChangeKind::kSetEngineKey;
  return change.id < (has_seat ? kReplicaCount : kMaxSpareCount);
}

// Whether `change` can be the next one after `previous`, which is null at a generation's start.
bool can_follow(const MembershipChange& change, const MembershipChange* previous);

ByteVector encode_change(const MembershipChange& change);
// What a replica signs once it has committed `change`.
ByteVector make_change_statement(const ClusterId& cluster, const MembershipChange& change);

// A change that two replicas of the preceding membership have signed.
struct CertifiedChange {
  MembershipChange change;
  std::array<ReplicaId, 2> signers{};
  std::array<Signature, 2> signatures{};

  bool operator==(const CertifiedChange&) const = default;
};

// The seats whose holders a node has not reached for `spare_timeout`, and the spares that it
// reaches.
struct Reachability {
  PerReplica<bool> is_replica_lost;
  PerMemnode<bool> is_memnode_lost;
  // Bit N is that of spare N.
  std::uint64_t reached_spares = 0;

  bool operator==(const Reachability&) const = default;
};

// A memory node refuses every key that the first `number` changes have retired, also after a
// restart. The other fields were read after it had closed the links of those keys.
struct MemnodeReport {
  std::uint64_t number = 0;
  bool is_ready = false;
  PerMemnode<Epoch> node_epochs;
  // Of the seal certificate in the register of a fenced replica; 0 unless that is valid.
  View fenced_seal_view{};
};

// What a replica contributes to change `number` + 1.
struct ReplicaReport {
  std::uint64_t number = 0;
  // Zero until it has committed that change.
  Signature signature{};
  // The digest of the change that it has derived and would admit; zero if there is none.
  crypto::Digest proposal{};
  // The view in which it works without a fenced replica, and its log's length when it found that.
  // The view is 0 otherwise.
  View exclusion_view{};
  std::uint64_t exclusion_batch_number = 0;
};

struct MembershipQuery {
  std::uint64_t request_id = 0;
  // The sender has this many changes.
  std::uint64_t number = 0;
  // From a node or a spare: of the settings that all nodes must share.
  crypto::Digest settings_digest{};
};

struct MembershipAnswer {
  std::uint64_t request_id = 0;
  // The sender has this many changes, and `reachability` refers to that membership.
  std::uint64_t number = 0;
  Reachability reachability;
  // Only the one of the sender's role is set.
  MemnodeReport memnode;
  ReplicaReport replica;
  // The CertifiedChange that the query's sender needs next; empty if it has all.
  ByteSpan next_change;
};

using MembershipMessage = std::variant<MembershipQuery, MembershipAnswer>;

}  // namespace slotlog::protocol
