#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "matching_engine/ouch.h"

namespace exchange {

// The order tokens that each account of one firm has used. Tokens that end in a decimal counter are
// stored as ranges, so a day of consecutive ones takes constant memory.
class TokenSet {
 public:
  static constexpr std::size_t kMaxRangeCount = 1'000'000;

  enum class Result { kAdded, kRepeated, kFull };

  // Without `account`, the token counts as used by all of the firm's accounts.
  Result add_token(const ouch::Token& token, std::optional<std::uint8_t> account);
  [[nodiscard]] bool has_token(const ouch::Token& token, std::uint8_t account) const;
  [[nodiscard]] std::size_t get_range_count() const { return ranges_.size(); }

  void save_state(std::vector<std::byte>& bytes) const;
  // Advances `bytes`. The set must be empty.
  void restore_state(std::span<const std::byte>& bytes);

 private:
  // The token's text with zeros for its last run of digits, then its scope (two words together),
  // and the value of those digits. The scope is the account plus 1, or kFirmScope.
  using Key = std::array<std::uint64_t, 3>;

  // Release 0.2.0 stored no account, so its tokens count as used by all of the firm's.
  static constexpr std::uint64_t kFirmScope = 0;
  static constexpr unsigned kScopeShift = 8 * (sizeof(ouch::Token) - sizeof(std::uint64_t));

  // Of kFirmScope.
  static Key make_key(ouch::Token token);
  [[nodiscard]] bool has_key(const Key& key) const;

  // From the first key of each range to its last counter value.
  std::map<Key, std::uint64_t> ranges_;
  bool has_firm_scope_ = false;
};

}  // namespace exchange
