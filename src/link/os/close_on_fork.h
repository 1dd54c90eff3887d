#pragma once

#include <mutex>

namespace slotlog::link {

// Makes each forked child give up its copy of `descriptor`, so that the connection or lock ends
// with this process. The request applies only while the descriptor refers to the same file.
void set_close_on_fork(int descriptor);
// Needed only for a file that the host program may open too. Call it before close().
void clear_close_on_fork(int descriptor);
// fork() and both calls above wait while the result is held.
[[nodiscard]] std::unique_lock<std::mutex> delay_fork();

}  // namespace slotlog::link
