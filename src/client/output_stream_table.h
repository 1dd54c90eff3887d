#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

#include "client/output_stream.h"

namespace slotlog::client {

// The open streams of one OutputReader, and which of them have new input.
class OutputStreamTable {
 public:
  struct Slot {
    OutputStream stream;
    crypto::SecretKey reader_key;
    bool is_changed = false;
  };

  Slot& add_stream(const OutputStreamOptions& options, const crypto::SecretKey& reader_key) {
    const OutputStreamHandle handle{next_id_};
    return *(slots_[next_id_++] = std::make_unique<Slot>(Slot{{handle, options}, reader_key}));
  }

  // The stream's memory lasts until clear_changes(), because messages may point into it.
  void remove_stream(OutputStreamHandle handle) {
    const std::uint64_t id = protocol::get_value(handle);
    std::erase(changed_, &get_slot(handle));
    std::erase(previously_changed_, &get_slot(handle));
    removed_.push_back(std::move(slots_.at(id)));
    slots_.erase(id);
  }

  // Throws std::out_of_range.
  [[nodiscard]] Slot& get_slot(OutputStreamHandle handle) const {
    const std::uint64_t id = protocol::get_value(handle);
    if (Slot* slot = find_slot(id)) return *slot;
    throw std::out_of_range("stream handle " + std::to_string(id) + " is not open in this reader");
  }
  [[nodiscard]] Slot* find_slot(std::uint64_t id) const {
    const auto found = slots_.find(id);
    return found == slots_.end() ? nullptr : found->second.get();
  }
  [[nodiscard]] std::size_t get_stream_count() const { return slots_.size(); }

  template <class Visitor>
  void visit_active_slots(const Visitor& visitor) const {
    for (const auto& [id, slot] : slots_) {
      if (!slot->stream.has_ended()) visitor(*slot);
    }
  }

  void mark_changed(Slot& slot) {
    if (!std::exchange(slot.is_changed, true)) changed_.push_back(&slot);
  }
  [[nodiscard]] std::span<Slot* const> get_changed_slots() const { return changed_; }
  void clear_changes() {
    // The messages of the previous pass have expired.
    for (Slot* slot : previously_changed_) {
      if (!slot->is_changed) slot->stream.release_buffers();
    }
    for (Slot* slot : changed_) slot->is_changed = false;
    previously_changed_.swap(changed_);
    changed_.clear();
    removed_.clear();
  }

 private:
  boost::unordered_flat_map<std::uint64_t, std::unique_ptr<Slot>> slots_;
  std::uint64_t next_id_ = 0;
  std::vector<Slot*> changed_;
  std::vector<Slot*> previously_changed_;
  std::vector<std::unique_ptr<Slot>> removed_;
};

}  // namespace slotlog::client
