#pragma once

#include <cerrno>

namespace slotlog::config {

// Whether a read failed because of the path or the file's mode, which is bad input. After another
// error, such as EIO or EMFILE, a supervisor should restart the process.
constexpr bool is_path_error(int error_number) {
  return error_number == ENOENT || error_number == ENOTDIR || error_number == EISDIR ||
         error_number == EACCES || error_number == EPERM || error_number == ELOOP ||
         error_number == ENAMETOOLONG;
}

}  // namespace slotlog::config
