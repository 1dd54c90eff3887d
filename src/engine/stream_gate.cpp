#include "engine/stream_gate.h"

namespace slotlog::engine {
namespace {

constexpr long kMaxStreamsPerFirm = 256;
// Five times a signature check. The burst lets a firm open 2,500 streams at once.
constexpr Duration kOpenCharge = std::chrono::microseconds(400);
constexpr Duration kMaxBurst = std::chrono::seconds(1);

bool is_within_budget(const std::map<std::uint32_t, MonotonicTime>& end_times, std::uint32_t firm,
                      MonotonicTime now) {
  const auto found = end_times.find(firm);
  return found == end_times.end() || found->second <= now + kMaxBurst;
}

void charge_check(MonotonicTime& end_time, MonotonicTime now) {
  end_time = std::max(end_time, now) + kOpenCharge;
}

}  // namespace

bool StreamGate::has_budget(std::uint32_t firm, MonotonicTime now) const {
  return is_within_budget(charge_end_times_, firm, now);
}

bool StreamGate::may_send_requests(std::uint32_t link_firm, const LinkUsage& usage,
                                   MonotonicTime now) const {
  return now >= usage.last_failure_time + kGuaranteedOpenInterval ||
         is_within_budget(failure_charge_end_times_, link_firm, now);
}

StreamGate::Permit StreamGate::admit_stream(const protocol::OpenOutput& request,
                                            std::uint32_t link_firm, LinkUsage& usage,
                                            ByteSpan channel_binding, MonotonicTime now) {
  const std::uint32_t firm = get_value(request.firm);
  const auto key = context_->find_public_key({link::Role::kFirm, firm});
  if (!key || !crypto::verify_signature(*key, make_output_statement(request.firm, channel_binding),
                                        request.signature)) {
    charge_check(charge_end_times_[link_firm], now);
    charge_check(failure_charge_end_times_[link_firm], now);
    usage.last_failure_time = now;
    return nullptr;
  }
  charge_check(charge_end_times_[firm], now);
  Permit& permit = permits_[firm];
  if (!permit || *permit != *key) permit = std::make_shared<const crypto::PublicKey>(*key);
  return permit.use_count() <= kMaxStreamsPerFirm ? permit : nullptr;
}

std::uint32_t StreamGate::get_output_generation() const {
  return static_cast<std::uint32_t>(context_->get_void_output().size());
}

protocol::LogIndex StreamGate::find_first_void_index(const protocol::OpenOutput& request) const {
  const protocol::LogIndex index = request.previous_index;
  std::uint32_t generation = 0;
  for (const auto& [acceptance_index, first_void_index] : context_->get_void_output()) {
    if (++generation > request.output_generation &&
        (index == protocol::kUnknownMessageIndex ||
         (index >= first_void_index && index < acceptance_index))) {
      return first_void_index;
    }
  }
  // A recovery has removed the acceptance under which the reader received its messages.
  const bool is_lost = request.output_generation > generation && index != protocol::LogIndex{};
  return protocol::LogIndex{is_lost ? 1U : 0U};
}

bool StreamGate::is_key_valid(std::uint32_t firm, const crypto::PublicKey& key) const {
  return context_->find_public_key({link::Role::kFirm, firm}) == key;
}

}  // namespace slotlog::engine
