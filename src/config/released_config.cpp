#include "config/released_config.h"

#include <sstream>

#include "base/hex.h"

namespace slotlog::config {

// The TOML parser drops comments. Each comment marks the last key before it on its line.
std::set<std::uint32_t> find_commented_firms(std::string_view text,
                                             const std::vector<crypto::PublicKey>& firm_keys) {
  constexpr std::string_view kComment = " (valid only with its add-firm entry)";
  constexpr std::size_t kDigitCount = 2 * sizeof(crypto::PublicKey);
  std::set<crypto::PublicKey> marked_keys;
  std::istringstream lines{std::string(text)};
  for (std::string line; std::getline(lines, line);) {
    if (line.find(kComment) == std::string::npos) continue;
    const std::size_t quote_offset = line.find_last_of("\"'", line.find('#'));
    crypto::PublicKey key;
    if (quote_offset != std::string::npos && quote_offset >= kDigitCount &&
        decode_hex(line.substr(quote_offset - kDigitCount, kDigitCount), key)) {
      marked_keys.insert(key);
    }
  }
  std::set<std::uint32_t> firms;
  for (std::uint32_t firm = 0; firm < firm_keys.size(); ++firm) {
    if (marked_keys.contains(firm_keys[firm])) firms.insert(firm);
  }
  return firms;
}

}  // namespace slotlog::config
