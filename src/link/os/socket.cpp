#include "link/os/socket.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <cerrno>
#include <climits>
#include <cstring>
#include <map>
#include <memory>
#include <mutex>
#include <system_error>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/file_owner.h"
#include "link/os/close_on_fork.h"

namespace slotlog::link {
namespace {

// The kernel resets a connection whose data, SYN or keepalive probes stay unacknowledged this long.
constexpr int kDeadPeerTimeoutMs = 3000;
constexpr int kKeepaliveIntervalSeconds = 1;
// TCP_RTO_MIN_US, Linux 6.15. The default of 200 ms stalls a link whose last segment is lost.
constexpr int kTcpRtoMinOption = 45;
constexpr int kMinRetransmissionTimeoutUs = 20'000;

// The limit belongs to the host program, which may rely on it for select(), so it is raised only
// when links need it.
template <class Open>
FileDescriptor open_within_limit(const Open& open_descriptor) {
  FileDescriptor descriptor(open_descriptor());
  if (!descriptor.is_open()) {
    if (errno != EMFILE) return descriptor;
    raise_descriptor_limit();
    return FileDescriptor(open_descriptor());
  }
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) == 0 &&
      static_cast<rlim_t>(descriptor.get()) >= limit.rlim_cur / 2) {
    raise_descriptor_limit();
  }
  return descriptor;
}

FileDescriptor open_socket(int family) {
  FileDescriptor socket = open_within_limit(
      [family] { return ::socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0); });
  if (!socket.is_open()) throw_system_error("socket");
  return socket;
}

// Accepted sockets inherit these options from the listening socket.
FileDescriptor open_tcp_socket(const SocketAddress& address, TcpTimers timers = TcpTimers::kShort) {
  FileDescriptor socket = open_socket(address.storage.ss_family);
  // On dialers too, so that a connection's ephemeral port never keeps a node from restarting.
  try_set_socket_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  try_set_socket_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  if (timers == TcpTimers::kSystemDefault) return socket;
  try_set_socket_option(socket.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  try_set_socket_option(socket.get(), IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIntervalSeconds);
  try_set_socket_option(socket.get(), IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  try_set_socket_option(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, kDeadPeerTimeoutMs);
  try_set_socket_option(socket.get(), IPPROTO_TCP, kTcpRtoMinOption, kMinRetransmissionTimeoutUs);
  return socket;
}

// The address of a socket file. A path that exceeds sun_path goes through a directory descriptor.
class UnixAddress {
 public:
  explicit UnixAddress(const std::filesystem::path& path) {
    std::string name = path.string();
    if (name.size() >= sizeof(address_.sun_path)) {
      directory_ = FileDescriptor(::open(path.parent_path().c_str(), O_PATH | O_CLOEXEC));
      if (!directory_.is_open()) throw_system_error("open " + path.parent_path().string());
      name = fmt::format("/proc/self/fd/{}/{}", directory_.get(), path.filename().string());
    }
    if (name.size() >= sizeof(address_.sun_path)) {
      throw std::system_error(ENAMETOOLONG, std::generic_category(), path.string());
    }
    name.copy(address_.sun_path, name.size());
  }

  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address_); }

 private:
  FileDescriptor directory_;
  sockaddr_un address_{.sun_family = AF_UNIX};
};

// Returns 0 if the file does not exist.
ino_t get_inode(const std::filesystem::path& path) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 ? status.st_ino : 0;
}

std::string format_host(int family, const void* host) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  ::inet_ntop(family, host, text.data(), text.size());
  return text.data();
}

std::string get_source_of_address(const sockaddr_storage& address) {
  if (address.ss_family == AF_INET) {
    return format_host(AF_INET, &reinterpret_cast<const sockaddr_in&>(address).sin_addr);
  }
  in6_addr host = reinterpret_cast<const sockaddr_in6&>(address).sin6_addr;
  if (IN6_IS_ADDR_V4MAPPED(&host)) return format_host(AF_INET6, &host);
  // One IPv6 host usually controls a whole /64 prefix.
  std::memset(&host.s6_addr[8], 0, 8);
  return format_host(AF_INET6, &host) + "/64";
}

bool is_loopback(const sockaddr_storage& address) {
  if (address.ss_family == AF_INET) {
    const in_addr host = reinterpret_cast<const sockaddr_in&>(address).sin_addr;
    return ntohl(host.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6&>(address).sin6_addr);
}

// Debian maps the machine's name to 127.0.1.1, and other systems to another loopback address. Any
// other name of a loopback address was chosen for that purpose.
bool is_own_name(const std::string& host, const sockaddr_storage& address) {
  const auto get_label = [](std::string_view name) { return name.substr(0, name.find('.')); };
  std::array<char, HOST_NAME_MAX + 1> own_name{};
  ::gethostname(own_name.data(), HOST_NAME_MAX);
  return !boost::iequals(get_label(host), "localhost") &&
         (get_source_of_address(address) == "127.0.1.1" ||
          boost::iequals(get_label(host), get_label(own_name.data())));
}

// The addresses to bind to so that other machines can connect to the endpoint. Those are the
// wildcards if its host is this machine's own name and maps to loopback. May block.
std::vector<SocketAddress> find_listen_addresses(const NetworkEndpoint& endpoint) {
  std::vector<SocketAddress> addresses;
  for (const SocketAddress& address : resolve_addresses(endpoint)) {
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  }
  const sockaddr_storage& first = addresses.front().storage;
  if (is_numeric_host(endpoint.host) || !is_loopback(first) || !is_own_name(endpoint.host, first)) {
    return addresses;
  }
  return {resolve_endpoint({"0.0.0.0", endpoint.port}), resolve_endpoint({"::", endpoint.port})};
}

// As find_listen_addresses(), but a process resolves each host once: a replica listens anew while
// it stops and after an installation, and must not wait for a name server then.
std::vector<SocketAddress> get_listen_addresses(const NetworkEndpoint& endpoint) {
  static std::mutex mutex;
  static std::map<std::string, std::vector<SocketAddress>> addresses_by_host;
  const std::scoped_lock lock(mutex);
  std::vector<SocketAddress>& addresses = addresses_by_host[endpoint.host];
  if (addresses.empty()) addresses = find_listen_addresses(endpoint);
  return addresses;
}

in_port_t& get_port(SocketAddress& address) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  return reinterpret_cast<sockaddr_in&>(address.storage).sin_port;
}

}  // namespace

bool SocketAddress::operator==(const SocketAddress& other) const {
  return length == other.length && std::memcmp(&storage, &other.storage, length) == 0;
}

std::vector<SocketAddress> resolve_addresses(const NetworkEndpoint& endpoint) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  const int error =
      ::getaddrinfo(endpoint.host.c_str(), std::to_string(endpoint.port).c_str(), &hints, &results);
  if (error != 0) {
    throw std::system_error(
        EHOSTUNREACH, std::generic_category(),
        fmt::format("resolving host '{}' ({})", endpoint.host, ::gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> owner(results, ::freeaddrinfo);
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = results; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back({.length = entry->ai_addrlen});
    std::memcpy(&addresses.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  return addresses;
}

SocketAddress resolve_endpoint(const NetworkEndpoint& endpoint) {
  return resolve_addresses(endpoint).front();
}

bool is_numeric_host(const std::string& host) {
  in6_addr address{};
  return ::inet_pton(AF_INET, host.c_str(), &address) == 1 ||
         ::inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

FileDescriptor start_tcp_connect(const SocketAddress& address) {
  FileDescriptor socket = open_tcp_socket(address);
  set_close_on_fork(socket.get());
  if (::connect(socket.get(), address.get_pointer(), address.length) != 0 && errno != EINPROGRESS) {
    throw_system_error("connect");
  }
  return socket;
}

FileDescriptor connect_unix_socket(const UnixEndpoint& endpoint) {
  FileDescriptor socket = open_socket(AF_UNIX);
  set_close_on_fork(socket.get());
  const UnixAddress address(endpoint.path);
  if (::connect(socket.get(), address.get(), sizeof(sockaddr_un)) != 0) {
    throw_system_error("connect");
  }
  return socket;
}

std::size_t count_unsent_bytes(int tcp_socket) {
  int byte_count = 0;
  return ::ioctl(tcp_socket, SIOCOUTQNSD, &byte_count) == 0 ? byte_count : 0;
}

uid_t get_peer_user_id(int unix_socket) {
  ucred credentials{};
  socklen_t length = sizeof(credentials);
  if (::getsockopt(unix_socket, SOL_SOCKET, SO_PEERCRED, &credentials, &length) != 0) {
    throw_system_error("getsockopt SO_PEERCRED");
  }
  return credentials.uid;
}

void allow_descriptor_passing(int unix_socket, bool is_allowed) {
  constexpr int kPassRightsOption = 83;  // SO_PASSRIGHTS
  try_set_socket_option(unix_socket, SOL_SOCKET, kPassRightsOption, is_allowed ? 1 : 0);
}

bool try_set_socket_option(int socket, int level, int name, int value) {
  return ::setsockopt(socket, level, name, &value, sizeof(value)) == 0;
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0 || limit.rlim_cur == limit.rlim_max) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

ListeningSocket::ListeningSocket(Endpoint endpoint, TcpTimers timers)
    : endpoint_(std::move(endpoint)) {
  if (const auto* unix_endpoint = std::get_if<UnixEndpoint>(&endpoint_)) {
    bind_unix_socket(*unix_endpoint);
  } else {
    bind_tcp_sockets(std::get<NetworkEndpoint>(endpoint_), timers);
  }
  for (FileDescriptor& socket : sockets_) {
    if (::listen(socket.get(), SOMAXCONN) != 0 ||
        !epoll_.add_descriptor(socket.get(), EPOLLIN, &socket)) {
      throw_system_error("listen on " + format_endpoint(endpoint_));
    }
  }
}

ListeningSocket::~ListeningSocket() {
  const auto* endpoint = std::get_if<UnixEndpoint>(&endpoint_);
  if (endpoint != nullptr && get_inode(endpoint->path) == socket_inode_) {
    ::unlink(endpoint->path.c_str());
  }
}

void ListeningSocket::bind_unix_socket(const UnixEndpoint& endpoint) {
  // The lock ends with its process, so its holder knows that an existing socket file is stale.
  const std::string path = endpoint.path.string();
  const std::string lock_path = path + ".lock";
  lock_file_ = open_with_inherited_owner(lock_path, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (!lock_file_.is_open()) throw_system_error("open " + lock_path);
  if (::flock(lock_file_.get(), LOCK_EX | LOCK_NB) != 0) {
    throw std::system_error(EADDRINUSE, std::generic_category(),
                            "a running process already listens on " + path);
  }
  ::unlink(path.c_str());
  const int socket = sockets_.emplace_back(open_socket(AF_UNIX)).get();
  allow_descriptor_passing(socket, false);
  const UnixAddress address(endpoint.path);
  // Keys, not file permissions, decide who gets a link.
  if (::bind(socket, address.get(), sizeof(sockaddr_un)) != 0 || ::chmod(path.c_str(), 0666) != 0) {
    throw_system_error("bind to " + path);
  }
  socket_inode_ = get_inode(endpoint.path);
}

// A name may also have addresses of other machines, or of a family that this one has disabled.
void ListeningSocket::bind_tcp_sockets(NetworkEndpoint& endpoint, TcpTimers timers) {
  std::vector<SocketAddress> addresses = get_listen_addresses(endpoint);
  for (SocketAddress& address : addresses) {
    try {
      FileDescriptor socket = open_tcp_socket(address, timers);
      if (addresses.size() > 1) try_set_socket_option(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, 1);
      get_port(address) = htons(endpoint.port);
      auto* local = reinterpret_cast<sockaddr*>(&address.storage);
      if (::bind(socket.get(), local, address.length) != 0 ||
          ::getsockname(socket.get(), local, &address.length) != 0) {
        throw_system_error("bind to " + format_endpoint(endpoint));
      }
      endpoint.port = ntohs(get_port(address));
      sockets_.push_back(std::move(socket));
    } catch (const std::system_error& error) {
      const bool is_foreign = error.code() == std::errc::address_not_available ||
                              error.code() == std::errc::address_family_not_supported;
      if (!is_foreign || (sockets_.empty() && &address == &addresses.back())) throw;
    }
  }
}

void ListeningSocket::set_socket_option(int level, int name, int value) {
  for (const FileDescriptor& socket : sockets_)
    try_set_socket_option(socket.get(), level, name, value);
}

// The sockets take turns, so that a flood on one address starves no other.
ListeningSocket::Accepted ListeningSocket::accept_connection() {
  sockaddr_storage address{};
  Accepted accepted;
  for (std::size_t count = 0; count < sockets_.size(); ++count) {
    last_index_ = (last_index_ + 1) % sockets_.size();
    socklen_t length = sizeof(address);
    accepted.socket = open_within_limit([&] {
      return ::accept4(sockets_[last_index_].get(), reinterpret_cast<sockaddr*>(&address), &length,
                       SOCK_NONBLOCK | SOCK_CLOEXEC);
    });
    if (accepted.socket.is_open() || errno != EAGAIN) break;
  }
  if (!accepted.socket.is_open()) return accepted;
  accepted.source = std::holds_alternative<UnixEndpoint>(endpoint_)
                        ? fmt::format("user {}", get_peer_user_id(accepted.socket.get()))
                        : get_source_of_address(address);
  return accepted;
}

}  // namespace slotlog::link
