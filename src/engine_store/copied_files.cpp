#include "engine_store/copied_files.h"

#include <algorithm>

#include "base/file_link.h"
#include "base/hex.h"
#include "base/whole_file.h"
#include "engine_store/archive_source.h"
#include "storage/segments/segment_format.h"

namespace slotlog::engine {
namespace {

namespace fs = std::filesystem;
using protocol::EngineCertificate;

// The end of the file's name without its extension.
std::optional<crypto::Digest> parse_digest(const fs::path& path) {
  const std::string stem = path.stem();
  crypto::Digest digest{};
  return decode_hex(stem.substr(stem.rfind('-') + 1), digest) ? std::optional(digest)
                                                              : std::nullopt;
}

std::optional<ByteVector> read_intact_file(const fs::path& path, const crypto::Digest& digest) {
  std::optional<ByteVector> bytes = read_checksummed_file(path);
  if (bytes && compute_object_digest(*bytes).digest != digest) return std::nullopt;
  return bytes;
}

// No digest covers the padding after the tables.
bool is_padding_zero(const fs::path& path, const SegmentIndex& index) {
  ByteVector buffer(kDirectIoAlignment);
  const ByteSpan padding = File(path, O_RDONLY).read_pages_at(index.name.output_size, buffer);
  return std::ranges::count(padding, std::byte{}) == std::ssize(padding);
}

}  // namespace

fs::path get_copied_engine_directory(const fs::path& path) { return path / "engine"; }

CopiedFiles::CopiedFiles(const fs::path& path, bool shares_output)
    : directory_(get_copied_engine_directory(path)) {
  if (shares_output)
    shared_directory_ = get_file_path(directory_, FileKind::kOutput, 1).parent_path();
  manifest_ = read_manifest(directory_).value_or(Manifest{});
  for (const StoredSnapshot& snapshot : manifest_.snapshots) {
    if (!snapshot.is_complete) continue;
    paths_.emplace(Key{FileKind::kSnapshot, snapshot.digest.snapshot.digest},
                   get_file_path(directory_, FileKind::kSnapshot, snapshot.get_index()));
  }
  for (const auto& [name, is_complete] : manifest_.segments) {
    for (const FileKind kind : {FileKind::kIndex, FileKind::kOutput}) {
      const fs::path file_path = get_file_path(directory_, kind, name.first_index);
      if (is_complete || (kind == FileKind::kIndex && exists(file_path))) {
        paths_.emplace(Key{kind, name.index.digest}, file_path);
      }
    }
  }
  std::vector<fs::path> named_paths;
  if (!manifest_.snapshots.empty()) named_paths = find_list_files(directory_);
  // An operator may add archived files to the segments of a standby's copy.
  for (const fs::path& parent : {path, storage::get_segment_directory(path)}) {
    if (exists(parent)) named_paths.insert(named_paths.end(), fs::directory_iterator(parent), {});
  }
  for (const fs::path& named_path : named_paths) {
    for (const FileKind kind : {FileKind::kSnapshot, FileKind::kIndex, FileKind::kOutput,
                                FileKind::kList, FileKind::kPartition}) {
      const auto digest =
          named_path.extension() == get_extension(kind) ? parse_digest(named_path) : std::nullopt;
      if (digest) paths_.emplace(Key{kind, *digest}, named_path);
    }
  }
}

std::vector<EngineCertificate> CopiedFiles::list_certificates(
    const config::ClusterConfig& config) const {
  if (manifest_.cluster.name != config.cluster_id) return {};
  const std::uint64_t void_index =
      config::find_first_reassigned_index(config, manifest_.cluster.generation)
          .value_or(UINT64_MAX);
  std::vector<EngineCertificate> certificates;
  for (const StoredSnapshot& snapshot : manifest_.snapshots) {
    if (snapshot.is_certified() && get_value(snapshot.certificate_index) < void_index) {
      certificates.push_back({snapshot.digest, snapshot.certificate_index});
    }
  }
  return certificates;
}

fs::path CopiedFiles::find_path(FileKind kind, const crypto::Digest& digest) const {
  // The last one is a file that an operator has added.
  const auto [first, end] = paths_.equal_range({kind, digest});
  return first == end ? fs::path() : std::prev(end)->second;
}

std::optional<ByteVector> CopiedFiles::read_file(FileKind kind,
                                                 const crypto::Digest& digest) const {
  return read_intact_file(find_path(kind, digest), digest);
}

PartitionSettings CopiedFiles::read_partition_settings() const {
  for (const auto& [key, path] : paths_) {
    if (key.first != FileKind::kPartition) continue;
    const ByteVector bytes = read_intact_file(path, key.second).value_or(ByteVector());
    if (const auto settings = protocol::decode_value<PartitionSettings>(bytes)) return *settings;
  }
  return {};
}

std::optional<SegmentIndex> CopiedFiles::read_index(const crypto::Digest& digest) const {
  const std::optional<ByteVector> bytes = read_file(FileKind::kIndex, digest);
  return bytes ? decode_segment_index(*bytes) : std::nullopt;
}

bool CopiedFiles::has_output(const SegmentIndex& index) const {
  const fs::path path = find_path(FileKind::kOutput, index.name.index.digest);
  if (!is_shared(path)) return is_output_intact(path, index);
  return exists(path) && file_size(path) >= index.name.output_size;
}

void CopiedFiles::add_chain(ObjectDigest digest, std::uint64_t last_index,
                            CopiedState& state) const {
  while (digest != ObjectDigest{}) {
    const std::optional<SegmentIndex> index = read_index(digest.digest);
    if (index && state.segments.contains(index->name.first_index)) return;
    if (index && has_output(*index)) {
      state.segments[index->name.first_index] = *index;
    } else {
      state.last_missing_index =
          std::max(state.last_missing_index, index ? index->name.last_index : last_index);
    }
    if (!index) return;
    digest = index->previous;
    last_index = index->name.first_index - 1;
  }
}

std::optional<CopiedState> CopiedFiles::find_state(std::span<const EngineCertificate> certificates,
                                                   const protocol::EngineLedger& ledger) const {
  const ObjectDigest& imported_output = ledger.imported_output;
  std::optional<CopiedState> state;
  bool may_use_earlier = true;
  const std::uint64_t min_index = find_min_snapshot_index(ledger, protocol::LogIndex{1});
  for (std::size_t number = certificates.size(); number-- > 0;) {
    const EngineCertificate& certificate = certificates[number];
    const std::uint64_t index = get_value(certificate.digest.index);
    const bool is_needed =
        !state || (may_use_earlier && index >= min_index && state->last_missing_index > index);
    if (is_needed && read_file(FileKind::kSnapshot, certificate.digest.snapshot.digest)) {
      may_use_earlier = !state;
      state = {certificate};
    }
    // A gap in the newest chain hides the segments before it, which an earlier certificate names.
    if (!state || (state->certificate != certificate && index > state->last_missing_index))
      continue;
    add_chain(certificate.digest.output, index, *state);
  }
  if (!state) return std::nullopt;
  if (const auto list = read_file(FileKind::kList, imported_output.digest)) {
    state->imported_output = imported_output;
    for (const SegmentName& name : decode_segment_list(*list))
      add_chain(name.index, name.last_index, *state);
  } else {
    state->last_missing_index = std::max(state->last_missing_index, get_value(ledger.import_index));
  }
  return state;
}

void CopiedFiles::install_state(const CopiedState& state, EngineStore& store) const {
  const fs::path& directory = store.get_directory();
  const protocol::EngineDigest& digest = state.certificate.digest;
  store.expect_snapshot(state.certificate);
  store.complete_snapshot(get_value(digest.index),
                          read_file(FileKind::kSnapshot, digest.snapshot.digest).value());
  for (const auto& [first_index, index] : state.segments) {
    store.add_index(index);
    const fs::path source = find_path(FileKind::kOutput, index.name.index.digest);
    const fs::path target = get_file_path(directory, FileKind::kOutput, first_index);
    if (is_shared(source) && try_link_file(source, target)) {
      sync_path(target.parent_path());
    } else {
      copy_file_durably(source, target, ZeroedPages::kNone);
    }
    store.set_segment_complete(first_index, true);
  }
  copy_file_durably(find_path(FileKind::kList, state.imported_output.digest),
                    get_list_path(directory, state.imported_output.digest), ZeroedPages::kNone);
  store.save_manifest();
}

bool CopiedFiles::has_snapshot() const {
  return std::ranges::any_of(
      paths_, [](const auto& element) { return element.first.first == FileKind::kSnapshot; });
}

bool CopiedFiles::is_snapshot_listed(const crypto::Digest& digest) const {
  return std::ranges::any_of(read_manifest(directory_).value_or(Manifest{}).snapshots,
                             [&](const StoredSnapshot& snapshot) {
                               return snapshot.is_complete &&
                                      snapshot.digest.snapshot.digest == digest;
                             });
}

std::vector<fs::path> CopiedFiles::list_damaged_files() const {
  std::vector<fs::path> damaged_paths;
  for (const auto& [key, path] : paths_) {
    const auto& [kind, digest] = key;
    const bool is_replaced = kind != FileKind::kList && path != find_path(kind, digest);
    if (is_replaced) continue;
    const auto index = kind == FileKind::kOutput ? read_index(digest) : std::nullopt;
    const bool is_intact = kind == FileKind::kOutput ? !index || (is_output_intact(path, *index) &&
                                                                  is_padding_zero(path, *index))
                                                     : read_intact_file(path, digest).has_value();
    // A running standby deletes old snapshots.
    if (!is_intact && (kind != FileKind::kSnapshot || exists(path) || is_snapshot_listed(digest))) {
      damaged_paths.push_back(path);
    }
  }
  return damaged_paths;
}

}  // namespace slotlog::engine
