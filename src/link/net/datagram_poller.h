#pragma once

#include <boost/container/static_vector.hpp>
#include <list>

#include "link/epoll_watch.h"
#include "link/net/datagram_socket.h"
#include "link/net/output_queue.h"
#include "link/net/packet_inbox.h"
#include "link/net/sender_thread.h"
#include "link/os/epoll.h"

namespace slotlog::link {

// The UDP sockets of one polling thread. A dialed link has its own. Accepted links share one per
// local address, or two, so that firms cannot fill the buffer that other nodes send to.
class DatagramPoller {
 public:
  // Other threads call `wake_poller` after they have written to the inbox.
  DatagramPoller(Epoll& epoll, std::function<void()> wake_poller)
      : epoll_(&epoll), wake_poller_(std::move(wake_poller)) {}

  // Both return null on failure. The socket lasts until it has no receiver at a call of
  // close_unused_sockets().
  [[nodiscard]] DatagramSocket* open_dialer_socket(PacketIo& packet_io,
                                                   const ConnectionAddresses& addresses);
  [[nodiscard]] DatagramSocket* open_acceptor_socket(PacketIo& packet_io,
                                                     const SocketAddress& local,
                                                     TrafficClass traffic_class);
  void close_unused_sockets();
  // Creates it at the first call. Null on failure.
  [[nodiscard]] PacketInbox* get_inbox();
  [[nodiscard]] SenderThreadSet& get_sender_threads() { return sender_threads_; }
  [[nodiscard]] OutputQueue& get_output_queue() { return output_queue_; }

  [[nodiscard]] bool has_busy_sockets() const { return !busy_entries_.empty(); }
  // Both return false if there was no input.
  bool poll_busy_sockets(MonotonicTime now);
  bool poll_inbox(MonotonicTime now);
  // `watch` has `is_datagram_socket` set, and was reported by the epoll set.
  void handle_event(EpollWatch& watch, MonotonicTime now);
  // Returns all sockets to the epoll set. Precedes a sleep.
  void stop_busy_polling();

 private:
  struct Entry : EpollWatch {
    DatagramSocket socket;
    // Set for an acceptor's socket.
    SocketAddress local{};
    // The latest input, and how many polls had input without a long pause.
    MonotonicTime input_time{};
    std::size_t input_count = 0;
  };

  Entry* add_entry(std::shared_ptr<PacketSocket> socket, TrafficClass traffic_class);
  // Adds the socket to the epoll set. Returns false if the kernel refuses.
  bool watch_socket(Entry& entry);
  void unwatch_socket(const Entry& entry);

  Epoll* epoll_;
  std::function<void()> wake_poller_;
  std::list<Entry> entries_;
  std::unique_ptr<PacketInbox> inbox_;
  SenderThreadSet sender_threads_;
  OutputQueue output_queue_;
  // Sockets that every pass reads directly. They are out of the epoll set, whose notification adds
  // 2.5 us to each datagram.
  boost::container::static_vector<Entry*, 4> busy_entries_;
};

}  // namespace slotlog::link
