#include "storage/format/manifest.h"

#include <fmt/format.h>

#include <map>
#include <mutex>

#include "base/read_error_guard.h"
#include "base/whole_file.h"
#include "storage/format/aligned_buffer.h"
#include "storage/format/envelope.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kSpareSize = 32 << 10;

// Each half of the file starts with one. The envelope's body is a list of StoredSection.
struct StoredCopy {
  ByteSpan envelope;
};

struct StoredSection {
  ManifestSection id{};
  ByteSpan contents;
};

struct Manifest {
  std::map<ManifestSection, ByteVector> sections;
  // 0 if the file is missing or has an unreadable page, so that a write replaces it.
  std::size_t half_size = 0;
  // Of the copy that `sections` come from. The first copy takes precedence.
  std::size_t copy_index = 0;
};

// Nothing if that copy is damaged.
std::optional<Manifest> decode_copy(ByteSpan bytes, std::size_t copy_index) {
  Manifest manifest{.half_size = bytes.size() / 2, .copy_index = copy_index};
  ByteSpan input = bytes.subspan(copy_index * manifest.half_size);
  StoredCopy copy;
  if (!protocol::read_value(input, copy)) return std::nullopt;
  auto body = get_envelope_body(EnvelopeType::kManifest, copy.envelope);
  if (!body) return std::nullopt;
  for (StoredSection section; !body->empty();) {
    if (!protocol::read_value(*body, section)) refuse_envelope_body(EnvelopeType::kManifest);
    manifest.sections[section.id].assign(section.contents.begin(), section.contents.end());
  }
  return manifest;
}

bool has_damaged_copy(ByteSpan bytes) { return !decode_copy(bytes, 0) || !decode_copy(bytes, 1); }

// Another process can overwrite a copy during a read, so a damaged one must show twice.
std::optional<ByteVector> read_stable_file(const fs::path& path) {
  std::optional<ByteVector> bytes = read_checksummed_file(path);
  for (std::optional<ByteVector> previous_bytes;
       bytes && bytes != previous_bytes && has_damaged_copy(*bytes);) {
    previous_bytes = std::exchange(bytes, read_checksummed_file(path));
  }
  return bytes;
}

Manifest read_manifest(const fs::path& directory) {
  const fs::path path = get_manifest_path(directory);
  const ReadErrorGuard guard;
  const std::optional<ByteVector> bytes = read_stable_file(path);
  if (!bytes) return {};
  for (const std::size_t copy_index : {0, 1}) {
    std::optional<Manifest> manifest = decode_copy(*bytes, copy_index);
    if (!manifest) continue;
    if (guard.has_read_error()) manifest->half_size = 0;
    return std::move(*manifest);
  }
  guard.check_reads(path);
  throw std::runtime_error(fmt::format(
      "both copies in {} are damaged; no file was changed. Check that the right volume "
      "is mounted and that no `recover --import` was interrupted, then delete that file",
      path.string()));
}

// Whole pages, because a partial write would have to read a page that may be damaged.
ByteVector encode_copy(const Manifest& manifest) {
  ByteVector envelope(kEnvelopeHeaderSize);
  for (const auto& [id, contents] : manifest.sections) {
    protocol::append_value(envelope, StoredSection{id, contents});
  }
  write_envelope_header(EnvelopeType::kManifest, envelope);
  ByteVector bytes;
  protocol::append_value(bytes, StoredCopy{envelope});
  bytes.resize(align_up(bytes.size(), kDirectIoAlignment));
  return bytes;
}

// Removes `section` if `contents` has no value.
void update_manifest(const fs::path& directory, ManifestSection section,
                     std::optional<ByteSpan> contents) {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  const fs::path path = get_manifest_path(directory);
  if (!contents && !fs::exists(path)) return;
  Manifest manifest = read_manifest(directory);
  manifest.sections.erase(section);
  if (contents) manifest.sections[section].assign(contents->begin(), contents->end());
  ByteVector copy = encode_copy(manifest);

  const std::size_t spare_size = section == ManifestSection::kSegmentLinks ? kSpareSize : 0;
  if (copy.size() + spare_size > manifest.half_size) {
    const std::size_t half_size = 2 * copy.size() + kSpareSize;
    ByteVector bytes(2 * half_size);
    copy_bytes(copy, bytes.data());
    copy_bytes(copy, bytes.data() + half_size);
    create_directories_durably(directory);
    return replace_file_durably(path, bytes);
  }
  // The copy that was read stays valid until the other one is durable.
  const File file(path, O_WRONLY | O_NOFOLLOW);
  file.sync_data();
  for (const std::size_t copy_index : {1 - manifest.copy_index, manifest.copy_index}) {
    file.write_at(copy_index * manifest.half_size, copy);
    file.sync_data();
  }
}

}  // namespace

fs::path get_manifest_path(const fs::path& directory) { return directory / "manifest"; }

bool is_manifest_damaged(const fs::path& directory) {
  const std::optional<ByteVector> bytes = read_stable_file(get_manifest_path(directory));
  return bytes && has_damaged_copy(*bytes);
}

std::optional<ByteVector> read_manifest_section(const fs::path& directory,
                                                ManifestSection section) {
  auto node = read_manifest(directory).sections.extract(section);
  return node ? std::optional(std::move(node.mapped())) : std::nullopt;
}

void write_manifest_section(const fs::path& directory, ManifestSection section, ByteSpan contents) {
  update_manifest(directory, section, contents);
}

void remove_manifest_section(const fs::path& directory, ManifestSection section) {
  update_manifest(directory, section, std::nullopt);
}

}  // namespace slotlog::storage
