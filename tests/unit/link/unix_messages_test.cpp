#include "link/shm/unix_messages.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "link/handshake/dialer_handshake.h"
#include "link/os/socket.h"
#include "link/shm/unix_channel.h"
#include "unit/link/link_fixture.h"
#include "unit/link/scripted_channel.h"

namespace slotlog::link {
namespace {

// A dialer attaches a socket whose last close would block for an hour.
class LingeringDescriptorTest : public LinkFixture {
 protected:
  // Returns a loopback socket with data that its peer never reads.
  FileDescriptor open_lingering_socket() {
    FileDescriptor socket =
        start_tcp_connect(resolve_endpoint(std::get<NetworkEndpoint>(sink.get_endpoint())));
    const linger option{.l_onoff = 1, .l_linger = 3600};
    EXPECT_EQ(::setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &option, sizeof(option)), 0);
    EXPECT_TRUE(try_set_socket_option(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, 0));
    const ByteVector data(1 << 20);
    const auto send_data = [&] { return ::send(socket.get(), data.data(), data.size(), 0) > 0; };
    wait_until(send_data);
    while (send_data()) {
    }
    return socket;
  }

  // Leaves the last reference to a lingering socket in the peer's receive queue. The peer must not
  // be reading. Returns false if its socket accepts no descriptors, which needs Linux 6.16.
  bool send_lingering_socket(int socket, ByteSpan bytes) {
    const FileDescriptor lingering = open_lingering_socket();
    if (send_unix_message(socket, bytes, lingering.get())) return true;
    EXPECT_EQ(errno, EPERM);
    const linger option{};
    EXPECT_EQ(::setsockopt(lingering.get(), SOL_SOCKET, SO_LINGER, &option, sizeof(option)), 0);
    return false;
  }

  ListeningSocket sink{NetworkEndpoint{"127.0.0.1", 0}};
  // While set, the listener's thread stops after its next link.
  std::atomic<bool> is_listener_held = false;
};
INSTANTIATE_TEST_SUITE_P(Unix, LingeringDescriptorTest,
                         testing::Values(TestTransport::kSharedMemory));

TEST_P(LingeringDescriptorTest, IsRefusedAndDoesNotDelayTheClose) {
  for (const bool expects_region : {false, true}) {
    std::array<int, 2> sockets{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), 0);
    const FileDescriptor sender(sockets[0]);
    HandshakeFrame frame{};
    ASSERT_TRUE(send_lingering_socket(sender.get(), frame));
    EXPECT_EQ(receive_unix_message(sockets[1], frame, expects_region).status,
              UnixMessage::Status::kFailed);
    const MonotonicTime start = MonotonicTime::clock::now();
    close_unix_socket(FileDescriptor(sockets[1]));
    EXPECT_LT(MonotonicTime::clock::now() - start, kTestTimeout);
  }
}

TEST_P(LingeringDescriptorTest, InPlaceOfARingDoesNotStallOtherHandshakes) {
  start_listener({.on_link_ready = [this] { is_listener_held.wait(true); }});
  const Credentials firm = make_test_credentials(kTestFirm);
  UnixChannel transport(connect_unix_socket(std::get<UnixEndpoint>(endpoint)), Side::kDialer);
  ScriptedEnd<DialerHandshake> dialer(
      firm, DialRequest{kTestReplica, firm.find_public_key(kTestReplica).value()});
  dialer.channel->context = transport.get_context();
  // The hello and the key proof, after which the acceptor has sent the rings.
  for (int frame_count = 0; frame_count < 2; ++frame_count) {
    ASSERT_EQ(dialer.handshake.advance_handshake(), ChannelStatus::kWaitForRead);
    ASSERT_TRUE(transport.send_frame(dialer.channel->output.back()));
    HandshakeFrame& answer = dialer.channel->input.emplace_back();
    wait_until([&] { return transport.receive_frame(answer) == ChannelStatus::kDone; });
  }

  is_listener_held = true;
  const LinkPair first = connect_link_pair();
  if (!send_lingering_socket(transport.get_socket(), HandshakeFrame{})) {
    ::shutdown(transport.get_socket(), SHUT_WR);
  }
  is_listener_held = false;
  is_listener_held.notify_all();
  wait_until([&] { return listener->get_failed_handshake_count() == 1; });
  const LinkPair second = connect_link_pair();
  expect_delivery(*second.dialer, *second.acceptor, make_record(1, 8));
}

// Runs a handshake over a Unix socket, but sends no ring and reads only when it is told to.
template <typename HandshakeType>
struct ManualEnd {
  template <typename Argument>
  ManualEnd(FileDescriptor socket, Side side, const Credentials& credentials,
            const Argument& argument)
      : transport(std::move(socket), side), end(credentials, argument) {
    end.channel->context = transport.get_context();
  }

  void send_next_frame() {
    static_cast<void>(end.handshake.advance_handshake());
    ASSERT_TRUE(transport.send_frame(end.channel->output.back()));
  }
  void receive_next_frame() {
    HandshakeFrame& frame = end.channel->input.emplace_back();
    wait_until([&] { return transport.receive_frame(frame) == ChannelStatus::kDone; });
  }
  // Returns the refusal field of the peer's next frame, which stays in the socket.
  std::uint8_t peek_refusal() {
    HandshakeFrame frame;
    wait_until(
        [&] { return ::recv(transport.get_socket(), frame.data(), frame.size(), MSG_PEEK) > 0; });
    return decode_frame<Preamble>(frame).refusal;
  }

  UnixChannel transport;
  ScriptedEnd<HandshakeType> end;
};

using UnreadRingTest = LinkFixture;
INSTANTIATE_TEST_SUITE_P(Unix, UnreadRingTest, testing::Values(TestTransport::kSharedMemory));

TEST_P(UnreadRingTest, CountsAgainstTheDialersQuota) {
  start_listener({.max_links_per_peer = 2});
  const Credentials firm = make_test_credentials(kTestFirm);
  std::deque<ManualEnd<DialerHandshake>> dialers;
  const auto prove_key = [&] {
    auto& dialer = dialers.emplace_back(
        connect_unix_socket(std::get<UnixEndpoint>(endpoint)), Side::kDialer, firm,
        DialRequest{kTestReplica, firm.find_public_key(kTestReplica).value()});
    dialer.send_next_frame();
    dialer.receive_next_frame();
    dialer.send_next_frame();
    return dialer.peek_refusal();
  };
  ASSERT_EQ(prove_key(), 0);
  ::shutdown(dialers.back().transport.get_socket(), SHUT_WR);
  // The second dialer answers the frame that it has not read.
  ASSERT_EQ(prove_key(), 0);
  dialers.back().send_next_frame();
  wait_until([&] { return listener->get_failed_handshake_count() == 2; });

  EXPECT_EQ(prove_key(), static_cast<std::uint8_t>(FailureReason::kOutOfResources));
  EXPECT_NE(connect_link_pair({Role::kFirm, 8}).acceptor, nullptr);
  dialers.clear();
  EXPECT_NE(connect_link_pair().acceptor, nullptr);
}

// A lying acceptor could leave such a descriptor unread, for each of a user's successive processes.
TEST_P(UnreadRingTest, DialerSendsNoDescriptor) {
  ListeningSocket socket(endpoint);
  const Connector connector(
      make_test_credentials(kTestFirm),
      {.endpoint = endpoint, .peer = kTestReplica, .handshake_timeout = kTestTimeout});
  FileDescriptor connection;
  wait_until([&] { return (connection = socket.accept_connection().socket).is_open(); });
  allow_descriptor_passing(connection.get(), true);
  const Credentials replica = make_test_credentials(kTestReplica);
  const AcceptPolicy policy = make_test_policy();
  ManualEnd<AcceptorHandshake> acceptor(std::move(connection), Side::kAcceptor, replica, policy);
  acceptor.receive_next_frame();
  acceptor.send_next_frame();
  acceptor.receive_next_frame();
  const RingSizes sizes = choose_default_ring_sizes({Role::kReplica, Role::kFirm});
  acceptor.transport.create_inbound_ring({.inbound_ring_bytes = sizes.to_acceptor_bytes,
                                          .outbound_ring_bytes = sizes.to_dialer_bytes});
  acceptor.send_next_frame();
  ASSERT_EQ(acceptor.peek_refusal(), 0);
  HandshakeFrame frame;
  EXPECT_EQ(
      receive_unix_message(acceptor.transport.get_socket(), frame, /*expects_region=*/false).status,
      UnixMessage::Status::kReceived);
}

}  // namespace
}  // namespace slotlog::link
