#pragma once

#include <string_view>

#include "config/cluster_config.h"
#include "engine_store/stored_output.h"

namespace slotlog::engine {

using ReportEvent = std::function<void(std::string_view)>;

// The one writer of an engine directory's manifest and files. It lists what the directory should
// hold, and an EngineMirror supplies what is incomplete. Its methods block, and throw
// std::system_error. A change is durable after the next save_manifest().
class EngineStore {
 public:
  // Creates the directory if necessary, and deletes what operator recovery has made void. Throws
  // InputError, before any file changes, for the files of another cluster or a later release.
  EngineStore(std::filesystem::path directory, const config::ClusterConfig& config,
              ReportEvent report_event);

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] const Manifest& get_manifest() const { return manifest_; }
  // Rises with each change.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  // Any thread may use the result.
  [[nodiscard]] const StoredOutput& get_output() const { return output_; }
  [[nodiscard]] StoredOutput& get_output() { return output_; }
  void report_event(std::string_view text) const { report_event_(text); }
  [[nodiscard]] std::uint64_t get_disk_reserve_bytes() const { return disk_reserve_bytes_; }
  // Creates `snapshots` and `output` again, if they were removed.
  void create_missing_directories() const;
  void save_manifest();
  // For the migration of a directory whose output is certified up to `certified_index`.
  void mark_migrated(std::uint64_t certified_index);

  [[nodiscard]] const StoredSnapshot* find_snapshot(std::uint64_t index) const;
  // The newest complete one; its index is 0 without one.
  [[nodiscard]] StoredSnapshot get_certified_snapshot() const;
  // Stores a snapshot that this engine has taken. It replaces the uncertified ones from its index
  // on, and no certified one with other bytes.
  void add_snapshot(const protocol::EngineDigest& digest, ByteSpan bytes);
  // This engine has computed the same digest, so the output that it stored up to there is
  // certified.
  void confirm_snapshot(const protocol::EngineCertificate& certificate);
  // Lists a snapshot as incomplete, in place of any other with its index.
  void expect_snapshot(const protocol::EngineCertificate& certificate);
  // Stores the bytes of an incomplete snapshot. One above the certified index replaces all
  // uncertified snapshots and output.
  void complete_snapshot(std::uint64_t index, ByteSpan bytes);
  // Deletes the uncertified snapshots, and the output after the certified index.
  void remove_uncertified_files();
  // Returns nothing for a missing, damaged or unreadable snapshot. A certified one then is
  // incomplete, and its file stays until a fetched one replaces it.
  [[nodiscard]] std::optional<ByteVector> load_snapshot(std::uint64_t index);
  void remove_snapshot(std::uint64_t index);
  [[nodiscard]] std::uint64_t get_damaged_snapshot_count() const { return damaged_count_; }
  // Keeps the newest three uncertified snapshots, the newest two certified ones, the newest one
  // whose certificate is at or below `durable_index`, and its successor. Without `durable_index`,
  // it keeps all certified ones, as it does those above `last_removable_index`. Returns the first
  // index that the log must keep.
  std::uint64_t trim_snapshots(std::optional<protocol::LogIndex> durable_index,
                               std::uint64_t last_removable_index = UINT64_MAX);

  [[nodiscard]] const StoredSegment* find_segment(std::uint64_t first_index) const;
  // The listed segments with an entry from `first_index` to `last_index`.
  [[nodiscard]] std::span<const StoredSegment> find_segments(std::uint64_t first_index,
                                                             std::uint64_t last_index) const;
  // Atomically replaces the segments that overlap any of them. It saves the manifest.
  void add_segments(std::span<const WrittenSegment> segments);
  // The same for a segment that this engine has computed. Below the certified index, it is only
  // listed if it has the certified digest.
  void add_computed_segment(const WrittenSegment& segment);
  // If the imported segment that `name` will replace is larger, it has messages that no other
  // engine holds. This copies its files into the subdirectory `uncertified`.
  void keep_surplus_output(const SegmentName& name);
  // Lists a certified segment in place of those that it overlaps, unless it is listed or trimmed.
  void expect_segment(const SegmentName& name);
  // The same with its index, which it stores.
  void add_index(const SegmentIndex& index);
  // Also of the index files that the manifest does not list.
  [[nodiscard]] std::optional<SegmentIndex> find_index_file(const ObjectDigest& digest) const;
  void set_segment_complete(std::uint64_t first_index, bool is_complete);
  // Deletes the oldest segments while the output exceeds `max_bytes`, but not the newest certified
  // one or a later one, and none with an entry from `first_kept_index` on.
  // Those that end above `trim_limit` await the archive, which it requests in the manifest.
  void trim_output(std::uint64_t max_bytes, std::uint64_t first_kept_index,
                   std::uint64_t trim_limit = UINT64_MAX);
  // Counts the output before the oldest segment as trimmed, if no source has it and `limit` leaves
  // no room for it.
  void trim_missing_output(const OutputLimit& limit);
  // Sets ArchivingState::settled_index to the certified index.
  void mark_settled(std::uint64_t last_missing_index);

 private:
  void discard_void_data(const config::ClusterConfig& config);
  void load_indexes();
  void publish_state(const StoredSegment& segment);
  void list_segment(const StoredSegment& segment);
  // Their files stay.
  void unlist_segments(std::uint64_t first_index, std::uint64_t last_index);
  // Of unlisted files too.
  void remove_segment_files(std::uint64_t first_index, std::uint64_t last_index);
  // Lists the part of `segment` that follows the certified segments which it overlaps.
  void add_uncertified_suffix(const WrittenSegment& segment);
  void stage_segment(const WrittenSegment& segment);
  void install_staged_files(std::uint64_t first_index);
  void list_snapshot(const StoredSnapshot& snapshot);
  template <class Predicate>
  void remove_snapshots(const Predicate& should_remove);

  std::filesystem::path directory_;
  std::uint64_t disk_reserve_bytes_;
  ReportEvent report_event_;
  Manifest manifest_;
  StoredOutput output_{directory_};
  // The names that the index files have which the manifest does not list, by first index.
  std::map<std::uint64_t, SegmentName> unlisted_segments_;
  // Their files replace those with the same names once the manifest that lists them is durable.
  std::vector<std::shared_ptr<const SegmentIndex>> staged_indexes_;
  // They are deleted after the manifest that no longer lists them is durable.
  std::vector<std::pair<FileKind, std::uint64_t>> obsolete_files_;
  std::uint64_t version_ = 1;
  std::uint64_t saved_version_ = 0;
  std::uint64_t damaged_count_ = 0;
};

}  // namespace slotlog::engine
