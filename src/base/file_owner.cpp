#include "base/file_owner.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <chrono>
#include <cstdio>
#include <thread>

#include "base/errors.h"

namespace slotlog {
namespace {

bool is_root() { return ::geteuid() == 0; }

// Root cannot give files away without CAP_CHOWN, or to a user that its user namespace does not map.
bool change_owner(int descriptor, const struct stat& model) {
  return ::fchown(descriptor, model.st_uid, model.st_gid) == 0 || errno == EPERM || errno == EINVAL;
}

// A sticky directory is shared by several users.
bool has_inheritable_owner(const struct stat& directory) {
  return directory.st_uid != 0 && (directory.st_mode & S_ISVTX) == 0;
}

// The directory's owner can replace its entries, so this takes descriptors and resolves no path
// twice.
bool inherit_owner(const FileDescriptor& directory, const FileDescriptor& entry) {
  struct stat status {};
  if (::fstat(directory.get(), &status) != 0) return false;
  return !has_inheritable_owner(status) || change_owner(entry.get(), status);
}

FileDescriptor open_parent_directory(const std::filesystem::path& path) {
  return FileDescriptor(
      ::open(get_parent_directory(path).c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
}

// As a process leaves it that is killed before inherit_owner().
bool is_empty_file_of_root(const FileDescriptor& file) {
  struct stat status {};
  return ::fstat(file.get(), &status) == 0 && S_ISREG(status.st_mode) && status.st_uid == 0 &&
         status.st_size == 0 && status.st_nlink == 1;
}

// Only one process at a time may rename it, because rename(2) replaces an empty directory, and NFS
// has no RENAME_NOREPLACE. A directory that stays for kClaimTimeout is a killed process's.
bool claim_temporary_directory(const FileDescriptor& parent, const std::string& name) {
  constexpr std::chrono::seconds kClaimTimeout{2};
  const auto deadline = std::chrono::steady_clock::now() + kClaimTimeout;
  while (::mkdirat(parent.get(), name.c_str(), ACCESSPERMS) != 0) {
    if (errno != EEXIST) return false;
    if (std::chrono::steady_clock::now() >= deadline) break;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return true;
}

}  // namespace

std::filesystem::path get_parent_directory(const std::filesystem::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

FileDescriptor open_with_inherited_owner(const std::filesystem::path& path, int flags,
                                         mode_t mode) {
  if ((flags & O_CREAT) != 0 && is_root()) {
    const FileDescriptor directory = open_parent_directory(path);
    // O_EXCL proves that the file is new, and is not the target of a symbolic link.
    FileDescriptor file(::openat(directory.get(), path.filename().c_str(), flags | O_EXCL, mode));
    if (file.is_open()) return inherit_owner(directory, file) ? std::move(file) : FileDescriptor();
    file = FileDescriptor(
        ::openat(directory.get(), path.filename().c_str(), flags | O_NOFOLLOW, mode));
    if (file.is_open()) {
      return !is_empty_file_of_root(file) || inherit_owner(directory, file) ? std::move(file)
                                                                            : FileDescriptor();
    }
  }
  return FileDescriptor(::open(path.c_str(), flags, mode));
}

bool create_directory_with_inherited_owner(const std::filesystem::path& path) {
  const FileDescriptor parent = open_parent_directory(path);
  struct stat status {};
  if (!is_root() || ::fstat(parent.get(), &status) != 0 || !has_inheritable_owner(status) ||
      exists(path)) {
    return create_directory(path);
  }
  // It gets its name after its owner, which another process's new entries inherit.
  const std::string name = "." + path.filename().string() + ".tmp";
  if (!claim_temporary_directory(parent, name)) throw_system_error("creating " + path.string());
  const FileDescriptor directory(
      ::openat(parent.get(), name.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  if (directory.is_open() && change_owner(directory.get(), status) && !exists(path) &&
      ::renameat(parent.get(), name.c_str(), parent.get(), path.filename().c_str()) == 0) {
    return true;
  }
  const int error = errno;
  ::unlinkat(parent.get(), name.c_str(), AT_REMOVEDIR);
  if (exists(path)) return create_directory(path);
  throw std::system_error(error, std::generic_category(), "creating " + path.string());
}

void copy_owner_and_mode(const std::filesystem::path& replaced_path, int descriptor) {
  struct stat status {};
  if (::stat(replaced_path.c_str(), &status) != 0) return;
  // Another user than root keeps the file, but may set one of its own groups.
  if (!is_root()) status.st_uid = ::geteuid();
  if (!change_owner(descriptor, status) ||
      ::fchmod(descriptor, status.st_mode & ACCESSPERMS) != 0) {
    throw_system_error("copying the owner and mode of " + replaced_path.string());
  }
}

}  // namespace slotlog
