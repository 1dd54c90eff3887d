#include "market_data/message_history.h"

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace slotlog::market_data {
namespace {

constexpr std::size_t kChunkBytes = 256 * kKibibyte;

}  // namespace

void MessageHistory::start_session(const SessionName& name, std::uint64_t next_sequence) {
  if (!sessions_.empty()) full_bytes_ += sessions_.back().chunks.back().count_bytes();
  sessions_.push_back({name, {}});
  add_chunk(next_sequence);
}

void MessageHistory::add_chunk(std::uint64_t first_sequence) {
  Chunk& chunk = sessions_.back().chunks.emplace_back(std::exchange(spare_chunk_, {}));
  chunk.first_sequence = first_sequence;
  chunk.blocks.clear();
  chunk.blocks.reserve(kChunkBytes);
  chunk.offsets.assign(1, 0);
}

void MessageHistory::append_message(ByteSpan payload) {
  const BlockLength length = static_cast<std::uint16_t>(payload.size());
  std::deque<Chunk>& chunks = sessions_.back().chunks;
  if (chunks.back().blocks.size() + sizeof(length) + payload.size() > kChunkBytes) {
    full_bytes_ += chunks.back().count_bytes();
    add_chunk(chunks.back().get_end_sequence());
  }
  Chunk& chunk = chunks.back();
  for (const ByteSpan part : {ByteSpan(std::as_bytes(std::span(&length, 1))), payload}) {
    chunk.blocks.insert(chunk.blocks.end(), part.begin(), part.end());
  }
  chunk.offsets.push_back(static_cast<std::uint32_t>(chunk.blocks.size()));
}

void MessageHistory::trim_messages(std::uint64_t kept_count) {
  while (full_bytes_ > max_bytes_) {
    std::deque<Chunk>& chunks = sessions_.front().chunks;
    if (sessions_.size() == 1 &&
        get_end().sequence - chunks.front().get_end_sequence() < kept_count)
      return;
    full_bytes_ -= chunks.front().count_bytes();
    spare_chunk_ = std::move(chunks.front());
    chunks.pop_front();
    if (chunks.empty()) sessions_.pop_front();
  }
}

Header MessageHistory::get_end() const {
  return {sessions_.back().name, sessions_.back().chunks.back().get_end_sequence(), kHeartbeat};
}

std::optional<Packet> MessageHistory::find_packet(const Header& request) const {
  const auto session = std::find_if(sessions_.rbegin(), sessions_.rend(), [&](const Session& held) {
    return held.name == request.session;
  });
  if (session == sessions_.rend() || request.message_count == 0) return std::nullopt;
  const std::uint64_t sequence = request.sequence;
  const auto chunk =
      std::ranges::upper_bound(session->chunks, sequence, {}, &Chunk::get_end_sequence);
  if (chunk == session->chunks.end() || sequence < chunk->first_sequence) return std::nullopt;
  const std::span<const std::uint32_t> offsets =
      std::span(chunk->offsets).subspan(sequence - chunk->first_sequence);
  const auto ends =
      offsets.subspan(1, std::min<std::size_t>(offsets.size() - 1, request.message_count));
  const std::size_t count = std::max<std::size_t>(
      1, std::ranges::upper_bound(ends, offsets[0] + max_block_bytes_) - ends.begin());
  return Packet{{request.session, sequence, static_cast<std::uint16_t>(count)},
                ByteSpan(chunk->blocks).subspan(offsets[0], offsets[count] - offsets[0])};
}

}  // namespace slotlog::market_data
