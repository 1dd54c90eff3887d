#include "storage/buffer/buffer_mirror.h"

#include <algorithm>

#include "storage/format/checksum.h"

namespace slotlog::storage {
namespace {

// The largest write that every disk completes atomically.
constexpr std::size_t kSectorSize = 512;
static_assert(get_envelope_size(BufferRoot{}) <= kSectorSize);

constexpr std::uint64_t get_view_slot_offset(std::uint64_t view_record_count) {
  return (1 + view_record_count % 2) * kDirectIoAlignment;
}

}  // namespace

std::uint64_t compute_entry_checksum(std::uint64_t offset, Entry entry) {
  const ByteSpan bytes(entry.get_address(), entry.get_size());
  return compute_checksum(bytes.subspan(offsetof(EntryHeader, record_size)), offset);
}

BufferMirror::BufferMirror(const File& file, BufferMemory memory)
    : file_(&file), memory_(memory), page_(kDirectIoAlignment) {}

bool BufferMirror::load_buffer() {
  // The previous process may have died between a write and its sync.
  file_->sync_data();
  const auto bytes = file_->try_read_at(0, memory_.get_bytes());
  if (!bytes || bytes->size() != memory_.get_bytes().size()) return false;
  const auto root = decode_leading_envelope<BufferRoot>(EnvelopeType::kBufferRoot, *bytes);
  return root && apply_root(*root) == root->state_checksum;
}

std::optional<std::uint64_t> BufferMirror::apply_root(const BufferRoot& root) {
  root_ = root;
  if (!load_header() || !load_entries()) return std::nullopt;
  // Not `state_checksum_`, because a recovering replica cuts the buffer before its first sync.
  return StateChecksum().update_checksum(memory_, root_.resolved_offset);
}

bool BufferMirror::load_header() {
  const auto view_record = decode_leading_envelope<protocol::ViewRecord>(
      EnvelopeType::kBufferView,
      memory_.get_bytes().subspan(get_view_slot_offset(root_.view_record_count)));
  if (!view_record) return false;
  BufferHeader& header = memory_.get_header();
  header.initialize_fields(root_.owner, root_.capacity, {});
  header.magic = kBufferMagic;
  header.set_head(root_.head);
  header.set_epochs(root_.epochs);
  header.set_view_record(*view_record);
  header.set_tail(root_.tail);
  header.set_vote_record(root_.vote_record);
  return memory_.has_valid_header();
}

bool BufferMirror::load_entries() {
  const auto load_entry = [&](std::uint64_t offset, Entry entry) {
    if (entry.get_sync_number() > root_.sync_number) {
      entry.set_state(EntryState::kUncommitted, 0);
      first_reverted_offset_ = std::min(first_reverted_offset_, offset);
    }
    if (offset < root_.resolved_offset && entry.get_state() == EntryState::kUncommitted) {
      entry.set_state(EntryState::kCommitted, root_.sync_number);
    }
    return entry.get_header().checksum == compute_entry_checksum(offset, entry);
  };
  return memory_.visit_entries(root_.tail.offset, root_.head, load_entry) == root_.head;
}

void BufferMirror::sync_buffer(std::uint64_t first_changed_offset, std::uint64_t resolved_offset) {
  const BufferHeader& header = memory_.get_header();
  const std::uint64_t first_offset =
      std::max(header.tail.get_value().offset,
               std::min({first_changed_offset, first_reverted_offset_, root_.head}));
  // True of the first sync of each start.
  const bool has_view_changed = synced_view_version_ != header.view_record.get_version();
  BufferRoot root{root_.sync_number + 1,
                  header.owner,
                  header.capacity,
                  header.epochs.get_value(),
                  header.tail.get_value(),
                  header.head,
                  header.vote_record.get_value(),
                  root_.view_record_count + (has_view_changed ? 1 : 0),
                  resolved_offset};
  seal_entries();
  write_entries(first_offset);
  if (has_view_changed) write_view_record(root.view_record_count);
  file_->sync_data();

  root.state_checksum = state_checksum_.update_checksum(memory_, resolved_offset);
  root_ = root;
  synced_view_version_ = header.view_record.get_version();
  first_reverted_offset_ = UINT64_MAX;
  write_root(root);
}

void BufferMirror::seal_entries() const {
  memory_.visit_entries(root_.head, memory_.get_header().head,
                        [](std::uint64_t offset, Entry entry) {
                          entry.get_header().checksum = compute_entry_checksum(offset, entry);
                          return true;
                        });
}

void BufferMirror::write_entries(std::uint64_t first_offset) {
  // A run is a sequence of entries that are adjacent in the file; it ends where the buffer wraps.
  std::uint64_t run_begin = memory_.get_file_offset(first_offset);
  std::uint64_t run_end = run_begin;
  memory_.visit_entries(first_offset, memory_.get_header().head,
                        [&](std::uint64_t offset, Entry entry) {
                          if (memory_.get_file_offset(offset) != run_end) {
                            write_range(run_begin, run_end);
                            run_begin = run_end = memory_.get_file_offset(offset);
                          }
                          run_end += entry.get_size();
                          return true;
                        });
  if (run_end != run_begin) write_range(run_begin, run_end);
}

void BufferMirror::write_range(std::uint64_t file_begin, std::uint64_t file_end) const {
  const std::uint64_t begin = align_down(file_begin, kDirectIoAlignment);
  const std::uint64_t end = align_up(file_end, kDirectIoAlignment);
  file_->write_at(begin, memory_.get_bytes().subspan(begin, end - begin));
}

void BufferMirror::write_view_record(std::uint64_t view_record_count) {
  std::ranges::fill(page_, std::byte{0});
  write_envelope(EnvelopeType::kBufferView, memory_.get_header().view_record.get_value(), page_);
  file_->write_at(get_view_slot_offset(view_record_count), page_);
}

void BufferMirror::write_root(const BufferRoot& root) {
  std::ranges::fill(page_, std::byte{0});
  write_envelope(EnvelopeType::kBufferRoot, root, page_);
  file_->write_at(0, page_);
  file_->sync_data();
}

}  // namespace slotlog::storage
