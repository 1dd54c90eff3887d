// When a follower's lane derives the disconnect entries of a closed link's sessions.
#include <gmock/gmock.h>

#include <set>

#include "consensus/lane/lane.h"
#include "consensus/lane/lane_context.h"

namespace slotlog::consensus {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::uint32_t kFirmCount = 8;
constexpr ReplicaId kLeader{0};

struct FullBlockStore final : BlockStore {
  std::optional<MutableByteSpan> reserve_block(std::size_t) override { return {}; }
  BlockHandle publish_block(const Digest&) override { return {}; }
  void discard_blocks_after(BlockHandle) override {}
};

class LinkLossTest : public testing::Test, private LaneEnvironment {
 protected:
  // Only the first `heard_count` sessions have a client.
  explicit LinkLossTest(std::size_t heard_count = kFirmCount, Duration disconnect_timeout = 5s)
      : settings_{.id = ReplicaId{1}, .lane_count = 1, .disconnect_timeout = disconnect_timeout} {
    for (std::uint32_t firm = 0; firm < kFirmCount; ++firm) {
      slots_.push_back(make_session_slot(FirmId{firm}, 0));
      table_.apply_digested_entry({.session = make_session_id(slots_.back(), 1)},
                                  EntryType::kSessionOpen, 0);
    }
    const ByteVector command =
        encode_command_payload({{.number = 1, .command = {AdminAction::kSetRateLimit, 0, 1000}}});
    table_.apply_command(
        {kCommandSession, make_event_sequence(1), EntryType::kAdministration, command},
        LogIndex{1});
    while (!is_full_view(view_) || get_leader(view_) != kLeader) view_ = View{get_value(view_) + 1};
    LaneEnvironment& environment = *this;
    lane_.emplace(settings_, LaneId{}, authenticator_, store_, table_, environment);
    lane_->handle_core_message(encode_message<LaneInput>(
        CoreState{.view = view_, .phase = Phase::kActive, .timeout_ns = 10'000'000}, buffer_));
    for (const SessionSlot slot : std::span(slots_).first(heard_count))
      lane_->handle_session_query({slot});
    run_for(1ms);
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 1ms) {
      lane_->set_time(now_);
      lane_->finish_pass();
    }
  }

  void pause_lane(Duration duration) { now_ += duration; }

  void receive_leader_echo(SessionSlot slot) {
    const Order entry{make_session_id(slot, 1), make_event_sequence(1),
                      EntryType::kSessionDisconnect};
    ByteVector descriptors;
    append_value(descriptors,
                 OrderDescriptor{entry.session, entry.sequence, compute_order_digest(entry)});
    lane_->handle_peer_message(
        kLeader, encode_message<PeerMessage>(Echo{view_, true, descriptors}, buffer_));
  }

  // SessionState::is_abandoned of the answer, if there is one.
  std::optional<bool> probe_slot(SessionSlot slot) {
    is_abandoned_.reset();
    lane_->handle_session_query({.slot = slot, .is_probe = true});
    return is_abandoned_;
  }

  std::optional<bool> is_abandoned_;
  // Of the latest SessionState.
  Duration order_interval_{};
  std::vector<SessionSlot> slots_;
  std::set<SessionSlot> echoed_slots_;
  std::set<SessionSlot> unlinked_slots_;

 private:
  void send_to_replica(ReplicaId, ByteSpan bytes) override {
    const Echo echo = std::get<Echo>(decode_message<PeerMessage>(bytes).value());
    visit_list<OrderDescriptor>(echo.descriptors, [this](const OrderDescriptor& descriptor) {
      echoed_slots_.insert(get_slot(descriptor.session));
    });
  }
  [[nodiscard]] bool has_link(SessionSlot slot) const override {
    return !unlinked_slots_.contains(slot);
  }
  void send_to_core(ByteSpan) override {}
  bool send_batch_acknowledgment(const BatchSource&, const BatchAcknowledgment&) override {
    return true;
  }
  void send_acknowledgment(const Acknowledgment&) override {}
  void send_prepared_acknowledgment(const PreparedAcknowledgment&) override {}
  void send_committed_through(Recipient, const CommittedThrough&, LogIndex) override {}
  void send_session_state(const SessionState& state) override {
    is_abandoned_ = state.is_abandoned;
    order_interval_ = Duration(state.order_interval_ns);
  }
  bool request_orders(SessionSlot) override { return false; }
  void request_verification(VerificationId, const SignedOrders&) override {}

  const Settings settings_;
  const Ed25519Keyring keyring_{crypto::SecretKey::generate_key(), {}, {}};
  const Authenticator authenticator_{{}, keyring_};
  FullBlockStore store_;
  SessionTable table_{kFirmCount};
  View view_{1};
  MonotonicTime now_{1s};
  ByteVector buffer_;

 protected:
  std::optional<Lane> lane_;
};

class RestartedLaneTest : public LinkLossTest {
 protected:
  RestartedLaneTest() : LinkLossTest(0) { unlinked_slots_.insert(slots_.begin(), slots_.end()); }
};

TEST_F(RestartedLaneTest, SessionIsNotAbandonedWhileClientsAreReturning) {
  for (const SessionSlot slot : std::span(slots_).first(3)) {
    run_for(700ms);
    EXPECT_EQ(probe_slot(slot), false);
    lane_->handle_session_query({slot});
  }
  run_for(800ms);
  EXPECT_EQ(probe_slot(slots_.back()), true);
}

TEST_F(LinkLossTest, LinkThatClosesAfterAnOwnPauseHasTheWholeDisconnectTimeout) {
  unlinked_slots_.insert(slots_.begin(), slots_.end());
  pause_lane(4s);
  run_for(20ms);
  lane_->handle_link_loss(slots_, /*is_key_void=*/false);
  run_for(4s);
  EXPECT_THAT(echoed_slots_, IsEmpty());
  EXPECT_EQ(probe_slot(slots_[0]), false);
  run_for(1100ms);
  EXPECT_THAT(echoed_slots_, SizeIs(kFirmCount));
}

TEST_F(LinkLossTest, SessionIsNotAbandonedWhileItsClientReplacesAVoidKey) {
  unlinked_slots_.insert(slots_.begin(), slots_.end());
  lane_->handle_link_loss(slots_, /*is_key_void=*/true);
  run_for(900ms);
  EXPECT_EQ(probe_slot(slots_[0]), false);
  run_for(200ms);
  EXPECT_EQ(probe_slot(slots_[0]), true);
}

class LaneWithoutDisconnectsTest : public LinkLossTest {
 protected:
  LaneWithoutDisconnectsTest() : LinkLossTest(kFirmCount, {}) {}

  // The share of firm 0's limit that a second session would get.
  std::int64_t probe_order_interval_ms() {
    probe_slot(make_session_slot(FirmId{0}, 1));
    return order_interval_ / 1ms;
  }
};

TEST_F(LaneWithoutDisconnectsTest, DeadClientHasNoShareOfTheRateLimit) {
  EXPECT_EQ(probe_order_interval_ms(), 2);
  lane_->handle_link_loss(slots_, /*is_key_void=*/false);
  run_for(300ms);
  EXPECT_EQ(probe_order_interval_ms(), 1);
  lane_->handle_session_query({slots_[0]});
  EXPECT_EQ(probe_order_interval_ms(), 2);
}

TEST_F(LinkLossTest, DeadClientIsDisconnectedAfter250Milliseconds) {
  lane_->handle_link_loss(slots_, /*is_key_void=*/false);
  run_for(245ms);
  EXPECT_THAT(echoed_slots_, IsEmpty());
  run_for(10ms);
  EXPECT_THAT(echoed_slots_, SizeIs(kFirmCount));
}

TEST_F(LinkLossTest, ClientThatReattachesSlowlyIsNotDisconnected) {
  lane_->handle_link_loss(slots_, /*is_key_void=*/false);
  for (const SessionSlot slot : slots_) {
    run_for(200ms);
    lane_->handle_session_query({slot});
  }
  run_for(1s);
  EXPECT_THAT(echoed_slots_, IsEmpty());
}

TEST_F(LinkLossTest, ClientThatDiesWhileReattachingIsDisconnectedAfter250Milliseconds) {
  lane_->handle_link_loss(slots_, /*is_key_void=*/false);
  run_for(200ms);
  lane_->handle_session_query({slots_[0]});
  lane_->handle_link_loss(std::span(slots_).first(1), /*is_key_void=*/false);
  run_for(245ms);
  EXPECT_THAT(echoed_slots_, IsEmpty());
  run_for(10ms);
  EXPECT_THAT(echoed_slots_, SizeIs(kFirmCount));
}

TEST_F(LinkLossTest, AnotherLinksSessionExtendsNoDeadline) {
  lane_->handle_link_loss(std::span(slots_).first(1), /*is_key_void=*/false);
  lane_->handle_link_loss(std::span(slots_).last(1), /*is_key_void=*/false);
  lane_->handle_session_query({slots_.back()});
  run_for(255ms);
  EXPECT_THAT(echoed_slots_, ElementsAre(slots_[0]));
}

TEST_F(LinkLossTest, ClientHasOneSecondToReplaceAVoidKey) {
  lane_->handle_link_loss(slots_, /*is_key_void=*/true);
  run_for(995ms);
  EXPECT_THAT(echoed_slots_, IsEmpty());
  run_for(10ms);
  EXPECT_THAT(echoed_slots_, SizeIs(kFirmCount));
}

TEST_F(LinkLossTest, PeersEchoCountsOnlyAfter250MillisecondsWithoutALink) {
  unlinked_slots_ = {slots_[0], slots_[1]};
  receive_leader_echo(slots_[1]);
  receive_leader_echo(slots_[2]);
  run_for(240ms);
  EXPECT_THAT(echoed_slots_, IsEmpty());
  run_for(15ms);
  EXPECT_THAT(echoed_slots_, ElementsAre(slots_[1]));
}

}  // namespace
}  // namespace slotlog::consensus
