#include "client/session_number_lock.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include "base/errors.h"
#include "config/layout.h"
#include "link/os/close_on_fork.h"

// Byte 8 K + N of the key file stands for session number N in partition K. A key file may be
// read-only, which permits only read locks, so a process takes a read lock and then tests for other
// holders.
namespace slotlog::client {
namespace {

// Returns the lock type that fcntl leaves. A file system without locks reports every number free.
int apply_lock(const FileDescriptor& file, int command, short type, std::uint32_t number) {
  struct flock lock = {.l_type = type, .l_whence = SEEK_SET, .l_start = number, .l_len = 1};
  return ::fcntl(file.get(), command, &lock) == 0 ? lock.l_type : F_UNLCK;
}

bool has_other_holder(const FileDescriptor& file, std::uint32_t number) {
  return apply_lock(file, F_OFD_GETLK, F_WRLCK, number) != F_UNLCK;
}

bool acquire_number(const FileDescriptor& file, std::uint32_t number) {
  // Two simultaneous processes may both withdraw. The loop then sees the number free again.
  while (!has_other_holder(file, number)) {
    apply_lock(file, F_OFD_SETLK, F_RDLCK, number);
    if (!has_other_holder(file, number)) return true;
    apply_lock(file, F_OFD_SETLK, F_UNLCK, number);
  }
  return false;
}

FileDescriptor open_key_file(const std::filesystem::path& key_path) {
  FileDescriptor file(::open(key_path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) throw_system_error("open " + key_path.string());
  return file;
}

}  // namespace

SessionNumberLock::SessionNumberLock(const config::ClusterConfig& config,
                                     const link::PeerIdentity& firm,
                                     std::optional<std::uint32_t> number,
                                     SessionNumberSet own_numbers)
    : first_offset_(
          static_cast<std::uint32_t>(config.settings.partition * protocol::kSessionsPerFirm)) {
  const std::filesystem::path key_path = config::get_key_path(config, firm);
  if (number) {
    number_ = *number;
    lock_with_mapping(key_path);
    return;
  }
  key_file_ = open_key_file(key_path);
  link::set_close_on_fork(key_file_.get());
  for (; number_ < protocol::kSessionsPerFirm; ++number_) {
    if (!own_numbers[number_] && acquire_number(key_file_, first_offset_ + number_)) return;
  }
  throw NoFreeSessionError(fmt::format("running processes use all {} session numbers of {}",
                                       protocol::kSessionsPerFirm, key_path.stem().string()));
}

void SessionNumberLock::lock_with_mapping(const std::filesystem::path& key_path) {
  // A child would keep the lock through its copy of the descriptor, or of the mapping.
  const auto fork_lock = link::delay_fork();
  const FileDescriptor file = open_key_file(key_path);
  apply_lock(file, F_OFD_SETLK, F_RDLCK, first_offset_ + number_);
  // A file system without mappings is like one without locks.
  void* address = ::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, file.get(), 0);
  if (address == MAP_FAILED) return;
  mapping_.reset(address);
  ::madvise(address, 1, MADV_DONTFORK);
}

void SessionNumberLock::Unmapper::operator()(void* address) const { ::munmap(address, 1); }

// Closing the file would not release the lock while a new child has a copy of the descriptor.
void SessionNumberLock::release_lock() {
  mapping_.reset();
  if (!key_file_.is_open()) return;
  apply_lock(key_file_, F_OFD_SETLK, F_UNLCK, first_offset_ + number_);
  link::clear_close_on_fork(key_file_.get());
  key_file_ = FileDescriptor();
}

}  // namespace slotlog::client
