#pragma once

#include "protocol/ids.h"
#include "slotlog/types.h"

namespace slotlog::client {

constexpr SessionIdentity make_identity(protocol::SessionId session) {
  return {get_value(get_firm(session)), get_session_number(get_slot(session)),
          get_generation(session)};
}

}  // namespace slotlog::client
