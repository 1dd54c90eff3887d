#include "storage/buffer/buffer_file.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include "base/errors.h"
#include "base/node_file.h"
#include "base/whole_file.h"
#include "protocol/depth_limit.h"
#include "storage/format/ownership.h"
#include "storage/format/replica_lock.h"

namespace slotlog::storage {
namespace {

// About 0.1 s of the standard workload.
constexpr std::uint64_t kMaxRedoLogSize = 32 * kMebibyte;

int get_open_flags(const Options& options) {
  return O_RDWR | O_NOFOLLOW | (options.is_buffer_on_disk ? O_DIRECT : 0);
}

void allocate_file(const File& file, std::uint64_t size) {
  const int error = ::posix_fallocate(file.get_descriptor(), 0, static_cast<off_t>(size));
  if (error == 0) return;
  std::filesystem::remove(file.get_path());
  throw std::system_error(
      error, std::generic_category(),
      fmt::format("write-ahead buffer {} needs {} bytes and {} are available; free some space or "
                  "lower write_ahead_buffer_bytes",
                  file.get_path().string(), size,
                  std::filesystem::space(file.get_path().parent_path()).available));
}

Mapping map_private_memory(std::uint64_t size) {
  const FileDescriptor memory(::memfd_create("slotlog-buffer", MFD_CLOEXEC));
  if (!memory.is_open() || ::ftruncate(memory.get(), static_cast<off_t>(size)) != 0) {
    throw_system_error(fmt::format("allocating {} bytes for the write-ahead buffer", size));
  }
  return {memory.get(), size};
}

}  // namespace

// The entries must hold four depth limits of fetched batches. A region needs only a few blocks to
// make progress.
BufferLayout choose_buffer_layout(const Options& options) {
  const std::uint64_t total = align_up(options.buffer_bytes, kDirectIoAlignment);
  if (options.is_buffer_on_disk && options.has_redo_log) {
    return {total, {}, align_up(std::min(total / 16, kMaxRedoLogSize), kDirectIoAlignment)};
  }
  if (options.is_buffer_on_disk || options.lane_count == 0) return {total};
  const std::uint64_t capacity =
      align_up(std::min(total, std::max<std::uint64_t>(4 * protocol::kMaxDepthLimit, total / 4)),
               kDirectIoAlignment);
  const std::uint64_t region_capacity = std::max(total - capacity, total / 2) / options.lane_count;
  return {capacity,
          {options.lane_count,
           align_down(std::max(region_capacity, kMinBufferBytes / 2), kDirectIoAlignment)}};
}

BufferFile::BufferFile(File file, std::uint64_t memory_size, bool is_on_disk,
                       std::uint64_t redo_log_size)
    : file_(std::move(file)),
      mapping_(is_on_disk ? map_private_memory(memory_size)
                          : Mapping(file_.get_descriptor(), memory_size)) {
  if (is_on_disk) mirror_.emplace(file_, get_memory(), redo_log_size);
}

std::unique_ptr<BufferFile> BufferFile::open_existing(const Options& options) {
  auto file = File::open_existing(options.buffer_path, get_open_flags(options));
  if (!file) return nullptr;
  check_file_owner(*file, options.data_directory);
  lock_replica_file(*file, options.owner.replica);
  const auto root = options.is_buffer_on_disk ? read_buffer_root(*file) : std::nullopt;
  const std::uint64_t redo_log_size = root ? root->redo_log_size : 0;
  const std::uint64_t size = file->get_size() - std::min(file->get_size(), redo_log_size);
  if (size < get_buffer_file_size(kMinBufferBytes) || size % kDirectIoAlignment != 0 ||
      redo_log_size % kDirectIoAlignment != 0) {
    return nullptr;
  }

  auto buffer = std::make_unique<BufferFile>(std::move(*file), size, options.is_buffer_on_disk,
                                             redo_log_size);
  if (buffer->mirror_ && !buffer->mirror_->load_buffer()) return nullptr;
  const BufferHeader& header = buffer->get_memory().get_header();
  if (header.magic == kBufferMagic) {
    check_format_version(header.format_version,
                         "write-ahead buffer " + options.buffer_path.string(), kFileLayoutVersion);
  }
  if (!buffer->get_memory().has_valid_header()) return nullptr;
  check_owner(header.owner, options.owner, "write-ahead buffer " + options.buffer_path.string());
  return header.owner == options.owner ? std::move(buffer) : nullptr;
}

std::unique_ptr<BufferFile> BufferFile::create_empty(const Options& options) {
  const auto [capacity, regions, redo_log_size] = choose_buffer_layout(options);
  const std::uint64_t size = get_buffer_file_size(capacity) + regions.get_total_size();
  create_directories_durably(options.buffer_path.parent_path());
  std::filesystem::remove(options.buffer_path);
  File file(options.buffer_path, get_open_flags(options) | O_CREAT | O_EXCL);
  lock_replica_file(file, options.owner.replica);
  allocate_file(file, size + redo_log_size);

  auto buffer =
      std::make_unique<BufferFile>(std::move(file), size, options.is_buffer_on_disk, redo_log_size);
  if (buffer->mirror_) {
    buffer->mirror_->initialize_file();
    sync_path(options.buffer_path.parent_path());
  }
  buffer->get_memory().get_header().initialize_fields(options.owner, capacity, regions);
  return buffer;
}

bool BufferFile::restore_file(const std::function<void()>& stop_writers) {
  const std::filesystem::path path = file_.get_path();
  const ByteSpan bytes = mapping_.get_bytes();
  // On a disk, a missing file may mean that its volume is not mounted.
  if (mirror_ || std::filesystem::exists(path)) return false;
  create_directories_durably(path.parent_path());
  const std::filesystem::space_info space = std::filesystem::space(path.parent_path());
  if (space.capacity != 0 && space.available < bytes.size()) return false;
  File file(path, O_RDWR | O_CREAT | O_EXCL);
  try {
    lock_replica_file(file, get_memory().get_header().owner.replica);
    allocate_file(file, bytes.size());
    Mapping mapping(file.get_descriptor(), bytes.size());
    stop_writers();
    // The magic number comes last, so a start ignores an interrupted copy.
    constexpr std::size_t kMagicSize = sizeof(BufferHeader::magic);
    copy_bytes(bytes.subspan(kMagicSize), mapping.get_bytes().data() + kMagicSize);
    std::atomic_ref(BufferMemory(mapping.get_bytes()).get_header().magic)
        .store(get_memory().get_header().magic);
    mapping_.replace_pages(std::move(mapping));
  } catch (const std::exception&) {
    std::filesystem::remove(path);
    throw;
  }
  file_ = std::move(file);
  return true;
}

}  // namespace slotlog::storage
