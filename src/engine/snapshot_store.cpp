#include "engine/snapshot_store.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "base/file_io.h"
#include "base/whole_file.h"
#include "config/layout.h"
#include "engine/output_files.h"
#include "engine/replicated_state.h"
#include "engine_store/indexed_files.h"
#include "storage/format/envelope.h"
#include "storage/maintenance/retention_limit.h"

namespace slotlog::engine {
namespace {

using namespace protocol;
using storage::EnvelopeType;

constexpr std::string_view kExtension = ".snapshot";
// An empty file, whose name has the last legacy index.
constexpr std::string_view kLegacyExtension = ".legacy";
// An empty file. This release created the directory, so its snapshot 0 is not that of 0.3.0.
constexpr std::string_view kUnknownLegacyName = "unknown.legacy";
// An empty file. Release 0.3.0 has applied the entries above the index in its name by its own
// rules.
constexpr std::string_view kReplayedExtension = ".replayed";
// An empty file. The stored output above the index in its name may be wrong.
constexpr std::string_view kDivergedExtension = ".diverged";
// A copy of the header of the highest snapshot that was ever stored.
constexpr std::string_view kLatestCertificateName = "latest-certificate";
constexpr std::size_t kKeptSnapshotCount = 2;
// The last legacy index if 0.3.0 never ran the engines.
constexpr LogIndex kNeverReplayedIndex{UINT64_MAX};

// A file is this in an envelope, and then the snapshot. The signatures are not checked again,
// because a signer's key may have been replaced since.
struct FileHeader {
  std::array<std::byte, 16> cluster_id{};
  SnapshotCertificate certificate;
};

constexpr std::size_t kHeaderSize = storage::get_envelope_size(FileHeader{});
// A release that expects another size would take the header for damage, whatever its version.
static_assert(kHeaderSize == 218);

LogIndex get_index(const SnapshotCertificate& certificate) { return certificate.snapshot.index; }

// The last of the snapshot's entries that operator recovery has kept.
std::uint64_t find_last_kept_index(const Context& context, const SnapshotCertificate& certificate) {
  const auto index =
      config::find_first_reassigned_index(context.config, certificate.cluster_generation);
  return std::min(get_value(get_index(certificate)), index ? *index - 1 : UINT64_MAX);
}

bool is_kept_by_recovery(const Context& context, const SnapshotCertificate& certificate) {
  return find_last_kept_index(context, certificate) == get_value(get_index(certificate));
}

// Returns nothing if the file is missing, unreadable or too short.
std::optional<ByteVector> read_range(const std::filesystem::path& path, std::uint64_t offset,
                                     std::uint64_t size) try {
  ByteVector bytes(size);
  if (File(path, O_RDONLY).read_at(offset, bytes).size() != size) return std::nullopt;
  return bytes;
} catch (const std::system_error& error) {
  if (!is_media_error(error) && error.code() != std::errc::no_such_file_or_directory) {
    throw;
  }
  return std::nullopt;
}

// Returns nothing unless the file's snapshot has the digest of `snapshot`.
std::optional<ByteVector> read_snapshot(const std::filesystem::path& path,
                                        const SnapshotDescriptor& snapshot) {
  std::optional<ByteVector> bytes = read_range(path, kHeaderSize, snapshot.size);
  if (bytes && crypto::compute_digest({*bytes}) != snapshot.digest) bytes.reset();
  return bytes;
}

// Returns nothing if the file is missing or its header is damaged.
std::optional<SnapshotCertificate> read_header(const Context& context,
                                               const std::filesystem::path& path) {
  const std::optional<ByteVector> bytes = read_range(path, 0, kHeaderSize);
  if (!bytes) return std::nullopt;
  const auto header = storage::decode_envelope<FileHeader>(EnvelopeType::kSnapshotHeader, *bytes);
  if (!header) return std::nullopt;
  storage::check_cluster({header->cluster_id, header->certificate.cluster_generation},
                         context.config.get_cluster_id(), path.string());
  return header->certificate;
}

ByteVector encode_header(const Context& context, const SnapshotCertificate& certificate) {
  return storage::encode_envelope(EnvelopeType::kSnapshotHeader,
                                  FileHeader{context.config.cluster_id, certificate});
}

}  // namespace

bool is_index_kept(const Context& context, std::uint64_t cluster_generation, LogIndex index) try {
  return get_value(index) < config::find_first_reassigned_index(context.config, cluster_generation)
                                .value_or(UINT64_MAX);
} catch (const InputError&) {
  return false;  // cluster.toml does not have that generation.
}

bool verify_vote(const Context& context, std::uint64_t cluster_generation,
                 const SnapshotDescriptor& snapshot, const SnapshotSignature& signature) {
  const auto key = context.find_public_key({link::Role::kEngine, get_value(signature.signer)});
  const ClusterId cluster{context.config.cluster_id, cluster_generation};
  return key && crypto::verify_signature(*key, make_snapshot_statement(cluster, snapshot),
                                         signature.signature);
}

bool verify_certificate(const Context& context, const SnapshotCertificate& certificate) {
  const auto& [first, second] = certificate.signatures;
  const auto verify = std::bind_front(verify_vote, std::cref(context),
                                      certificate.cluster_generation, certificate.snapshot);
  return first.signer != second.signer && verify(first) && verify(second) &&
         is_index_kept(context, certificate.cluster_generation, get_index(certificate));
}

SnapshotStore::SnapshotStore(const Context& context)
    : context_(&context), directory_(context.directory / "snapshots") {
  const bool is_directory_new = !std::filesystem::exists(directory_);
  create_directories_durably(directory_);
  // Throws for a header of a later release or of another cluster, before any file changes.
  for (const std::uint64_t number : list_file_indexes(directory_, kExtension)) {
    static_cast<void>(read_certificate(LogIndex{number}));
  }
  if (const auto latest = read_header(context, directory_ / kLatestCertificateName)) {
    verified_output_index_ = find_last_kept_index(context, *latest);
  }
  load_last_legacy_index(is_directory_new);
  if (const auto indexes = list_file_indexes(directory_, kDivergedExtension); !indexes.empty()) {
    divergence_index_ = indexes.front();
  }
  write_format_marker();
  storage::record_directory_owner(context.directory, context.get_directory_owner());
  for (const std::uint64_t number : list_file_indexes(directory_, kExtension)) {
    if (number == 0) continue;
    const LogIndex index{number};
    const std::optional<SnapshotCertificate> certificate = read_certificate(index);
    if (certificate) record_verified_output(*certificate);
    if (!certificate) {
      remove_damaged_snapshot(index, std::nullopt);
    } else if (!is_kept_by_recovery(context, *certificate)) {
      remove_snapshot(index, "operator recovery replaced some of its entries");
    } else {
      certificates_.push_back(*certificate);
    }
  }
  const LogIndex limit =
      storage::read_retention_limit(config::get_retain_from_path(context.config, context.replica));
  if (limit != storage::kNoRetentionLimit) initial_durable_index_ = LogIndex{get_value(limit) + 1};
  apply_retention();
}

void SnapshotStore::load_last_legacy_index(bool is_directory_new) {
  const std::vector<std::uint64_t> stored = list_file_indexes(directory_, kLegacyExtension);
  if (!stored.empty()) last_legacy_index_ = LogIndex{stored.front()};
  if (last_legacy_index_ || std::filesystem::exists(directory_ / kUnknownLegacyName)) return;
  if (const auto index = is_directory_new ? std::nullopt : infer_last_legacy_index()) {
    return store_last_legacy_index(*index);
  }
  // Its snapshot 0 is that of 0.3.0, which continued from its oldest snapshot.
  if (const auto indexes = list_file_indexes(directory_, kExtension);
      indexes.size() > 1 && indexes[0] == 0) {
    replace_file_durably(make_indexed_path(directory_, indexes[1], kReplayedExtension), {});
  }
  replace_file_durably(directory_ / kUnknownLegacyName, {});
}

bool SnapshotStore::is_past_legacy_entries(std::uint64_t index) const {
  const std::vector<std::uint64_t> bounds = list_file_indexes(directory_, kReplayedExtension);
  return !bounds.empty() && index >= bounds.front();
}

void SnapshotStore::store_divergence_index(std::uint64_t index) {
  if (divergence_index_ && *divergence_index_ <= index) return;
  const std::filesystem::path path = make_indexed_path(directory_, index, kDivergedExtension);
  // A second file that survived a crash would later delete correct output.
  for (const std::uint64_t stored_index : list_file_indexes(directory_, kDivergedExtension)) {
    std::filesystem::rename(make_indexed_path(directory_, stored_index, kDivergedExtension), path);
  }
  replace_file_durably(path, {});
  divergence_index_ = index;
}

void SnapshotStore::clear_divergence_index() {
  if (!divergence_index_) return;
  remove_file_durably(make_indexed_path(directory_, *divergence_index_, kDivergedExtension));
  divergence_index_.reset();
}

// Release 0.2.0 wrote no snapshot 0. Release 0.3.0 replayed the entries after its newest snapshot
// of format 1 by its own rules. The output of format 1 ends there too, and is retained for longer.
std::optional<LogIndex> SnapshotStore::infer_last_legacy_index() const {
  const std::optional<std::uint64_t> output_index = find_last_legacy_output_index(*context_);
  if (!std::filesystem::exists(get_path(LogIndex{}))) {
    return output_index ? std::optional(kNeverReplayedIndex) : std::nullopt;
  }
  std::uint64_t last_index = output_index.value_or(0);
  for (const std::uint64_t number : list_file_indexes(directory_, kExtension)) {
    const std::optional<ByteVector> header = read_range(get_path(LogIndex{number}), 0, kHeaderSize);
    if (header && storage::get_envelope_body(EnvelopeType::kSnapshotHeader, *header) &&
        storage::get_envelope_version(*header) == 1) {
      last_index = std::max(last_index, number);
    }
  }
  // An engine that restored a peer's snapshot under 0.3.0 has no file of format 1 either.
  if (last_index == 0 && !has_complete_output()) return std::nullopt;
  return LogIndex{last_index};
}

bool SnapshotStore::has_complete_output() const {
  const LogIndex newest_index{list_file_indexes(directory_, kExtension).back()};
  if (newest_index == LogIndex{}) return true;
  const std::optional<SnapshotCertificate> certificate = read_certificate(newest_index);
  const auto bytes =
      certificate ? read_snapshot(get_path(newest_index), certificate->snapshot) : std::nullopt;
  return bytes && has_output_from_start(*context_, read_snapshot_summary(*bytes).message_counts);
}

void SnapshotStore::store_last_legacy_index(LogIndex index) {
  if (last_legacy_index_) return;
  replace_file_durably(make_indexed_path(directory_, get_value(index), kLegacyExtension), {});
  std::filesystem::remove(directory_ / kUnknownLegacyName);
  last_legacy_index_ = index;
  if (index == kNeverReplayedIndex) write_format_marker();
}

// Snapshot 0 is only a header. Every release reads it first, and stops at a later format version.
void SnapshotStore::write_format_marker() const {
  SnapshotCertificate certificate;
  // Release 0.3.0 would replay the legacy entries by its own rules. It refuses an index other than
  // 0.
  if (last_legacy_index_ == kNeverReplayedIndex) certificate.snapshot.index = kNeverReplayedIndex;
  replace_file_durably(get_path(LogIndex{}), encode_header(*context_, certificate));
}

void SnapshotStore::record_verified_output(const SnapshotCertificate& certificate) {
  const std::uint64_t index = find_last_kept_index(*context_, certificate);
  if (index <= verified_output_index_) return;
  replace_file_durably(directory_ / kLatestCertificateName, encode_header(*context_, certificate));
  verified_output_index_ = index;
}

void SnapshotStore::store_snapshot(const SnapshotCertificate& certificate, ByteSpan bytes) {
  const File file(directory_ / "incomplete", O_WRONLY | O_CREAT | O_TRUNC);
  file.write_at(0, encode_header(*context_, certificate));
  file.write_at(kHeaderSize, bytes);
  file.sync_data();
  std::filesystem::rename(file.get_path(), get_path(get_index(certificate)));
  sync_path(directory_);

  const LogIndex index = get_index(certificate);
  std::erase_if(certificates_, [&](const auto& stored) { return get_index(stored) == index; });
  certificates_.insert(std::ranges::upper_bound(certificates_, index, {}, get_index), certificate);
  missing_snapshots_.erase(index);
  record_verified_output(certificate);
  apply_retention();
}

// The base's successor stays too, so the base advances however far the durable index lags.
void SnapshotStore::apply_retention() {
  const LogIndex durable_index =
      context_->progress.get_durable_index().value_or(initial_durable_index_);
  const auto durable_count = static_cast<std::size_t>(
      std::ranges::upper_bound(certificates_, durable_index, {}, get_index) -
      certificates_.begin());
  // Newest first, so that a removal shifts no offset that is still to be checked.
  for (std::size_t end = certificates_.size(); end > kKeptSnapshotCount; --end) {
    const std::size_t offset = end - kKeptSnapshotCount - 1;
    if (offset + 1 == durable_count || offset == durable_count) continue;
    std::filesystem::remove(get_path(get_index(certificates_[offset])));
    certificates_.erase(certificates_.begin() + static_cast<std::ptrdiff_t>(offset));
  }
  std::erase_if(missing_snapshots_, [&](const auto& missing) {
    const auto next = std::ranges::upper_bound(certificates_, missing.first, {}, get_index);
    return std::cmp_greater_equal(certificates_.end() - next, kKeptSnapshotCount) &&
           get_index(*next) <= durable_index;
  });
  LogIndex first_index = durable_count == 0 ? LogIndex{1} : get_index(certificates_.front());
  if (!missing_snapshots_.empty()) {
    first_index = std::min(first_index, missing_snapshots_.begin()->first);
  }
  write_retain_from_index(get_value(first_index));
}

void SnapshotStore::scrub_snapshots() {
  // A copy, because load_snapshot() erases the certificate of a damaged one.
  for (const SnapshotCertificate& certificate : list_certificates()) {
    static_cast<void>(load_snapshot(get_index(certificate)));
  }
}

std::optional<ByteVector> SnapshotStore::load_snapshot(LogIndex index) {
  const auto certificate = std::ranges::find(certificates_, index, get_index);
  if (certificate == certificates_.end()) return std::nullopt;
  std::optional<ByteVector> bytes = read_snapshot(get_path(index), certificate->snapshot);
  if (read_certificate(index) && bytes) return bytes;
  remove_damaged_snapshot(index, *certificate);
  return std::nullopt;
}

void SnapshotStore::remove_snapshot(LogIndex index, std::string_view reason) {
  context_->report_event(fmt::format("deleting {}: {}", get_path(index).string(), reason));
  std::erase_if(certificates_, [&](const auto& stored) { return get_index(stored) == index; });
  remove_file_durably(get_path(index));
}

SnapshotCertificate SnapshotStore::get_newest() const {
  return certificates_.empty() ? SnapshotCertificate{} : certificates_.back();
}

std::filesystem::path SnapshotStore::get_path(LogIndex index) const {
  return make_indexed_path(directory_, get_value(index), kExtension);
}

std::optional<SnapshotCertificate> SnapshotStore::read_certificate(LogIndex index) const {
  const std::optional<SnapshotCertificate> certificate = read_header(*context_, get_path(index));
  if (certificate && get_index(*certificate) != index &&
      (index != LogIndex{} || get_index(*certificate) != kNeverReplayedIndex)) {
    throw InputError(fmt::format("{} holds snapshot {}, expected {}", get_path(index).string(),
                                 get_value(get_index(*certificate)), get_value(index)));
  }
  return certificate;
}

void SnapshotStore::remove_damaged_snapshot(LogIndex index,
                                            const std::optional<SnapshotCertificate>& certificate) {
  missing_snapshots_.insert_or_assign(index, certificate);
  ++damaged_count_;
  remove_snapshot(index, "it is damaged");
}

void SnapshotStore::write_retain_from_index(std::uint64_t index) {
  if (index == retain_from_index_) return;
  const std::string text = fmt::format("{}\n", index);
  replace_file_durably(config::get_retain_from_path(context_->config, context_->replica),
                       std::as_bytes(std::span(text)));
  retain_from_index_ = index;
}

}  // namespace slotlog::engine
