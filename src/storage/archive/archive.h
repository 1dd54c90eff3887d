#pragma once

#include <functional>

#include "storage/archive/archive_manifest.h"
#include "storage/segments/segment_chain.h"
#include "storage/segments/segment_reader.h"

namespace slotlog::storage {

// The directory with the segments of `path`: an archive, a standby's copy, or a replica's directory
// or data directory. Nothing if there are none.
std::optional<std::filesystem::path> find_segment_directory(const std::filesystem::path& path);
// The same, but throws InputError if there are none.
std::filesystem::path get_archive_directory(const std::filesystem::path& path);

// Reads the log that link_segment_files() finds in a directory, up to its end at construction. It
// changes no file. Damage and missing segments throw std::runtime_error when a read meets them.
class Archive {
 public:
  // visit_batches() throws at the first entry that a recovery may have replaced: by `indexes`, or
  // by the manifest if that knows a later generation. Throws InputError if `path` has no segments,
  // or the files of several clusters.
  explicit Archive(const std::filesystem::path& path, FirstVoidIndexes indexes = {});

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] const std::vector<SegmentFile>& get_segments() const { return segments_; }
  [[nodiscard]] const ArchiveManifest& get_manifest() const { return manifest_; }
  // A replica or a standby may be appending to the last segment.
  [[nodiscard]] bool may_grow() const { return may_grow_; }
  // With the generation that wrote the last valid block.
  [[nodiscard]] const protocol::ClusterId& get_cluster() const { return cluster_; }
  // The log before the first segment, and after the last valid block.
  [[nodiscard]] const protocol::LogTip& get_start() const { return start_; }
  [[nodiscard]] const protocol::LogTip& get_tip() const { return tip_; }

  // Throws InputError unless the segments are of the cluster `name`.
  void check_cluster_name(const protocol::ClusterName& name) const;

  // Lets visit_batches() continue through the void entries of a history that the archive ends with.
  void include_void_entries() { first_void_indexes_.clear(); }

  // The part of `range`, which `part` states, that no recovery has replaced.
  [[nodiscard]] ArchivedRange get_valid_range(const ManifestPart& part, ArchivedRange range) const;
  // From the lowest to the highest valid index of the segments that the manifest lists. That of a
  // standby's copy states only a range.
  [[nodiscard]] ArchivedRange find_listed_range() const;

  // Nothing unless a recovery replaced an entry of `segment` up to `tip`. The text continues
  // the segment's name.
  [[nodiscard]] std::optional<std::string> describe_void_entries(const SegmentFile& segment,
                                                                 const protocol::LogTip& tip) const;

  // Calls `visitor` with each batch from the one that holds `index`, while it returns true. Each
  // has been verified against the chain.
  using BatchVisitor = std::function<bool(const protocol::DigestedBatch&)>;
  void visit_batches(protocol::LogIndex index, const BatchVisitor& visitor);

  // Throws std::runtime_error if entries after get_tip() are damaged or missing.
  void check_end() const;

  // For a missing or damaged entry, an upper bound: the first timestamp of a later segment.
  [[nodiscard]] std::uint64_t read_timestamp(protocol::LogIndex index);
  [[nodiscard]] std::optional<protocol::LogTip> read_tip(std::uint64_t batch_number);

  // Whether a running replica has removed `segment` since the directory was listed.
  [[nodiscard]] bool is_trimmed(const SegmentFile& segment) const;

 private:
  void read_manifest();
  void find_start();
  void find_end();
  // The first selected segment that starts after `target`; null if there is none.
  [[nodiscard]] const SegmentFile* find_next_segment(LogTarget target) const;
  // Leaves the block's segment open.
  std::optional<Block> find_block(LogTarget target);
  [[noreturn]] void throw_missing_index(protocol::LogIndex index) const;
  // Throws if the batch that ends at `tip`, in the open segment, is void or disputed.
  void check_history(const protocol::LogTip& tip) const;

  std::filesystem::path directory_;
  ArchiveManifest manifest_;
  std::vector<SegmentFile> segments_;
  // The first segment with `is_conflicting`.
  std::optional<ArchivedSegment> conflicting_segment_;
  FirstVoidIndexes first_void_indexes_;
  bool may_grow_ = false;
  protocol::ClusterId cluster_;
  protocol::LogTip start_;
  protocol::LogTip tip_;
  // Describes invalid bytes or missing files after `tip_`; empty if there are none.
  std::string end_damage_;
  SegmentReader reader_;
  std::size_t open_segment_index_ = 0;
};

}  // namespace slotlog::storage
