#pragma once

namespace slotlog::link {

class Link;

// The context of one descriptor in a poller's epoll set.
struct EpollWatch {
  Link* link = nullptr;
  bool is_datagram_socket = false;
};

}  // namespace slotlog::link
