#pragma once

#include "engine/segment_merger.h"
#include "engine_store/engine_mirror.h"

namespace slotlog::engine {

// Has the output up to EngineLedger::import_index certified. Each engine logs a list of the
// segments that it holds, and the list of those that two engines hold. A segment that no peer holds
// is split at each boundary in a peer's list, so that equal messages give equal segments. Copies
// that still differ are merged.
class OutputImporter {
 public:
  // The references must outlive this object.
  OutputImporter(protocol::ReplicaId engine, EngineStore& store, EngineMirror& mirror)
      : engine_(engine), store_(&store), mirror_(&mirror) {}

  // It rewrites at most one segment, and blocks meanwhile.
  void poll_import(const protocol::EngineLedger& ledger);
  // Advances the merge that poll_import() has started, if any.
  void poll_merge();
  // What the engine should log, as of the latest poll.
  [[nodiscard]] const std::optional<protocol::EngineImport>& get_record() const { return record_; }
  // Whether all that this engine and a peer hold is certified.
  [[nodiscard]] bool is_complete() const { return is_complete_; }
  // The same, except that no faulty peer can delay it in a new cluster.
  [[nodiscard]] bool is_settled() const {
    return is_complete_ || (is_own_output_certified_ && !store_->get_manifest().is_migrated);
  }
  // Once is_complete(), the converted segments that only this engine has, and no firm can read.
  [[nodiscard]] const SegmentList& get_unshared_segments() const { return unshared_segments_; }

 private:
  // Returns false if it has rewritten a segment instead.
  bool list_held_segments(std::uint64_t last_index, const SegmentList& base,
                          std::span<const SegmentList> peer_lists, SegmentList& held);
  // Starts, continues or cancels the merge of the first segment whose three copies all differ.
  void select_merge(const SegmentList& base, std::span<const SegmentList> peer_lists);
  // As an imported segment, or as two of which the second starts at `boundary`.
  void rewrite_segment(const SegmentIndex& index, std::optional<std::uint64_t> boundary);

  protocol::ReplicaId engine_;
  EngineStore* store_;
  EngineMirror* mirror_;
  std::optional<protocol::EngineImport> record_;
  bool is_complete_ = false;
  bool is_own_output_certified_ = false;
  SegmentList unshared_segments_;
  std::optional<SegmentMerger> merger_;
  // The peers' copies in the latest merge of each segment, by first index.
  std::map<std::uint64_t, SegmentMerger::PeerNames> merged_names_;
  // The inputs of the latest poll.
  std::uint64_t store_version_ = 0;
  protocol::EngineLedger ledger_;
};

}  // namespace slotlog::engine
