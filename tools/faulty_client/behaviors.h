#pragma once

#include <span>
#include <string_view>

#include "faulty_firm.h"

namespace slotlog::faulty_client {

struct Behavior {
  std::string_view name;
  // Called repeatedly once the session is open, with `step` counting from 1. Returns false if it
  // had nothing to send.
  bool (*run_step)(FaultyFirm& firm, std::uint64_t step);
};

std::span<const Behavior> list_behaviors();

}  // namespace slotlog::faulty_client
