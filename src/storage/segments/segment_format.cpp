#include "storage/segments/segment_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "storage/format/checksum.h"

namespace slotlog::storage {
namespace {

constexpr std::size_t kNameDigitCount = 20;
constexpr std::uint32_t kFirstSaltedVersion = 2;

std::uint64_t parse_name_field(std::string_view name, std::size_t offset) {
  const std::string_view digits = name.substr(std::min(offset, name.size()), kNameDigitCount);
  std::uint64_t value = 0;
  std::from_chars(digits.begin(), digits.end(), value);
  return value;
}

}  // namespace

std::optional<BlockHeader> decode_block_header(ByteSpan input, std::uint64_t offset) {
  const auto header = decode_leading_envelope<BlockHeader>(EnvelopeType::kBlockHeader, input);
  if (!header || header->offset != offset || header->block_size % kBlockAlignment != 0 ||
      header->block_size < kBlockHeaderSize + header->records_size ||
      header->block_size > get_frame_end(offset) - offset) {
    return std::nullopt;
  }
  return header;
}

std::optional<Block> decode_block(ByteSpan input, std::uint64_t offset) {
  const auto header = decode_block_header(input, offset);
  if (!header || header->block_size > input.size()) return std::nullopt;
  ByteSpan body = input.first(header->block_size).subspan(kBlockHeaderSize);
  if (compute_checksum(body) != header->body_checksum) return std::nullopt;
  SegmentSalt salt = kNoSalt;
  if (get_envelope_version(input) >= kFirstSaltedVersion && !protocol::read_value(body, salt)) {
    return std::nullopt;
  }
  if (header->records_size > body.size()) return std::nullopt;
  return Block{*header, salt, body.first(header->records_size),
               offset + header->block_size - body.size()};
}

bool has_block_salt(ByteSpan input, SegmentSalt salt) {
  return salt != kNoSalt && input.size() >= kBlockRecordsOffset &&
         protocol::decode_value<SegmentSalt>(input.subspan(kBlockHeaderSize, sizeof(salt))) == salt;
}

void finish_block(BlockHeader header, SegmentSalt salt, MutableByteSpan block) {
  const MutableByteSpan body = block.subspan(kBlockHeaderSize);
  protocol::write_value(body.data(), salt);
  std::ranges::fill(block.subspan(kBlockRecordsOffset + header.records_size), std::byte{0});
  header.block_size = static_cast<std::uint32_t>(block.size());
  header.body_checksum = compute_checksum(body);
  write_envelope(EnvelopeType::kBlockHeader, header, block);
}

std::optional<protocol::BatchHeader> find_batch_header(const Block& block, LogTarget target) {
  for (ByteSpan records = block.records;
       const auto record = protocol::read_batch_record(records);) {
    if (target.is_within(get_tip(record->header))) return record->header;
  }
  return std::nullopt;
}

SegmentId parse_segment_id(std::string_view name) {
  return {parse_name_field(name, 0),
          protocol::LogIndex{parse_name_field(name, kNameDigitCount + 1)}};
}

std::string format_segment_name(SegmentId id) {
  return fmt::format("{:0{}}-{:0{}}.segment", id.first_batch_number, kNameDigitCount,
                     get_value(id.first_index), kNameDigitCount);
}

std::filesystem::path get_segment_directory(const std::filesystem::path& data_directory) {
  return data_directory / "segments";
}

std::filesystem::path get_segment_path(const std::filesystem::path& data_directory, SegmentId id) {
  return get_segment_directory(data_directory) / format_segment_name(id);
}

std::vector<SegmentId> list_segments(const std::filesystem::path& data_directory) {
  std::vector<SegmentId> segments;
  const std::filesystem::path directory = get_segment_directory(data_directory);
  if (!std::filesystem::exists(directory)) return segments;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    const SegmentId id = parse_segment_id(name);
    if (id.first_batch_number > 0 && name == format_segment_name(id)) segments.push_back(id);
  }
  std::sort(segments.begin(), segments.end());
  return segments;
}

}  // namespace slotlog::storage
