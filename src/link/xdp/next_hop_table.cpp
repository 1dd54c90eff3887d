#include "link/xdp/next_hop_table.h"

#include <linux/rtnetlink.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <cstring>

#include "base/errors.h"
#include "link/os/background_thread.h"

namespace slotlog::link {
namespace {

// Below the 3 s after which a link gives up on a silent peer.
constexpr Duration kRefreshInterval = std::chrono::milliseconds(500);
constexpr std::size_t kMaxProbeCount = 16;

struct RouteRequest {
  nlmsghdr header{
      .nlmsg_len = sizeof(RouteRequest), .nlmsg_type = RTM_GETROUTE, .nlmsg_flags = NLM_F_REQUEST};
  rtmsg route{.rtm_family = AF_INET, .rtm_dst_len = 32};
  rtattr attribute{.rta_len = RTA_LENGTH(sizeof(in_addr)), .rta_type = RTA_DST};
  in_addr destination{};
};

struct RouteReply {
  nlmsghdr header;
  rtmsg route;
  std::array<rtattr, 256> attributes;
};

}  // namespace

NextHopTable::NextHopTable(EthernetDevice device)
    : device_(std::move(device)),
      route_socket_(::socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE)),
      neighbor_socket_(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)) {
  if (!route_socket_.is_open() || !neighbor_socket_.is_open()) throw_system_error("socket");
  thread_ = start_background_thread("xdp-next-hops", [this] { refresh_entries(); });
}

NextHopTable::~NextHopTable() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  change_.notify_one();
  thread_.join();
}

std::optional<MacAddress> NextHopTable::find_next_hop(in_addr destination) {
  const std::size_t first_index = (ntohl(destination.s_addr) * 0x9e3779b1U) >> (32 - kIndexBits);
  for (std::size_t count = 0; count < kMaxProbeCount; ++count) {
    Entry& entry = entries_[(first_index + count) % entries_.size()];
    std::uint32_t key = entry.destination.load(std::memory_order_relaxed);
    if (key == 0 && entry.destination.compare_exchange_strong(key, destination.s_addr)) {
      const std::lock_guard lock(mutex_);
      has_new_entry_ = true;
      change_.notify_one();
      break;
    }
    if (key != destination.s_addr) continue;
    const std::uint64_t word = entry.mac_address.load(std::memory_order_relaxed);
    if (word == 0) break;
    MacAddress mac_address;
    std::memcpy(mac_address.data(), &word, sizeof(mac_address));
    return mac_address;
  }
  return std::nullopt;
}

void NextHopTable::refresh_entries() {
  for (std::unique_lock lock(mutex_); !is_stopping_; lock.lock()) {
    const bool is_due = !change_.wait_for(lock, kRefreshInterval,
                                          [this] { return has_new_entry_ || is_stopping_; });
    has_new_entry_ = false;
    lock.unlock();
    for (Entry& entry : entries_) {
      const in_addr destination{entry.destination.load()};
      if (destination.s_addr == 0 || (!is_due && entry.mac_address != 0)) continue;
      const std::optional<in_addr> next_hop = query_route(destination);
      const std::uint64_t mac_address = next_hop ? query_neighbor(*next_hop) : 0;
      if (entry.mac_address != mac_address) entry.mac_address = mac_address;
    }
  }
}

// The kernel answers within the send call.
std::optional<in_addr> NextHopTable::query_route(in_addr destination) const {
  const RouteRequest request{.destination = destination};
  RouteReply reply{};
  if (::send(route_socket_.get(), &request, sizeof(request), 0) < 0) return std::nullopt;
  ssize_t size = ::recv(route_socket_.get(), &reply, sizeof(reply), 0);
  if (reply.header.nlmsg_type != RTM_NEWROUTE || reply.route.rtm_type != RTN_UNICAST) {
    return std::nullopt;
  }
  size -= offsetof(RouteReply, attributes);
  int device_index = 0;
  for (const rtattr* attribute = reply.attributes.data(); RTA_OK(attribute, size);
       attribute = RTA_NEXT(attribute, size)) {
    if (attribute->rta_type == RTA_OIF) std::memcpy(&device_index, attribute + 1, sizeof(int));
    if (attribute->rta_type == RTA_GATEWAY)
      std::memcpy(&destination, attribute + 1, sizeof(in_addr));
  }
  return device_index == device_.index ? std::optional(destination) : std::nullopt;
}

std::uint64_t NextHopTable::query_neighbor(in_addr address) const {
  arpreq request{};
  const sockaddr_in name{AF_INET, 0, address, {}};
  std::memcpy(&request.arp_pa, &name, sizeof(name));
  device_.name.copy(request.arp_dev, sizeof(request.arp_dev) - 1);
  std::uint64_t word = 0;
  if (::ioctl(neighbor_socket_.get(), SIOCGARP, &request) == 0 &&
      (request.arp_flags & ATF_COM) != 0) {
    std::memcpy(&word, request.arp_ha.sa_data, sizeof(MacAddress));
  }
  return word;
}

}  // namespace slotlog::link
