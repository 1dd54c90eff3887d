#include "replica/lane/lane_stage.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "consensus/shared/lane_messages.h"
#include "link/handshake/connector.h"
#include "link/handshake/listener.h"
#include "replica/services/verifier_stage.h"
#include "unit/replica/test_links.h"

namespace slotlog::replica {
namespace {

using namespace protocol;
using namespace std::chrono_literals;
using link::Role;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint32_t kFirmCount = 32;
constexpr SessionSlot kSlot = make_session_slot(FirmId{1}, 0);
constexpr SessionSlot kOtherSlot = make_session_slot(FirmId{2}, 0);
constexpr link::PeerIdentity kReplica{Role::kReplica, 0};
constexpr std::array<std::byte, 8> kPayload{};

Ed25519Keyring make_keyring(const link::PeerIdentity& identity) {
  std::vector<crypto::PublicKey> firm_keys;
  for (std::uint32_t id = 0; id < kFirmCount; ++id) {
    firm_keys.push_back(make_key({Role::kFirm, id}).get_public_key());
  }
  return {make_key(identity), {}, firm_keys};
}

Order make_order(SessionSlot slot, std::uint64_t sequence) {
  return {make_session_id(slot, 1), sequence, EntryType::kOrder, kPayload};
}

// Records the orders that pass ingress.
class RecordingLane final : public consensus::Lane {
 public:
  using Lane::Lane;

  void handle_order(const Order& order, const Digest& digest) override {
    EXPECT_EQ(digest, compute_order_digest(order));
    sequences.push_back(order.sequence);
  }

  void handle_batch(const consensus::ReceivedBatch& batch) override {
    ByteSpan orders = batch.record.orders;
    Order order;
    for (std::size_t index = 0; read_unchecked_order(orders, order); ++index) {
      if (!batch.refused_orders[index]) sequences.push_back(order.sequence);
    }
    batch_source = batch.source;
  }

  std::vector<std::uint64_t> sequences;
  consensus::BatchSource batch_source;
};

struct FullBlockStore final : BlockStore {
  std::optional<MutableByteSpan> reserve_block(std::size_t) override { return {}; }
  BlockHandle publish_block(const Digest&) override { return {}; }
  void discard_blocks_after(BlockHandle) override {}
};

// A lane stage and a verifier with real links, driven by the test's thread and clock.
class LaneStageTest : public testing::Test {
 protected:
  explicit LaneStageTest(std::uint32_t lane_count = 1) : settings_{.lane_count = lane_count} {
    shared_status_.publish_core_status({.is_live = true}, now_);
    channels_.catch_up.apply_status({}, {});
    confirm_commits(now_ + 1s);
  }

  // The replica is current as of `time`.
  void confirm_commits(MonotonicTime time) {
    channels_.catch_up.apply_status(
        {.commit_bounds = {consensus::CommitBound{0, time}}, .timer_time = time}, time);
  }

  std::unique_ptr<link::Link> connect_firm(std::uint32_t firm) {
    link::Connector connector(make_credentials({Role::kFirm, firm}), {endpoint_, kReplica});
    auto accepted = wait_for_link(listener_);
    accepted_link_ = accepted.get();
    registry_.lend_link(std::move(accepted), channels_.lanes[0]->firm_links);
    return wait_for_link(connector);
  }

  void send_request(link::Link& link, const ClientRequest& request) {
    link.send(encode_message<ClientRequest>(request, buffer_));
  }

  void send_batch(link::Link& link, const std::vector<Order>& orders,
                  std::size_t omitted_size = 0) {
    ByteVector encoded;
    for (const Order& order : orders) append_value(encoded, order);
    send_request(link, OrderBatch{1, ByteSpan(encoded).first(encoded.size() - omitted_size)});
  }

  static Attach sign_attach(const link::Link& link, SessionSlot slot, std::uint32_t signer) {
    const Ed25519Keyring keyring = make_keyring({Role::kFirm, signer});
    return {slot, Authenticator({}, keyring).sign_attach(slot, link.get_channel_binding())};
  }

  void revoke_firm(std::uint32_t firm) {
    Registry registry;
    registry.apply_command({.number = 1, .command = {AdminAction::kRevokeFirm, firm}}, LogIndex{1});
    channels_.registry.publish_registry(registry);
  }

  void run_until_idle() {
    for (std::size_t work_count = 1; work_count != 0;) {
      work_count = verifier_.run_pass(now_) + stage_.run_pass(now_);
    }
  }

  // The sequences of the orders that reach the lane.
  std::vector<std::uint64_t> take_sequences() {
    run_until_idle();
    return std::exchange(lane_->sequences, {});
  }

  template <class Response>
  std::vector<Response> take_responses(link::Link& link) {
    run_until_idle();
    std::vector<Response> responses;
    while (const auto record = link.receive(read_buffer_)) {
      ClientMessageBundle::visit_messages(*record, [&](ByteSpan message) {
        const ClientResponse response = decode_message<ClientResponse>(message).value();
        if (const auto* held = std::get_if<Response>(&response)) responses.push_back(*held);
      });
    }
    return responses;
  }

  std::vector<AttachStatus> take_attach_statuses(link::Link& link) {
    std::vector<AttachStatus> statuses;
    for (const AttachResult& result : take_responses<AttachResult>(link)) {
      statuses.push_back(result.status);
    }
    return statuses;
  }

  consensus::Settings settings_;
  MonotonicTime now_{1h};
  link::Endpoint endpoint_ =
      link::UnixEndpoint{testing::TempDir() + "slotlog-ingress-" + std::to_string(getpid())};
  link::Listener listener_{make_credentials(kReplica), {{endpoint_}, {Role::kFirm}}};
  link::Endpoint peer_endpoint_ =
      link::UnixEndpoint{testing::TempDir() + "slotlog-peer-" + std::to_string(getpid())};
  link::Listener peer_listener_{make_credentials(kReplica), {{peer_endpoint_}, {Role::kReplica}}};
  link::Poller poller_;
  LinkRegistry registry_;
  // The replica's end of the latest link.
  link::Link* accepted_link_ = nullptr;
  Channels channels_{ReplicaId{0},
                     kFirmCount,
                     {&poller_,
                      std::vector(settings_.lane_count, &poller_),
                      &poller_,
                      {&poller_},
                      &poller_,
                      &poller_,
                      &poller_,
                      &poller_,
                      &poller_,
                      &poller_}};
  SharedStatus shared_status_{kFirmCount};
  Ed25519Keyring keyring_ = make_keyring(kReplica);
  Authenticator authenticator_{{}, keyring_};
  VerifierStage verifier_{authenticator_, channels_};
  FullBlockStore store_;
  RecordingLane* lane_ = nullptr;
  consensus::LaneEnvironment* environment_ = nullptr;
  LaneStage stage_{LaneId{0},
                   [this](consensus::LaneEnvironment& environment) {
                     auto lane = std::make_unique<RecordingLane>(
                         settings_, LaneId{0}, authenticator_, store_, SessionTable(kFirmCount),
                         environment);
                     lane_ = lane.get();
                     environment_ = &environment;
                     return lane;
                   },
                   channels_, shared_status_, nullptr};
  ByteVector buffer_;
  ring::ReadBuffer read_buffer_{kMaxClientMessageSize};
};

TEST_F(LaneStageTest, PassesOnlyOrdersOfAttachedSlots) {
  const auto link = connect_firm(1);
  send_request(*link, make_order(kSlot, 1));
  send_request(*link, Attach{kSlot});
  send_request(*link, make_order(kSlot, 2));
  send_request(*link, make_order(kOtherSlot, 3));
  send_request(*link, make_order(SessionSlot{0xFF'FFFF}, 4));
  send_request(*link, Detach{kSlot});
  send_request(*link, make_order(kSlot, 5));
  EXPECT_THAT(take_sequences(), ElementsAre(2));
  EXPECT_EQ(shared_status_.get_drop_count(FirmId{1}, DropReason::kUnattached), 4U);
}

// Its commits would refund none of them, so they would exceed the limit and pause the link.
TEST_F(LaneStageTest, ReplicaThatIsFarBehindSkipsOrdersAndChargesNothing) {
  const auto set_far_behind = [this](bool is_far_behind) {
    lane_->handle_core_message(encode_message<consensus::LaneInput>(
        consensus::CoreState{.is_far_behind = is_far_behind}, buffer_));
  };
  const auto link = connect_firm(1);
  send_request(*link, Attach{kSlot});
  set_far_behind(true);
  std::uint64_t sequence = 1;
  for (; sequence < 10'000; sequence += 2) {
    send_request(*link, make_order(kSlot, sequence));
    send_batch(*link, {make_order(kSlot, sequence + 1)});
    ASSERT_THAT(take_sequences(), IsEmpty());
  }
  set_far_behind(false);
  send_request(*link, make_order(kSlot, sequence));
  EXPECT_THAT(take_sequences(), ElementsAre(sequence));
  EXPECT_EQ(shared_status_.get_drop_count(FirmId{1}, DropReason::kRateLimited), 0U);
}

TEST_F(LaneStageTest, AttachesAnotherFirmsSlotOnlyWithItsSignatureForThisLink) {
  const auto link = connect_firm(0);
  const auto other_link = connect_firm(0);
  send_request(*link, Attach{make_session_slot(FirmId{kFirmCount}, 0)});
  send_request(*link, sign_attach(*link, kSlot, 0));
  send_request(*link, sign_attach(*other_link, kSlot, 1));
  send_request(*link, make_order(kSlot, 1));
  send_request(*link, SessionQuery{kSlot});
  send_request(*link, sign_attach(*link, kSlot, 1));
  send_request(*link, make_order(kSlot, 2));
  EXPECT_THAT(take_sequences(), ElementsAre(2));
  EXPECT_THAT(take_attach_statuses(*link),
              ElementsAre(AttachStatus::kUnknownFirm, AttachStatus::kWrongKey,
                          AttachStatus::kWrongKey, AttachStatus::kAttached));
}

// A correct client sends these to a replica that has not applied an add-firm or a key rotation.
TEST_F(LaneStageTest, DoesNotCountARefusedAttachAsMalformed) {
  const auto link = connect_firm(0);
  send_request(*link, Attach{make_session_slot(FirmId{kFirmCount}, 0)});
  send_request(*link, sign_attach(*link, kSlot, 0));
  run_until_idle();
  EXPECT_THAT(take_attach_statuses(*link),
              ElementsAre(AttachStatus::kUnknownFirm, AttachStatus::kWrongKey));
  EXPECT_EQ(shared_status_.get_drop_count(FirmId{0}, DropReason::kMalformed), 0U);
  EXPECT_EQ(shared_status_.get_drop_count(FirmId{0}, DropReason::kUnattached), 2U);
}

TEST_F(LaneStageTest, RefusesAKeyOnlyOnceItIsCurrent) {
  now_ += 2s;
  const auto link = connect_firm(0);
  for (int count = 0; count < 2; ++count) {
    send_request(*link, sign_attach(*link, kSlot, 0));
    EXPECT_THAT(take_attach_statuses(*link), IsEmpty());
  }
  confirm_commits(now_);
  now_ += 10ms;
  send_request(*link, sign_attach(*link, kSlot, 0));
  EXPECT_THAT(take_attach_statuses(*link), ElementsAre(AttachStatus::kWrongKey));
  now_ += 3s;
  send_request(*link, sign_attach(*link, kSlot, 0));
  EXPECT_THAT(take_attach_statuses(*link), IsEmpty());
}

TEST_F(LaneStageTest, ReadsTheOrdersThatPrecedeTheCloseOfALink) {
  auto link = connect_firm(1);
  send_request(*link, Attach{kSlot});
  run_until_idle();
  for (std::uint64_t sequence = 1; sequence <= kSessionWindow; ++sequence) {
    send_request(*link, make_order(kSlot, sequence));
  }
  link.reset();
  accepted_link_->close_link();
  now_ += 20ms;
  EXPECT_EQ(take_sequences().size(), kSessionWindow);
}

TEST_F(LaneStageTest, RetriesWithAWrongKeyAreLimitedWithoutPausingTheLink) {
  const auto link = connect_firm(2);
  send_request(*link, Attach{kOtherSlot});
  for (int count = 0; count < 100; ++count) send_request(*link, sign_attach(*link, kSlot, 0));
  send_request(*link, make_order(kOtherSlot, 1));
  EXPECT_THAT(take_sequences(), ElementsAre(1));
  EXPECT_EQ(std::ranges::count(take_attach_statuses(*link), AttachStatus::kWrongKey), 33);
  now_ += 100ms;
  for (std::uint32_t number = 0; number < kSessionsPerFirm; ++number) {
    send_request(*link, sign_attach(*link, make_session_slot(FirmId{1}, number), 1));
    EXPECT_THAT(take_attach_statuses(*link), ElementsAre(AttachStatus::kAttached));
  }
}

TEST_F(LaneStageTest, OutdatedKeysOfManyFirmsPauseOnlyALinkThatRepeatsThem) {
  for (const bool is_paused : {false, false, true}) {
    const auto link = connect_firm(2);
    send_request(*link, Attach{kOtherSlot});
    for (std::uint32_t firm = 3; firm < kFirmCount; ++firm) {
      send_request(*link, sign_attach(*link, make_session_slot(FirmId{firm}, 0), 0));
    }
    send_request(*link, make_order(kOtherSlot, 1));
    EXPECT_EQ(take_sequences().empty(), is_paused);
  }
}

TEST_F(LaneStageTest, RefusesEachAttachOfARevokedFirmWithoutPausingTheLink) {
  revoke_firm(1);
  const auto link = connect_firm(2);
  for (int count = 0; count < 100; ++count) {
    send_request(*link, sign_attach(*link, kSlot, 0));
    ASSERT_THAT(take_attach_statuses(*link), ElementsAre(AttachStatus::kWrongKey));
  }
}

TEST_F(LaneStageTest, OrdersInFlightOfLostSlotsDoNotPauseTheLink) {
  const auto link = connect_firm(0);
  const auto successor_link = connect_firm(2);
  std::vector<SessionSlot> slots;
  for (const std::uint32_t firm : {1, 2}) {
    for (std::uint32_t number = 0; number < kSessionsPerFirm; ++number) {
      slots.push_back(make_session_slot(FirmId{firm}, number));
      send_request(*link, sign_attach(*link, slots.back(), firm));
      run_until_idle();
      if (firm == 2) send_request(*successor_link, Attach{slots.back()});
    }
  }
  revoke_firm(1);
  // Leaves less of the link's allowance for waste than either firm's windows would need.
  for (int count = 0; count < 2000; ++count) {
    send_request(*link, Detach{});
    run_until_idle();
  }
  for (const SessionSlot slot : slots) {
    for (std::uint64_t sequence = 1; sequence <= kSessionWindow; ++sequence) {
      send_request(*link, make_order(slot, sequence));
    }
    run_until_idle();
  }
  send_request(*link, Attach{});
  send_request(*link, make_order(SessionSlot{}, 1));
  EXPECT_THAT(take_sequences(), ElementsAre(1));
}

class TwoLaneStageTest : public LaneStageTest {
 protected:
  TwoLaneStageTest() : LaneStageTest(2) {}
};

TEST_F(TwoLaneStageTest, RefusesASlotOfAnotherLane) {
  const auto link = connect_firm(2);
  send_request(*link, sign_attach(*link, kSlot, 1));
  send_request(*link, make_order(kSlot, 1));
  send_request(*link, Attach{kOtherSlot});
  send_request(*link, make_order(kOtherSlot, 2));
  EXPECT_THAT(take_sequences(), ElementsAre(2));
  EXPECT_THAT(take_attach_statuses(*link),
              ElementsAre(AttachStatus::kWrongLane, AttachStatus::kAttached));
}

TEST_F(LaneStageTest, AcceptsOnlyValidOrdersOfAttachedSlotsInABatch) {
  const auto link = connect_firm(1);
  send_request(*link, Attach{kSlot});
  const SessionId session = make_session_id(kSlot, 1);
  send_batch(*link, {make_order(kSlot, 1),
                     {session, 2, EntryType::kSessionClose},
                     {session, 2},
                     make_order(kOtherSlot, 2),
                     make_order(kSlot, 3)});
  EXPECT_THAT(take_sequences(), ElementsAre(1, 3));
  EXPECT_EQ(shared_status_.get_drop_count(FirmId{1}, DropReason::kMalformed), 2U);
  EXPECT_EQ(shared_status_.get_drop_count(FirmId{1}, DropReason::kUnattached), 1U);
}

TEST_F(LaneStageTest, RefusesABatchThatIsCutOrHasTooManyOrders) {
  const auto link = connect_firm(1);
  send_request(*link, Attach{kSlot});
  send_batch(*link, {make_order(kSlot, 1), make_order(kSlot, 2)}, /*omitted_size=*/1);
  send_batch(*link, std::vector(kMaxOrderBatchCount + 1, make_order(kSlot, 1)));
  EXPECT_THAT(take_sequences(), IsEmpty());
  EXPECT_EQ(shared_status_.get_drop_count(FirmId{1}, DropReason::kMalformed), 2U);
}

TEST_F(LaneStageTest, AcknowledgesABatchOnlyOnTheLinkThatCarriedIt) {
  const auto old_link = connect_firm(1);
  const auto new_link = connect_firm(1);
  send_request(*old_link, Attach{kSlot});
  send_batch(*old_link, {make_order(kSlot, 1)});
  run_until_idle();
  send_request(*new_link, Attach{kSlot});
  run_until_idle();
  EXPECT_TRUE(environment_->send_batch_acknowledgment(lane_->batch_source, {1, LogIndex{9}}));
  EXPECT_EQ(take_responses<BatchAcknowledgment>(*old_link).size(), 1U);
  EXPECT_THAT(take_responses<BatchAcknowledgment>(*new_link), IsEmpty());
}

TEST_F(LaneStageTest, OverloadLowersTheCreditOfAcknowledgmentsAndReports) {
  const auto link = connect_firm(1);
  send_request(*link, Attach{kSlot});
  send_batch(*link, {make_order(kSlot, 1)});
  run_until_idle();
  consensus::BatchSource source = lane_->batch_source;
  source.order_count = 128;
  for (const MonotonicTime end_time = now_ + 25ms; now_ < end_time; now_ += 100us) {
    stage_.run_pass(now_);
    ASSERT_TRUE(environment_->send_batch_acknowledgment(source, {1, LogIndex{9}}));
  }
  const auto acknowledgments = take_responses<BatchAcknowledgment>(*link);
  EXPECT_EQ(acknowledgments.front().credit, kMaxCredit);
  EXPECT_EQ(acknowledgments.back().credit, kOrderCreditBytes);
  now_ += 20ms;
  EXPECT_LT(take_responses<Liveness>(*link).at(0).credit, kMaxCredit);
}

TEST_F(LaneStageTest, FirmOverItsShareWaitsExceptOnASharedLinkOrForABlock) {
  constexpr SessionSlot kSharedSlot = make_session_slot(FirmId{1}, 1);
  const auto link = connect_firm(1);
  const auto shared_link = connect_firm(1);
  send_request(*link, Attach{kSlot});
  send_request(*shared_link, Attach{kSharedSlot});
  send_request(*shared_link, sign_attach(*shared_link, kOtherSlot, 2));
  send_batch(*link, {make_order(kSlot, 1)});
  run_until_idle();
  consensus::BatchSource source = lane_->batch_source;
  source.order_count = 128;
  link::Connector connector(make_credentials({Role::kReplica, 1}), {peer_endpoint_, kReplica});
  registry_.lend_link(wait_for_link(peer_listener_), channels_.lanes[0]->peer_links);
  const auto peer_link = wait_for_link(connector);
  for (const MonotonicTime end_time = now_ + 25ms; now_ < end_time; now_ += 100us) {
    peer_link->send(encode_message<PeerMessage>(LaneCredit{1}, buffer_));
    stage_.run_pass(now_);
    ASSERT_TRUE(environment_->send_batch_acknowledgment(source, {1, LogIndex{9}}));
  }
  const auto announcement = decode_message<PeerMessage>(peer_link->receive(read_buffer_).value());
  EXPECT_LT(std::get<LaneCredit>(announcement.value()).credit, kMaxCredit);

  const auto exceed_burst = [&](link::Link& sender, SessionSlot slot) {
    constexpr std::size_t kBurstCount = FirmShares::kBurstBytes / kOrderCreditBytes;
    for (std::size_t count = 0; count <= kBurstCount; count += kMaxOrderBatchCount) {
      send_batch(sender, std::vector(kMaxOrderBatchCount, make_order(slot, 2)));
      run_until_idle();
    }
    return take_sequences().size();
  };
  EXPECT_THAT(take_sequences(), ElementsAre(1));
  // The orders of the shared link leave the other one its whole burst.
  const std::size_t read_count = exceed_burst(*shared_link, kSharedSlot);
  EXPECT_GT(read_count, 0U);
  EXPECT_EQ(exceed_burst(*link, kSlot), read_count);
  send_batch(*link, {make_order(kSlot, 3)});
  send_batch(*shared_link, {make_order(kSharedSlot, 4)});
  EXPECT_THAT(take_sequences(), ElementsAre(4));
  EXPECT_TRUE(environment_->request_orders(kSlot));
  EXPECT_THAT(take_sequences(), ElementsAre(3));
  send_batch(*link, {make_order(kSlot, 5)});
  EXPECT_THAT(take_sequences(), IsEmpty());
  now_ += 30ms;
  EXPECT_THAT(take_sequences(), ElementsAre(5));
}

TEST_F(LaneStageTest, RefusesASupersededLink) {
  const auto old_link = connect_firm(1);
  const auto new_link = connect_firm(1);
  send_request(*old_link, Attach{kSlot});
  EXPECT_THAT(take_attach_statuses(*old_link), ElementsAre(AttachStatus::kAttached));
  send_request(*new_link, Attach{kSlot});
  run_until_idle();

  send_request(*old_link, make_order(kSlot, 1));
  send_request(*old_link, Detach{kSlot});
  send_request(*new_link, make_order(kSlot, 2));
  EXPECT_THAT(take_sequences(), ElementsAre(2));
  EXPECT_THAT(take_attach_statuses(*old_link), ElementsAre(AttachStatus::kSuperseded));
}

TEST_F(LaneStageTest, TellsAnIdleLinkOnceThatItIsSuperseded) {
  const auto old_link = connect_firm(1);
  const auto new_link = connect_firm(1);
  send_request(*old_link, Attach{kSlot});
  EXPECT_THAT(take_attach_statuses(*old_link), ElementsAre(AttachStatus::kAttached));
  send_request(*new_link, Attach{kSlot});
  for (int round = 0; round < 3; ++round, now_ += 20ms) run_until_idle();
  EXPECT_THAT(take_attach_statuses(*old_link), ElementsAre(AttachStatus::kSuperseded));
  EXPECT_THAT(take_attach_statuses(*new_link), ElementsAre(AttachStatus::kAttached));
}

TEST_F(LaneStageTest, SendsAnAcknowledgmentOnlyToTheSlotsLink) {
  const auto link = connect_firm(1);
  const auto other_link = connect_firm(2);
  send_request(*link, Attach{kSlot});
  run_until_idle();
  const Acknowledgment acknowledgment{make_session_id(kSlot, 1), 1, {}, LogIndex{9}};
  environment_->send_acknowledgment(acknowledgment);
  EXPECT_THAT(take_responses<Acknowledgment>(*link), ElementsAre(acknowledgment));
  EXPECT_THAT(take_responses<Acknowledgment>(*other_link), IsEmpty());
}

TEST_F(LaneStageTest, SendsACommittedThroughUnlessTheLinkHadOneOfThatView) {
  const auto link = connect_firm(1);
  send_request(*link, Attach{kSlot});
  run_until_idle();
  const Acknowledgment order{make_session_id(kSlot, 1), 2, {}, LogIndex{9}};
  environment_->send_prepared_acknowledgment({order, {View{9}, LogIndex{5}}});
  const CommittedThrough committed{View{9}, LogIndex{9}};
  environment_->send_committed_through({kSlot}, committed, LogIndex{5});
  EXPECT_THAT(take_responses<CommittedThrough>(*link), IsEmpty());

  const CommittedThrough next_view{View{18}, LogIndex{9}};
  for (const CommittedThrough& message : {committed, committed, next_view}) {
    environment_->send_committed_through({kSlot}, message, order.index);
  }
  EXPECT_THAT(take_responses<CommittedThrough>(*link), ElementsAre(committed, next_view));
}

TEST_F(LaneStageTest, ReadsAnAwaitedLinkOnceAndSaysWhetherItHasInput) {
  const auto link = connect_firm(1);
  EXPECT_FALSE(environment_->request_orders(kSlot));
  send_request(*link, Attach{kSlot});
  run_until_idle();
  EXPECT_FALSE(environment_->request_orders(kSlot));
  send_request(*link, make_order(kSlot, 1));
  EXPECT_TRUE(environment_->request_orders(kSlot));
  EXPECT_THAT(take_sequences(), ElementsAre(1));
  send_request(*link, make_order(kSlot, 2));
  EXPECT_THAT(take_sequences(), ElementsAre(2));
}

TEST_F(LaneStageTest, ReportsLivenessOnChangeAndWhenTheOrderingStageStalls) {
  const auto link = connect_firm(1);
  EXPECT_TRUE(take_responses<Liveness>(*link).at(0).is_live);
  shared_status_.publish_core_status({.is_live = false}, now_);
  EXPECT_THAT(take_responses<Liveness>(*link), ElementsAre(Liveness{false}));
  shared_status_.publish_core_status({.is_live = true}, now_);
  EXPECT_THAT(take_responses<Liveness>(*link), ElementsAre(Liveness{true}));
  now_ += 20ms;
  EXPECT_THAT(take_responses<Liveness>(*link), ElementsAre(Liveness{true}));
  // This stage was paused too, so the ordering stage gets one more round.
  now_ += 1s;
  EXPECT_THAT(take_responses<Liveness>(*link), ElementsAre(Liveness{true}));
  now_ += 20ms;
  EXPECT_THAT(take_responses<Liveness>(*link), ElementsAre(Liveness{false}));
}

TEST_F(LaneStageTest, PausesOnlyTheLinkThatSendsGarbage) {
  const auto faulty_link = connect_firm(2);
  const auto link = connect_firm(1);
  constexpr std::size_t kGarbageCount = 10'000;
  for (std::size_t count = 0; count < kGarbageCount; ++count) {
    faulty_link->send(ByteVector(1000, std::byte{0xFF}));
    run_until_idle();
  }
  send_request(*link, Attach{kSlot});
  send_request(*link, make_order(kSlot, 1));
  EXPECT_THAT(take_sequences(), ElementsAre(1));
  const std::uint64_t read_count = shared_status_.get_drop_count(FirmId{2}, DropReason::kMalformed);
  EXPECT_GT(read_count, 0U);
  EXPECT_LT(read_count, kGarbageCount / 4);
}

TEST_F(LaneStageTest, LosesNoOrderOfFullBatches) {
  constexpr std::size_t kOrderCount = 9 * kMaxOrderBatchCount;
  const auto link = connect_firm(1);
  send_request(*link, Attach{kSlot});
  std::vector<Order> orders;
  for (std::uint64_t sequence = 1; sequence <= kOrderCount; ++sequence) {
    orders.push_back(make_order(kSlot, sequence));
    if (orders.size() == kMaxOrderBatchCount) send_batch(*link, std::exchange(orders, {}));
  }
  EXPECT_EQ(take_sequences().size(), kOrderCount);
}

TEST_F(LaneStageTest, ReadsOtherLinksBeforeMoreOfAFlood) {
  const auto flooding_link = connect_firm(1);
  const auto link = connect_firm(2);
  send_request(*flooding_link, Attach{kSlot});
  send_request(*link, Attach{kOtherSlot});
  run_until_idle();
  constexpr std::uint64_t kFloodCount = 200;
  for (std::uint64_t sequence = 1; sequence <= kFloodCount; ++sequence) {
    send_request(*flooding_link, make_order(kSlot, sequence));
  }
  send_request(*link, make_order(kOtherSlot, kFloodCount + 1));
  const std::vector<std::uint64_t> sequences = take_sequences();
  EXPECT_EQ(sequences.size(), kFloodCount + 1);
  EXPECT_LE(std::ranges::find(sequences, kFloodCount + 1) - sequences.begin(), kFloodCount / 4);
}

TEST_F(LaneStageTest, ManySharedMemoryLinksKeepPreparedAcknowledgmentsAndDelayConfirmations) {
  std::vector<std::unique_ptr<link::Link>> links;
  for (std::uint32_t count = 1; count <= 17; ++count) {
    links.push_back(connect_firm(count % kFirmCount));
    run_until_idle();
    EXPECT_TRUE(environment_->allows_prepared_acknowledgments());
    EXPECT_EQ(environment_->get_confirmation_delay(), count <= 16 ? 0us : 100us);
  }
}

TEST_F(LaneStageTest, SpacesUnchangedReportsOfManyNetworkLinksByTheFailureTimeout) {
  link::Listener listener(make_credentials(kReplica),
                          {{link::NetworkEndpoint{"127.0.0.1", 0}}, {Role::kFirm}});
  std::vector<std::unique_ptr<link::Link>> links;
  const auto add_link = [&] {
    const auto firm = static_cast<std::uint32_t>(links.size() % kFirmCount);
    link::Connector connector(make_credentials({Role::kFirm, firm}),
                              {listener.get_endpoints().front(), kReplica});
    auto accepted = wait_for_link(listener);
    accepted_link_ = accepted.get();
    registry_.lend_link(std::move(accepted), channels_.lanes[0]->firm_links);
    links.push_back(wait_for_link(connector));
    run_until_idle();
  };
  const auto count_reports = [&](int round_count, Duration timeout, bool is_live = true) {
    int report_count = 0;
    for (int round = 0; round < round_count; ++round) {
      const ring::Position position = accepted_link_->get_send_progress().written_end;
      now_ += 20ms;
      shared_status_.publish_core_status({.is_live = is_live, .timeout = timeout}, now_);
      for (std::size_t pass = 0; pass < links.size(); ++pass) run_until_idle();
      report_count += accepted_link_->get_send_progress().written_end != position;
    }
    return report_count;
  };
  while (links.size() < 16) add_link();
  EXPECT_EQ(count_reports(9, 1s), 9);
  add_link();
  EXPECT_EQ(count_reports(9, 8ms), 9);
  EXPECT_EQ(count_reports(19, 1s), 3);
  EXPECT_EQ(count_reports(2, 1s, /*is_live=*/false), 1);

  link::Poller client_poller;
  client_poller.add_link(*links.back());
  for (bool is_announced = false; !is_announced;) {
    client_poller.poll_network();
    for (const Liveness& report : take_responses<Liveness>(*links.back())) {
      if (report.is_live) continue;
      EXPECT_EQ(report.extra_interval_ms, 180);
      is_announced = true;
    }
  }
}

TEST_F(LaneStageTest, ReportsLivenessToEveryLinkWhenPassesAreLong) {
  std::vector<std::unique_ptr<link::Link>> links(12);
  for (auto& link : links) link = connect_firm(1);
  for (int count = 0; count < 12; ++count) run_until_idle();
  for (const auto& link : links) take_responses<Liveness>(*link);
  for (int count = 0; count < 3; ++count) {
    now_ += 20ms;
    stage_.run_pass(now_);
  }
  for (const auto& link : links) EXPECT_TRUE(link->has_input());
}

}  // namespace
}  // namespace slotlog::replica
