#pragma once

#include <deque>
#include <map>
#include <optional>

#include "engine/context.h"
#include "protocol/engine_messages.h"

namespace slotlog::engine {

// Whether the entries up to `index` of `cluster_generation`, which a peer may have chosen, are in
// the present log.
[[nodiscard]] bool is_index_kept(const Context& context, std::uint64_t cluster_generation,
                                 protocol::LogIndex index);
// Whether two different engines signed the certificate with their current keys, and operator
// recovery has kept the entries of its snapshot.
[[nodiscard]] bool verify_certificate(const Context& context,
                                      const protocol::SnapshotCertificate& certificate);
[[nodiscard]] bool verify_vote(const Context& context, std::uint64_t cluster_generation,
                               const protocol::SnapshotDescriptor& snapshot,
                               const protocol::SnapshotSignature& signature);

// The accepted snapshots on disk: the two newest, and the base, which is the newest one that the
// replica's durable log contains, so that operator recovery cannot make it void. It keeps the
// replica from trimming the entries after the oldest one. Its methods block, and throw
// std::system_error.
class SnapshotStore {
 public:
  // The snapshots that were deleted as damaged and are still needed, each with its certificate
  // unless that was damaged too.
  using MissingSnapshots =
      std::map<protocol::LogIndex, std::optional<protocol::SnapshotCertificate>>;

  // Reads only the certificates. `context` must outlive the store.
  explicit SnapshotStore(const Context& context);

  // Replaces a stored snapshot of the same index.
  void store_snapshot(const protocol::SnapshotCertificate& certificate, ByteSpan bytes);
  // Returns only bytes that have the certified digest. Otherwise it deletes the snapshot.
  [[nodiscard]] std::optional<ByteVector> load_snapshot(protocol::LogIndex index);
  // Deletes each damaged snapshot.
  void scrub_snapshots();
  // Follows the replica's durable index: deletes obsolete snapshots and updates retain-from-index.
  void apply_retention();

  // Its index is 0 if the store is empty.
  [[nodiscard]] protocol::SnapshotCertificate get_newest() const;
  // Oldest first.
  [[nodiscard]] std::deque<protocol::SnapshotCertificate> list_certificates() const {
    return certificates_;
  }
  [[nodiscard]] const MissingSnapshots& get_missing_snapshots() const { return missing_snapshots_; }
  [[nodiscard]] std::uint64_t get_damaged_count() const { return damaged_count_; }
  // An accepted snapshot has confirmed the output up to this index, even if its file is lost.
  [[nodiscard]] std::uint64_t get_verified_output_index() const { return verified_output_index_; }
  // Entry::is_legacy applies up to this index. Nothing if this engine's files do not determine it.
  [[nodiscard]] std::optional<protocol::LogIndex> get_last_legacy_index() const {
    return last_legacy_index_;
  }
  // Has no effect if an index is stored.
  void store_last_legacy_index(protocol::LogIndex index);
  // Whether the files show that no entry above `index` counts as legacy.
  [[nodiscard]] bool is_past_legacy_entries(std::uint64_t index) const;

  // The stored output above this index may be wrong, although later snapshots may be stored.
  [[nodiscard]] std::optional<std::uint64_t> get_divergence_index() const {
    return divergence_index_;
  }
  // Has no effect if a lower index is stored.
  void store_divergence_index(std::uint64_t index);
  void clear_divergence_index();

 private:
  [[nodiscard]] std::filesystem::path get_path(protocol::LogIndex index) const;
  [[nodiscard]] std::optional<protocol::SnapshotCertificate> read_certificate(
      protocol::LogIndex index) const;
  void remove_snapshot(protocol::LogIndex index, std::string_view reason);
  void remove_damaged_snapshot(protocol::LogIndex index,
                               const std::optional<protocol::SnapshotCertificate>& certificate);
  void write_format_marker() const;
  void write_retain_from_index(std::uint64_t index);
  void load_last_legacy_index(bool is_directory_new);
  [[nodiscard]] std::optional<protocol::LogIndex> infer_last_legacy_index() const;
  // Whether all output up to the newest snapshot file is stored. Requires the file of snapshot 0.
  [[nodiscard]] bool has_complete_output() const;
  void record_verified_output(const protocol::SnapshotCertificate& certificate);

  const Context* context_;
  std::filesystem::path directory_;
  // Oldest first.
  std::deque<protocol::SnapshotCertificate> certificates_;
  MissingSnapshots missing_snapshots_;
  std::uint64_t damaged_count_ = 0;
  std::uint64_t verified_output_index_ = 0;
  std::optional<std::uint64_t> divergence_index_;
  std::optional<protocol::LogIndex> last_legacy_index_;
  // The retain-from-index of the previous process. It applies until the replica reports.
  protocol::LogIndex initial_durable_index_{};
  // As last written; 0 before that.
  std::uint64_t retain_from_index_ = 0;
};

}  // namespace slotlog::engine
