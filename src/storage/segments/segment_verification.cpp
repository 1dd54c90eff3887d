#include "storage/segments/segment_verification.h"

#include <fmt/format.h>

#include "storage/segments/segment_scanner.h"

namespace slotlog::storage {
namespace {

using protocol::LogTip;

// Returns the offset in the segment of the first record that does not continue the chain.
std::optional<std::uint64_t> find_chain_break(const Block& block,
                                              std::vector<protocol::Digest>& digests) {
  LogTip tip = block.header.parent;
  std::uint64_t offset = block.records_offset;
  for (ByteSpan records = block.records; !records.empty();) {
    const auto record = protocol::read_batch_record(records);
    if (!record || !verify_batch_record(*record, tip, digests)) return offset;
    tip = protocol::get_tip(record->header);
    offset += record->bytes.size();
  }
  return tip == block.header.tip ? std::nullopt : std::optional(block.header.offset);
}

void describe_invalid_block(const std::filesystem::path& path, SegmentScanner& scanner,
                            SegmentVerification& result) {
  const std::uint64_t offset = scanner.get_offset();
  const std::uint64_t remaining_size = scanner.get_reader().get_file_size() - offset;
  const auto header = scanner.get_reader().read_header(offset);
  result.is_cut = remaining_size < (header ? header->block_size : kBlockAlignment);
  std::string reason = "invalid block header";
  if (result.is_cut) {
    reason = "the file ends within a block";
  } else if (header) {
    reason = fmt::format("the {}-byte block fails its checksum or does not continue the log",
                         header->block_size);
  }
  result.damage = {path, offset, reason};
}

}  // namespace

SegmentVerification verify_segment(const std::filesystem::path& path, SegmentId id) {
  SegmentVerification result;
  SegmentScanner scanner;
  scanner.open_segment(path, id);
  std::vector<protocol::Digest> digests;
  const std::uint64_t size = scanner.get_reader().get_file_size();
  do {
    const auto block = scanner.read_next_block();
    if (!block) {
      describe_invalid_block(path, scanner, result);
      break;
    }
    if (const auto offset = find_chain_break(*block, digests)) {
      result.damage = {path, *offset, "the batch does not match its chain digest"};
      break;
    }
    if (!result.parent) result.parent = block->header.parent;
    result.cluster = block->header.cluster.name;
    result.tip = block->header.tip;
    result.records_size += block->records.size();
    result.valid_size = block->get_end_offset();
  } while (result.valid_size < size);
  return result;
}

}  // namespace slotlog::storage
