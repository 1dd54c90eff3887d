#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "base/file_descriptor.h"
#include "base/mapping.h"
#include "link/silence_detector.h"

namespace slotlog::link {

class ConnectionMonitor;

enum class Side : std::uint8_t { kAcceptor, kDialer };

// The kernel resources of one link. A background thread frees them, because unmapping a large ring
// takes milliseconds that a polling thread cannot spare.
class Connection {
 public:
  struct Hooks {
    // Called once, on whichever thread closes the connection.
    std::function<void()> on_closed;
    // Destroyed when the resources are freed.
    std::shared_ptr<void> reservation;
  };
  // The resources of a transport that bypasses the socket. The background thread calls the methods.
  class Extension {
   public:
    virtual ~Extension() = default;
    // Called once per kHeartbeatInterval. Returns false to close the connection.
    [[nodiscard]] virtual bool exchange_heartbeat() = 0;
    // Called after the connection has closed. Ends the peer's access to the inbound region.
    virtual void revoke_writer() = 0;
    // Called repeatedly after an open link was destroyed. Returns true once the records that it
    // flushed have arrived, or never will.
    [[nodiscard]] virtual bool finish_output() = 0;
  };
  struct Releaser {
    void operator()(Connection* connection) const;
  };
  using Handle = std::unique_ptr<Connection, Releaser>;

  static Handle create_handle(FileDescriptor socket, Mapping inbound_region,
                              Mapping outbound_region, Hooks hooks);

  ~Connection();

  // For a Unix socket. Makes the background thread close the connection when the peer hangs up. An
  // acceptor's thread also changes `heartbeat_word`, which is in a region, and a dialer's closes
  // the connection if that stops.
  void watch_unix_peer(Side side, std::uint64_t& heartbeat_word);

  // The same for a TCP socket, whose heartbeats `extension` exchanges.
  void watch_remote_peer(std::unique_ptr<Extension> extension);

  // Thread-safe and idempotent. The descriptor and the regions remain valid.
  void close();

  [[nodiscard]] bool is_closed() const { return is_closed_.load(std::memory_order_acquire); }
  [[nodiscard]] int get_socket() const { return socket_.get(); }
  [[nodiscard]] MutableByteSpan get_inbound_region() const { return inbound_region_.get_bytes(); }
  [[nodiscard]] MutableByteSpan get_outbound_region() const { return outbound_region_.get_bytes(); }

 private:
  friend class ConnectionMonitor;
  Connection() = default;

  void exchange_heartbeat();
  void handle_hang_up();
  // Returns false if the connection was closed already.
  bool mark_closed();
  // Whether a released connection still delivers its output.
  [[nodiscard]] bool is_lingering(MonotonicTime now) const;

  std::atomic<bool> is_closed_ = false;
  FileDescriptor socket_;
  Mapping inbound_region_;
  Mapping outbound_region_;
  // Destroyed before the regions, which it may have registered.
  std::unique_ptr<Extension> extension_;
  MonotonicTime linger_deadline_;
  Hooks hooks_;
  ConnectionMonitor* monitor_ = nullptr;

  // Null unless the socket is a Unix socket.
  std::uint64_t* heartbeat_word_ = nullptr;
  Side side_ = Side::kAcceptor;
  std::uint64_t last_heartbeat_ = 0;
  SilenceDetector silence_;
};

// Shuts a Unix socket down, and has the background thread keep it and `reservation` until the peer
// has read everything or closed its end. Leaves `socket` open if that thread cannot start.
void close_after_peer_reads(FileDescriptor& socket, std::shared_ptr<void> reservation);

}  // namespace slotlog::link
