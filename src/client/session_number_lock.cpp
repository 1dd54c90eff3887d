#include "client/session_number_lock.h"

#include <fcntl.h>
#include <fmt/format.h>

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

}  // namespace

SessionNumberLock::SessionNumberLock(const config::ClusterConfig& config,
                                     const link::PeerIdentity& firm,
                                     std::optional<std::uint32_t> number,
                                     SessionNumberSet own_numbers)
    : first_offset_(
          static_cast<std::uint32_t>(config.settings.partition * protocol::kSessionsPerFirm)) {
  const std::filesystem::path key_path = config::get_key_path(config, firm);
  key_file_ = FileDescriptor(::open(key_path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!key_file_.is_open()) throw_system_error("open " + key_path.string());
  link::set_close_on_fork(key_file_.get());
  if (number) {
    number_ = *number;
    apply_lock(key_file_, F_OFD_SETLK, F_RDLCK, first_offset_ + number_);
    return;
  }
  for (; number_ < protocol::kSessionsPerFirm; ++number_) {
    if (!own_numbers[number_] && acquire_number(key_file_, first_offset_ + number_)) return;
  }
  throw NoFreeSessionError(fmt::format("running processes use all {} session numbers of {}",
                                       protocol::kSessionsPerFirm, key_path.stem().string()));
}

// Closing the file would not release the lock while a new child has a copy of the descriptor.
void SessionNumberLock::release_lock() {
  if (!key_file_.is_open()) return;
  apply_lock(key_file_, F_OFD_SETLK, F_UNLCK, first_offset_ + number_);
  link::clear_close_on_fork(key_file_.get());
  key_file_ = FileDescriptor();
}

}  // namespace slotlog::client
