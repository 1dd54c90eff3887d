#include "storage/format/state_files.h"

#include "base/file_io.h"
#include "base/whole_file.h"
#include "storage/format/envelope.h"
#include "storage/format/manifest.h"
#include "storage/format/unknown_entries.h"

namespace slotlog::storage {
namespace {

struct EncodedShutdownRecord {
  Owner owner;
  protocol::Epoch epoch{};
  std::uint64_t committed_batch_number = 0;
  protocol::ViewRecord view_record;
  protocol::VoteRecord vote_record;
  ByteSpan uncommitted_batches;
};

ByteVector read_former_keys(const std::filesystem::path& data_directory) {
  return read_manifest_section(data_directory, ManifestSection::kFormerKeys).value_or(ByteVector{});
}

}  // namespace

std::filesystem::path get_disk_state_path(const std::filesystem::path& data_directory) {
  return data_directory / "state";
}

std::optional<DiskState> read_disk_state(const std::filesystem::path& data_directory) {
  const auto bytes = read_checksummed_file(get_disk_state_path(data_directory));
  return bytes ? decode_envelope<DiskState>(EnvelopeType::kDiskState, *bytes) : std::nullopt;
}

void write_disk_state(const std::filesystem::path& data_directory, const DiskState& state) {
  create_directories_durably(data_directory);
  if (state.is_recovering) clear_original_log(data_directory);
  replace_file_durably(get_disk_state_path(data_directory),
                       encode_envelope(EnvelopeType::kDiskState, state));
}

bool has_original_log(const std::filesystem::path& data_directory) {
  return read_manifest_section(data_directory, ManifestSection::kOriginalLog).has_value();
}

void clear_original_log(const std::filesystem::path& data_directory) {
  remove_manifest_section(data_directory, ManifestSection::kOriginalLog);
}

bool has_former_key(const std::filesystem::path& data_directory, const FormerKey& key) {
  bool is_found = false;
  protocol::visit_list<FormerKey>(read_former_keys(data_directory),
                                  [&](const FormerKey& stored) { is_found |= stored == key; });
  return is_found;
}

void add_former_key(const std::filesystem::path& data_directory, const FormerKey& key) {
  if (has_former_key(data_directory, key)) return;
  ByteVector keys = read_former_keys(data_directory);
  protocol::append_value(keys, key);
  write_manifest_section(data_directory, ManifestSection::kFormerKeys, keys);
}

std::filesystem::path get_shutdown_record_path(const std::filesystem::path& data_directory) {
  return data_directory / "shutdown";
}

std::optional<ShutdownRecord> decode_shutdown_record(ByteSpan bytes) {
  const auto encoded = decode_envelope<EncodedShutdownRecord>(EnvelopeType::kShutdownRecord, bytes);
  if (!encoded) return std::nullopt;
  ShutdownRecord record{encoded->owner, encoded->epoch, encoded->committed_batch_number,
                        encoded->view_record, encoded->vote_record};
  std::vector<protocol::Digest> digests;
  for (ByteSpan remaining = encoded->uncommitted_batches; !remaining.empty();) {
    const auto batch = protocol::read_batch_record(remaining);
    if (batch) refuse_unknown_entries({*batch}, "the shutdown record");
    if (!batch || !protocol::compute_batch_digests(batch->bytes, digests)) {
      refuse_envelope_body(EnvelopeType::kShutdownRecord);
    }
    record.uncommitted_batches.emplace_back(batch->bytes.begin(), batch->bytes.end());
  }
  return record;
}

std::optional<ShutdownRecord> read_shutdown_record(const std::filesystem::path& data_directory) {
  const auto bytes = read_checksummed_file(get_shutdown_record_path(data_directory));
  return bytes ? decode_shutdown_record(*bytes) : std::nullopt;
}

void write_shutdown_record(const std::filesystem::path& data_directory,
                           const ShutdownRecord& record) {
  ByteVector batches;
  for (const ByteVector& batch : record.uncommitted_batches) {
    batches.insert(batches.end(), batch.begin(), batch.end());
  }
  const EncodedShutdownRecord encoded{
      record.owner,       record.epoch,       record.committed_batch_number,
      record.view_record, record.vote_record, batches};
  create_directories_durably(data_directory);
  replace_file_durably(get_shutdown_record_path(data_directory),
                       encode_envelope(EnvelopeType::kShutdownRecord, encoded));
}

}  // namespace slotlog::storage
