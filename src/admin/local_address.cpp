#include "admin/local_address.h"

#include <netdb.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <memory>
#include <random>
#include <stdexcept>

#include "admin/spare_plan.h"
#include "link/os/socket.h"

namespace slotlog::admin {
namespace {

constexpr int kFirstPort = 10'000;
constexpr int kMaxAttemptCount = 100;

bool can_bind(const std::string& host, int port) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* addresses = nullptr;
  if (::getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &addresses) != 0) {
    return false;
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(addresses, ::freeaddrinfo);
  for (const addrinfo* address = addresses; address != nullptr; address = address->ai_next) {
    const FileDescriptor socket(::socket(address->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (::bind(socket.get(), address->ai_addr, address->ai_addrlen) == 0) return true;
  }
  return false;
}

// Leaves a connection to `port` in TIME_WAIT for a minute. That makes this function and can_bind()
// fail for the port, but not a node, which binds with SO_REUSEADDR.
bool reserve_port(int port) {
  const sockaddr_in address{.sin_family = AF_INET,
                            .sin_port = htons(static_cast<std::uint16_t>(port)),
                            .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const auto* name = reinterpret_cast<const sockaddr*>(&address);
  const FileDescriptor listener(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const FileDescriptor dialer(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::bind(listener.get(), name, sizeof(address)) != 0) return errno != EADDRINUSE;
  link::try_set_socket_option(listener.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  if (::listen(listener.get(), 1) == 0 && ::connect(dialer.get(), name, sizeof(address)) == 0) {
    // The end that closes first enters TIME_WAIT.
    const FileDescriptor accepted(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  }
  return true;
}

}  // namespace

bool is_local_host(const std::string& host) { return can_bind(host, 0); }

std::uint16_t find_free_port_range(std::uint32_t port_count, std::uint16_t last_port) {
  const int count = static_cast<int>(port_count);
  const int unused_count = last_port + 1 - kFirstPort - count;
  std::random_device random;
  for (int attempt = 0; unused_count >= 0 && attempt < kMaxAttemptCount; ++attempt) {
    const int first_port =
        kFirstPort +
        std::uniform_int_distribution(0, unused_count / kPortsPerGroup)(random) * kPortsPerGroup;
    int port = first_port;
    while (port < first_port + count && can_bind("0.0.0.0", port)) ++port;
    if (port < first_port + count) continue;
    port = first_port;
    while (port < first_port + count && reserve_port(port)) port += kPortsPerGroup;
    if (port >= first_port + count) return static_cast<std::uint16_t>(first_port);
  }
  throw std::runtime_error("found no free range of ports; choose one with --base-port");
}

}  // namespace slotlog::admin
