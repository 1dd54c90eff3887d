#pragma once

#include <deque>
#include <optional>

#include "market_data/moldudp64.h"

namespace slotlog::market_data {

// The newest messages of a stream as MoldUDP64 message blocks. It has no I/O, lock or clock.
class MessageHistory {
 public:
  // It keeps about `max_bytes`, and at least the messages since the latest trim_messages(). A
  // packet has at most `max_packet_bytes`, unless its only message is longer.
  MessageHistory(std::uint64_t max_bytes, std::size_t max_packet_bytes)
      : max_bytes_(max_bytes), max_block_bytes_(max_packet_bytes - sizeof(Header)) {}

  // The next message has `next_sequence` in the session `name`.
  void start_session(const SessionName& name, std::uint64_t next_sequence = 1);
  // Requires a session.
  void append_message(ByteSpan payload);
  // Keeps at least the current session's last `kept_count` messages, and their blocks valid.
  void trim_messages(std::uint64_t kept_count = 0);

  // A heartbeat of the current session. Requires a session.
  [[nodiscard]] Header get_end() const;
  // As many of the requested messages as fit, or nothing if the first is not held. The blocks are
  // valid until trim_messages().
  [[nodiscard]] std::optional<Packet> find_packet(const Header& request) const;

 private:
  // Consecutive messages of one session.
  struct Chunk {
    std::uint64_t first_sequence = 0;
    // It never reallocates.
    ByteVector blocks;
    // Of each block, and of their end.
    std::vector<std::uint32_t> offsets;

    [[nodiscard]] std::uint64_t get_end_sequence() const {
      return first_sequence + offsets.size() - 1;
    }
    [[nodiscard]] std::size_t count_bytes() const {
      return blocks.capacity() + offsets.capacity() * sizeof(std::uint32_t);
    }
  };

  struct Session {
    SessionName name{};
    // Never empty.
    std::deque<Chunk> chunks;
  };

  void add_chunk(std::uint64_t first_sequence);

  std::uint64_t max_bytes_;
  std::size_t max_block_bytes_;
  // Oldest first.
  std::deque<Session> sessions_;
  // Of all chunks but the newest.
  std::uint64_t full_bytes_ = 0;
  // A trimmed one, whose pages are mapped.
  Chunk spare_chunk_;
};

}  // namespace slotlog::market_data
