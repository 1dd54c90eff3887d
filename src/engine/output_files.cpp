#include "engine/output_files.h"

#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <thread>

#include "engine_store/replica_reserve.h"

namespace slotlog::engine {
namespace {

constexpr std::size_t kMaxDamageReportCount = 64;
// Each post wakes the writer, which costs the caller a system call and can displace a polling
// thread.
constexpr std::size_t kMinPostedBytes = 256 * kKibibyte;
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kErrorReportInterval = std::chrono::seconds(1);

}  // namespace

OutputFiles::OutputFiles(Context& context, const StoredOutput& stored,
                         std::function<void()> on_progress)
    : context_(&context), stored_(&stored), on_progress_(std::move(on_progress)) {}

void OutputFiles::restart_chain(std::uint64_t index, std::uint64_t restore_number,
                                const ObjectDigest& output) {
  post_blocks();
  const auto segment = std::make_shared<OpenSegment>(index + 1, restore_number);
  {
    const std::lock_guard lock(mutex_);
    open_segments_ = {segment};
  }
  boost::asio::post(writer_, [this, segment, output] {
    if (segment_writer_) {
      has_abandoned_write_ = true;
      write_buffer();
      std::error_code error;
      std::filesystem::remove(segment_writer_->get_path(), error);
    }
    has_abandoned_write_ = false;
    context_->open_segment_bytes.store(0);
    chain_digest_ = output;
    segment_ = segment;
    segment_writer_.emplace(context_->directory, segment->first_index);
  });
}

void OutputFiles::append_block(OutputId output_id, std::shared_ptr<const OutputBlock> block) {
  backlog_bytes_ += block->records.size();
  unposted_bytes_ += block->records.size();
  unposted_blocks_.emplace_back(output_id, std::move(block));
  if (unposted_bytes_ >= kMinPostedBytes) post_blocks();
}

void OutputFiles::post_blocks() {
  unposted_bytes_ = 0;
  boost::asio::post(writer_, [this, blocks = std::exchange(unposted_blocks_, {})] {
    for (const auto& [output_id, block] : blocks) {
      buffered_blocks_.push_back(segment_writer_->append_block(output_id, *block));
      if (segment_writer_->is_buffer_full()) write_buffer();
    }
  });
}

void OutputFiles::finish_segment(std::uint64_t index, bool ends_chain) {
  post_blocks();
  std::shared_ptr<OpenSegment> next;
  {
    const std::lock_guard lock(mutex_);
    next = std::make_shared<OpenSegment>(index + 1, open_segments_.back().lock()->restore_number);
    std::erase_if(open_segments_, std::mem_fn(&std::weak_ptr<OpenSegment>::expired));
    open_segments_.push_back(next);
  }
  boost::asio::post(writer_, [this, index, ends_chain, next] {
    WrittenSegment written = segment_writer_->append_tables(index, false, chain_digest_);
    write_buffer();
    if (!written.index.tables.empty()) chain_digest_ = written.index.name.index;
    if (ends_chain) chain_digest_ = {};
    if (!has_abandoned_write_) {
      context_->finished_segments.push_value(
          {segment_->restore_number, std::move(written), chain_digest_, segment_});
    }
    context_->open_segment_bytes.store(0);
    segment_ = next;
    segment_writer_.emplace(context_->directory, next->first_index);
  });
}

void OutputFiles::write_buffer() {
  while (!has_abandoned_write_) {
    try {
      if (!buffered_blocks_.empty()) {
        check_replica_reserve(context_->directory, context_->config.settings.disk_reserve_bytes);
      }
      segment_writer_->write_buffer();
      if (buffered_blocks_.empty()) return;
      const auto file = std::make_shared<File>(segment_writer_->get_path(), O_RDONLY);
      const std::lock_guard lock(segment_->mutex);
      segment_->file = file;
      for (const Extent& block : buffered_blocks_)
        segment_->output_blocks[block.output_id].push_back(block);
      break;
    } catch (const std::system_error& error) {
      const std::string text = fmt::format("cannot store output: {}", error.what());
      context_->set_disk_error(text);
      if (const MonotonicTime now = MonotonicTime::clock::now(); now >= next_report_time_) {
        next_report_time_ = now + kErrorReportInterval;
        context_->report_event(text);
      }
    }
    has_abandoned_write_ =
        is_stopping_.load() || segment_->restore_number != context_->restore_number.load();
    std::this_thread::sleep_for(kRetryDelay);
  }
  for (const Extent& block : buffered_blocks_) {
    backlog_bytes_ -= block.object.size;
    context_->open_segment_bytes += block.object.size;
  }
  buffered_blocks_.clear();
  on_progress_();
}

std::shared_ptr<BlockRead> OutputFiles::read_block(OutputId output_id, std::uint64_t sequence,
                                                   std::uint64_t end_sequence,
                                                   std::shared_ptr<TableCache> cache) {
  auto result = std::make_shared<BlockRead>();
  boost::asio::post(reader_, [this, output_id, sequence, end_sequence, cache = std::move(cache),
                              weak_read = std::weak_ptr(result)] {
    const std::shared_ptr<BlockRead> read = weak_read.lock();
    if (!read) return;
    try {
      read->block = load_block(output_id, sequence, end_sequence, *cache);
    } catch (const std::system_error& error) {
      context_->report_event(fmt::format("cannot read output: {}; retrying", error.what()));
    }
    read->is_done.store(true);
    on_progress_();
  });
  return result;
}

std::shared_ptr<const OutputBlock> OutputFiles::load_block(OutputId output_id,
                                                           std::uint64_t sequence,
                                                           std::uint64_t end_sequence,
                                                           TableCache& cache) {
  const auto awaits_segment = [this] {
    return stored_->awaits_index() ||
           (context_->has_output_gap.load() && context_->may_recompute_output.load());
  };
  const bool awaited_segment = awaits_segment();
  const bool may_recompute = context_->may_recompute_output.load();
  std::optional<StoredOutput::BlockRead> read = find_block(output_id, sequence, cache);
  // A reader gives up on the messages that two engines skip, so they skip none that may arrive.
  if ((!read || read->block.first_sequence > sequence) && (awaited_segment || awaits_segment())) {
    return nullptr;
  }
  if (read && read->block.first_sequence < end_sequence) {
    if (!read->block.records.empty()) return std::make_shared<OutputBlock>(std::move(read->block));
    if (read->state == StoredOutput::State::kComplete &&
        context_->damaged_segments.get_size() < kMaxDamageReportCount) {
      context_->damaged_segments.push_value(read->segment);
    }
    if (read->state != StoredOutput::State::kLost || may_recompute) return nullptr;
    end_sequence = read->block.end_sequence;
  }
  return std::make_shared<OutputBlock>(OutputBlock{end_sequence, end_sequence, {}});
}

std::optional<StoredOutput::BlockRead> OutputFiles::find_block(OutputId output_id,
                                                               std::uint64_t sequence,
                                                               TableCache& cache) {
  std::vector<std::shared_ptr<OpenSegment>> segments;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& weak_segment : open_segments_) {
      if (auto segment = weak_segment.lock()) segments.push_back(std::move(segment));
    }
  }
  if (segments.empty()) return std::nullopt;
  // The stored segments from there on are those that a replay has yet to reach.
  const std::uint64_t end_index = segments.front()->first_index;
  if (auto read = stored_->read_block(output_id, sequence, end_index, cache)) return read;
  for (const std::shared_ptr<OpenSegment>& segment : segments) {
    std::unique_lock lock(segment->mutex);
    const std::vector<Extent>& blocks = segment->output_blocks[output_id];
    const auto found = std::ranges::upper_bound(blocks, sequence, {}, &Extent::end_sequence);
    if (found == blocks.end()) continue;
    const Extent block = *found;
    const std::shared_ptr<const File> file = segment->file;
    lock.unlock();
    return StoredOutput::BlockRead{
        {block.first_sequence, block.end_sequence,
         read_object(*file, block.offset, block.object).value_or(ByteVector())},
        segment->first_index};
  }
  return std::nullopt;
}

}  // namespace slotlog::engine
