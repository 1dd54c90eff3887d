#include "client/session_multiplexer.h"

#include <gtest/gtest.h>

#include <deque>
#include <memory>
#include <random>

#include "replica/ingress/firm_limits.h"
#include "unit/client/fake_replicas.h"

namespace slotlog::client {
namespace {

using namespace protocol;
using namespace std::chrono_literals;

constexpr SessionSlot kSlot{3};
constexpr ReplicaId kFaultyReplica{2};
constexpr Duration kResendTimeout = 10ms;

class NullKeyring final : public Keyring {
  [[nodiscard]] Signature sign_statement(ByteSpan) const override { return {}; }
  [[nodiscard]] bool verify_replica(ReplicaId, ByteSpan, const Signature&) const override {
    return true;
  }
  [[nodiscard]] bool verify_firm(FirmId, ByteSpan, const Signature&) const override { return true; }
};

struct Message {
  ReplicaId replica;
  ByteVector bytes;
};

// One client process, whose links are queues.
struct Process final : SessionEnvironment, MultiplexerEnvironment {
  Process(std::uint8_t nonce, bool fetches_history, Duration heartbeat_interval = {},
          std::uint32_t trading_day = 0)
      : policy(kResendTimeout, nonce + 1U),
        session({kSlot, {std::byte{nonce}}, fetches_history, heartbeat_interval, {}, trading_day},
                authenticator, policy, *this) {
    multiplexer.add_session(session);
  }

  void send_request(ReplicaId replica, ByteSpan request) override {
    multiplexer.send_request(replica, request);
  }
  void send_order(ReplicaSet recipients, ByteSpan order) override {
    multiplexer.add_order(session, recipients, order);
    multiplexer.send_batch();
  }
  void send_record(ReplicaSet recipients, ByteSpan request, std::size_t) override {
    for (const ReplicaId replica : kReplicaIds) {
      if (recipients.contains(replica))
        requests.push_back({replica, {request.begin(), request.end()}});
    }
  }
  void send_attach(ReplicaId replica) override {
    ByteVector buffer;
    send_request(replica, encode_message<ClientRequest>(Attach{kSlot}, buffer));
    ++attach_count;
  }
  [[nodiscard]] link::SendProgress get_send_progress(ReplicaId replica) const override {
    return send_progress[replica];
  }
  [[nodiscard]] bool is_order_queued(MonotonicTime /*send_time*/,
                                     MonotonicTime /*now*/) const override {
    return is_queued;
  }
  void report_result(const OrderResult& result) override { results.push_back(result); }
  void count_false_acknowledgment(ReplicaId replica) override { ++false_counts[replica]; }

  SubmitStatus submit_order(std::size_t size = 8) {
    return session.submit_order(ByteVector(size, std::byte{7}), 0);
  }
  [[nodiscard]] std::uint64_t get_generation() const {
    return protocol::get_generation(session.get_id());
  }

  NullKeyring keyring;
  Authenticator authenticator{{}, keyring};
  ResendPolicy policy;
  Session session;
  SessionMultiplexer multiplexer{*this, kSessionWindow};
  std::deque<Message> requests;
  std::deque<Message> responses;
  std::vector<OrderResult> results;
  PerReplica<int> false_counts;
  PerReplica<link::SendProgress> send_progress;
  bool is_queued = false;
  int attach_count = 0;
  bool is_paused = false;
};

class SessionTest : public testing::Test {
 protected:
  Process& start_process(bool fetches_history = false) {
    processes_.push_back(std::make_unique<Process>(static_cast<std::uint8_t>(processes_.size()),
                                                   fetches_history, heartbeat_interval_,
                                                   trading_day_));
    for (const ReplicaId replica : kReplicaIds) {
      processes_.back()->session.handle_connect(replica, now_);
    }
    return *processes_.back();
  }

  Process& open_process(bool fetches_history = false) {
    Process& process = start_process(fetches_history);
    run_for(1ms);
    EXPECT_EQ(process.session.get_status(), SessionStatus::kOpen);
    return process;
  }

  // Each step of 100 us delivers what was queued before it.
  void run_for(Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 100us) {
      for (std::size_t link = 0; link < processes_.size(); ++link) {
        if (!processes_[link]->is_paused) run_process(*processes_[link], link);
      }
    }
  }

  void run_process(Process& process, std::size_t link) {
    for (const Message& message : std::exchange(process.responses, {})) {
      EXPECT_TRUE(dispatch_message<ClientResponse>(message.bytes, [&](const auto& response) {
        if constexpr (!std::is_same_v<decltype(response), const Liveness&>) {
          process.multiplexer.handle_response(message.replica, response, now_);
        }
      }));
    }
    process.multiplexer.apply_commit_reports(now_);
    if (now_ >= process.session.get_deadline()) process.session.handle_timers(now_);
    for (const Message& message : std::exchange(process.requests, {})) {
      if (filter_request_(message)) replicas_.handle_request(message.replica, link, message.bytes);
    }
  }

  void queue_response(ReplicaId replica, std::size_t link, ClientResponse response) {
    if (!filter_response_(replica, response)) return;
    ByteVector buffer;
    encode_message<ClientResponse>(response, buffer);
    processes_[link]->responses.push_back({replica, buffer});
  }

  // Passes the faulty replica's responses of one type through `mutate`.
  template <class Response>
  void mutate_responses(const std::function<void(Response&)>& mutate) {
    filter_response_ = [mutate](ReplicaId replica, ClientResponse& response) {
      auto* held = std::get_if<Response>(&response);
      if (held != nullptr && replica == kFaultyReplica) mutate(*held);
      return true;
    };
  }

  void expect_results_match_log(const Process& process) {
    std::uint64_t expected_sequence = 1;
    for (const OrderResult& result : process.results) {
      EXPECT_EQ(result.sequence, expected_sequence++);
      if (result.index == LogIndex{}) continue;
      const Acknowledgment& entry = replicas_.get_log().at(get_value(result.index) - 1);
      EXPECT_EQ(entry.session, process.session.get_id());
      EXPECT_EQ(entry.sequence, result.sequence);
    }
  }

  // A filter returns false to drop the message.
  std::function<bool(const Message&)> filter_request_ = [](const Message&) { return true; };
  std::function<bool(ReplicaId, ClientResponse&)> filter_response_ = [](auto, auto&) {
    return true;
  };
  FakeReplicas replicas_{1, std::bind_front(&SessionTest::queue_response, this)};
  std::vector<std::unique_ptr<Process>> processes_;
  MonotonicTime now_{1h};
  Duration heartbeat_interval_{};
  std::uint32_t trading_day_ = 0;
};

TEST_F(SessionTest, CloseBeforeTheAttachResultDetaches) {
  Process& process = start_process();
  process.session.request_close();
  const auto is_detach = [](const Message& message) {
    return message.bytes[0] == kMessageType<ClientRequest, Detach>;
  };
  EXPECT_EQ(std::ranges::count_if(process.requests, is_detach), 3);
}

TEST_F(SessionTest, HistoryIsNotRequestedAgainBeforeAResponse) {
  int history_count = 0;
  bool is_link_stalled = false;
  filter_response_ = [&](ReplicaId, ClientResponse& response) {
    const auto* state = std::get_if<SessionState>(&response);
    if (state != nullptr && state->has_history) is_link_stalled = ++history_count <= 3;
    return !is_link_stalled;
  };
  const Process& process = start_process(/*fetches_history=*/true);
  run_for(3s);
  EXPECT_EQ(history_count, 3);
  is_link_stalled = false;
  run_for(4s);
  EXPECT_EQ(process.session.get_status(), SessionStatus::kOpen);
}

TEST_F(SessionTest, AbortDuringAHaltKeepsTheHistory) {
  Process& first = open_process();
  first.submit_order();
  run_for(100us);
  first.is_paused = true;
  Process& process = open_process(/*fetches_history=*/true);
  const SessionId id = process.session.get_id();
  filter_response_ = [id](ReplicaId, ClientResponse& response) {
    if (auto* state = std::get_if<SessionState>(&response); state && state->session == id) {
      *state = {.session = id, .next_sequence = 1, .is_open = true, .is_halted = true};
    }
    const auto* acknowledgment = std::get_if<Acknowledgment>(&response);
    return acknowledgment == nullptr || acknowledgment->session != id;
  };
  ASSERT_EQ(process.submit_order(), SubmitStatus::kAccepted);
  process.session.request_close();
  process.session.request_abort();
  run_for(5s);
  ASSERT_NE(process.session.get_id(), id);
  EXPECT_EQ(process.session.get_status(), SessionStatus::kClosed);
  EXPECT_EQ(process.session.get_history().size(), 1U);
  EXPECT_EQ(process.session.get_history_generation(), get_generation(id));
}

TEST_F(SessionTest, SessionForTheNextDayOnlyProbesUntilThatDayBegins) {
  const Process& current = open_process();
  trading_day_ = 2;
  filter_request_ = [](const Message& message) {
    const auto request = decode_message<ClientRequest>(message.bytes).value();
    const auto* query = std::get_if<SessionQuery>(&request);
    EXPECT_TRUE(query != nullptr && query->is_probe);
    return true;
  };
  const Process& next = start_process();
  run_for(3s);
  EXPECT_EQ(next.session.get_status(), SessionStatus::kOpening);
  EXPECT_EQ(current.session.get_status(), SessionStatus::kOpen);
  filter_request_ = [](const Message&) { return true; };
  filter_response_ = [](ReplicaId, ClientResponse& response) {
    if (auto* state = std::get_if<SessionState>(&response)) state->day_number = 2;
    return true;
  };
  run_for(3s);
  EXPECT_EQ(next.session.get_status(), SessionStatus::kOpen);
}

TEST_F(SessionTest, SessionForTheNextDayClosesAtOnce) {
  trading_day_ = 2;
  filter_request_ = [](const Message& message) {
    return message.bytes[0] == kMessageType<ClientRequest, SessionQuery>;
  };
  Process& process = start_process();
  run_for(1ms);
  process.session.request_close();
  EXPECT_EQ(process.session.get_status(), SessionStatus::kClosed);
}

TEST_F(SessionTest, OrdersGoToAReplicaOnlyAfterItsAttachResult) {
  Process& process = open_process();
  process.session.handle_connect(kFaultyReplica, now_);
  filter_request_ = [](const Message& message) {
    EXPECT_TRUE(message.replica != kFaultyReplica ||
                (message.bytes[0] == kMessageType<ClientRequest, Attach>) ||
                (message.bytes[0] == kMessageType<ClientRequest, SessionQuery>));
    return message.replica != kFaultyReplica;
  };
  replicas_.required_copy_count = 2;
  ASSERT_EQ(process.submit_order(), SubmitStatus::kAccepted);
  run_for(1ms);
  ASSERT_EQ(process.results.size(), 1U);
  replicas_.required_copy_count = 3;
  ASSERT_EQ(process.submit_order(), SubmitStatus::kAccepted);
  run_for(1ms);
  filter_request_ = [](const Message&) { return true; };
  process.session.handle_response(kFaultyReplica, AttachResult{kSlot}, now_);
  run_for(1ms);
  EXPECT_EQ(process.results.size(), 2U);
  EXPECT_EQ(process.policy.get_signature_count(), 0U);
}

TEST_F(SessionTest, ResumeDoesNotReviveTheSessionOfASuspendedFirm) {
  Process& process = open_process();
  ASSERT_EQ(process.submit_order(), SubmitStatus::kAccepted);
  for (const FirmStatus status : {FirmStatus::kSuspended, FirmStatus::kActive}) {
    const SessionState state{.session = process.session.get_id(),
                             .next_sequence = 1,
                             .is_open = true,
                             .firm_status = status};
    for (const ReplicaId replica : kReplicaIds)
      process.session.handle_response(replica, state, now_);
    EXPECT_EQ(process.session.get_status(), SessionStatus::kClosing);
    EXPECT_EQ(process.submit_order(), SubmitStatus::kSessionEnded);
  }
}

// The test speaks for the replicas about the session's one outstanding order.
class PreparedOrderTest : public SessionTest {
 protected:
  static constexpr LogIndex kIndex{7};

  PreparedOrderTest() {
    process_.submit_order();
    const ByteVector payload(8, std::byte{7});
    const SessionId session = process_.session.get_id();
    order_ = {session, 1, compute_order_digest({session, 1, EntryType::kOrder, payload}), kIndex};
  }

  template <class Response>
  void send_response(std::uint8_t replica, const Response& response) {
    process_.multiplexer.handle_response(ReplicaId{replica}, response, now_);
    process_.multiplexer.apply_commit_reports(now_);
  }
  void send_prepared(std::uint8_t replica, std::uint64_t view) {
    send_response(replica, PreparedAcknowledgment{order_, {View{view}}});
  }
  [[nodiscard]] bool is_accepted() const { return !process_.results.empty(); }

  Process& process_ = open_process();
  Acknowledgment order_;
};

TEST_F(PreparedOrderTest, NeedsAllThreeReplicasInOneView) {
  send_prepared(0, 9);
  send_prepared(1, 18);
  send_prepared(2, 18);
  send_prepared(2, 18);
  EXPECT_FALSE(is_accepted());
  send_prepared(0, 18);
  ASSERT_TRUE(is_accepted());
  EXPECT_EQ(process_.results[0].index, kIndex);
}

TEST_F(PreparedOrderTest, CommittedAcknowledgmentCountsAsPreparedInAnyView) {
  send_response(0, order_);
  send_prepared(0, 9);
  send_prepared(1, 18);
  EXPECT_FALSE(is_accepted());
  send_prepared(2, 18);
  EXPECT_TRUE(is_accepted());
}

TEST_F(PreparedOrderTest, CommittedThroughItsIndexMakesTwoReplicasAQuorum) {
  send_response(0, order_);
  send_prepared(1, 9);
  send_response(1, CommittedThrough{View{9}, LogIndex{6}});
  EXPECT_FALSE(is_accepted());
  send_response(1, CommittedThrough{View{9}, kIndex});
  EXPECT_TRUE(is_accepted());
}

TEST_F(PreparedOrderTest, CommittedThroughOfAnotherViewCommitsNothing) {
  send_response(0, order_);
  send_prepared(1, 9);
  send_response(1, CommittedThrough{View{18}, kIndex});
  EXPECT_FALSE(is_accepted());
  send_prepared(1, 9);
  EXPECT_FALSE(is_accepted());
  send_response(1, order_);
  EXPECT_TRUE(is_accepted());
}

TEST_F(PreparedOrderTest, CommitOutlastsTheSendersView) {
  send_prepared(1, 9);
  send_response(1, CommittedThrough{View{9}, kIndex});
  send_response(1, CommittedThrough{View{18}});
  send_response(0, order_);
  EXPECT_TRUE(is_accepted());
}

TEST_F(PreparedOrderTest, ClaimOfALiarDoesNotOutlastItsLink) {
  send_response(1, CommittedThrough{View{18}, LogIndex{UINT64_MAX}});
  process_.multiplexer.handle_disconnect(ReplicaId{1}, now_);
  process_.session.handle_connect(ReplicaId{1}, now_);
  send_response(0, order_);
  send_prepared(1, 18);
  EXPECT_FALSE(is_accepted());
}

TEST_F(PreparedOrderTest, CommittedAcknowledgmentDoesNotOutlastItsLink) {
  send_response(0, order_);
  process_.session.handle_disconnect(ReplicaId{0});
  send_response(1, order_);
  EXPECT_FALSE(is_accepted());
  send_response(2, order_);
  EXPECT_TRUE(is_accepted());
}

TEST_F(PreparedOrderTest, ReportDoesNotOutlastItsLink) {
  const SessionId id = process_.session.get_id();
  for (const SessionState& lie : std::initializer_list<SessionState>{
           {.session = make_session_id(kSlot, 9), .is_open = true},
           {.session = id, .next_sequence = 2},
           {.session = id, .is_open = true, .disconnect_index = kIndex},
           {.session = id, .is_open = true, .firm_status = FirmStatus::kRevoked},
           {.session = id, .is_open = true, .is_halted = true}}) {
    for (const std::uint8_t liar : {std::uint8_t{0}, std::uint8_t{1}}) {
      send_response(liar, lie);
      process_.session.handle_disconnect(ReplicaId{liar});
    }
    EXPECT_EQ(process_.session.check_order(1), SubmitStatus::kAccepted);
    EXPECT_EQ(process_.session.get_notice_count(), 0U);
  }
}

TEST_F(PreparedOrderTest, AgreedReportOutlastsItsLinks) {
  SessionState state{.session = process_.session.get_id(), .is_open = true, .is_halted = true};
  send_response(0, state);
  send_response(1, state);
  process_.session.handle_disconnect(ReplicaId{0});
  state.is_halted = false;
  send_response(2, state);
  EXPECT_EQ(process_.session.check_order(1), SubmitStatus::kHalted);
  send_response(1, state);
  EXPECT_EQ(process_.session.check_order(1), SubmitStatus::kAccepted);
}

TEST_F(PreparedOrderTest, IndexThatALaterViewChangesIsNoFalseAcknowledgment) {
  send_prepared(0, 9);
  order_.index = LogIndex{8};
  send_response(1, order_);
  send_response(2, order_);
  ASSERT_TRUE(is_accepted());
  EXPECT_EQ(process_.results[0].index, LogIndex{8});
  EXPECT_EQ(process_.false_counts[ReplicaId{0}], 0);
}

TEST_F(SessionTest, OpensCommitsAndClosesWithoutASignature) {
  Process& process = start_process();
  EXPECT_EQ(process.submit_order(), SubmitStatus::kBackPressure);
  run_for(1ms);
  EXPECT_EQ(process.submit_order(0), SubmitStatus::kEmptyOrder);
  EXPECT_EQ(process.submit_order(4097), SubmitStatus::kOversizedOrder);
  EXPECT_EQ(process.submit_order(1), SubmitStatus::kAccepted);
  EXPECT_EQ(process.submit_order(4096), SubmitStatus::kAccepted);
  process.session.request_close();
  EXPECT_EQ(process.submit_order(), SubmitStatus::kSessionEnded);
  run_for(1s);
  EXPECT_EQ(process.session.get_status(), SessionStatus::kClosed);
  ASSERT_EQ(process.results.size(), 2U);
  EXPECT_EQ(process.results[1].index, LogIndex{3});
  EXPECT_EQ(replicas_.get_log().size(), 4U);
  EXPECT_EQ(process.policy.get_signature_count(), 0U);
}

TEST_F(SessionTest, WindowBoundsOrdersAndBytesAndACloseWaitsForRoom) {
  Process& process = open_process();
  while (process.submit_order(4096) == SubmitStatus::kAccepted) {
  }
  EXPECT_EQ(process.session.get_outstanding_count(), kSessionWindowBytes / 4096);
  run_for(1ms);
  while (process.submit_order(1) == SubmitStatus::kAccepted) {
  }
  EXPECT_EQ(process.session.get_outstanding_count(), kSessionWindow);
  process.session.request_close();
  run_for(1ms);
  EXPECT_EQ(process.session.get_status(), SessionStatus::kClosed);
  expect_results_match_log(process);
}

TEST_F(SessionTest, RepeatedAcknowledgmentsOfOneReplicaDoNotCommit) {
  Process& process = open_process();
  filter_response_ = [](ReplicaId replica, auto&) { return replica == kFaultyReplica; };
  process.submit_order();
  run_for(1s);
  EXPECT_TRUE(process.results.empty());
}

TEST_F(SessionTest, FalseIndexesAndDigestsAreCountedAndDoNotCommit) {
  Process& process = open_process();
  process.submit_order();
  const Digest digest = compute_order_digest(
      {process.session.get_id(), 1, EntryType::kOrder, ByteVector(8, std::byte{7})});
  const auto acknowledge = [&](ReplicaId replica, const Digest& claimed, std::uint64_t index) {
    process.session.handle_response(
        replica, Acknowledgment{process.session.get_id(), 1, claimed, LogIndex{index}}, now_);
  };
  acknowledge(ReplicaId{0}, digest, 2);
  acknowledge(kFaultyReplica, Digest{}, 2);
  acknowledge(kFaultyReplica, digest, 9);
  EXPECT_TRUE(process.results.empty());
  acknowledge(ReplicaId{1}, digest, 2);
  EXPECT_EQ(process.results.at(0).index, LogIndex{2});
  EXPECT_EQ(process.false_counts, (PerReplica<int>{{0, 0, 2}}));
}

TEST_F(SessionTest, FalseGenerationsNeitherBlockNorSupersede) {
  open_process().is_paused = true;
  std::uint64_t expected_generation = 1;
  for (const std::uint64_t claimed : {0ULL, 1000ULL, (1ULL << kGenerationBits) - 1}) {
    mutate_responses<SessionState>(
        [claimed](SessionState& state) { state.session = make_session_id(kSlot, claimed); });
    Process& process = open_process();
    EXPECT_EQ(process.get_generation(), ++expected_generation);
    process.is_paused = true;
  }
}

TEST_F(SessionTest, FalseAttachResultsDoNotEndTheSession) {
  for (const AttachStatus status : {AttachStatus::kSuperseded, AttachStatus::kWrongKey}) {
    mutate_responses<AttachResult>([status](AttachResult& result) { result.status = status; });
    Process& process = open_process();
    run_for(5s);
    EXPECT_EQ(process.session.get_status(), SessionStatus::kOpen);
    EXPECT_LT(process.attach_count, 20);
    process.is_paused = true;
  }
}

TEST_F(SessionTest, TwoRejectionsEndTheSession) {
  Process& process = start_process();
  for (const ReplicaId replica : {ReplicaId{0}, ReplicaId{1}}) {
    process.session.handle_response(replica, AttachResult{kSlot, AttachStatus::kWrongKey}, now_);
  }
  EXPECT_EQ(process.session.get_status(), SessionStatus::kRejected);
}

TEST_F(SessionTest, CensoredOrdersCommitAfterOneSignedResend) {
  Process& process = open_process();
  filter_request_ = [](const Message& message) { return message.replica != kFaultyReplica; };
  for (int count = 0; count < 100; ++count) process.submit_order();
  run_for(kResendTimeout - 1ms);
  EXPECT_TRUE(process.results.empty());
  run_for(2ms);
  EXPECT_EQ(process.results.size(), 100U);
  EXPECT_EQ(process.policy.get_signature_count(), 1U);
}

// No request arrives, so the session's order keeps timing out.
class SendBacklogTest : public SessionTest {
 protected:
  SendBacklogTest() {
    filter_request_ = [this](const Message& message) {
      resend_counts_[message.replica] +=
          message.bytes[0] == kMessageType<ClientRequest, SignedOrders>;
      return false;
    };
    process_.submit_order();
  }

  Process& process_ = open_process();
  PerReplica<int> resend_counts_;
};

TEST_F(SendBacklogTest, ResendWaitsForEarlierOutputButNotForLaterOutput) {
  process_.send_progress.values.fill({.transmitted_end = 9, .written_end = 10});
  run_for(2s);
  EXPECT_EQ(process_.policy.get_signature_count(), 0U);
  process_.send_progress.values.fill({.transmitted_end = 10, .written_end = 20});
  run_for(kResendTimeout);
  EXPECT_EQ(resend_counts_.values, (std::array{1, 1, 1}));
  run_for(2s);
  EXPECT_EQ(resend_counts_.values, (std::array{1, 1, 1}));
}

TEST_F(SendBacklogTest, ResendWaitsWhileTheOrderIsQueued) {
  process_.is_queued = true;
  run_for(10 * kResendTimeout);
  EXPECT_EQ(process_.policy.get_signature_count(), 0U);
  process_.is_queued = false;
  run_for(kResendTimeout / 2);
  EXPECT_EQ(resend_counts_.values, (std::array{1, 1, 1}));
}

TEST_F(SendBacklogTest, ResendBypassesTheQueueOfOneSlowLink) {
  process_.is_queued = true;
  process_.send_progress[kFaultyReplica] = {.transmitted_end = 0, .written_end = 10};
  run_for(kResendTimeout + 1ms);
  EXPECT_EQ(process_.policy.get_signature_count(), 0U);
  run_for(kResendTimeout / 2);
  EXPECT_EQ(resend_counts_.values, (std::array{1, 1, 0}));
}

TEST_F(SendBacklogTest, OneStalledLinkLosesOnlyItsOwnResends) {
  process_.send_progress[kFaultyReplica] = {.transmitted_end = 0, .written_end = 10};
  run_for(kResendTimeout + 1ms);
  EXPECT_EQ(resend_counts_.values, (std::array{1, 1, 0}));
  process_.send_progress[kFaultyReplica] = {.transmitted_end = 10, .written_end = 20};
  run_for(3 * kResendTimeout);
  EXPECT_EQ(resend_counts_.values, (std::array{2, 2, 1}));
}

TEST_F(SendBacklogTest, NewLinkDoesNotWaitForThePositionOfTheOldOne) {
  process_.send_progress.values.fill({.transmitted_end = 9, .written_end = 10});
  run_for(1s);
  process_.send_progress = {};
  for (const ReplicaId replica : kReplicaIds) process_.session.handle_connect(replica, now_);
  run_for(kResendTimeout);
  EXPECT_EQ(resend_counts_.values, (std::array{1, 1, 1}));
}

class DelayReportTest : public SessionTest {
 protected:
  void report_delay(ReplicaId replica) {
    SessionState state{process_.session.get_id(), 1, /*is_open=*/true};
    state.is_delayed = true;
    process_.session.handle_response(replica, state, now_);
  }

  // Submits the orders one at a time, and returns how many signatures they took.
  std::uint64_t count_signatures(int order_count) {
    const std::uint64_t initial_count = process_.policy.get_signature_count();
    for (int count = 0; count < order_count; ++count) {
      process_.submit_order();
      run_for(1ms);
    }
    return process_.policy.get_signature_count() - initial_count;
  }

  Process& process_ = open_process();
};

TEST_F(DelayReportTest, OneReplicaCannotMakeASessionSign) {
  report_delay(kFaultyReplica);
  EXPECT_EQ(count_signatures(10), 0U);
}

TEST_F(DelayReportTest, SessionSignsEachOrderForTwoSeconds) {
  for (const ReplicaId replica : kReplicaIds) report_delay(replica);
  EXPECT_EQ(count_signatures(100), 100U);
  run_for(2s);
  EXPECT_LE(count_signatures(10), 1U);
}

TEST_F(DelayReportTest, QuietSessionSignsItsNext32Orders) {
  for (const ReplicaId replica : kReplicaIds) report_delay(replica);
  run_for(3s);
  EXPECT_EQ(count_signatures(40), 32U);
}

TEST_F(SessionTest, ReconnectionResendsWithoutASignature) {
  Process& process = open_process();
  process.session.handle_disconnect(ReplicaId{1});
  process.submit_order();
  run_for(1ms);
  process.session.handle_connect(ReplicaId{1}, now_);
  run_for(1ms);
  EXPECT_EQ(process.results.size(), 1U);
  EXPECT_EQ(process.policy.get_signature_count(), 0U);
}

TEST_F(SessionTest, ResendsBackOffDuringAnOutage) {
  Process& process = open_process();
  filter_request_ = [](const Message&) { return false; };
  process.submit_order();
  run_for(10s);
  EXPECT_LT(process.policy.get_signature_count(), 20U);
  filter_request_ = [](const Message&) { return true; };
  process.session.restart_timers(now_);
  run_for(2 * kResendTimeout);
  EXPECT_EQ(process.results.size(), 1U);
}

TEST_F(SessionTest, AnOpenThatCommitsFirstFromAnotherProcessIsSkipped) {
  Process& process = start_process();
  run_for(100us);
  const ByteVector nonce(kSessionNonceSize, std::byte{0xFF});
  ByteVector buffer;
  const ByteSpan open = encode_message<ClientRequest>(
      Order{make_session_id(kSlot, 1), 0, EntryType::kSessionOpen, nonce}, buffer);
  for (const ReplicaId replica : kReplicaIds) replicas_.handle_request(replica, 0, open);
  run_for(1ms);
  EXPECT_EQ(process.get_generation(), 2U);
  EXPECT_EQ(process.false_counts, PerReplica<int>{});
}

TEST_F(SessionTest, OwnOpenDoesNotEndASessionThatMayNotSupersede) {
  bool drops_acknowledgments = true;
  filter_response_ = [&](ReplicaId /*replica*/, ClientResponse& response) {
    return !drops_acknowledgments || !std::holds_alternative<Acknowledgment>(response);
  };
  Session& session = processes_.emplace_back(std::make_unique<Process>(0, false))->session;
  session.forbid_superseding();
  for (const ReplicaId replica : kReplicaIds) session.handle_connect(replica, now_);
  run_for(500ms);
  drops_acknowledgments = false;
  run_for(5s);
  EXPECT_EQ(session.get_status(), SessionStatus::kOpen);
}

TEST_F(SessionTest, CloseDuringAnOpenWithLostAcknowledgmentsIsLogged) {
  bool drops_acknowledgments = true;
  filter_response_ = [&](ReplicaId /*replica*/, ClientResponse& response) {
    return !drops_acknowledgments || !std::holds_alternative<Acknowledgment>(response);
  };
  Process& process = start_process();
  run_for(1ms);
  ASSERT_EQ(replicas_.get_log().size(), 1U);
  process.session.request_close();
  run_for(500ms);
  drops_acknowledgments = false;
  run_for(5s);
  EXPECT_EQ(process.session.get_status(), SessionStatus::kClosed);
  EXPECT_EQ(replicas_.get_log().size(), 2U);
}

TEST_F(SessionTest, RemovedRateLimitNotifiesASessionWithoutAllowance) {
  heartbeat_interval_ = 10ms;
  Duration order_interval = 1s;
  filter_response_ = [&](ReplicaId /*replica*/, ClientResponse& response) {
    auto* state = std::get_if<SessionState>(&response);
    if (state != nullptr) state->order_interval_ns = order_interval.count();
    return true;
  };
  Process& process = open_process();
  ASSERT_EQ(process.submit_order(), SubmitStatus::kAccepted);
  run_for(20ms);
  ASSERT_EQ(process.submit_order(), SubmitStatus::kBackPressure);
  const std::uint32_t notice_count = process.session.get_notice_count();
  order_interval = {};
  run_for(20ms);
  EXPECT_GT(process.session.get_notice_count(), notice_count);
}

TEST_F(SessionTest, ZeroDigestOfAHistoryIsNoFalseAcknowledgment) {
  Process& process = open_process();
  process.submit_order();
  ByteVector history;
  append_value(history, Acknowledgment{process.session.get_id(), 1, Digest{}, LogIndex{2}});
  for (const ReplicaId replica : kReplicaIds) {
    process.session.handle_response(
        replica, SessionState{make_session_id(kSlot, 2), 1, true, history}, now_);
    EXPECT_EQ(process.false_counts[replica], 0);
  }
  EXPECT_EQ(process.results.at(0).index, LogIndex{});
}

TEST_F(SessionTest, SlotIsInUseIfTheOnlyTwoReplicasKeepDisagreeing) {
  const Process& current = open_process();
  filter_response_ = [](ReplicaId replica, ClientResponse& response) {
    if (auto* state = std::get_if<SessionState>(&response)) {
      state->is_abandoned = replica == ReplicaId{1};
    }
    return replica != kFaultyReplica;
  };
  Process& process = *processes_.emplace_back(std::make_unique<Process>(1, false));
  process.session.forbid_superseding();
  for (const ReplicaId replica : kReplicaIds) process.session.handle_connect(replica, now_);
  run_for(900ms);
  EXPECT_EQ(process.session.get_status(), SessionStatus::kOpening);
  run_for(2s);
  EXPECT_EQ(process.session.get_status(), SessionStatus::kSuperseded);
  EXPECT_EQ(current.session.get_status(), SessionStatus::kOpen);
}

TEST_F(SessionTest, ReorderedReportDoesNotFreeASlotThatIsInUse) {
  Process& process = *processes_.emplace_back(std::make_unique<Process>(0, false));
  process.session.forbid_superseding(1s);
  for (const ReplicaId replica : kReplicaIds) process.session.handle_connect(replica, now_);
  for (const std::uint64_t generation : {1, 0}) {
    const SessionState state{.session = make_session_id(kSlot, generation),
                             .is_open = generation == 1};
    for (const ReplicaId replica : kReplicaIds) {
      process.session.handle_response(replica, state, now_);
    }
  }
  EXPECT_EQ(process.attach_count, 0);
}

TEST_F(SessionTest, OpenCompletesWhenOneReplicaLagsAndAnotherWithholdsItsAcknowledgment) {
  constexpr ReplicaId kSlowReplica{1};
  std::deque<std::pair<MonotonicTime, Acknowledgment>> delayed;
  filter_response_ = [&](ReplicaId replica, ClientResponse& response) {
    const auto* acknowledgment = std::get_if<Acknowledgment>(&response);
    if (acknowledgment == nullptr) return true;
    if (replica == kSlowReplica) delayed.emplace_back(now_ + 200ms, *acknowledgment);
    return replica == ReplicaId{0};
  };
  Process& process = start_process();
  for (int step = 0; step < 300; ++step) {
    run_for(5ms);
    for (; !delayed.empty() && delayed.front().first <= now_; delayed.pop_front()) {
      process.session.handle_response(kSlowReplica, delayed.front().second, now_);
    }
  }
  EXPECT_EQ(process.session.get_status(), SessionStatus::kOpen);
}

TEST_F(SessionTest, SuccessorLearnsExactlyWhatCommittedDespiteAFalseHistory) {
  Process& first = open_process();
  first.submit_order();
  run_for(100us);
  first.submit_order();
  first.is_paused = true;
  mutate_responses<SessionState>([](SessionState& state) { state.history = {}; });
  const auto history = open_process(true).session.get_history();
  EXPECT_EQ(std::vector(history.begin(), history.end()), (std::vector<CommittedOrder>{{1, 1, 2}}));
}

TEST_F(SessionTest, ReportsWithoutAHistoryDoNotCountAsAnEmptyOne) {
  open_process().submit_order();
  run_for(100us);
  filter_response_ = [](ReplicaId, ClientResponse& response) {
    if (auto* state = std::get_if<SessionState>(&response)) {
      state->history = {};
      state->has_history = false;
    }
    return true;
  };
  const Session& successor = start_process(true).session;
  run_for(100ms);
  EXPECT_EQ(successor.get_status(), SessionStatus::kOpening);
  filter_response_ = [](ReplicaId, auto&) { return true; };
  run_for(10s);
  EXPECT_EQ(successor.get_status(), SessionStatus::kOpen);
  EXPECT_EQ(successor.get_history().size(), 1U);
}

TEST_F(SessionTest, SupersededSessionResolvesItsOrdersAndLeavesTheSuccessorAttached) {
  Process& first = open_process();
  first.submit_order();
  run_for(100us);
  first.responses.clear();
  first.submit_order();
  first.is_paused = true;
  Process& second = open_process();
  first.is_paused = false;
  run_for(1s);
  EXPECT_EQ(first.session.get_status(), SessionStatus::kSuperseded);
  ASSERT_EQ(first.results.size(), 2U);
  EXPECT_EQ(first.results[0].index, LogIndex{2});
  EXPECT_EQ(first.results[1].index, LogIndex{});
  EXPECT_EQ(second.attach_count, 3);
}

TEST_F(SessionTest, SessionTakesItsSlotBackFromAProcessThatNeverOpened) {
  Process& first = open_process();
  Process& second = start_process();
  run_for(100us);
  second.is_paused = true;
  first.submit_order();
  run_for(1s);
  EXPECT_EQ(first.results.at(0).index, LogIndex{2});
}

class SeededSessionTest : public SessionTest, public testing::WithParamInterface<int> {};

TEST_P(SeededSessionTest, ExactlyOneOfThreeCompetitorsSurvivesLossAndLies) {
  std::minstd_rand random(GetParam());
  filter_request_ = [&](const Message&) { return random() % 5 != 0; };
  filter_response_ = [&](ReplicaId replica, ClientResponse& response) {
    if (replica != kFaultyReplica) return random() % 5 != 0;
    if (auto* state = std::get_if<SessionState>(&response)) {
      state->session = make_session_id(kSlot, random() % 6);
    } else if (auto* acknowledgment = std::get_if<Acknowledgment>(&response)) {
      acknowledgment->index = LogIndex{get_value(acknowledgment->index) + random() % 2};
      acknowledgment->digest[0] ^= static_cast<std::byte>(random() % 2);
    }
    return true;
  };
  for (int count = 0; count < 3; ++count) start_process(count == 0);
  for (int round = 0; round < 200; ++round) {
    for (const auto& process : processes_) process->submit_order(1 + random() % 4096);
    run_for(5ms);
  }
  filter_request_ = [](const Message&) { return true; };
  filter_response_ = [](ReplicaId replica, auto&) { return replica != kFaultyReplica; };
  run_for(10s);
  for (const auto& process : processes_) process->submit_order();
  run_for(10s);

  int open_count = 0;
  for (const auto& process : processes_) {
    open_count += process->session.get_status() == SessionStatus::kOpen;
    EXPECT_EQ(process->session.get_outstanding_count(), 0U);
    expect_results_match_log(*process);
  }
  EXPECT_EQ(open_count, 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededSessionTest, testing::Range(1, 7));

}  // namespace
}  // namespace slotlog::client
