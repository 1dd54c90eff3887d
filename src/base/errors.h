#pragma once

#include <string>

#include "slotlog/errors.h"

namespace slotlog {

// Throws std::system_error for the current errno. `operation` names the call and its arguments.
[[noreturn]] void throw_system_error(const std::string& operation);

}  // namespace slotlog
