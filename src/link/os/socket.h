#pragma once

#include <sys/socket.h>
#include <sys/types.h>

#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "link/os/endpoint.h"
#include "link/os/epoll.h"

// Every socket here is non-blocking and close-on-exec. Failures throw std::system_error.
namespace slotlog::link {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t length = 0;

  [[nodiscard]] const sockaddr* get_pointer() const {
    return reinterpret_cast<const sockaddr*>(&storage);
  }
  bool operator==(const SocketAddress& other) const;
};

// Returns at least one address. May block.
[[nodiscard]] std::vector<SocketAddress> resolve_addresses(const NetworkEndpoint& endpoint);
// The first of them.
[[nodiscard]] SocketAddress resolve_endpoint(const NetworkEndpoint& endpoint);
[[nodiscard]] bool is_numeric_host(const std::string& host);

// The returned socket becomes writable when the connection is established or has failed.
[[nodiscard]] FileDescriptor start_tcp_connect(const SocketAddress& address);
[[nodiscard]] FileDescriptor connect_unix_socket(const UnixEndpoint& endpoint);

// The bytes that TCP holds and has not transmitted even once. 0 on failure.
[[nodiscard]] std::size_t count_unsent_bytes(int tcp_socket);

[[nodiscard]] uid_t get_peer_user_id(int unix_socket);

// Whether the peer may attach descriptors to its messages. Only an acceptor may, and only during
// the handshake. No effect before Linux 6.16.
void allow_descriptor_passing(int unix_socket, bool is_allowed);

// A best-effort setsockopt, for options that older kernels lack or that only tune.
bool try_set_socket_option(int socket, int level, int name, int value);

// Raises this process's soft limit on open descriptors to the hard limit. Opening or accepting a
// socket does so once half of them are in use.
void raise_descriptor_limit();

// Links retransmit early, and give up within seconds on a peer that is silent or does not read.
enum class TcpTimers : std::uint8_t { kShort, kSystemDefault };

// Listens on a socket file, or on every local address of a host.
class ListeningSocket {
 public:
  struct Accepted {
    // Closed if no connection could be accepted; errno says why.
    FileDescriptor socket;
    // Whom the connection counts against before authentication: a Unix user or an IP address.
    std::string source;
  };

  explicit ListeningSocket(Endpoint endpoint, TcpTimers timers = TcpTimers::kShort);
  ListeningSocket(const ListeningSocket&) = delete;
  ListeningSocket& operator=(const ListeningSocket&) = delete;
  // Removes the socket file, unless a replacement process has put its own there.
  ~ListeningSocket();

  [[nodiscard]] Accepted accept_connection();
  // As try_set_socket_option(). Accepted sockets inherit the option.
  void set_socket_option(int level, int name, int value);
  // Readable while a connection is pending. It is no socket.
  [[nodiscard]] int get_descriptor() const { return epoll_.get_descriptor(); }
  [[nodiscard]] const Endpoint& get_endpoint() const { return endpoint_; }

 private:
  void bind_unix_socket(const UnixEndpoint& endpoint);
  void bind_tcp_sockets(NetworkEndpoint& endpoint, TcpTimers timers);

  Endpoint endpoint_;
  FileDescriptor lock_file_;
  Epoll epoll_;
  std::vector<FileDescriptor> sockets_;
  std::size_t last_index_ = 0;
  ino_t socket_inode_ = 0;
};

}  // namespace slotlog::link
