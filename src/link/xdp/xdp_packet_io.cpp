#include "link/xdp/xdp_packet_io.h"

#include <bpf/libbpf.h>

#include <map>

#include "link/os/background_thread.h"
#include "link/xdp/xdp_device.h"

namespace slotlog::link {
namespace {

// Reading the kernel's socket costs a system call, so an idle one is read only this often.
constexpr Duration kIdleKernelPollInterval = std::chrono::microseconds(100);
constexpr Duration kKernelIdleTime = std::chrono::milliseconds(10);
// A datagram takes one entry of the receive ring whatever its size, and a backlog has long ones.
constexpr std::size_t kExpectedDatagramBytes = 512;

class XdpPacketSocket final : public PacketSocket {
 public:
  // An acceptor's `peer` is all zeros.
  XdpPacketSocket(std::shared_ptr<XdpDevice> device, std::shared_ptr<PacketSocket> kernel_socket,
                  const sockaddr_in& local, const sockaddr_in& peer)
      : device_(std::move(device)),
        kernel_socket_(std::move(kernel_socket)),
        properties_(kernel_socket_->get_properties()),
        local_(local),
        receiver_(device_->open_receiver({make_flow(peer, local), properties_.port_index})) {
    properties_.max_datagram_bytes = XdpDevice::kMaxDatagramBytes;
    if (!receiver_) return;
    properties_.second_descriptor = receiver_->get_descriptor();
    properties_.receive_capacity_bytes = std::min(
        properties_.receive_capacity_bytes, FramePool::kReceiveRingSize * kExpectedDatagramBytes);
  }

  [[nodiscard]] Properties get_properties() const override { return properties_; }

  void send_datagrams(const SocketAddress& destination, ByteSpan bytes,
                      std::size_t datagram_bytes) override {
    const std::optional<sockaddr_in> peer = get_ipv4_address(destination);
    if (peer && device_->send_datagrams(make_flow(local_, *peer), bytes, datagram_bytes)) return;
    kernel_socket_->send_datagrams(destination, bytes, datagram_bytes);
  }

  // While both sockets have input, they take turns.
  [[nodiscard]] std::span<const MutableByteSpan> receive_datagrams(MonotonicTime now) override {
    if (!receiver_) return kernel_socket_->receive_datagrams(now);
    if (std::exchange(is_ring_next_, false)) {
      if (const auto datagrams = receive_from_ring(); !datagrams.empty()) return datagrams;
    }
    if (now >= kernel_poll_time_ || now < kernel_input_time_ + kKernelIdleTime) {
      kernel_poll_time_ = now + kIdleKernelPollInterval;
      if (const auto datagrams = kernel_socket_->receive_datagrams(now); !datagrams.empty()) {
        kernel_input_time_ = now;
        is_ring_next_ = true;
        return datagrams;
      }
    }
    return receive_from_ring();
  }

 private:
  std::span<const MutableByteSpan> receive_from_ring() {
    return std::span(payloads_).first(receiver_->receive_datagrams(payloads_));
  }

  std::shared_ptr<XdpDevice> device_;
  std::shared_ptr<PacketSocket> kernel_socket_;
  Properties properties_;
  sockaddr_in local_;
  std::unique_ptr<XdpDevice::Receiver> receiver_;

  // Only the polling thread uses these, and sender threads read the above.
  alignas(kCacheLineSize) MonotonicTime kernel_poll_time_;
  MonotonicTime kernel_input_time_;
  bool is_ring_next_ = false;
  std::array<MutableByteSpan, kMaxReceiveCount> payloads_;
};

class XdpPacketIo final : public PacketIo {
 public:
  explicit XdpPacketIo(const EthernetDevice& device)
      : device_(std::make_shared<XdpDevice>(device)) {}

  std::shared_ptr<PacketSocket> open_dialer_socket(const ConnectionAddresses& addresses) override {
    return wrap_socket(get_udp_packet_io().open_dialer_socket(addresses), addresses);
  }

  std::shared_ptr<PacketSocket> open_acceptor_socket(const SocketAddress& local) override {
    return wrap_socket(get_udp_packet_io().open_acceptor_socket(local), {local, {}});
  }

 private:
  std::shared_ptr<PacketSocket> wrap_socket(std::shared_ptr<PacketSocket> socket,
                                            const ConnectionAddresses& addresses) {
    const std::optional<sockaddr_in> local = get_ipv4_address(addresses.local);
    if (!socket || !local) return socket;
    return std::make_shared<XdpPacketSocket>(
        device_, std::move(socket), *local,
        get_ipv4_address(addresses.peer).value_or(sockaddr_in{}));
  }

  std::shared_ptr<XdpDevice> device_;
};

struct OpenDevices {
  std::mutex mutex;
  std::map<std::string, std::shared_ptr<PacketIo>> by_host;
  std::map<int, std::shared_ptr<PacketIo>> by_index;
};

}  // namespace

std::shared_ptr<PacketIo> open_xdp_packet_io(const EthernetDevice& device) {
  return std::make_shared<XdpPacketIo>(device);
}

std::shared_ptr<PacketIo> get_xdp_packet_io(const NetworkEndpoint& host) {
  auto& devices = get_process_service<OpenDevices>();
  const std::lock_guard lock(devices.mutex);
  std::shared_ptr<PacketIo>& packet_io = devices.by_host[host.host];
  if (packet_io) return packet_io;
  const EthernetDevice device = find_ethernet_device(host);
  std::shared_ptr<PacketIo>& opened = devices.by_index[device.index];
  if (!opened) opened = open_xdp_packet_io(device);
  return packet_io = opened;
}

void check_xdp_support() {
  const SteeringProgram program(FramePool::kMaxReceivedFrameBytes);
  const FramePool pool;
}

std::uint32_t find_xdp_program(const EthernetDevice& device) {
  std::uint32_t id = 0;
  bpf_xdp_query_id(device.index, 0, &id);
  return id;
}

}  // namespace slotlog::link
