#include "client/session_number_lock.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include "base/errors.h"
#include "base/file_descriptor.h"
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

// Returns kSessionsPerFirm if no number is free.
std::uint32_t lock_number(const FileDescriptor& file, std::uint32_t first_offset,
                          std::optional<std::uint32_t> number, SessionNumberSet own_numbers) {
  if (number) {
    apply_lock(file, F_OFD_SETLK, F_RDLCK, first_offset + *number);
    return *number;
  }
  std::uint32_t free_number = 0;
  while (free_number < protocol::kSessionsPerFirm &&
         (own_numbers[free_number] || !acquire_number(file, first_offset + free_number))) {
    ++free_number;
  }
  return free_number;
}

}  // namespace

SessionNumberLock::SessionNumberLock(const config::ClusterConfig& config,
                                     const link::PeerIdentity& firm,
                                     std::optional<std::uint32_t> number,
                                     SessionNumberSet own_numbers) {
  const std::filesystem::path key_path = config::get_key_path(config, firm);
  // A child would keep the lock through its copy of the descriptor, or of the mapping.
  const auto fork_lock = link::delay_fork();
  const FileDescriptor file(::open(key_path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) throw_system_error("open " + key_path.string());
  number_ = lock_number(
      file, static_cast<std::uint32_t>(config.settings.partition * protocol::kSessionsPerFirm),
      number, own_numbers);
  if (number_ == protocol::kSessionsPerFirm) {
    throw NoFreeSessionError(fmt::format("running processes use all {} session numbers of {}",
                                         protocol::kSessionsPerFirm, key_path.stem().string()));
  }
  // A file system without mappings is like one without locks.
  void* address = ::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, file.get(), 0);
  if (address == MAP_FAILED) return;
  mapping_.reset(address);
  ::madvise(address, 1, MADV_DONTFORK);
}

void SessionNumberLock::Unmapper::operator()(void* address) const { ::munmap(address, 1); }

}  // namespace slotlog::client
