#include "replica/services/verifier_stage.h"

namespace slotlog::replica {

std::size_t VerifierStage::run_pass(MonotonicTime /*now*/) {
  std::size_t check_count = 0;
  for (const auto& lane : channels_->lanes) {
    const auto verify = [&](const auto& check) {
      this->verify_signature(*lane, check);
      lane->poller->wake();
    };
    check_count += lane->orders_checks.consume_messages<VerifierRequest>(1, verify) +
                   lane->attach_checks.consume_messages<VerifierRequest>(1, verify);
  }
  return check_count;
}

void VerifierStage::verify_signature(LaneChannel& lane, const OrdersCheck& check) {
  const auto digests = authenticator_->verify_orders(check.orders);
  lane.orders_verdicts.push_value(
      OrdersVerdict{check.id, digests ? std::as_bytes(std::span(*digests)) : ByteSpan(),
                    channels_->registry.get_registry()->get_command_count()});
}

void VerifierStage::verify_signature(LaneChannel& lane, const AttachCheck& check) {
  const auto& [slot, signature, is_probe] = check.attach;
  lane.attach_verdicts.push_value(
      AttachVerdict{check.requester, slot,
                    authenticator_->verify_attach(slot, check.channel_binding, signature)});
}

}  // namespace slotlog::replica
