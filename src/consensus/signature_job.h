#pragma once

#include "protocol/authenticator.h"

namespace slotlog::consensus {

// The signing or verification of one position, which the signed path keeps off the core's thread.
struct SignatureJob {
  protocol::RankedPosition subject;
  // Signs `subject` if false, and verifies `signature` as that of `signer` if true.
  bool is_verification = false;
  protocol::ReplicaId signer{};
  protocol::Signature signature{};
  // The result of a verification.
  bool is_valid = false;
};

// Returns `job` with its result.
inline SignatureJob run_signature_job(const protocol::Authenticator& authenticator,
                                      SignatureJob job) {
  if (job.is_verification) {
    job.is_valid = authenticator.verify_position(job.signer, job.subject, job.signature);
  } else {
    job.signature = authenticator.sign_position(job.subject);
  }
  return job;
}

}  // namespace slotlog::consensus
