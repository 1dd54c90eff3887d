#pragma once

#include "base/quorum_value.h"

namespace slotlog::client {

using slotlog::get_second_highest;

}  // namespace slotlog::client
