#include "storage/archive/archive_manifest.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/whole_file.h"
#include "storage/format/checksum.h"
#include "storage/format/envelope.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using namespace protocol;

constexpr std::string_view kExtension = ".manifest";

struct StoredVoidIndex {
  std::uint64_t generation = 0;
  LogIndex index{};
};

struct StoredListedFile {
  ByteSpan name;
  std::uint64_t size = 0;
  ArchivedRange range;
};

struct StoredManifestPart {
  Owner writer;
  ArchivedRange range;
  bool ends_day = false;
  // Lists of StoredVoidIndex and of StoredListedFile.
  ByteSpan first_void_indexes;
  ByteSpan files;
};

std::optional<ManifestPart> decode_manifest_part(ByteSpan bytes) {
  const auto stored = decode_envelope<StoredManifestPart>(EnvelopeType::kArchiveManifest, bytes);
  if (!stored) return std::nullopt;
  ManifestPart part{.writer = stored->writer, .range = stored->range, .ends_day = stored->ends_day};
  const auto add_index = [&](const StoredVoidIndex& element) {
    part.first_void_indexes[element.generation] = element.index;
  };
  const auto add_file = [&](const StoredListedFile& file) {
    part.files.push_back(
        {std::string(reinterpret_cast<const char*>(file.name.data()), file.name.size()), file.size,
         file.range});
  };
  if (!visit_list<StoredVoidIndex>(stored->first_void_indexes, add_index) ||
      !visit_list<StoredListedFile>(stored->files, add_file)) {
    refuse_envelope_body(EnvelopeType::kArchiveManifest);
  }
  return part;
}

}  // namespace

ManifestPart make_manifest_part(const Options& options) {
  return {.writer = options.owner, .first_void_indexes = options.first_disputed_indexes};
}

ByteVector encode_manifest_part(const ManifestPart& part) {
  ByteVector indexes;
  for (const auto& [generation, index] : part.first_void_indexes) {
    append_value(indexes, StoredVoidIndex{generation, index});
  }
  ByteVector files;
  for (const ListedFile& file : part.files) {
    append_value(files,
                 StoredListedFile{std::as_bytes(std::span(file.name)), file.size, file.range});
  }
  return encode_envelope(
      EnvelopeType::kArchiveManifest,
      StoredManifestPart{part.writer, part.range, part.ends_day, indexes, files});
}

std::string make_manifest_part_name(const ManifestPart& part) {
  return fmt::format("part-{}-{:020}-{:016x}{}", part.writer.cluster.generation,
                     get_value(part.range.last), compute_checksum(encode_manifest_part(part)),
                     kExtension);
}

ArchiveManifest read_archive_manifest(const std::vector<fs::path>& directories) {
  ArchiveManifest manifest;
  for (const fs::path& directory : directories) {
    for (const fs::path& path : fs::directory_iterator(directory)) {
      if (path.extension() != kExtension) continue;
      if (auto part = decode_manifest_part(read_checksummed_file(path).value_or(ByteVector{}))) {
        manifest.parts.push_back(std::move(*part));
      } else {
        manifest.damaged_paths.push_back(path);
      }
    }
  }
  std::ranges::sort(manifest.parts, {}, [](const ManifestPart& part) {
    return std::tuple(part.writer.cluster.generation, part.range.last, part.ends_day);
  });
  return manifest;
}

}  // namespace slotlog::storage
