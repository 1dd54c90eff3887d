#include "base/errors.h"

#include <cerrno>
#include <system_error>

namespace slotlog {

void throw_system_error(const std::string& operation) {
  throw std::system_error(errno, std::generic_category(), operation);
}

}  // namespace slotlog
