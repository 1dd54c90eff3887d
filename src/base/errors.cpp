#include "base/errors.h"

#include <cerrno>
#include <system_error>

namespace slotlog {

void throw_system_error(const std::string& operation) {
  throw std::system_error(errno, std::generic_category(), operation);
}

// ext4 and XFS report corrupt metadata as EUCLEAN, and a checksum mismatch as EBADMSG.
bool is_media_error(const std::system_error& error) {
  const int code = error.code().value();
  return code == EIO || code == EUCLEAN || code == EBADMSG;
}

}  // namespace slotlog
