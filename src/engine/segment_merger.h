#pragma once

#include "engine_store/segment_fetch.h"

namespace slotlog::engine {

// Combines the differing copies of one imported segment, which lost blocks before their conversion.
// The result has this engine's messages, and those that both peers hold with equal bytes. One of
// two peers is correct, so a faulty one cannot add a message.
class SegmentMerger {
 public:
  using PeerNames = std::array<SegmentName, 2>;

  // Whether the peers' segments cover the same entries, and have sizes that are safe to download.
  [[nodiscard]] static bool can_merge(const PeerNames& names);

  // Requires can_merge(). The references must outlive this object.
  SegmentMerger(const PeerNames& names, EngineStore& store, ObjectClient& client);
  SegmentMerger(const SegmentMerger&) = delete;
  SegmentMerger& operator=(const SegmentMerger&) = delete;
  ~SegmentMerger();

  [[nodiscard]] const PeerNames& get_names() const { return names_; }
  // Returns true once it has stored the result, or has found a copy unobtainable.
  bool poll_merge();

 private:
  [[nodiscard]] std::filesystem::path get_copy_directory(std::size_t number) const;
  void write_result();

  PeerNames names_;
  EngineStore* store_;
  ObjectClient* client_;
  // Of the copies whose download has started.
  std::vector<SegmentIndex> indexes_;
  std::optional<SegmentFetch> fetch_;
};

}  // namespace slotlog::engine
