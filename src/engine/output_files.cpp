#include "engine/output_files.h"

#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <future>
#include <set>
#include <thread>

#include "base/whole_file.h"
#include "engine_store/indexed_files.h"
#include "protocol/engine_messages.h"
#include "storage/format/checksum.h"
#include "storage/format/envelope.h"

namespace slotlog::engine {
namespace {

constexpr std::string_view kDirectoryName = "output";
constexpr std::string_view kBlocksExtension = ".output";
constexpr std::string_view kIndexExtension = ".index";
// A second file with the same bytes. Without an index, all of a segment's blocks would be lost.
constexpr std::string_view kIndexCopyExtension = ".index-copy";
// A list of BlockDigests. It is not synced, because the OutputScrubber restores it.
constexpr std::string_view kDigestsExtension = ".digests";
// It is not synced either, because each start requests the votes again.
constexpr std::string_view kVotesExtension = ".votes";
constexpr std::size_t kMaxDamagedBlockCount = 64;
constexpr std::size_t kWriteSize = 1024 * 1024;
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kErrorReportInterval = std::chrono::seconds(1);

struct IndexFile {
  std::array<std::byte, 16> cluster_id{};
  std::uint64_t last_index = 0;
  // A list of BlockLocations.
  ByteSpan blocks;
};

bool is_resource_error(const std::error_code& code) {
  return code == std::errc::too_many_files_open ||
         code == std::errc::too_many_files_open_in_system || code == std::errc::not_enough_memory;
}

void remove_files(const Context& context, const std::filesystem::path& directory,
                  std::uint64_t first_index) {
  const std::lock_guard lock(context.output_file_mutex);
  if (directory.filename() == kDirectoryName) {
    const std::lock_guard set_lock(context.expected_segments_mutex);
    context.expected_segments.erase(first_index);
  }
  for (const std::string_view extension :
       {kVotesExtension, kDigestsExtension, kIndexCopyExtension}) {
    std::filesystem::remove(make_indexed_path(directory, first_index, extension));
  }
  remove_file_durably(make_indexed_path(directory, first_index, kIndexExtension));
  std::filesystem::remove(make_indexed_path(directory, first_index, kBlocksExtension));
}

// Empty if the file is missing or damaged.
ByteVector read_index_file(const std::filesystem::path& directory, std::uint64_t first_index,
                           std::string_view extension) {
  ByteVector bytes = read_checksummed_file(make_indexed_path(directory, first_index, extension))
                         .value_or(ByteVector());
  if (!storage::decode_envelope<IndexFile>(storage::EnvelopeType::kOutputIndex, bytes))
    bytes.clear();
  return bytes;
}

ByteVector read_index(const std::filesystem::path& directory, std::uint64_t first_index) {
  ByteVector bytes = read_index_file(directory, first_index, kIndexExtension);
  if (bytes.empty()) bytes = read_index_file(directory, first_index, kIndexCopyExtension);
  return bytes;
}

void write_index_files(const std::filesystem::path& directory, std::uint64_t first_index,
                       ByteSpan bytes) {
  for (const std::string_view extension : {kIndexCopyExtension, kIndexExtension}) {
    replace_file_durably(make_indexed_path(directory, first_index, extension), bytes);
  }
}

// The blocks have their index beside them after a crash at any step.
void move_files(const Context& context, const std::filesystem::path& source,
                const std::filesystem::path& target, std::uint64_t first_index) {
  write_index_files(target, first_index, read_index(source, first_index));
  std::filesystem::rename(make_indexed_path(source, first_index, kBlocksExtension),
                          make_indexed_path(target, first_index, kBlocksExtension));
  sync_path(target);
  remove_files(context, source, first_index);
}

std::filesystem::path get_digests_path(const Context& context, std::uint64_t first_index) {
  return make_indexed_path(context.directory / kDirectoryName, first_index, kDigestsExtension);
}

std::filesystem::path get_votes_path(const Context& context, std::uint64_t first_index) {
  return make_indexed_path(context.directory / kDirectoryName, first_index, kVotesExtension);
}

// Requires Context::output_file_mutex.
void write_digests(const Context& context, std::uint64_t first_index,
                   std::span<const BlockDigest> digests) {
  ByteVector bytes;
  for (const BlockDigest& digest : digests) protocol::append_value(bytes, digest);
  const std::filesystem::path path = get_digests_path(context, first_index);
  if (read_checksummed_file(path) != bytes)
    File(path, O_WRONLY | O_CREAT | O_TRUNC).write_at(0, bytes);
}

// Returns whether the bytes that it has read into `records` have the checksum of `location`.
bool read_records(const std::filesystem::path& path, const BlockLocation& location,
                  ByteVector& records) {
  return storage::compute_checksum(File(path, O_RDONLY).read_at(location.offset, records)) ==
         location.checksum;
}

void write_index(const Context& context, const OutputSegment& segment,
                 std::span<const BlockDigest> digests) {
  sync_path(
      make_indexed_path(context.directory / kDirectoryName, segment.first_index, kBlocksExtension));
  ByteVector blocks;
  for (const BlockLocation& location : segment.blocks) protocol::append_value(blocks, location);
  const std::lock_guard lock(context.output_file_mutex);
  write_digests(context, segment.first_index, digests);
  write_index_files(
      context.directory / kDirectoryName, segment.first_index,
      storage::encode_envelope(storage::EnvelopeType::kOutputIndex,
                               IndexFile{context.config.cluster_id, segment.last_index, blocks}));
  const std::lock_guard set_lock(context.expected_segments_mutex);
  context.expected_segments[segment.first_index] = segment.last_index;
}

std::optional<OutputSegment> load_index(const Context& context,
                                        const std::filesystem::path& directory,
                                        std::uint64_t first_index) {
  const auto path = make_indexed_path(directory, first_index, kIndexExtension);
  const ByteVector bytes = read_index(directory, first_index);
  const auto file = storage::decode_envelope<IndexFile>(storage::EnvelopeType::kOutputIndex, bytes);
  if (!file) return std::nullopt;
  storage::check_cluster_name(file->cluster_id, context.config.cluster_id, path.string());
  OutputSegment segment{first_index, file->last_index, {}};
  protocol::visit_list<BlockLocation>(
      file->blocks, [&](const BlockLocation& location) { segment.blocks.push_back(location); });
  return segment;
}

}  // namespace

std::vector<std::uint64_t> list_output_segments(const Context& context) {
  std::set<std::uint64_t> indexes;
  for (const std::string_view extension : {kIndexExtension, kIndexCopyExtension}) {
    const auto listed = list_file_indexes(context.directory / kDirectoryName, extension);
    indexes.insert(listed.begin(), listed.end());
  }
  return {indexes.begin(), indexes.end()};
}

std::vector<std::uint64_t> list_expected_segments(const Context& context) {
  std::vector<std::uint64_t> indexes;
  const std::lock_guard lock(context.expected_segments_mutex);
  indexes.reserve(context.expected_segments.size());
  for (const auto& segment : context.expected_segments) indexes.push_back(segment.first);
  return indexes;
}

bool has_output_segment(const Context& context, std::uint64_t first_index) {
  return std::filesystem::exists(
      make_indexed_path(context.directory / kDirectoryName, first_index, kIndexExtension));
}

std::optional<OutputSegment> load_output_segment(const Context& context,
                                                 std::uint64_t first_index) {
  return load_index(context, context.directory / kDirectoryName, first_index);
}

std::shared_ptr<const OutputBlock> load_block(const Context& context,
                                              const BlockLocation& location) {
  const auto path =
      make_indexed_path(context.directory / kDirectoryName, location.segment, kBlocksExtension);
  auto block = std::make_shared<OutputBlock>(
      OutputBlock{location.first_sequence, location.end_sequence, ByteVector(location.size)});
  std::string problem = "wrong checksum";
  try {
    if (read_records(path, location, block->records)) return block;
  } catch (const std::system_error& error) {
    problem = error.code().message();
    if (is_resource_error(error.code())) {
      context.report_event(fmt::format("cannot read {}: {}; retrying", path.string(), problem));
      std::this_thread::sleep_for(kRetryDelay);
      return nullptr;
    }
  }
  context.report_event(fmt::format("cannot read messages {} to {} of firm {} from {}: {}",
                                   location.first_sequence, location.end_sequence - 1,
                                   location.firm, path.string(), problem));
  if (context.damaged_blocks.get_size() < kMaxDamagedBlockCount) {
    context.damaged_blocks.push_value(location);
  }
  return std::make_shared<OutputBlock>(
      OutputBlock{location.end_sequence, location.end_sequence, {}});
}

bool is_block_intact(const Context& context, const BlockLocation& location) try {
  ByteVector records(location.size);
  return read_records(
      make_indexed_path(context.directory / kDirectoryName, location.segment, kBlocksExtension),
      location, records);
} catch (const std::system_error&) {
  return false;
}

ByteVector read_output_votes(const Context& context, std::uint64_t first_index) {
  ByteVector votes =
      read_checksummed_file(get_votes_path(context, first_index)).value_or(ByteVector());
  votes.resize(protocol::kReplicaCount * protocol::get_encoded_size(protocol::OutputVote{}));
  return votes;
}

// It takes no Context::output_file_mutex, so that it does not wait for the writer's syncs.
void write_output_vote(const Context& context, const protocol::OutputVote& vote) {
  const std::uint64_t first_index = get_value(vote.segment.first_index);
  const std::filesystem::path path = get_votes_path(context, first_index);
  ByteVector bytes;
  protocol::append_value(bytes, vote);
  File(path, O_WRONLY | O_CREAT).write_at(get_value(vote.signer) * bytes.size(), bytes);
  std::unique_lock lock(context.expected_segments_mutex);
  if (context.expected_segments.contains(first_index)) return;
  lock.unlock();
  std::filesystem::remove(path);
}

bool has_block_digests(const Context& context, std::uint64_t first_index) {
  std::error_code error;
  return std::filesystem::exists(get_digests_path(context, first_index), error);
}

std::vector<BlockDigest> load_block_digests(const Context& context, std::uint64_t first_index) {
  const ByteVector bytes =
      read_checksummed_file(get_digests_path(context, first_index)).value_or(ByteVector());
  std::vector<BlockDigest> digests;
  protocol::visit_list<BlockDigest>(bytes,
                                    [&](const BlockDigest& digest) { digests.push_back(digest); });
  return digests;
}

std::optional<crypto::Digest> find_block_digest(const Context& context,
                                                const BlockLocation& location) {
  for (const BlockDigest& stored : load_block_digests(context, location.segment)) {
    if (stored.matches_location(location)) return stored.digest;
  }
  return std::nullopt;
}

void repair_block_digests(const Context& context, const OutputSegment& segment,
                          std::span<const BlockDigest> digests) {
  const std::lock_guard lock(context.output_file_mutex);
  const std::optional<OutputSegment> stored = load_output_segment(context, segment.first_index);
  if (stored && stored->blocks == segment.blocks)
    write_digests(context, segment.first_index, digests);
}

std::optional<std::uint64_t> take_lost_segment(const Context& context, std::uint64_t first_index) {
  const auto has_index = [&] {
    return !read_index(context.directory / kDirectoryName, first_index).empty();
  };
  if (has_index()) return std::nullopt;
  const std::lock_guard lock(context.output_file_mutex);
  if (has_index()) return std::nullopt;
  const std::lock_guard set_lock(context.expected_segments_mutex);
  const auto segment = context.expected_segments.extract(first_index);
  return segment ? std::optional(segment.mapped()) : std::nullopt;
}

void repair_index_files(const Context& context, std::uint64_t first_index) {
  const std::filesystem::path directory = context.directory / kDirectoryName;
  const auto are_equal = [&] {
    return read_index_file(directory, first_index, kIndexExtension) ==
           read_index_file(directory, first_index, kIndexCopyExtension);
  };
  if (are_equal()) return;
  const std::lock_guard lock(context.output_file_mutex);
  if (are_equal()) return;
  write_index_files(directory, first_index, read_index(directory, first_index));
  context.report_event(fmt::format("repaired the index of the output from index {}", first_index));
}

bool rewrite_block(const Context& context, const BlockLocation& location, ByteSpan records) {
  const std::lock_guard lock(context.output_file_mutex);
  const std::optional<OutputSegment> segment = load_output_segment(context, location.segment);
  if (!segment || std::ranges::count(segment->blocks, location) == 0) return false;
  const File file(
      make_indexed_path(context.directory / kDirectoryName, location.segment, kBlocksExtension),
      O_RDWR | O_CREAT);
  // A write to part of a page would fail at a bad sector.
  const std::uint64_t first_offset = storage::align_down(location.offset, kDirectIoAlignment);
  ByteVector pages(storage::align_up(location.offset + location.size, kDirectIoAlignment) -
                   first_offset);
  for (const std::size_t offset : {std::size_t{0}, pages.size() - kDirectIoAlignment}) {
    static_cast<void>(file.try_read_at(first_offset + offset,
                                       std::span(pages).subspan(offset, kDirectIoAlignment)));
  }
  copy_bytes(records, pages.data() + (location.offset - first_offset));
  file.write_at(first_offset, pages);
  file.sync_data();
  return true;
}

bool splits_stored_segment(const Context& context, std::uint64_t first_index,
                           std::uint64_t last_index) {
  const std::lock_guard lock(context.expected_segments_mutex);
  return std::ranges::any_of(context.expected_segments, [&](const auto& range) {
    return (range.first < first_index && first_index <= range.second) ||
           (range.first <= last_index && last_index < range.second);
  });
}

void install_output_segment(const Context& context, const OutputSegment& segment,
                            std::span<const BlockDigest> digests,
                            const std::filesystem::path& blocks_path) {
  for (const std::uint64_t first_index : list_expected_segments(context)) {
    if (segment.first_index <= first_index && first_index <= segment.last_index) {
      remove_files(context, context.directory / kDirectoryName, first_index);
    }
  }
  std::filesystem::rename(blocks_path, make_indexed_path(context.directory / kDirectoryName,
                                                         segment.first_index, kBlocksExtension));
  write_index(context, segment, digests);
}

bool has_output_from_start(const Context& context, std::span<const std::uint64_t> message_counts) {
  std::vector<std::uint64_t> last_sequences(message_counts.size());
  for (const std::uint64_t first_index : list_output_segments(context)) {
    const OutputSegment segment =
        load_output_segment(context, first_index).value_or(OutputSegment{});
    for (const BlockLocation& block : segment.blocks) {
      if (block.firm < last_sequences.size() &&
          block.first_sequence == last_sequences[block.firm] + 1) {
        last_sequences[block.firm] = block.end_sequence - 1;
      }
    }
  }
  return std::ranges::equal(last_sequences, message_counts, std::greater_equal());
}

std::optional<std::uint64_t> find_last_legacy_output_index(const Context& context) {
  const std::filesystem::path directory = context.directory / kDirectoryName;
  if (!std::filesystem::exists(directory)) return std::nullopt;
  std::uint64_t last_index = 0;
  for (const std::uint64_t first_index : list_output_segments(context)) {
    const ByteVector bytes = read_index(directory, first_index);
    const auto file =
        storage::decode_envelope<IndexFile>(storage::EnvelopeType::kOutputIndex, bytes);
    if (file && storage::get_envelope_version(bytes) == 1) last_index = file->last_index;
  }
  return last_index;
}

OutputFiles::OutputFiles(Context& context, std::function<void()> on_progress)
    : context_(&context),
      directory_(context.directory / kDirectoryName),
      pending_directory_(directory_ / "pending"),
      on_progress_(std::move(on_progress)),
      buffer_(kWriteSize + protocol::kMaxOutputChunkBytes) {
  create_directories_durably(pending_directory_);
}

std::vector<OutputSegment> OutputFiles::recover_segments(std::uint64_t restored_index,
                                                         std::uint64_t valid_index) {
  std::promise<void> writer_idle;
  post_write([this] { write_buffer(); });
  should_retry_.store(false);
  boost::asio::post(writer_, [&] {
    has_abandoned_write_ = false;
    // Abandoned jobs have not released their blocks.
    buffered_blocks_.clear();
    backlog_bytes_.store(0);
    writer_idle.set_value();
  });
  writer_idle.get_future().wait();
  should_retry_.store(true);

  create_directories_durably(pending_directory_);
  for (const std::uint64_t first_index : list_file_indexes(pending_directory_, kBlocksExtension)) {
    move_files(*context_, pending_directory_, directory_, first_index);
  }
  for (const std::uint64_t first_index : list_output_segments(*context_)) {
    // Its index would hide the gap from the OutputFetcher.
    if (!std::filesystem::exists(make_indexed_path(directory_, first_index, kBlocksExtension))) {
      remove_files(*context_, directory_, first_index);
    }
  }
  std::vector<OutputSegment> segments;
  for (const std::uint64_t first_index : list_file_indexes(directory_, kBlocksExtension)) {
    std::optional<OutputSegment> segment = load_index(*context_, directory_, first_index);
    if (!segment || segment->last_index > valid_index) {
      remove_files(*context_, directory_, first_index);
    } else if (segment->last_index > restored_index) {
      move_files(*context_, directory_, pending_directory_, first_index);
    } else {
      segments.push_back(std::move(*segment));
    }
  }
  const std::lock_guard lock(context_->expected_segments_mutex);
  context_->expected_segments.clear();
  for (const OutputSegment& segment : segments)
    context_->expected_segments[segment.first_index] = segment.last_index;
  return segments;
}

void OutputFiles::append_block(const BlockLocation& location,
                               std::shared_ptr<const OutputBlock> block) {
  backlog_bytes_ += location.size;
  post_write([this, location, block = std::move(block)] { buffer_block(location, block); });
}

void OutputFiles::finish_segment(const OutputSegment& segment) {
  post_write([this] { write_buffer(); });
  if (!segment.blocks.empty())
    post_write([this, segment] { write_index(*context_, segment, block_digests_); });
  post_write([this, index = segment.last_index] { remove_pending_segments(index); });
  post_write([this, index = segment.last_index] { context_->synced_output_index.store(index); });
}

void OutputFiles::remove_segment(std::uint64_t first_index) {
  post_write([this, first_index] { remove_files(*context_, directory_, first_index); });
}

std::shared_ptr<BlockRead> OutputFiles::read_block(const BlockLocation& location) {
  auto result = std::make_shared<BlockRead>();
  boost::asio::post(reader_, [this, location, weak_read = std::weak_ptr(result)] {
    const std::shared_ptr<BlockRead> read = weak_read.lock();
    if (!read) return;
    read->block = load_block(*context_, location);
    read->is_done.store(true);
    on_progress_();
  });
  return result;
}

void OutputFiles::post_write(std::function<void()> job) {
  boost::asio::post(writer_, [this, job = std::move(job)] { retry_write(job); });
}

void OutputFiles::retry_write(const std::function<void()>& job) {
  while (!has_abandoned_write_) {
    try {
      return job();
    } catch (const std::system_error& error) {
      if (const MonotonicTime now = MonotonicTime::clock::now(); now >= next_report_time_) {
        next_report_time_ = now + kErrorReportInterval;
        context_->report_event(fmt::format("cannot store output: {}", error.what()));
      }
    }
    has_abandoned_write_ = !should_retry_.load();
    std::this_thread::sleep_for(kRetryDelay);
  }
}

void OutputFiles::buffer_block(const BlockLocation& location,
                               std::shared_ptr<const OutputBlock> block) {
  if (location.offset == 0) {
    buffer_segment_ = location.segment;
    buffer_offset_ = buffer_size_ = 0;
    block_digests_.clear();
  }
  block_digests_.push_back(compute_block_digest(location, block->records));
  copy_bytes(block->records, buffer_.data() + buffer_size_);
  buffer_size_ += location.size;
  buffered_blocks_.push_back(std::move(block));
  if (buffer_size_ >= kWriteSize) write_buffer();
}

// Keeps the last partial page, which the next write repeats. It does not throw.
void OutputFiles::write_buffer() {
  if (buffered_blocks_.empty()) return;
  retry_write([this] {
    const File file(make_indexed_path(directory_, buffer_segment_, kBlocksExtension),
                    O_WRONLY | O_CREAT | O_DIRECT);
    file.write_at(buffer_offset_,
                  ByteSpan(buffer_).first(storage::align_up(buffer_size_, kDirectIoAlignment)));
  });
  const std::size_t full_page_bytes = storage::align_down(buffer_size_, kDirectIoAlignment);
  buffer_offset_ += full_page_bytes;
  buffer_size_ -= full_page_bytes;
  std::memmove(buffer_.data(), buffer_.data() + full_page_bytes, buffer_size_);
  for (const auto& block : buffered_blocks_) backlog_bytes_ -= block->records.size();
  buffered_blocks_.clear();
  on_progress_();
}

void OutputFiles::remove_pending_segments(std::uint64_t replayed_index) const {
  if (!std::filesystem::exists(pending_directory_)) return;
  for (const std::uint64_t first_index : list_file_indexes(pending_directory_, kBlocksExtension)) {
    if (first_index <= replayed_index) remove_files(*context_, pending_directory_, first_index);
  }
}

}  // namespace slotlog::engine
