#pragma once

#include <map>

#include "engine_store/engine_store.h"

namespace slotlog::engine {

// Where a standby's copy at `path` has its EngineStore.
[[nodiscard]] std::filesystem::path get_copied_engine_directory(const std::filesystem::path& path);

// A snapshot, and the intact output up to it.
struct CopiedState {
  protocol::EngineCertificate certificate;
  // By first index.
  std::map<std::uint64_t, SegmentIndex> segments;
  // Empty, or the list of the imported ones.
  ObjectDigest imported_output;
  // The last entry whose output is certified but missing; 0 if there is none.
  std::uint64_t last_missing_index = 0;
};

// The engines' files in an archive or a standby's copy. A name only locates a file, which is used
// if it has the digest that the log has certified. It changes none.
class CopiedFiles {
 public:
  // With `shares_output`, output that a standby has verified is linked instead of read and copied.
  explicit CopiedFiles(const std::filesystem::path& path, bool shares_output = false);

  // Those that a standby has read in its own copy of the log, and that `config` has not made void.
  [[nodiscard]] std::vector<protocol::EngineCertificate> list_certificates(
      const config::ClusterConfig& config) const;
  // The newest intact snapshot of `certificates`, which are in ascending order, or the one before
  // it if output in between is missing, which a replay then computes again. That replay must
  // not include entries that a former build ran.
  [[nodiscard]] std::optional<CopiedState> find_state(
      std::span<const protocol::EngineCertificate> certificates,
      const protocol::EngineLedger& ledger) const;
  // Durable.
  void install_state(const CopiedState& state, EngineStore& store) const;

  [[nodiscard]] bool has_snapshot() const;
  // Those that lack the digest under which they are stored, or that a standby lists and lacks.
  [[nodiscard]] std::vector<std::filesystem::path> list_damaged_files() const;

  // Empty if there is no such file.
  [[nodiscard]] std::filesystem::path find_path(FileKind kind, const crypto::Digest& digest) const;
  [[nodiscard]] std::optional<ByteVector> read_file(FileKind kind,
                                                    const crypto::Digest& digest) const;
  [[nodiscard]] std::optional<SegmentIndex> read_index(const crypto::Digest& digest) const;
  // The default ones unless an archive has others.
  [[nodiscard]] PartitionSettings read_partition_settings() const;

 private:
  using Key = std::pair<FileKind, crypto::Digest>;

  [[nodiscard]] bool is_shared(const std::filesystem::path& path) const {
    return path.parent_path() == shared_directory_;
  }
  [[nodiscard]] bool has_output(const SegmentIndex& index) const;
  // Follows the chain from the index `digest`, whose segment ends by `last_index`, until it reaches
  // a segment that `state` has, or a missing index.
  void add_chain(ObjectDigest digest, std::uint64_t last_index, CopiedState& state) const;

  // Whether the standby's manifest, as it is now, still has the snapshot with `digest`.
  [[nodiscard]] bool is_snapshot_listed(const crypto::Digest& digest) const;

  // Of a standby's copy.
  std::filesystem::path directory_;
  Manifest manifest_;
  std::optional<std::filesystem::path> shared_directory_;
  // An archive has a list under one name for each snapshot.
  std::multimap<Key, std::filesystem::path> paths_;
};

}  // namespace slotlog::engine
