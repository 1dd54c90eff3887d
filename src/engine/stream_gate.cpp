#include "engine/stream_gate.h"

namespace slotlog::engine {
namespace {

constexpr long kMaxStreamsPerFirm = 256;
// Five times a signature check. The burst lets a gateway open 2,500 streams at once.
constexpr Duration kOpenCharge = std::chrono::microseconds(400);
constexpr Duration kMaxBurst = std::chrono::seconds(1);
// Each link may open a stream this often, so that its firm's other links cannot starve it.
constexpr Duration kGuaranteedOpenInterval = std::chrono::milliseconds(100);

}  // namespace

bool StreamGate::may_send_requests(std::uint32_t link_firm, const LinkUsage& usage,
                                   MonotonicTime now) const {
  if (now >= usage.last_charge_time + kGuaranteedOpenInterval) return true;
  const auto found = charge_end_times_.find({link_firm, usage.has_other_firms});
  return found == charge_end_times_.end() || found->second <= now + kMaxBurst;
}

StreamGate::Permit StreamGate::admit_stream(const protocol::OpenOutput& request,
                                            std::uint32_t link_firm, LinkUsage& usage,
                                            ByteSpan channel_binding, MonotonicTime now) {
  MonotonicTime& charge_end_time = charge_end_times_[{link_firm, usage.has_other_firms}];
  charge_end_time = std::max(charge_end_time, now) + kOpenCharge;
  usage.last_charge_time = now;

  const std::uint32_t firm = get_value(request.firm);
  const auto key = context_->find_public_key({link::Role::kFirm, firm});
  if (!key || !crypto::verify_signature(*key, make_output_statement(request.firm, channel_binding),
                                        request.signature)) {
    return nullptr;
  }
  usage.has_other_firms |= firm != link_firm;
  Permit& permit = permits_[firm];
  if (!permit || *permit != *key) permit = std::make_shared<const crypto::PublicKey>(*key);
  return permit.use_count() <= kMaxStreamsPerFirm ? permit : nullptr;
}

bool StreamGate::is_key_valid(std::uint32_t firm, const crypto::PublicKey& key) const {
  return context_->find_public_key({link::Role::kFirm, firm}) == key;
}

}  // namespace slotlog::engine
