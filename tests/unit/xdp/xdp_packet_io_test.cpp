#include "link/xdp/xdp_packet_io.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <fstream>

#include "admin/virtual_hosts.h"
#include "link/xdp/xdp_device.h"
#include "unit/link/link_fixture.h"

namespace slotlog::link {
namespace {

using admin::VirtualHosts;
using Socket = std::shared_ptr<PacketSocket>;

constexpr std::uint32_t kAcceptorHost = 0;
constexpr std::uint32_t kDialerHost = 1;
constexpr std::uint16_t kAcceptorPort = 7000;

SocketAddress make_address(std::uint32_t host, std::uint16_t port) {
  return resolve_endpoint({VirtualHosts::get_address(host), port});
}

ByteVector make_datagram(std::uint8_t first_byte, std::uint64_t number, std::size_t size = 100) {
  return make_record(number << 8U | first_byte, size);
}

// The parameter tells whether the program runs in the driver, as on an adapter.
class XdpPacketIoTest : public testing::TestWithParam<bool> {
 protected:
  struct Endpoint {
    std::uint32_t host = 0;
    SocketAddress address;
    Socket socket;
  };

  void SetUp() override {
    try {
      check_xdp_support();
      hosts_.emplace(2);
    } catch (const std::runtime_error& error) {
      if (::geteuid() == 0 && std::string_view(error.what()).starts_with("loading")) throw;
      GTEST_SKIP() << error.what();
    }
  }

  PacketIo& use_xdp(std::uint32_t host) {
    hosts_->run_on_host(host, [&] {
      EthernetDevice device = find_ethernet_device({VirtualHosts::get_address(host)});
      device.is_veth = !GetParam();
      packet_ios_.at(host) = open_xdp_packet_io(device);
    });
    return *packet_ios_[host];
  }

  Endpoint open_acceptor(PacketIo& packet_io) {
    Endpoint end{kAcceptorHost, make_address(kAcceptorHost, kAcceptorPort)};
    hosts_->run_on_host(end.host,
                        [&] { end.socket = packet_io.open_acceptor_socket(end.address); });
    return end;
  }

  Endpoint open_dialer(PacketIo& packet_io, std::uint32_t host = kDialerHost) {
    Endpoint end{host, make_address(host, ++last_port_)};
    hosts_->run_on_host(host, [&] {
      end.socket =
          packet_io.open_dialer_socket({end.address, make_address(kAcceptorHost, kAcceptorPort)});
    });
    return end;
  }

  void send_datagrams(const Endpoint& sender, const Endpoint& receiver, ByteSpan bytes,
                      std::size_t datagram_bytes = XdpDevice::kMaxDatagramBytes) {
    hosts_->run_on_host(sender.host, [&] {
      sender.socket->send_datagrams(receiver.address, bytes, datagram_bytes);
    });
  }

  static ByteVector receive_bytes(const Endpoint& receiver, std::size_t size) {
    ByteVector bytes;
    wait_until([&] {
      for (const ByteSpan datagram :
           receiver.socket->receive_datagrams(MonotonicTime::clock::now())) {
        bytes.insert(bytes.end(), datagram.begin(), datagram.end());
      }
      return bytes.size() >= size;
    });
    return bytes;
  }

  void expect_delivery(const Endpoint& sender, const Endpoint& receiver) {
    const ByteVector datagram =
        make_datagram(receiver.socket->get_properties().port_index, ++last_number_);
    send_datagrams(sender, receiver, datagram);
    EXPECT_EQ(receive_bytes(receiver, datagram.size()), datagram);
  }

  // Those that the kernel of `host` has delivered to a socket, and that it has sent.
  std::pair<std::uint64_t, std::uint64_t> count_kernel_datagrams(std::uint32_t host) {
    std::pair<std::uint64_t, std::uint64_t> counts;
    hosts_->run_on_host(host, [&] {
      std::ifstream file("/proc/thread-self/net/snmp");
      std::string word;
      for (int count = 0; count < 2 && file >> word;) count += word == "Udp:" ? 1 : 0;
      file >> counts.first >> word >> word >> counts.second;
    });
    return counts;
  }

  // The first datagrams to a destination pass the kernel, until its next hop is known.
  void wait_for_next_hop(const Endpoint& sender, const Endpoint& receiver) {
    wait_until([&] {
      const std::uint64_t sent_count = count_kernel_datagrams(sender.host).second;
      expect_delivery(sender, receiver);
      return count_kernel_datagrams(sender.host).second == sent_count;
    });
  }

  std::optional<VirtualHosts> hosts_;
  std::array<std::shared_ptr<PacketIo>, 2> packet_ios_;
  std::uint16_t last_port_ = 8000;
  std::uint64_t last_number_ = 0;
};

TEST_P(XdpPacketIoTest, BypassesBothKernelsAndReusesItsFrames) {
  const Endpoint acceptor = open_acceptor(use_xdp(kAcceptorHost));
  const Endpoint dialer = open_dialer(use_xdp(kDialerHost));
  wait_for_next_hop(dialer, acceptor);
  wait_for_next_hop(acceptor, dialer);
  const auto counts = std::array{count_kernel_datagrams(0), count_kernel_datagrams(1)};
  for (std::size_t count = 0; count < 2 * FramePool::kReceiveFrameCount; count += 64) {
    ByteVector bytes = make_record(count, 64 * 1000 - 1);
    for (std::size_t offset = 0; offset < bytes.size(); offset += 1000) bytes[offset] = {};
    send_datagrams(dialer, acceptor, bytes, 1000);
    ASSERT_EQ(receive_bytes(acceptor, bytes.size()), bytes);
    expect_delivery(acceptor, dialer);
  }
  EXPECT_EQ((std::array{count_kernel_datagrams(0), count_kernel_datagrams(1)}), counts);
  EXPECT_EQ(counts[0].first + counts[1].first, 0U);
}

TEST_P(XdpPacketIoTest, APeerNeedsNoXdp) {
  const Endpoint acceptor = open_acceptor(use_xdp(kAcceptorHost));
  const Endpoint dialer = open_dialer(get_udp_packet_io());
  wait_for_next_hop(acceptor, dialer);
  const ByteVector bytes(3 * (kMaxDriverModeMtu - 28));
  send_datagrams(dialer, acceptor, bytes, bytes.size() / 3);
  EXPECT_EQ(receive_bytes(acceptor, bytes.size()), bytes);
  EXPECT_EQ(count_kernel_datagrams(kAcceptorHost).first, 0U);
}

TEST_P(XdpPacketIoTest, APeerOnTheSameHostIsReachedThroughTheKernel) {
  const Endpoint acceptor = open_acceptor(use_xdp(kAcceptorHost));
  const Endpoint dialer = open_dialer(get_udp_packet_io(), kAcceptorHost);
  for (int count = 0; count < 100; ++count) {
    expect_delivery(dialer, acceptor);
    expect_delivery(acceptor, dialer);
  }
}

TEST_P(XdpPacketIoTest, AFloodedSocketLeavesFramesForAnother) {
  PacketIo& packet_io = use_xdp(kAcceptorHost);
  const Endpoint flooded = open_acceptor(packet_io);
  const Endpoint acceptor = open_acceptor(packet_io);
  const Endpoint dialer = open_dialer(get_udp_packet_io());
  expect_delivery(dialer, flooded);
  const ByteVector datagram = make_datagram(flooded.socket->get_properties().port_index, 0);
  for (std::size_t count = 0; count < 2 * FramePool::kReceiveFrameCount; ++count) {
    send_datagrams(dialer, flooded, datagram);
  }
  // The flood may have filled a queue of the kernel, which then drops any frame.
  wait_until([&] {
    send_datagrams(dialer, acceptor,
                   make_datagram(acceptor.socket->get_properties().port_index, 1));
    return !acceptor.socket->receive_datagrams(MonotonicTime::clock::now()).empty();
  });
  EXPECT_EQ(count_kernel_datagrams(kAcceptorHost).first, 0U);
}

TEST_P(XdpPacketIoTest, InputMakesADescriptorReadable) {
  const Endpoint acceptor = open_acceptor(use_xdp(kAcceptorHost));
  const PacketSocket::Properties properties = acceptor.socket->get_properties();
  std::array<pollfd, 2> watched{
      {{properties.descriptor, POLLIN}, {properties.second_descriptor, POLLIN}}};
  for (const std::uint32_t host : {kDialerHost, kAcceptorHost}) {
    EXPECT_EQ(::poll(watched.data(), watched.size(), 0), 0);
    send_datagrams(open_dialer(get_udp_packet_io(), host), acceptor, make_datagram(0, 1));
    EXPECT_EQ(::poll(watched.data(), watched.size(), kTestTimeout / std::chrono::milliseconds(1)),
              1);
    receive_bytes(acceptor, 1);
  }
}

TEST_P(XdpPacketIoTest, SocketsBeyondTheLimitUseTheKernelUntilOneIsClosed) {
  const Endpoint acceptor = open_acceptor(get_udp_packet_io());
  PacketIo& packet_io = use_xdp(kDialerHost);
  std::vector<Endpoint> dialers;
  while (dialers.size() <= SteeringProgram::kMaxSocketCount) {
    expect_delivery(acceptor, dialers.emplace_back(open_dialer(packet_io)));
  }
  EXPECT_EQ(count_kernel_datagrams(kDialerHost).first, 1U);
  dialers.erase(dialers.begin());
  expect_delivery(acceptor, open_dialer(packet_io));
  EXPECT_EQ(count_kernel_datagrams(kDialerHost).first, 1U);
}

TEST_P(XdpPacketIoTest, FollowsANewEthernetAddress) {
  const Endpoint acceptor = open_acceptor(get_udp_packet_io());
  const Endpoint dialer = open_dialer(use_xdp(kDialerHost));
  wait_for_next_hop(dialer, acceptor);
  hosts_->run_on_host(kAcceptorHost,
                      [] { admin::run_ip("link set eth0 address 02:00:00:00:00:01"); });
  hosts_->run_on_host(kDialerHost, [] { admin::run_ip("neighbor flush all"); });
  wait_until([&] {
    send_datagrams(dialer, acceptor, make_datagram(0, 0));
    return !acceptor.socket->receive_datagrams(MonotonicTime::clock::now()).empty();
  });
}

TEST_P(XdpPacketIoTest, ADeviceServesOneOwnerAtATime) {
  use_xdp(kAcceptorHost);
  EXPECT_THAT([&] { use_xdp(kAcceptorHost); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("only one process")));
  packet_ios_[kAcceptorHost].reset();
  const Endpoint acceptor = open_acceptor(use_xdp(kAcceptorHost));
  expect_delivery(open_dialer(get_udp_packet_io()), acceptor);
}

INSTANTIATE_TEST_SUITE_P(, XdpPacketIoTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "driver" : "generic"; });

}  // namespace
}  // namespace slotlog::link
