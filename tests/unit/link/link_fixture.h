#pragma once

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cstdlib>
#include <cstring>
#include <thread>

#include "link/handshake/connector.h"
#include "link/handshake/listener.h"
#include "link/os/socket.h"
#include "link/poller.h"
#include "unit/link/test_credentials.h"

namespace slotlog::link {

inline constexpr Duration kTestTimeout = std::chrono::seconds(60);

// Returns the first result of `attempt` that converts to true. Throws at the timeout.
template <typename Attempt>
auto wait_until(Attempt attempt) {
  const MonotonicTime deadline = MonotonicTime::clock::now() + kTestTimeout;
  while (MonotonicTime::clock::now() < deadline) {
    if (auto result = attempt()) return result;
    std::this_thread::sleep_for(std::chrono::microseconds(50));
  }
  throw std::runtime_error("the condition did not hold within the test timeout");
}

// A record of at least 8 bytes whose content depends on `sequence`.
inline ByteVector make_record(std::uint64_t sequence, std::size_t size) {
  ByteVector record(size);
  for (std::size_t index = 0; index < size; ++index) {
    record[index] = static_cast<std::byte>(sequence * 31 + index);
  }
  std::memcpy(record.data(), &sequence, sizeof(sequence));
  return record;
}

inline std::uint64_t get_sequence(ByteSpan record) {
  std::uint64_t sequence = 0;
  std::memcpy(&sequence, record.data(), sizeof(sequence));
  return sequence;
}

// The kernel closes a link whose reader has taken nothing for 3 s. One thread plays both ends in
// these tests, and under a sanitizer it can take longer than that to fill a ring.
inline void disable_dead_peer_timeouts() {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    try_set_socket_option(std::stoi(entry.path().filename()), IPPROTO_TCP, TCP_USER_TIMEOUT, 0);
  }
}

// For SetUp().
inline void skip_without_rdma() {
  if (std::getenv("SLOTLOG_TEST_RDMA") != nullptr) return;
  GTEST_SKIP() << "SLOTLOG_TEST_RDMA is not set; `make test-rdma` runs this test in a guest";
}

enum class TestTransport { kSharedMemory, kNetwork, kRdma };

inline void PrintTo(TestTransport transport, std::ostream* stream) {
  *stream << std::array{"shm", "network", "rdma"}.at(static_cast<std::size_t>(transport));
}

inline auto list_test_transports() {
  return testing::Values(TestTransport::kSharedMemory, TestTransport::kNetwork,
                         TestTransport::kRdma);
}

class LinkFixture : public testing::TestWithParam<TestTransport> {
 protected:
  struct LinkPair {
    std::unique_ptr<Link> dialer;
    std::unique_ptr<Link> acceptor;
  };

  LinkFixture() {
    std::string pattern = testing::TempDir() + "slotlog-link-XXXXXX";
    directory = ::mkdtemp(pattern.data());
    endpoint = UnixEndpoint{directory / "node.sock"};
    if (GetParam() != TestTransport::kSharedMemory) {
      endpoint = NetworkEndpoint{"127.0.0.1", 0, GetParam() == TestTransport::kRdma};
    }
  }
  ~LinkFixture() override { std::filesystem::remove_all(directory); }

  void SetUp() override {
    if (GetParam() == TestTransport::kRdma) skip_without_rdma();
  }

  void start_listener(ListenerOptions options = {}) {
    options.endpoints = {endpoint};
    options.network = network;
    options.allowed_roles = {Role::kReplica, Role::kFirm};
    listener = std::make_unique<Listener>(make_test_credentials(kTestReplica), std::move(options));
    endpoint = listener->get_endpoints().front();
  }

  Connector make_connector(Credentials credentials = make_test_credentials(kTestFirm)) {
    return {std::move(credentials),
            {.endpoint = endpoint,
             .peer = kTestReplica,
             .handshake_timeout = kTestTimeout,
             .network = network}};
  }

  LinkPair take_link_pair_outside_poller(Connector& connector) {
    return {wait_until([&] { return connector.take_link(); }),
            wait_until([&] { return listener->take_link(); })};
  }

  // Both links are in `poller`.
  LinkPair take_link_pair(Connector& connector) {
    LinkPair pair = take_link_pair_outside_poller(connector);
    poller.add_link(*pair.dialer);
    poller.add_link(*pair.acceptor);
    disable_dead_peer_timeouts();
    return pair;
  }

  LinkPair connect_link_pair(const PeerIdentity& identity = kTestFirm) {
    if (!listener) start_listener();
    Connector connector = make_connector(make_test_credentials(identity));
    return take_link_pair(connector);
  }

  ByteVector receive_record(Link& link) {
    const ByteSpan record = *wait_until([&] {
      poller.poll_network();
      return link.has_input() ? link.receive(buffer) : std::nullopt;
    });
    return {record.begin(), record.end()};
  }

  void expect_delivery(Link& sender, Link& receiver, const ByteVector& record) {
    ASSERT_TRUE(sender.send(record));
    sender.flush();
    ASSERT_EQ(receive_record(receiver), record);
  }

  void wait_for_close(const Link& link) {
    wait_until([&] {
      poller.poll_network();
      return link.is_closed();
    });
  }

  std::filesystem::path directory;
  Endpoint endpoint;
  NetworkOptions network{.max_sender_threads = 2};
  std::unique_ptr<Listener> listener;
  Poller poller;
  ring::ReadBuffer buffer{kMaxRecordBytes};
};

}  // namespace slotlog::link
