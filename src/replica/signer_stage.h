#pragma once

#include "replica/channels.h"
#include "replica/stage_thread.h"

namespace slotlog::replica {

// Runs the signed path's signature jobs. It is not the verifier, whose queue clients can fill.
class SignerStage final : public Stage {
 public:
  // The references must outlive this object.
  SignerStage(const protocol::Authenticator& authenticator, Channels& channels)
      : authenticator_(&authenticator), channels_(&channels) {}

  std::size_t run_pass(MonotonicTime /*now*/) override {
    SignerChannel& channel = channels_->signer;
    return channel.jobs.consume_values<consensus::SignatureJob>(1, [&](const auto& job) {
      channel.results.push_value(consensus::run_signature_job(*authenticator_, job));
      channels_->ordering.poller->wake();
    });
  }

 private:
  const protocol::Authenticator* authenticator_;
  Channels* channels_;
};

}  // namespace slotlog::replica
