#pragma once

#include <string>
#include <system_error>

#include "slotlog/errors.h"

namespace slotlog {

// Throws std::system_error for the current errno. `operation` names the call and its arguments.
[[noreturn]] void throw_system_error(const std::string& operation);

// Whether a read failed because the stored bytes are damaged, as in a bad sector.
[[nodiscard]] bool is_media_error(const std::system_error& error);

}  // namespace slotlog
