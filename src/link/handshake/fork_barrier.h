#pragma once

#include "link/handshake/handshake_task.h"

namespace slotlog::link {

// Makes fork() wait until the thread of `context` is between two handlers, and holds it there. A
// child would otherwise inherit the locks that a handler has taken, such as OpenSSL's, and wait for
// them forever. A process has at most one such context, which it never destroys.
void pause_context_at_fork(boost::asio::io_context& context);

}  // namespace slotlog::link
