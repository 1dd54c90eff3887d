#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace slotlog {

// Message `sequence` of feed_engine's stream. It has 19 to 50 bytes, about as many as ITCH's.
class FeedMessage {
 public:
  static constexpr const char* kStreamName = "feed";

  explicit FeedMessage(std::uint64_t sequence) {
    for (std::uint64_t& word : words_) word = sequence = sequence * 0x9e3779b97f4a7c15 + 1;
  }
  [[nodiscard]] std::span<const std::byte> get_bytes() const {
    return std::as_bytes(std::span(words_)).first(19 + (words_[0] >> 59));
  }

 private:
  std::array<std::uint64_t, 7> words_{};
};

}  // namespace slotlog
