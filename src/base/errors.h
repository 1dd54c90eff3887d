#pragma once

#include <stdexcept>
#include <string>

namespace slotlog {

// Invalid local input: a flag, configuration, key file or trace. Commands exit with status 2.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Throws std::system_error for the current errno. `operation` names the call and its arguments.
[[noreturn]] void throw_system_error(const std::string& operation);

}  // namespace slotlog
