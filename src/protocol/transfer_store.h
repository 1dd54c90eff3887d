#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/time.h"
#include "protocol/certificates.h"

// The contract between checkpoint transfer and storage.
namespace slotlog::protocol {

// An encoded SessionTable, and the certificate of its digest.
struct CertifiedTable {
  CheckpointCertificate certificate;
  ByteVector table;
  Duration download_duration{};
};

// The base is the stored two-signature checkpoint that peers may install. The log holds every batch
// after it.
class TransferStore {
 public:
  virtual ~TransferStore() = default;

  // Earlier batches are trimmed.
  [[nodiscard]] virtual std::uint64_t get_first_batch_number() const = 0;
  [[nodiscard]] virtual std::optional<CheckpointCertificate> find_base_certificate() const = 0;
  // Of the newest stored table that has one.
  [[nodiscard]] virtual std::optional<CheckpointCertificate> find_newest_certificate() const = 0;

  // Postpones the trimming of `batch_number` and later batches, for a bounded time and size.
  // Replaces the previous hold of `peer`.
  virtual void hold_batches(ReplicaId peer, std::uint64_t batch_number) = 0;

  // Restarts the replica with a log that begins after the verified `checkpoint`, and with its
  // protocol state. The log is unchanged if it has reached the checkpoint by then.
  virtual void request_installation(CertifiedTable checkpoint) = 0;
};

}  // namespace slotlog::protocol
