#include "matching_engine/token_set.h"

#include "matching_engine/state_codec.h"

namespace exchange {

TokenSet::Key TokenSet::make_key(ouch::Token token) {
  auto position = token.rbegin();
  while (position != token.rend() && *position == ' ') ++position;
  std::uint64_t counter = 0;
  for (std::uint64_t weight = 1; position != token.rend() && *position >= '0' && *position <= '9';
       ++position, weight *= 10) {
    counter += weight * (*position - '0');
    *position = '0';
  }
  Key key{0, 0, counter};
  std::memcpy(key.data(), token.data(), token.size());
  return key;
}

bool TokenSet::has_key(const Key& key) const {
  const auto next = ranges_.upper_bound(key);
  if (next == ranges_.begin()) return false;
  const auto& [first_key, last_counter] = *std::prev(next);
  return key <= Key{first_key[0], first_key[1], last_counter};
}

bool TokenSet::has_token(const ouch::Token& token, std::uint8_t account) const {
  const Key key = make_key(token);
  return has_key(key) ||
         has_key({key[0], key[1] | (std::uint64_t{account} + 1) << kScopeShift, key[2]});
}

TokenSet::Result TokenSet::add_token(const ouch::Token& token,
                                     std::optional<std::uint8_t> account) {
  Key key = make_key(token);
  if (account) {
    if (has_firm_scope_ && has_key(key)) return Result::kRepeated;
    key[1] |= (std::uint64_t{*account} + 1) << kScopeShift;
  } else {
    has_firm_scope_ = true;
  }
  const std::uint64_t counter = key[2];
  const auto has_same_text = [&](auto range) {
    return range != ranges_.end() && range->first[0] == key[0] && range->first[1] == key[1];
  };
  const auto next = ranges_.upper_bound(key);
  const auto previous = next == ranges_.begin() ? ranges_.end() : std::prev(next);
  if (has_same_text(previous) && counter <= previous->second) return Result::kRepeated;

  const bool extends_previous = has_same_text(previous) && counter == previous->second + 1;
  const bool extends_next = has_same_text(next) && counter + 1 == next->first[2];
  if (!extends_previous && !extends_next && ranges_.size() >= kMaxRangeCount) return Result::kFull;
  const auto range = extends_previous ? previous : ranges_.emplace_hint(next, key, counter);
  range->second = extends_next ? next->second : counter;
  if (extends_next) ranges_.erase(next);
  return Result::kAdded;
}

void TokenSet::save_state(std::vector<std::byte>& bytes) const {
  append_value<std::uint64_t>(bytes, ranges_.size());
  for (const auto& [key, last_counter] : ranges_) {
    append_value(bytes, key);
    append_value(bytes, last_counter);
  }
}

void TokenSet::restore_state(std::span<const std::byte>& bytes) {
  for (auto count = read_value<std::uint64_t>(bytes); count > 0; --count) {
    const auto key = read_value<Key>(bytes);
    has_firm_scope_ |= key[1] >> kScopeShift == kFirmScope;
    ranges_.emplace_hint(ranges_.end(), key, read_value<std::uint64_t>(bytes));
  }
}

}  // namespace exchange
