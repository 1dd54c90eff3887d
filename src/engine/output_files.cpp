#include "engine/output_files.h"

#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <future>
#include <thread>

#include "base/whole_file.h"
#include "engine/indexed_files.h"
#include "protocol/engine_messages.h"
#include "storage/format/checksum.h"
#include "storage/format/envelope.h"

namespace slotlog::engine {
namespace {

constexpr std::string_view kDirectoryName = "output";
constexpr std::string_view kBlocksExtension = ".output";
constexpr std::string_view kIndexExtension = ".index";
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

void remove_files(const std::filesystem::path& directory, std::uint64_t first_index) {
  remove_file_durably(make_indexed_path(directory, first_index, kIndexExtension));
  std::filesystem::remove(make_indexed_path(directory, first_index, kBlocksExtension));
}

// The blocks have their index beside them after a crash at any step.
void move_files(const std::filesystem::path& source, const std::filesystem::path& target,
                std::uint64_t first_index) {
  replace_file_durably(make_indexed_path(target, first_index, kIndexExtension),
                       read_whole_file(make_indexed_path(source, first_index, kIndexExtension))
                           .value_or(ByteVector()));
  std::filesystem::rename(make_indexed_path(source, first_index, kBlocksExtension),
                          make_indexed_path(target, first_index, kBlocksExtension));
  sync_path(target);
  remove_files(source, first_index);
}

void write_index(const Context& context, const OutputSegment& segment) {
  sync_path(
      make_indexed_path(context.directory / kDirectoryName, segment.first_index, kBlocksExtension));
  ByteVector blocks;
  for (const BlockLocation& location : segment.blocks) protocol::append_value(blocks, location);
  replace_file_durably(
      make_indexed_path(context.directory / kDirectoryName, segment.first_index, kIndexExtension),
      storage::encode_envelope(storage::EnvelopeType::kOutputIndex,
                               IndexFile{context.config.cluster_id, segment.last_index, blocks}));
}

std::optional<OutputSegment> load_index(const Context& context,
                                        const std::filesystem::path& directory,
                                        std::uint64_t first_index) {
  const auto path = make_indexed_path(directory, first_index, kIndexExtension);
  const auto bytes = read_whole_file(path);
  if (!bytes) return std::nullopt;
  const auto file =
      storage::decode_envelope<IndexFile>(storage::EnvelopeType::kOutputIndex, *bytes);
  if (!file) return std::nullopt;
  storage::check_cluster_name(file->cluster_id, context.config.cluster_id, path.string());
  OutputSegment segment{first_index, file->last_index, {}};
  protocol::visit_list<BlockLocation>(
      file->blocks, [&](const BlockLocation& location) { segment.blocks.push_back(location); });
  return segment;
}

}  // namespace

std::vector<std::uint64_t> list_output_segments(const Context& context) {
  return list_file_indexes(context.directory / kDirectoryName, kIndexExtension);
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
    const ByteSpan bytes = File(path, O_RDONLY).read_at(location.offset, block->records);
    if (storage::compute_checksum(bytes) == location.checksum) return block;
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
  return std::make_shared<OutputBlock>(
      OutputBlock{location.end_sequence, location.end_sequence, {}});
}

void install_output_segment(const Context& context, const OutputSegment& segment,
                            const std::filesystem::path& blocks_path) {
  std::filesystem::rename(blocks_path, make_indexed_path(context.directory / kDirectoryName,
                                                         segment.first_index, kBlocksExtension));
  write_index(context, segment);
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
    const ByteVector bytes =
        read_whole_file(make_indexed_path(directory, first_index, kIndexExtension))
            .value_or(ByteVector());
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
    move_files(pending_directory_, directory_, first_index);
  }
  std::vector<OutputSegment> segments;
  for (const std::uint64_t first_index : list_file_indexes(directory_, kBlocksExtension)) {
    std::optional<OutputSegment> segment = load_index(*context_, directory_, first_index);
    if (!segment || segment->last_index > valid_index) {
      remove_files(directory_, first_index);
    } else if (segment->last_index > restored_index) {
      move_files(directory_, pending_directory_, first_index);
    } else {
      segments.push_back(std::move(*segment));
    }
  }
  return segments;
}

void OutputFiles::append_block(const BlockLocation& location,
                               std::shared_ptr<const OutputBlock> block) {
  backlog_bytes_ += location.size;
  post_write([this, location, block = std::move(block)] { buffer_block(location, block); });
}

void OutputFiles::finish_segment(const OutputSegment& segment) {
  post_write([this] { write_buffer(); });
  if (!segment.blocks.empty()) post_write([this, segment] { write_index(*context_, segment); });
  post_write([this, index = segment.last_index] { remove_pending_segments(index); });
  post_write([this, index = segment.last_index] { context_->synced_output_index.store(index); });
}

void OutputFiles::remove_segment(std::uint64_t first_index) {
  post_write([this, first_index] { remove_files(directory_, first_index); });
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
  }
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
    if (first_index <= replayed_index) remove_files(pending_directory_, first_index);
  }
}

}  // namespace slotlog::engine
