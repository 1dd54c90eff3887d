#include "link/os/socket_relay.h"

#include <sys/socket.h>

#include "unit/link/link_fixture.h"

namespace slotlog::link {
namespace {

class SocketRelayTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> pair{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair.data()), 0);
    own = FileDescriptor(pair[0]);
    peer = FileDescriptor(pair[1]);
    if (!move_socket_to_relay(own.get())) GTEST_SKIP() << "close_range() is not available";
  }

  // Empty at the end of the input.
  static std::string receive_text(const FileDescriptor& socket) {
    std::string text(16, 0);
    ssize_t size = 0;
    wait_until([&] { return (size = ::recv(socket.get(), text.data(), text.size(), 0)) >= 0; });
    return text.substr(0, size);
  }

  FileDescriptor own;
  FileDescriptor peer;
};

TEST_F(SocketRelayTest, RelaysBothDirections) {
  ASSERT_EQ(::send(own.get(), "ping", 4, 0), 4);
  EXPECT_EQ(receive_text(peer), "ping");
  ASSERT_EQ(::send(peer.get(), "pong", 4, 0), 4);
  EXPECT_EQ(receive_text(own), "pong");
}

TEST_F(SocketRelayTest, ThePeersCloseReachesTheCaller) {
  peer = {};
  EXPECT_EQ(receive_text(own), "");
}

// A half-close of the socket itself would leave the peer able to send.
TEST_F(SocketRelayTest, TheSocketClosesWithTheThreadAlthoughTheCallersDescriptorIsOpen) {
  ::shutdown(own.get(), SHUT_WR);
  EXPECT_EQ(receive_text(peer), "");
  wait_until([&] { return ::send(peer.get(), "x", 1, MSG_NOSIGNAL) < 0 && errno == EPIPE; });
}

}  // namespace
}  // namespace slotlog::link
