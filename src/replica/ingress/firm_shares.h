#pragma once

#include <algorithm>
#include <vector>

#include "protocol/credit.h"
#include "protocol/ids.h"

namespace slotlog::replica {

// A token bucket of credit bytes for each firm of a lane. All buckets gain the same amount, so one
// counter refills them.
class FirmShares {
 public:
  // What a session may have sent before it learned of a limit.
  static constexpr std::int64_t kBurstBytes = protocol::kMaxCredit;

  explicit FirmShares(std::uint32_t firm_count) : used_bytes_(firm_count) {}

  void grant_bytes(std::int64_t credit_bytes) { granted_bytes_ += credit_bytes; }
  // May overdraw the bucket.
  void charge_firm(protocol::FirmId firm, std::size_t credit_bytes) {
    std::int64_t& used_bytes = used_bytes_[get_value(firm)];
    used_bytes = std::max(used_bytes, granted_bytes_ - kBurstBytes) +
                 static_cast<std::int64_t>(credit_bytes);
  }
  [[nodiscard]] bool is_overdrawn(protocol::FirmId firm) const {
    return used_bytes_[get_value(firm)] > granted_bytes_;
  }

 private:
  // Both are totals, in which unused grants beyond the burst count as used.
  std::int64_t granted_bytes_ = kBurstBytes;
  std::vector<std::int64_t> used_bytes_;
};

}  // namespace slotlog::replica
