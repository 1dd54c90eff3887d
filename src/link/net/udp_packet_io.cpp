#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/udp.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstring>
#include <list>
#include <mutex>
#include <utility>

#include "base/units.h"
#include "link/net/packet_io.h"
#include "link/os/background_thread.h"

namespace slotlog::link {
namespace {

constexpr int kBufferBytes = 4 << 20;

// A socket that was empty this recently rarely holds a second datagram, and looking for one would
// delay the first by 0.5 us.
constexpr Duration kMinSendInterval = std::chrono::microseconds(8);
// Receive offload delivers up to 64 KiB. The excess keeps the buffers in different cache sets.
constexpr std::size_t kReceiveBufferBytes = (std::size_t{64} << 10) + 320;

// The buffers of one call. Only the pages that datagrams reach are ever touched.
struct ReceiveBatch {
  static constexpr std::size_t kCount = PacketSocket::kMaxReceiveCount;

  ReceiveBatch() {
    for (std::size_t index = 0; index < kCount; ++index) {
      vectors[index] = {(*buffers)[index].data(), kReceiveBufferBytes};
      messages[index].msg_hdr = {.msg_iov = &vectors[index], .msg_iovlen = 1};
    }
  }

  using Buffers = std::array<std::array<std::byte, kReceiveBufferBytes>, kCount>;
  std::unique_ptr<Buffers> buffers = std::make_unique_for_overwrite<Buffers>();
  std::array<iovec, kCount> vectors{};
  std::array<mmsghdr, kCount> messages{};
  std::array<MutableByteSpan, kCount> datagrams{};
};

class UdpSocket final : public PacketSocket {
 public:
  // A socket without a `port_index` is connected.
  UdpSocket(FileDescriptor descriptor, std::optional<std::uint8_t> port_index)
      : descriptor_(std::move(descriptor)), port_index_(port_index) {}

  // The kernel charges a socket's buffer about twice a packet's size.
  [[nodiscard]] Properties get_properties() const override {
    const int buffer_bytes = get_socket_option(descriptor_.get(), SOL_SOCKET, SO_RCVBUF);
    return {.descriptor = descriptor_.get(),
            .port_index = port_index_.value_or(0),
            .receive_capacity_bytes = static_cast<std::size_t>(buffer_bytes) / 2};
  }

  void send_datagrams(const SocketAddress& destination, ByteSpan bytes,
                      std::size_t datagram_bytes) override {
    if (bytes.size() > datagram_bytes && can_segment_.load(std::memory_order_relaxed)) {
      // Before Linux 6.11, segmentation needs a device that computes checksums.
      if (send_message(destination, bytes, datagram_bytes) || errno != EIO) return;
      can_segment_ = false;
    }
    for (; !bytes.empty(); bytes = bytes.subspan(std::min(bytes.size(), datagram_bytes))) {
      ::sendto(descriptor_.get(), bytes.data(), std::min(bytes.size(), datagram_bytes),
               MSG_DONTWAIT, port_index_ ? destination.get_pointer() : nullptr,
               port_index_ ? destination.length : 0);
    }
  }

  [[nodiscard]] std::span<const MutableByteSpan> receive_datagrams(MonotonicTime now) override {
    thread_local ReceiveBatch batch;
    int count = 0;
    if (now - drain_time_ < kMinSendInterval) {
      const ssize_t size =
          ::recv(descriptor_.get(), batch.vectors[0].iov_base, kReceiveBufferBytes, MSG_DONTWAIT);
      count = size < 0 ? 0 : 1;
      batch.messages[0].msg_len = static_cast<unsigned>(size);
      if (count == 0) drain_time_ = now;
    } else {
      count = std::max(0, ::recvmmsg(descriptor_.get(), batch.messages.data(), kMaxReceiveCount,
                                     MSG_DONTWAIT, nullptr));
      if (std::cmp_less(count, kMaxReceiveCount)) drain_time_ = now;
    }
    for (int index = 0; index < count; ++index) {
      batch.datagrams[index] =
          std::span((*batch.buffers)[index]).first(batch.messages[index].msg_len);
    }
    return std::span(batch.datagrams).first(count);
  }

 private:
  // The segment size is not a socket option, because the links of one socket may differ in it.
  bool send_message(SocketAddress destination, ByteSpan bytes, std::size_t datagram_bytes) {
    const auto segment_bytes = static_cast<std::uint16_t>(datagram_bytes);
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): sendmsg only reads it.
    iovec vector{const_cast<std::byte*>(bytes.data()), bytes.size()};
    alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(segment_bytes))> control{};
    const cmsghdr option{CMSG_LEN(sizeof(segment_bytes)), SOL_UDP, UDP_SEGMENT};
    std::memcpy(control.data(), &option, sizeof(option));
    std::memcpy(&control[CMSG_LEN(0)], &segment_bytes, sizeof(segment_bytes));
    const msghdr message{.msg_name = port_index_ ? &destination.storage : nullptr,
                         .msg_namelen = port_index_ ? destination.length : 0,
                         .msg_iov = &vector,
                         .msg_iovlen = 1,
                         .msg_control = control.data(),
                         .msg_controllen = control.size()};
    return ::sendmsg(descriptor_.get(), &message, MSG_DONTWAIT) >= 0;
  }

  FileDescriptor descriptor_;
  std::optional<std::uint8_t> port_index_;
  std::atomic<bool> can_segment_ = true;
  // When the socket was last found empty. Each poll writes it, and sender threads read the above.
  alignas(kCacheLineSize) MonotonicTime drain_time_;
};

// `reuse_option` is SO_REUSEADDR or SO_REUSEPORT. The result is closed on failure.
FileDescriptor bind_udp_socket(const SocketAddress& local, int reuse_option) {
  FileDescriptor socket(
      ::socket(local.storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  try_set_socket_option(socket.get(), SOL_SOCKET, reuse_option, 1);
  try_set_socket_option(socket.get(), SOL_SOCKET, SO_RCVBUF, kBufferBytes);
  try_set_socket_option(socket.get(), SOL_SOCKET, SO_SNDBUF, kBufferBytes);
  try_set_socket_option(socket.get(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  try_set_socket_option(socket.get(), IPPROTO_IPV6, IPV6_DONTFRAG, 1);
  try_set_socket_option(socket.get(), SOL_UDP, UDP_GRO, 1);
  if (::bind(socket.get(), local.get_pointer(), local.length) != 0) return {};
  return socket;
}

bool steer_by_first_byte(int socket) {
  std::array<sock_filter, 2> instructions{
      {{.code = BPF_LD | BPF_B | BPF_ABS}, {.code = BPF_RET | BPF_A}}};
  const sock_fprog program{instructions.size(), instructions.data()};
  return ::setsockopt(socket, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)) == 0;
}

// The kernel numbers a port's sockets in the order of binding, and renumbers them when one closes.
// So a released socket stays open, for reuse, until all sockets of its port are released.
class SteeredPorts {
 public:
  std::shared_ptr<PacketSocket> acquire_socket(const SocketAddress& local) {
    std::unique_lock lock(mutex_);
    auto member = std::ranges::find_if(
        members_, [&](const Member& other) { return other.local == local && !other.is_acquired; });
    if (member == members_.end()) member = add_member(local);
    if (member == members_.end()) return nullptr;
    member->is_acquired = true;
    lock.unlock();
    return {member->socket.get(), [this, member](PacketSocket*) { release_member(*member); }};
  }

 private:
  struct Member {
    SocketAddress local;
    std::unique_ptr<PacketSocket> socket;
    bool is_acquired = false;
  };

  std::list<Member>::iterator add_member(const SocketAddress& local) {
    const auto index = std::ranges::count(members_, local, &Member::local);
    if (index > UINT8_MAX) return members_.end();
    FileDescriptor socket = bind_udp_socket(local, SO_REUSEPORT);
    if (!socket.is_open() || !steer_by_first_byte(socket.get())) return members_.end();
    return members_.insert(members_.end(),
                           {local, std::make_unique<UdpSocket>(std::move(socket), index)});
  }

  void release_member(Member& member) {
    const std::lock_guard lock(mutex_);
    member.is_acquired = false;
    const SocketAddress local = member.local;
    const bool is_port_used = std::ranges::any_of(
        members_, [&](const Member& other) { return other.local == local && other.is_acquired; });
    if (!is_port_used)
      members_.remove_if([&](const Member& other) { return other.local == local; });
  }

  std::mutex mutex_;
  std::list<Member> members_;
};

class UdpPacketIo final : public PacketIo {
 public:
  std::shared_ptr<PacketSocket> open_dialer_socket(const ConnectionAddresses& addresses) override {
    // TCP connections to different peers may have the same local port.
    FileDescriptor socket = bind_udp_socket(addresses.local, SO_REUSEADDR);
    if (::connect(socket.get(), addresses.peer.get_pointer(), addresses.peer.length) != 0) {
      return nullptr;
    }
    return std::make_shared<UdpSocket>(std::move(socket), std::nullopt);
  }

  std::shared_ptr<PacketSocket> open_acceptor_socket(const SocketAddress& local) override {
    return get_process_service<SteeredPorts>().acquire_socket(local);
  }
};

}  // namespace

PacketIo& get_udp_packet_io() {
  static UdpPacketIo packet_io;
  return packet_io;
}

}  // namespace slotlog::link
