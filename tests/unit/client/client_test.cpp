#include "slotlog/client.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/eventfd.h>

#include <thread>

#include "base/file_descriptor.h"
#include "client/availability.h"
#include "client/session_number_lock.h"
#include "config/config_file.h"
#include "config/layout.h"
#include "unit/client/mock_cluster.h"

namespace slotlog::client {
namespace {

using namespace std::chrono_literals;
using config::Transport;
using protocol::ReplicaId;
using testing::HasSubstr;
using testing::ThrowsMessage;

const ByteVector kPayload(100, std::byte{1});

class ClientTest : public testing::TestWithParam<Transport> {
 protected:
  void run_step() {
    cluster_.poll_cluster();
    poll_client();
  }

  // Waits for the outstanding orders, and returns how many the session then accepts at once.
  std::size_t fill_window(SessionHandle session) {
    wait_until([&] { return client_.get_outstanding_count(session) == 0; });
    while (client_.submit(session, kPayload) == SubmitStatus::kAccepted) {
    }
    return client_.get_outstanding_count(session);
  }

  void poll_client() {
    client_.wait(100us);
    outcomes_.insert(outcomes_.end(), client_.get_outcomes().begin(), client_.get_outcomes().end());
  }

  void wait_until(const std::function<bool()>& condition) {
    if (!run_until(condition, [&] { run_step(); })) throw std::runtime_error("timeout");
  }

  void wait_for_status(SessionHandle session, SessionStatus status) {
    wait_until([&] { return client_.get_status(session) == status; });
  }

  SessionHandle open_session(std::uint32_t firm) {
    const SessionHandle session = client_.open_session({.firm = firm});
    wait_for_status(session, SessionStatus::kOpen);
    return session;
  }

  void submit_order(SessionHandle session, std::uint64_t user_data = 0) {
    wait_until(
        [&] { return client_.submit(session, kPayload, user_data) == SubmitStatus::kAccepted; });
  }

  void commit_order(SessionHandle session) {
    submit_order(session);
    wait_until([&] { return client_.get_outstanding_count(session) == 0; });
    EXPECT_TRUE(outcomes_.back().is_committed);
  }

  // Orders commit with two replicas, so a link to the third may still be in its handshake.
  void expect_link_count(std::size_t link_count) {
    wait_until([&] { return cluster_.list_links(ReplicaId{0}).size() >= link_count; });
    EXPECT_EQ(cluster_.list_links(ReplicaId{0}).size(), link_count);
  }

  MockCluster cluster_{GetParam()};
  Client client_{{.cluster_directory = cluster_.get_config().directory}};
  std::vector<Outcome> outcomes_;
};

TEST_P(ClientTest, SmallOrdersDoNotOvertakeALargeOneOnAFullLink) {
  const std::array sessions{open_session(0), open_session(0), open_session(0)};
  const ByteVector large_payload(kMaxOrderSize);
  for (const SessionHandle session : sessions) {
    while (client_.submit(session, large_payload) == SubmitStatus::kAccepted) {
    }
  }
  EXPECT_NE(client_.explain_refusal(sessions.back()), "");
  EXPECT_EQ(client_.submit(sessions.back(), kPayload), SubmitStatus::kBackPressure);
}

TEST_P(ClientTest, CreditLimitsABusySessionButNotAQuietOne) {
  const SessionHandle busy_session = open_session(0);
  const SessionHandle quiet_session = open_session(0);
  wait_until([&] { return fill_window(busy_session) == protocol::kSessionWindow; });
  cluster_.liveness.credit = 1;
  wait_until([&] { return fill_window(busy_session) < protocol::kSessionWindow; });
  EXPECT_THAT(client_.explain_refusal(busy_session), HasSubstr("credit"));
  EXPECT_EQ(client_.submit(quiet_session, kPayload), SubmitStatus::kAccepted);
  cluster_.liveness.credit = protocol::kMaxCredit;
  wait_until([&] { return fill_window(busy_session) == protocol::kSessionWindow; });
}

// The credit grows with the poll interval, so the counts are compared between two polls.
TEST_P(ClientTest, BusySessionsOfAFirmDivideItsCredit) {
  const auto lane_count = static_cast<std::uint32_t>(cluster_.get_config().settings.lane_count);
  const std::array sessions{open_session(0), open_session(0), open_session(0)};
  const SessionHandle other_firm_session = open_session(lane_count);
  client_.close_session(sessions[1]);
  wait_for_status(sessions[1], SessionStatus::kClosed);
  client_.release_session(sessions[1]);
  wait_until([&] { return fill_window(sessions[0]) == protocol::kSessionWindow; });
  cluster_.liveness.credit = 1024;
  wait_until([&] {
    wait_until([&] {
      return client_.get_outstanding_count(sessions[2]) == 0 &&
             client_.get_outstanding_count(other_firm_session) == 0;
    });
    const std::size_t whole_count = fill_window(sessions[0]);
    return whole_count >= 4 && whole_count < protocol::kSessionWindow &&
           fill_window(other_firm_session) == whole_count &&
           fill_window(sessions[2]) == (whole_count + 1) / 2;
  });
}

TEST_P(ClientTest, ReusesTheHandleOfAReleasedSession) {
  SessionHandle session = open_session(0);
  const SessionHandle other_session = open_session(1);
  EXPECT_THROW(client_.release_session(session), InputError);
  for (int round = 0; round < 3; ++round) {
    client_.close_session(session);
    wait_for_status(session, SessionStatus::kClosed);
    client_.release_session(session);
    EXPECT_THROW(static_cast<void>(client_.get_status(session)), InputError);
    commit_order(other_session);
    session = open_session(0);
    EXPECT_EQ(session, SessionHandle{0});
    commit_order(session);
  }
}

TEST_P(ClientTest, SessionKeepsItsTimersWhenEarlierOnesOfItsLinkAreReleased) {
  const std::array sessions{open_session(0), open_session(0), open_session(0)};
  for (const SessionHandle session : {sessions[0], sessions[1]}) {
    client_.close_session(session);
    wait_for_status(session, SessionStatus::kClosed);
    client_.release_session(session);
  }
  // The order then commits only after a resend timeout.
  cluster_.get_replicas().required_copy_count = protocol::kReplicaCount + 1;
  commit_order(sessions[2]);
  EXPECT_GT(client_.get_statistics().signed_resend_count, 0U);
}

TEST_P(ClientTest, OnePollReadsAResume) {
  if (GetParam() != Transport::kSharedMemory) GTEST_SKIP() << "a network delays the report";
  const SessionHandle session = open_session(0);
  const auto report_halt = [&](bool is_halted) {
    for (const ReplicaId replica : protocol::kReplicaIds) {
      for (link::Link* link : cluster_.list_links(replica)) {
        cluster_.send_message<protocol::ClientResponse>(
            *link, protocol::SessionState{.is_halted = is_halted});
      }
    }
  };
  const auto is_halted = [&] { return client_.explain_refusal(session).starts_with("halted"); };
  for (int round = 0; round < 5; ++round) {
    report_halt(true);
    ASSERT_TRUE(run_until(is_halted, [&] { poll_client(); }));
    // The halt may arrive between two maintenance visits.
    std::this_thread::sleep_for(12ms);
    client_.poll();
    report_halt(false);
    client_.poll();
    ASSERT_FALSE(is_halted());
  }
}

TEST_P(ClientTest, WaitEndsWhileAWatchedDescriptorIsReadable) {
  const FileDescriptor event(::eventfd(1, EFD_CLOEXEC));
  client_.watch_descriptor(event.get());
  EXPECT_EQ(client_.wait(1h), 0);
  EXPECT_THROW(client_.watch_descriptor(-1), std::system_error);
}

TEST_P(ClientTest, CommitsTheOrdersOfManyFirms) {
  constexpr std::size_t kOrderCount = 3000;
  for (std::uint32_t firm = 0; firm < MockCluster::kFirmCount; ++firm) {
    client_.open_session({.firm = firm});
  }
  for (std::uint32_t number = 0; number < kOrderCount; ++number) {
    submit_order(SessionHandle{number % MockCluster::kFirmCount}, number);
  }
  wait_until([&] { return outcomes_.size() == kOrderCount; });
  for (const Outcome& outcome : outcomes_) {
    const auto& entry = cluster_.get_replicas().get_log().at(outcome.index - 1);
    EXPECT_EQ(get_value(get_firm(entry.session)), outcome.user_data % MockCluster::kFirmCount);
    EXPECT_EQ(entry.sequence, 1 + outcome.user_data / MockCluster::kFirmCount);
  }
  expect_link_count(cluster_.get_config().settings.lane_count);
}

TEST_P(ClientTest, AsksForLargeRingsOnlyWithASecondFirmInALane) {
  const auto count_large_links = [&] {
    return std::ranges::count_if(cluster_.list_links(ReplicaId{0}), [](const link::Link* link) {
      return link->get_send_ring_bytes() >= 512 * kKibibyte;
    });
  };
  const SessionHandle first_session = open_session(0);
  commit_order(open_session(0));
  expect_link_count(1);
  EXPECT_EQ(count_large_links(), 0);

  const auto lane_count = static_cast<std::uint32_t>(cluster_.get_config().settings.lane_count);
  commit_order(open_session(lane_count));
  commit_order(open_session(2 * lane_count));
  commit_order(first_session);
  expect_link_count(2);
  EXPECT_EQ(count_large_links(), 1);
}

TEST_P(ClientTest, UsesAConnectionPerSessionOnRequest) {
  client_ = Client(
      {.cluster_directory = cluster_.get_config().directory, .uses_connection_per_session = true});
  commit_order(open_session(0));
  commit_order(open_session(1));
  expect_link_count(2);
}

// The replicas read nothing before the client's last call, so the polls defer orders.
TEST_P(ClientTest, DeferredOrdersLeaveWithTheLastCall) {
  constexpr std::size_t kOrderCount = 40;
  const ClientOptions options{.cluster_directory = cluster_.get_config().directory};
  const auto poll_later = [&] {
    std::this_thread::sleep_for(1ms);
    client_.poll();
  };
  std::vector<std::function<void()>> last_calls{[&] { client_.flush(); }, [&] { client_.wait({}); },
                                                poll_later};
  // A network may lose what a closing link has sent.
  if (GetParam() == Transport::kSharedMemory) {
    last_calls.emplace_back([&] { client_ = Client(options); });
  }
  cluster_.get_replicas().required_copy_count = 2;
  for (std::uint32_t number = 0; const auto& make_last_call : last_calls) {
    client_ = Client(options);
    const SessionHandle session = client_.open_session({.firm = 0, .number = number++});
    // The congestion window grows.
    wait_until([&] { return fill_window(session) >= kOrderCount; });
    wait_until([&] { return client_.get_outstanding_count(session) == 0; });
    const auto& log = cluster_.get_replicas().get_log();
    const std::size_t expected_size = log.size() + kOrderCount;
    for (std::size_t count = 0; count < kOrderCount; ++count) {
      ASSERT_EQ(client_.submit(session, kPayload), SubmitStatus::kAccepted);
      client_.poll();
    }
    make_last_call();
    EXPECT_TRUE(
        run_until([&] { return log.size() == expected_size; }, [&] { cluster_.poll_cluster(); }));
  }
}

TEST_P(ClientTest, ReconnectsAndResends) {
  const SessionHandle session = open_session(0);
  submit_order(session);
  for (const ReplicaId replica : protocol::kReplicaIds) cluster_.close_links(replica);
  commit_order(session);
  EXPECT_EQ(cluster_.get_replicas().get_log().size(), 3U);
}

TEST_P(ClientTest, ResolvesNoOrderOfItsOwnSessionAfterAnAbort) {
  const SessionHandle session = client_.open_session({.firm = 0, .fetches_history = true});
  commit_order(session);
  const StoredOrder order{client_.get_cluster_generation(),
                          client_.get_identity(session).generation, 1};
  cluster_.get_replicas().is_halted = true;
  ASSERT_EQ(client_.submit(session, kPayload), SubmitStatus::kAccepted);
  client_.abort_session(session);
  wait_for_status(session, SessionStatus::kClosed);
  ASSERT_GT(client_.get_identity(session).generation, order.generation);
  EXPECT_THROW(static_cast<void>(client_.resolve_order(session, order)), InputError);
}

TEST_P(ClientTest, BoundsTheUnansweredAttachesOfALink) {
  constexpr ReplicaId kSilentReplica{2};
  config::ClusterConfig config = cluster_.get_config();
  config.settings.lane_count = 1;
  config::save_cluster_config(config);
  client_ = Client({.cluster_directory = config.directory});
  cluster_.is_silent[kSilentReplica] = true;
  cluster_.get_replicas().required_copy_count = 2;
  std::vector<SessionHandle> sessions;
  for (std::uint32_t firm = 0; firm < MockCluster::kFirmCount; ++firm) {
    for (std::uint32_t number = 0; number < protocol::kSessionsPerFirm; ++number) {
      sessions.push_back(client_.open_session({.firm = firm, .number = number}));
    }
  }
  const auto count_attached = [&] {
    return cluster_.get_replicas().count_attached_slots(kSilentReplica);
  };
  const auto start_time = std::chrono::steady_clock::now();
  wait_until([&] { return count_attached() > 64; });
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 250ms);
  wait_until([&] { return count_attached() == sessions.size(); });
}

TEST_P(ClientTest, RefusesWithTwoSilentReplicasAndResolvesAfterwards) {
  const SessionHandle session = open_session(0);
  cluster_.is_silent[ReplicaId{0}] = true;
  commit_order(session);
  submit_order(session);
  cluster_.is_silent[ReplicaId{1}] = true;
  wait_until([&] { return !client_.is_available(); });
  EXPECT_EQ(client_.submit(session, kPayload), SubmitStatus::kUnavailable);
  EXPECT_THAT(client_.explain_refusal(session), HasSubstr("replica-1: no live view"));
  EXPECT_EQ(client_.get_outstanding_count(session), 1U);
  cluster_.is_silent = {};
  commit_order(session);
  EXPECT_EQ(outcomes_.size(), 3U);
}

TEST_P(ClientTest, ClosedLinksOfOneFirmAreNoEvidenceAgainstTheReplicas) {
  open_session(0);
  open_session(1);
  wait_until([&] {
    return std::ranges::all_of(client_.get_statistics().replicas, [](const auto& replica) {
      return replica.link_count == 2 && replica.is_live;
    });
  });
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  commit_order(open_session(2));
  for (const ReplicaId replica : protocol::kReplicaIds) {
    for (link::Link* link : cluster_.list_links(replica)) {
      if (link->get_peer().id == 1) link->close_link();
    }
  }
  cluster_.is_silent.values.fill(true);
  wait_until([&] { return !client_.is_available(); });
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, Availability::kLiveReportTimeout);
}

// Expected to fail: a client has one Availability, which its other links keep up.
TEST_P(ClientTest, RefusesTheOrdersOfASessionWhoseLinksStayClosed) {
  open_session(0);
  const SessionHandle session = open_session(1);
  const MonotonicTime end_time =
      std::chrono::steady_clock::now() + Availability::kLiveReportTimeout;
  wait_until([&] {
    for (const ReplicaId replica : protocol::kReplicaIds) {
      for (link::Link* link : cluster_.list_links(replica)) {
        if (link->get_peer().id == 1) link->close_link();
      }
    }
    return std::chrono::steady_clock::now() > end_time && client_.is_available();
  });
  const SubmitStatus status = client_.submit(session, kPayload);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, SubmitStatus::kUnavailable), "status");
}

TEST_P(ClientTest, NewClientGetsBackPressureUntilTheReplicasAnswer) {
  cluster_.is_silent.values.fill(true);
  const SessionHandle session = client_.open_session({.firm = 0});
  const MonotonicTime end_time =
      std::chrono::steady_clock::now() + 5 * cluster_.get_config().settings.client_grace_period;
  while (std::chrono::steady_clock::now() < end_time) {
    ASSERT_EQ(client_.submit(session, kPayload), SubmitStatus::kBackPressure);
    run_step();
  }
  cluster_.is_silent = {};
  commit_order(session);
}

TEST_P(ClientTest, NewClientIsRefusedOnceTwoReplicasReportAnOutage) {
  cluster_.is_silent.values.fill(true);
  const SessionHandle session = client_.open_session({.firm = 0});
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  wait_until([&] {
    for (const ReplicaId replica : {ReplicaId{0}, ReplicaId{1}}) {
      for (link::Link* link : cluster_.list_links(replica)) {
        cluster_.send_message<protocol::ClientResponse>(*link, protocol::Liveness{});
      }
    }
    return client_.submit(session, kPayload) == SubmitStatus::kUnavailable;
  });
  // The connect timeout would have refused the order too.
  EXPECT_LT(std::chrono::steady_clock::now() - start_time, 5s);
}

TEST_P(ClientTest, ReadsABoundedShareOfAFloodAndCountsIt) {
  constexpr std::size_t kFloodCount = 200'000;
  const SessionHandle session = open_session(0);
  // Two links suffice to open a session.
  wait_until([&] {
    return !cluster_.list_links(ReplicaId{2}).empty() &&
           client_.get_statistics().replicas[2].link_count == 1;
  });
  const MonotonicTime start = std::chrono::steady_clock::now();
  for (std::size_t count = 0; count < kFloodCount; ++count) {
    link::Link& link = *cluster_.list_links(ReplicaId{2}).at(0);
    link.send(ByteVector(8, std::byte{0xFF}));
    if (count % 50 != 0) continue;
    link.flush();
    client_.poll();
  }
  commit_order(session);
  const ClientStatistics statistics = client_.get_statistics();
  const std::uint64_t elapsed_ms = (std::chrono::steady_clock::now() - start) / 1ms;
  EXPECT_GT(statistics.replicas[2].refused_records.malformed, 0U);
  EXPECT_LT(statistics.replicas[2].refused_records.malformed, kFloodCount / 2 + 100 * elapsed_ms);
  EXPECT_EQ(statistics.replicas[0].refused_records.malformed, 0U);
}

TEST_P(ClientTest, ReportsAChangedClusterGeneration) {
  const SessionHandle session = open_session(0);
  submit_order(session);
  cluster_.set_generation(2);
  wait_for_status(session, SessionStatus::kRejected);
  EXPECT_FALSE(outcomes_.at(0).is_committed);
  EXPECT_EQ(client_.submit(session, kPayload), SubmitStatus::kSessionEnded);
  EXPECT_THAT(client_.explain_refusal(session), HasSubstr("slotlog recover"));
}

TEST_P(ClientTest, ForgetsARefusedGenerationOnceTwoReplicasAcceptIt) {
  const std::uint64_t generation = client_.get_cluster_generation();
  cluster_.set_generation(generation + 1);
  wait_for_status(client_.open_session({.firm = 0}), SessionStatus::kRejected);
  EXPECT_TRUE(client_.find_recovery(generation));
  cluster_.set_generation(generation);
  open_session(1);
  EXPECT_FALSE(client_.find_recovery(generation));
}

TEST_P(ClientTest, ChoosesFreeSessionNumbersAndReusesClosedOnes) {
  for (std::uint32_t number = 0; number < protocol::kSessionsPerFirm; ++number) {
    EXPECT_EQ(client_.get_identity(open_session(1)), (SessionIdentity{1, number, 1}));
  }
  EXPECT_THROW(client_.open_session({.firm = 1}), NoFreeSessionError);
  client_.close_session(SessionHandle{5});
  wait_for_status(SessionHandle{5}, SessionStatus::kClosed);
  EXPECT_EQ(client_.get_identity(open_session(1)), (SessionIdentity{1, 5, 2}));
}

TEST_P(ClientTest, ExplicitSessionNumberHoldsNoDescriptor) {
  const link::PeerIdentity firm{link::Role::kFirm, 1};
  SessionNumberLock first(cluster_.get_config(), firm, 0);
  const std::filesystem::path key_path = config::get_key_path(cluster_.get_config(), firm);
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code error;
    EXPECT_FALSE(std::filesystem::equivalent(entry.path(), key_path, error));
  }
  EXPECT_EQ(SessionNumberLock(cluster_.get_config(), firm, {}).get_number(), 1U);
  first.release_lock();
  EXPECT_EQ(SessionNumberLock(cluster_.get_config(), firm, {}).get_number(), 0U);
}

TEST_P(ClientTest, NamesTheCauseOfBadInput) {
  const auto expect_error = [&](const SessionOptions& options, const std::string& text) {
    EXPECT_THAT([&] { client_.open_session(options); }, ThrowsMessage<InputError>(HasSubstr(text)));
  };
  const auto get_key_path = [&](std::uint32_t firm) {
    return config::get_key_path(cluster_.get_config().directory, {link::Role::kFirm, firm});
  };
  std::filesystem::rename(get_key_path(2), get_key_path(3));
  client_.open_session({.firm = 0, .number = 1});
  expect_error({.firm = 99}, "99");
  expect_error({.firm = 2}, "firm-2");
  expect_error({.firm = 3}, "firm-3");
  expect_error({.firm = 0, .number = 8}, "session number 8");
  expect_error({.firm = 0, .number = 1}, "already");
  EXPECT_THROW(std::ignore = client_.submit(SessionHandle{1}, kPayload), InputError);
}

TEST_P(ClientTest, WakeEndsAWait) {
  const std::jthread waker([&] { client_.wake(); });
  client_.wait(Duration::max());
}

// The replicas stop before the end, so that they answer no resend.
TEST_P(ClientTest, OneCommittedThroughCoversEverySessionOfItsLink) {
  constexpr protocol::View kView{9};
  const std::array sessions{open_session(0), open_session(0)};
  cluster_.get_replicas().prepared_view = kView;
  cluster_.is_silent[ReplicaId{2}] = true;
  const std::size_t entry_count = cluster_.get_replicas().get_log().size() + sessions.size();
  for (const SessionHandle session : sessions) submit_order(session);
  wait_until([&] { return cluster_.get_replicas().get_log().size() == entry_count; });
  for (const ReplicaId replica : {ReplicaId{0}, ReplicaId{1}}) {
    for (link::Link* link : cluster_.list_links(replica)) {
      cluster_.send_message<protocol::ClientResponse>(
          *link, protocol::CommittedThrough{kView, protocol::LogIndex{entry_count}});
    }
  }
  ASSERT_TRUE(
      run_until([&] { return outcomes_.size() == sessions.size(); }, [&] { poll_client(); }));
  EXPECT_TRUE(std::ranges::all_of(outcomes_, &Outcome::is_committed));
}

INSTANTIATE_TEST_SUITE_P(Transports, ClientTest,
                         testing::Values(Transport::kSharedMemory, Transport::kNetwork),
                         [](const auto& test) { return test.index == 0 ? "shm" : "network"; });

}  // namespace
}  // namespace slotlog::client
