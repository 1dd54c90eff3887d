#include "link/net/packet_dispatcher.h"

#include <algorithm>
#include <utility>

namespace slotlog::link {

std::optional<std::uint16_t> PacketDispatcher::add_receiver(PacketReceiver& receiver) {
  const std::size_t index =
      std::ranges::find(entries_, nullptr, &Entry::receiver) - entries_.begin();
  if (index > UINT16_MAX) return std::nullopt;
  if (index == entries_.size()) entries_.emplace_back();
  input_indexes_.reserve(entries_.capacity());
  entries_[index].receiver = &receiver;
  ++receiver_count_;
  return static_cast<std::uint16_t>(index);
}

void PacketDispatcher::remove_receiver(std::uint16_t index) {
  entries_[index] = {};
  --receiver_count_;
}

bool PacketDispatcher::dispatch_packet(std::uint16_t index, MutableByteSpan& bytes,
                                       MonotonicTime now) {
  if (index >= entries_.size() || entries_[index].receiver == nullptr) return false;
  Entry& entry = entries_[index];
  if (!entry.receiver->handle_packet(bytes, now)) return false;
  if (!std::exchange(entry.has_input, true)) input_indexes_.push_back(index);
  return true;
}

bool PacketDispatcher::finish_input(MonotonicTime now) {
  if (input_indexes_.empty()) return false;
  for (const std::uint16_t index : input_indexes_) {
    entries_[index].has_input = false;
    entries_[index].receiver->finish_input(now);
  }
  input_indexes_.clear();
  return true;
}

}  // namespace slotlog::link
