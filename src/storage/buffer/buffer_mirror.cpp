#include "storage/buffer/buffer_mirror.h"

#include <algorithm>

#include "storage/format/checksum.h"

namespace slotlog::storage {
namespace {

// A redo record is a BufferRoot and a list of these.
struct RedoWrite {
  std::uint64_t file_offset = 0;
  ByteSpan bytes;
};

static_assert(get_envelope_size(BufferRoot{}) <= kSectorSize);

constexpr std::uint64_t get_view_slot_offset(std::uint64_t view_record_count) {
  return (1 + view_record_count % 2) * kDirectIoAlignment;
}

}  // namespace

std::uint64_t compute_entry_checksum(std::uint64_t offset, Entry entry) {
  const ByteSpan bytes(entry.get_address(), entry.get_size());
  return compute_checksum(bytes.subspan(offsetof(EntryHeader, record_size)), offset);
}

std::optional<BufferRoot> read_buffer_root(const File& file) {
  AlignedBuffer page(kDirectIoAlignment);
  return decode_leading_envelope<BufferRoot>(EnvelopeType::kBufferRoot,
                                             file.read_pages_at(0, page));
}

BufferMirror::BufferMirror(const File& file, BufferMemory memory, std::uint64_t redo_log_size)
    : file_(&file),
      memory_(memory),
      page_(kDirectIoAlignment),
      redo_log_(file, memory.get_bytes().size(), redo_log_size) {}

void BufferMirror::initialize_file() {
  file_->write_at(0, memory_.get_bytes());
  redo_log_.write_empty_sectors();
  file_->sync_data();
}

bool BufferMirror::load_buffer() {
  // The previous process may have died between a write and its sync.
  file_->sync_data();
  const auto bytes = file_->try_read_at(0, memory_.get_bytes());
  if (!bytes || bytes->size() != memory_.get_bytes().size()) return false;
  auto root = decode_leading_envelope<BufferRoot>(EnvelopeType::kBufferRoot, *bytes);
  const auto records = root ? redo_log_.read_records(root->sync_number + 1) : std::nullopt;
  if (!records) return false;
  // An interrupted write in place may have overwritten entries that only the older roots need.
  for (const ByteVector& record : *records) {
    if (!replay_record(record, *root)) return false;
    first_stale_offset_ = 0;
  }
  return apply_root(*root) == root->state_checksum;
}

bool BufferMirror::replay_record(ByteSpan record, BufferRoot& root) const {
  if (!protocol::read_value(record, root)) return false;
  const MutableByteSpan bytes = memory_.get_bytes();
  for (RedoWrite write; !record.empty();) {
    if (!protocol::read_value(record, write) || write.file_offset < kBufferHeaderSize ||
        write.file_offset > bytes.size() || write.bytes.size() > bytes.size() - write.file_offset) {
      return false;
    }
    copy_bytes(write.bytes, bytes.data() + write.file_offset);
  }
  return true;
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
      first_stale_offset_ = std::min(first_stale_offset_, offset);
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
  const std::uint64_t first_offset = std::min(first_changed_offset, root_.head);
  first_stale_offset_ = std::min(first_stale_offset_, first_offset);
  // True of the first sync of each start.
  const bool has_view_changed = synced_view_version_ != header.view_record.get_version();
  const BufferRoot root{root_.sync_number + 1,
                        header.owner,
                        header.capacity,
                        header.epochs.get_value(),
                        header.tail.get_value(),
                        header.head,
                        header.vote_record.get_value(),
                        root_.view_record_count + (has_view_changed ? 1 : 0),
                        resolved_offset,
                        state_checksum_.update_checksum(memory_, resolved_offset),
                        redo_log_.get_size()};
  seal_entries();
  if (has_view_changed || !append_to_redo_log(root, first_offset)) {
    write_in_place(root, has_view_changed);
  }
  root_ = root;
  synced_view_version_ = header.view_record.get_version();
}

bool BufferMirror::append_to_redo_log(const BufferRoot& root, std::uint64_t first_offset) {
  // Before the copy, which may be large.
  if (!redo_log_.can_append(root.head - std::max(first_offset, root.tail.offset))) return false;
  redo_record_.clear();
  protocol::append_value(redo_record_, root);
  visit_runs(first_offset, [&](std::uint64_t begin, std::uint64_t end) {
    protocol::append_value(redo_record_,
                           RedoWrite{begin, memory_.get_bytes().subspan(begin, end - begin)});
  });
  if (!redo_log_.can_append(redo_record_.size())) return false;
  redo_log_.append_record(root.sync_number, redo_record_);
  return true;
}

// The segments hold most of what the redo log does, so few entries are written twice.
void BufferMirror::write_in_place(const BufferRoot& root, bool has_view_changed) {
  visit_runs(first_stale_offset_,
             [this](std::uint64_t begin, std::uint64_t end) { write_range(begin, end); });
  if (has_view_changed) write_view_record(root.view_record_count);
  file_->sync_data();
  write_root(root);
  first_stale_offset_ = UINT64_MAX;
  redo_log_.restart_log();
}

void BufferMirror::seal_entries() const {
  memory_.visit_entries(root_.head, memory_.get_header().head,
                        [](std::uint64_t offset, Entry entry) {
                          entry.get_header().checksum = compute_entry_checksum(offset, entry);
                          return true;
                        });
}

template <class Visitor>
void BufferMirror::visit_runs(std::uint64_t first_offset, const Visitor& visitor) const {
  first_offset = std::max(first_offset, memory_.get_header().tail.get_value().offset);
  // A run ends where the buffer wraps.
  std::uint64_t run_begin = memory_.get_file_offset(first_offset);
  std::uint64_t run_end = run_begin;
  memory_.visit_entries(first_offset, memory_.get_header().head,
                        [&](std::uint64_t offset, Entry entry) {
                          if (memory_.get_file_offset(offset) != run_end) {
                            visitor(run_begin, run_end);
                            run_begin = run_end = memory_.get_file_offset(offset);
                          }
                          run_end += entry.get_size();
                          return true;
                        });
  if (run_end != run_begin) visitor(run_begin, run_end);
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
