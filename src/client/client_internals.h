#pragma once

#include <functional>

#include "slotlog/client.h"

namespace slotlog {

// The operations of a Client that are not part of the public API.
struct ClientInternals {
  // See Session::set_open_condition(). Call it before the poll that follows open_session().
  static void set_open_condition(Client& client, SessionHandle session,
                                 std::function<bool()> condition);
};

}  // namespace slotlog
