#include "migrate/old_buffer.h"

#include <algorithm>

#include "base/node_file.h"
#include "storage/buffer/buffer_mirror.h"
#include "storage/format/ownership.h"
#include "storage/format/replica_lock.h"

namespace slotlog::migrate {
namespace {

using namespace storage;

struct OldEpochs {
  protocol::Epoch current{};
  protocol::Epoch confirmed{};
  std::uint8_t is_recovering = 0;
};

// In shared memory. Format 1 has zeros in `regions`, and 0.3.0 in `checksums`.
struct OldHeader {
  std::uint32_t magic = 0;
  std::uint32_t format_version = 0;
  Owner owner;
  std::uint64_t capacity = 0;
  DoubleBuffered<OldEpochs> epochs;
  DoubleBuffered<protocol::ViewRecord> view_record;
  DoubleBuffered<BufferTail> tail;
  alignas(kCacheLineSize) std::uint64_t head = 0;
  DoubleBuffered<protocol::VoteRecord> vote_record;
  alignas(kCacheLineSize) RegionLayout regions;
  struct alignas(kCacheLineSize) {
    SlotChecksums vote_record{};
    std::array<std::uint64_t, 2> heads{};
    // The checksums apply only in this epoch.
    protocol::Epoch epoch{};
    SlotChecksums tail{};
    SlotChecksums epochs{};
    SlotChecksums view_record{};
  } checksums;
};

// The kernel tests for a fatal signal only between the pages of a write.
static_assert(sizeof(OldHeader) <= kDirectIoAlignment &&
              sizeof(BufferHeader) <= kDirectIoAlignment);

// On a disk, at offset 0.
struct OldRoot {
  std::uint64_t sync_number = 0;
  Owner owner;
  std::uint64_t capacity = 0;
  OldEpochs epochs;
  BufferTail tail;
  std::uint64_t head = 0;
  protocol::VoteRecord vote_record;
  std::uint64_t view_record_count = 0;
};

// Directly after the root. Release 0.3.0 has zeros there.
struct OldStateChecksums {
  std::uint64_t confirmed = 0;
  std::uint64_t tentative = 0;
};

// From format 2 on. Release 0.3.0 wrote the newer, tentative root concurrently with its entries, so
// that root applies if they are whole.
struct OldRootExtension {
  std::uint64_t confirmed_resolved_offset = 0;
  OldRoot tentative;
  std::uint64_t tentative_resolved_offset = 0;
  // Of the entries between the two roots' heads.
  std::uint64_t entries_checksum = 0;
};

constexpr std::size_t kExtensionOffset = 256;
constexpr auto kExtensionType = static_cast<EnvelopeType>(0x5852'4C53);       // SLRX
constexpr auto kStateChecksumsType = static_cast<EnvelopeType>(0x5342'4C53);  // SLBS

int get_open_flags(const Options& options) {
  return O_RDWR | O_NOFOLLOW | (options.is_buffer_on_disk ? O_DIRECT : 0);
}

// An unreadable page reads as zeros.
AlignedBuffer read_first_page(const File& file) {
  AlignedBuffer page(kDirectIoAlignment);
  static_cast<void>(file.read_pages_at(0, page));
  return page;
}

const OldHeader& get_old_header(const AlignedBuffer& page) {
  return *reinterpret_cast<const OldHeader*>(page.data());
}

// Nothing unless `page` starts an old buffer.
std::optional<Owner> find_old_owner(const AlignedBuffer& page, bool is_on_disk) {
  if (is_on_disk) {
    const auto root = decode_leading_envelope<OldRoot>(EnvelopeType::kBufferRoot, page);
    const bool is_old = root && get_envelope_version(page) < kFileLayoutVersion;
    return is_old ? std::optional(root->owner) : std::nullopt;
  }
  const OldHeader& header = get_old_header(page);
  const bool is_old = header.magic == kBufferMagic &&
                      header.format_version >= kOldestFormatVersion &&
                      header.format_version < kFileLayoutVersion;
  return is_old ? std::optional(header.owner) : std::nullopt;
}

bool has_valid_checksums(const OldHeader& header) {
  const auto& checksums = header.checksums;
  return checksums.epoch != header.epochs.get_value().current ||
         (header.epochs.matches_checksum(checksums.epochs) &&
          header.tail.matches_checksum(checksums.tail) &&
          header.view_record.matches_checksum(checksums.view_record) &&
          header.vote_record.matches_checksum(checksums.vote_record) &&
          std::ranges::count(checksums.heads, header.head) > 0);
}

void convert_header(const File& file) {
  const AlignedBuffer old_page = read_first_page(file);
  const OldHeader& old = get_old_header(old_page);
  AlignedBuffer page(kDirectIoAlignment);
  auto& header = *reinterpret_cast<BufferHeader*>(page.data());
  header.initialize_fields(old.owner, old.capacity, old.regions);
  header.magic = kBufferMagic;
  const OldEpochs& epochs = old.epochs.get_value();
  header.set_epochs(
      {epochs.current, has_valid_checksums(old) ? epochs.is_recovering : std::uint8_t{1}});
  header.set_view_record(old.view_record.get_value());
  header.set_vote_record(old.vote_record.get_value());
  header.set_tail(old.tail.get_value());
  header.set_head(old.head);
  file.write_at(0, page);
}

// The checksum distinguishes the entries of the tentative sync from valid ones that an interrupted
// sync of an earlier start left at the same offsets.
bool has_tentative_entries(BufferMemory memory, const OldRoot& confirmed,
                           const OldRootExtension& extension) {
  const OldRoot& tentative = extension.tentative;
  std::uint64_t checksum = 0;
  const auto check_entry = [&](std::uint64_t offset, Entry entry) {
    const EntryHeader& header = entry.get_header();
    const std::array<std::uint64_t, 2> words{
        entry.get_sync_number() > tentative.sync_number ? 0 : header.state_word, header.checksum};
    checksum = compute_checksum(std::as_bytes(std::span(words)), checksum);
    return header.checksum == compute_entry_checksum(offset, entry);
  };
  return memory.visit_entries(confirmed.head, tentative.head, check_entry) == tentative.head &&
         checksum == extension.entries_checksum;
}

struct SelectedRoot {
  OldRoot root;
  std::uint64_t resolved_offset = 0;
  std::optional<std::uint64_t> state_checksum;
};

// Nothing if the first sector is damaged.
std::optional<SelectedRoot> select_root(BufferMemory memory) {
  const ByteSpan bytes = memory.get_bytes();
  const auto confirmed = decode_leading_envelope<OldRoot>(EnvelopeType::kBufferRoot, bytes);
  if (!confirmed) return std::nullopt;
  if (get_envelope_version(bytes) == 1) return SelectedRoot{*confirmed};
  const auto extension =
      decode_leading_envelope<OldRootExtension>(kExtensionType, bytes.subspan(kExtensionOffset));
  const ByteSpan checksum_bytes =
      bytes.subspan(get_envelope_size(OldRoot{}), get_envelope_size(OldStateChecksums{}));
  const auto checksums = decode_envelope<OldStateChecksums>(kStateChecksumsType, checksum_bytes);
  const auto is_zero = [](std::byte value) { return value == std::byte{0}; };
  if (!extension || (!checksums && !std::ranges::all_of(checksum_bytes, is_zero)))
    return std::nullopt;
  const bool is_tentative = has_tentative_entries(memory, *confirmed, *extension);
  SelectedRoot selected =
      is_tentative ? SelectedRoot{extension->tentative, extension->tentative_resolved_offset}
                   : SelectedRoot{*confirmed, extension->confirmed_resolved_offset};
  if (checksums)
    selected.state_checksum = is_tentative ? checksums->tentative : checksums->confirmed;
  return selected;
}

// A start takes a root that remains old for damage.
void convert_root(const File& file) {
  const std::uint64_t size = file.get_size();
  if (size < get_buffer_file_size(kMinBufferBytes) || size % kDirectIoAlignment != 0) return;
  AlignedBuffer bytes(size);
  const BufferMemory memory(bytes);
  // The previous process may have died between a write and its sync.
  file.sync_data();
  if (!file.try_read_at(0, bytes)) return;
  const std::optional<SelectedRoot> selected = select_root(memory);
  if (!selected) return;
  const OldRoot& old = selected->root;
  BufferRoot root{.sync_number = old.sync_number,
                  .owner = old.owner,
                  .capacity = old.capacity,
                  .epochs = {old.epochs.current, old.epochs.is_recovering},
                  .tail = old.tail,
                  .head = old.head,
                  .vote_record = old.vote_record,
                  .view_record_count = old.view_record_count,
                  .resolved_offset = selected->resolved_offset};
  BufferMirror mirror(file, memory);
  const std::optional<std::uint64_t> state_checksum = mirror.apply_root(root);
  if (!state_checksum) return;
  root.state_checksum = selected->state_checksum.value_or(*state_checksum);
  mirror.write_root(root);
}

}  // namespace

bool check_old_buffer(const Options& options) {
  const auto file = File::open_existing(options.buffer_path, get_open_flags(options));
  if (!file) return false;
  check_file_owner(*file, options.data_directory);
  const auto owner = find_old_owner(read_first_page(*file), options.is_buffer_on_disk);
  if (owner)
    check_owner(*owner, options.owner, "write-ahead buffer " + options.buffer_path.string());
  return owner.has_value();
}

void convert_old_buffer(const Options& options) {
  const File file(options.buffer_path, get_open_flags(options));
  lock_replica_file(file, options.owner.replica);
  options.is_buffer_on_disk ? convert_root(file) : convert_header(file);
}

}  // namespace slotlog::migrate
