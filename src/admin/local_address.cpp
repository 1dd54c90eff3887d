#include "admin/local_address.h"

#include <netdb.h>
#include <sys/socket.h>

#include <memory>
#include <random>
#include <stdexcept>

#include "base/file_descriptor.h"

namespace slotlog::admin {
namespace {

// Below the kernel's ephemeral range, where an outgoing connection could take a node's port.
constexpr int kFirstPort = 10'000;
constexpr int kLastPort = 32'767;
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

}  // namespace

bool is_local_host(const std::string& host) { return can_bind(host, 0); }

std::uint16_t find_free_port_range(std::uint16_t port_count) {
  std::random_device random;
  std::uniform_int_distribution<int> range_index(0, (kLastPort - kFirstPort) / port_count - 1);
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const int first_port = kFirstPort + range_index(random) * port_count;
    int free_count = 0;
    while (free_count < port_count && can_bind("0.0.0.0", first_port + free_count)) ++free_count;
    if (free_count == port_count) return static_cast<std::uint16_t>(first_port);
  }
  throw std::runtime_error("found no free range of ports; choose one with --base-port");
}

}  // namespace slotlog::admin
