#pragma once

#include "crypto/signature.h"
#include "protocol/position.h"

// The default value of each certificate is genesis, which is valid without signatures. The
// signature of a replica that is not a signer is zero.
namespace slotlog::protocol {

using crypto::Signature;

// A view request signed by every member of `view`.
struct SealCertificate {
  View view{};
  PerReplica<Signature> signatures;

  bool operator==(const SealCertificate&) const = default;
};

// A position certified by every member of `subject.view`.
struct PositionCertificate {
  RankedPosition subject;
  PerReplica<Signature> signatures;

  bool operator==(const PositionCertificate&) const = default;
};

struct Checkpoint {
  Position position;
  crypto::Digest table_digest{};

  bool operator==(const Checkpoint&) const = default;
};

// A checkpoint signed by two distinct replicas, which proves that its position is committed.
struct CheckpointCertificate {
  Checkpoint checkpoint;
  std::array<ReplicaId, 2> signers{};
  std::array<Signature, 2> signatures{};

  bool operator==(const CheckpointCertificate&) const = default;
};

// One replica's state on a memory node.
struct Register {
  Epoch epoch{};
  SealCertificate seal;
  PositionCertificate certificate;

  bool operator==(const Register&) const = default;
};

}  // namespace slotlog::protocol
