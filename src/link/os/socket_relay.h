#pragma once

namespace slotlog::link {

// Makes a connected stream socket close within microseconds when this process is killed. Otherwise
// it closes only after all threads have exited and the last one has freed the process's memory.
//
// The socket moves to a new thread with a descriptor table of its own. `socket` then names a
// nonblocking Unix socket, and the thread relays between the two until either ends or is full. It
// is for little traffic, and `socket` must be in no epoll set yet. Returns false, and changes
// nothing, if the kernel refuses.
bool move_socket_to_relay(int socket);

}  // namespace slotlog::link
