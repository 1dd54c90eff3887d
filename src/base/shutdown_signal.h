#pragma once

#include "base/time.h"

namespace slotlog {

// Makes SIGINT and SIGTERM request a shutdown instead of terminating the process. Call it before
// the other functions of this file.
void install_shutdown_handler();

// Has the effect of SIGTERM, for example after a fatal error on a worker thread.
void request_shutdown();

// One atomic load: cheap enough for a polling loop.
[[nodiscard]] bool is_shutdown_requested();

// A descriptor for poll or epoll that stays readable once a shutdown is requested. Do not read it.
[[nodiscard]] int get_shutdown_descriptor();

void wait_for_shutdown();
// Returns is_shutdown_requested() after at most `timeout`.
bool wait_for_shutdown(Duration timeout);

}  // namespace slotlog
