#pragma once

#include <fmt/format.h>

#include <stdexcept>

namespace slotlog::simulation {

// A broken promise or contract. It ends the run.
class Violation : public std::runtime_error {
 public:
  template <class... Arguments>
  explicit Violation(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

}  // namespace slotlog::simulation
