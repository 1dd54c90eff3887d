#include <gmock/gmock.h>
#include <poll.h>

#include "base/errors.h"
#include "link/os/socket.h"
#include "unit/link/link_fixture.h"

namespace slotlog::link {
namespace {

using testing::HasSubstr;

class HandshakeTest : public LinkFixture {
 protected:
  void expect_refusal(Credentials credentials, FailureReason reason, const std::string& text) {
    if (!listener) start_listener();
    Connector connector = make_connector(std::move(credentials));
    const ConnectFailure failure = *wait_until([&] { return connector.get_last_failure(); });
    EXPECT_EQ(failure.reason, reason);
    EXPECT_THAT(failure.message, HasSubstr(text));
    EXPECT_EQ(connector.take_link(), nullptr);
    EXPECT_EQ(listener->take_link(), nullptr);
  }

  FileDescriptor connect_raw_socket() {
    const auto* path = std::get_if<UnixEndpoint>(&endpoint);
    FileDescriptor socket =
        path != nullptr ? connect_unix_socket(*path)
                        : start_tcp_connect(resolve_endpoint(std::get<NetworkEndpoint>(endpoint)));
    wait_for_event(socket, POLLOUT);
    return socket;
  }

  static void wait_for_event(const FileDescriptor& socket, short events) {
    pollfd request{.fd = socket.get(), .events = events};
    wait_until([&] { return ::poll(&request, 1, 0) == 1; });
  }

  Credentials firm = make_test_credentials(kTestFirm);
};
INSTANTIATE_TEST_SUITE_P(Transports, HandshakeTest, list_test_transports(),
                         testing::PrintToStringParamName());

TEST_P(HandshakeTest, RefusesAnUnknownFirm) {
  expect_refusal(make_test_credentials({Role::kFirm, kUnknownTestId}),
                 FailureReason::kUnknownIdentity, "unknown firm");
}

TEST_P(HandshakeTest, RefusesAWrongKey) {
  firm.secret_key = crypto::SecretKey::generate_key();
  expect_refusal(firm, FailureReason::kWrongKey, "firm-7");
}

TEST_P(HandshakeTest, RefusesAFirmKeyUsedInAnotherRole) {
  firm.identity.role = Role::kReplica;
  expect_refusal(firm, FailureReason::kWrongKey, "replica-7");
}

TEST_P(HandshakeTest, RefusesARoleThatIsNotAllowed) {
  expect_refusal(make_test_credentials({Role::kSubscriber, 0}), FailureReason::kRoleNotAllowed,
                 "subscriber");
}

TEST_P(HandshakeTest, RefusesAnotherCluster) {
  firm.cluster.id[0] = std::byte{2};
  expect_refusal(firm, FailureReason::kOtherCluster, "another cluster");
}

TEST_P(HandshakeTest, RefusesAnotherGeneration) {
  firm.cluster.generation = 2;
  expect_refusal(firm, FailureReason::kOtherGeneration, "generation 1");
}

TEST_P(HandshakeTest, RefusesAnotherWireVersion) {
  firm.cluster.wire_version = 9;
  expect_refusal(firm, FailureReason::kOtherVersion, "wire 9");
}

TEST_P(HandshakeTest, DialerRejectsAnAcceptorWithAnotherKey) {
  firm.find_public_key = [](const PeerIdentity&) {
    return make_test_key({Role::kReplica, 1}).get_public_key();
  };
  expect_refusal(firm, FailureReason::kWrongAcceptor, "replica-0");
}

TEST_P(HandshakeTest, WrongAcceptorIsFinalOnlyAfterALaterCheckOfTheMembership) {
  firm.find_public_key = [](const PeerIdentity&) {
    return make_test_key({Role::kReplica, 1}).get_public_key();
  };
  std::atomic<MonotonicTime> check_time = MonotonicTime::clock::now();
  firm.check_membership = [&](bool /*has_failed*/) { return check_time.load(); };
  start_listener();
  const Connector connector = make_connector(firm);
  wait_until([&] { return connector.get_last_failure().has_value(); });
  EXPECT_EQ(connector.get_last_failure()->reason, FailureReason::kKeysOutdated);
  wait_until([&] {
    check_time = MonotonicTime::clock::now();
    return connector.get_last_failure()->reason == FailureReason::kWrongAcceptor;
  });
}

TEST_P(HandshakeTest, DialerRejectsAnOversizedRing) {
  start_listener({.choose_ring_sizes = [](const LinkRequest&) {
    return RingSizes{kMinRingBytes, 2 * kMaxRingBytes};
  }});
  expect_refusal(firm, FailureReason::kMalformedHandshake, "invalid ring sizes");
}

TEST_P(HandshakeTest, DialerRejectsARingAboveTheSizeForItsRole) {
  const auto [to_acceptor, to_dialer] = choose_default_ring_sizes({Role::kReplica, Role::kFirm});
  for (const RingSizes sizes :
       {RingSizes{2 * to_acceptor, to_dialer}, {to_acceptor, 2 * to_dialer}}) {
    listener.reset();
    start_listener({.choose_ring_sizes = [sizes](const LinkRequest&) { return sizes; }});
    expect_refusal(firm, FailureReason::kMalformedHandshake, "invalid ring sizes");
  }
}

TEST_P(HandshakeTest, ConnectorNeedsTheAcceptorsKey) {
  EXPECT_THROW(Connector(firm, {.endpoint = endpoint, .peer = {Role::kReplica, kUnknownTestId}}),
               InputError);
}

TEST_P(HandshakeTest, QuotaBindsOneIdentityUntilItsLinkIsDestroyed) {
  start_listener({.max_links_per_peer = 1});
  LinkPair first = connect_link_pair();
  expect_refusal(firm, FailureReason::kOutOfResources, "quota");
  const LinkPair other_firm = connect_link_pair({Role::kFirm, 8});
  first.acceptor.reset();
  EXPECT_NE(connect_link_pair().acceptor, nullptr);
}

TEST_P(HandshakeTest, GarbageGetsNoLink) {
  start_listener();
  const FileDescriptor socket = connect_raw_socket();
  const ByteVector garbage(1000, std::byte{0xFF});
  ASSERT_GT(::send(socket.get(), garbage.data(), garbage.size(), MSG_NOSIGNAL), 0);
  wait_for_event(socket, POLLRDHUP);
  wait_until([&] { return listener->get_failed_handshake_count() == 1; });
  EXPECT_EQ(listener->take_link(), nullptr);
}

TEST_P(HandshakeTest, SilentConnectionTimesOut) {
  start_listener({.handshake_timeout = std::chrono::milliseconds(20)});
  wait_for_event(connect_raw_socket(), POLLRDHUP);
}

TEST_P(HandshakeTest, SilentConnectionsAreEvictedAndStarveNoPeer) {
  start_listener({.handshake_timeout = 2 * kTestTimeout, .max_pending_handshakes = 8});
  std::vector<FileDescriptor> sockets(100);
  for (FileDescriptor& socket : sockets) socket = connect_raw_socket();
  const auto [dialer, acceptor] = connect_link_pair();
  expect_delivery(*dialer, *acceptor, make_record(1, 8));
  EXPECT_GE(listener->get_failed_handshake_count(), sockets.size() - 8);
}

TEST_P(HandshakeTest, DialerTimesOutOnASilentAcceptor) {
  const ListeningSocket socket(endpoint);
  const Connector connector(firm, {.endpoint = socket.get_endpoint(),
                                   .peer = kTestReplica,
                                   .handshake_timeout = std::chrono::milliseconds(20)});
  EXPECT_EQ(wait_until([&] { return connector.get_last_failure(); })->reason,
            FailureReason::kTimeout);
}

TEST_P(HandshakeTest, SecondListenerIsRefusedAndDisturbsNothing) {
  start_listener();
  EXPECT_THROW(Listener(make_test_credentials(kTestReplica), {.endpoints = {endpoint}}),
               std::system_error);
  EXPECT_NE(connect_link_pair().acceptor, nullptr);
}

}  // namespace
}  // namespace slotlog::link
