#include "memnode/state_store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>

#include "base/node_file.h"
#include "base/whole_file.h"

namespace slotlog::memnode {
namespace {

// The sequence and each slot have a page of their own, so a torn disk write damages only one.
constexpr std::size_t kPageSize = 4096;
constexpr std::size_t kLiveFileSize = 3 * kPageSize;
// Within its page. The first slot's page starts with the version marker.
constexpr std::size_t kSlotOffset = kPageSize / 2;
static_assert(kVersionMarkerSize <= kSlotOffset && kSlotOffset + kStateRecordSize <= kPageSize);

File open_locked_file(const std::filesystem::path& path, protocol::MemnodeId node) {
  create_directories_durably(path.parent_path());
  File file(path, O_RDWR | O_CREAT | O_NOFOLLOW);
  check_file_owner(file);
  lock_node_file(file, fmt::format("memory node {}", get_value(node)));
  return file;
}

// Empty after a media error in any page, since the other pages may show an outdated record.
ByteVector read_live_file(const File& file) {
  ByteVector bytes(kLiveFileSize);
  bytes.resize(file.try_read_at(0, bytes).value_or(ByteSpan{}).size());
  return bytes;
}

Mapping map_live_file(const File& file) {
  // An unreadable page cannot be mapped.
  if (read_live_file(file).empty()) file.set_size(0);
  if (const int error = ::posix_fallocate(file.get_descriptor(), 0, kLiveFileSize); error != 0) {
    throw std::system_error(
        error, std::generic_category(),
        fmt::format("{} needs {} bytes", file.get_path().string(), kLiveFileSize));
  }
  return {file.get_descriptor(), kLiveFileSize};
}

bool is_newer(const StateRecord& record, const std::optional<StateRecord>& other) {
  const auto get_version = [](const StateRecord& value) {
    return std::pair(value.state.node_epochs[value.owner.node], value.sequence);
  };
  return !other || get_version(record) > get_version(*other);
}

std::optional<StateRecord> decode_live_file(ByteSpan bytes, const StoreOptions& options) {
  if (bytes.size() < kLiveFileSize) return std::nullopt;
  const auto complete_sequence =
      protocol::decode_value<std::uint64_t>(bytes.first(sizeof(std::uint64_t)));
  std::optional<StateRecord> newest;
  for (const std::size_t offset : {kPageSize + kSlotOffset, 2 * kPageSize + kSlotOffset}) {
    const auto record = read_state_record(bytes.subspan(offset, kStateRecordSize), options.owner,
                                          options.live_path);
    if (record && record->sequence >= complete_sequence && is_newer(*record, newest)) {
      newest = record;
    }
  }
  return newest;
}

}  // namespace

std::optional<StateRecord> read_stored_record(const StoreOptions& options) {
  const auto shutdown_record = read_shutdown_record(options.data_directory, options.owner);
  const auto file = File::open_existing(options.live_path, O_RDONLY);
  const auto live_record = file ? decode_live_file(read_live_file(*file), options) : std::nullopt;
  return shutdown_record && is_newer(*shutdown_record, live_record) ? shutdown_record : live_record;
}

StateStore::StateStore(StoreOptions options)
    : options_(std::move(options)),
      lock_file_(open_locked_file(options_.lock_path, options_.owner.node)),
      record_(read_shutdown_record(options_.data_directory, options_.owner)),
      live_file_(open_locked_file(options_.live_path, options_.owner.node)),
      mapping_(map_live_file(live_file_)) {
  const auto shutdown_record = std::exchange(record_, read_live_record());
  storage::record_directory_owner(options_.data_directory, make_directory_owner(options_.owner));
  const bool uses_shutdown_record = shutdown_record && is_newer(*shutdown_record, record_);
  if (uses_shutdown_record || !record_) {
    // An outdated slot must not become valid again when the complete sequence falls.
    std::ranges::fill(mapping_.get_bytes().subspan(kPageSize), std::byte{});
    // A blank node's first record has sequence 1, which the old complete sequence would invalidate.
    sync_live_file();
    std::atomic_ref(get_complete_sequence()).store(0, std::memory_order_release);
    record_ = shutdown_record;
  }
  mark_format_version();
  // An unchanged record too: after a failed fdatasync, the kernel keeps its page but marks it
  // clean.
  write_live_record();
  sync_live_file();
  if (options_.is_on_disk) sync_path(options_.live_path.parent_path());
  remove_file_durably(get_shutdown_record_path(options_.data_directory));
}

StateStore::~StateStore() {
  if (std::uncaught_exceptions() == 0) return;
  try {
    shut_down();
  } catch (const std::exception& error) {
    spdlog::error("cannot replace the live file by a shutdown record: {}", error.what());
  }
}

std::optional<NodeState> StateStore::get_state() const {
  return record_ ? std::optional(record_->state) : std::nullopt;
}

void StateStore::save_state(const NodeState& state) {
  if (!record_) record_ = {.owner = options_.owner};
  ++record_->sequence;
  record_->state = state;
  write_live_record();
}

bool StateStore::restore_live_file() {
  // On a disk, a missing file may mean that its volume is not mounted.
  if (options_.is_on_disk || std::filesystem::exists(options_.live_path)) return false;
  File file = open_locked_file(options_.live_path, options_.owner.node);
  try {
    mapping_ = map_live_file(file);
  } catch (const std::system_error&) {
    remove_file_durably(options_.live_path);
    throw;
  }
  live_file_ = std::move(file);
  mark_format_version();
  write_live_record();
  return true;
}

void StateStore::shut_down() {
  if (record_) write_shutdown_record(options_.data_directory, *record_);
  remove_file_durably(options_.live_path);
}

std::span<std::byte, kStateRecordSize> StateStore::get_slot(std::uint64_t sequence) const {
  return mapping_.get_bytes()
      .subspan((1 + sequence % 2) * kPageSize + kSlotOffset)
      .first<kStateRecordSize>();
}

std::uint64_t& StateStore::get_complete_sequence() const {
  return *reinterpret_cast<std::uint64_t*>(mapping_.get_bytes().data());
}

std::optional<StateRecord> StateStore::read_live_record() const {
  return decode_live_file(mapping_.get_bytes(), options_);
}

void StateStore::mark_format_version() const {
  write_version_marker(mapping_.get_bytes().subspan(kPageSize).first<kVersionMarkerSize>());
}

void StateStore::write_live_record() {
  if (!record_) return;
  write_state_record(*record_, get_slot(record_->sequence));
  sync_live_file();
  std::atomic_ref(get_complete_sequence()).store(record_->sequence, std::memory_order_release);
  if (!options_.is_on_disk) return;
  // Overwrites the predecessor, which damage after a power loss would otherwise restore.
  write_state_record(*record_, get_slot(record_->sequence + 1));
  sync_live_file();
}

void StateStore::sync_live_file() const {
  if (options_.is_on_disk) live_file_.sync_data();
}

}  // namespace slotlog::memnode
