// Message orders that would add whole failure timeouts to a view change.
#include "simulation/scenarios/scripted_peers.h"

namespace slotlog::simulation {
namespace {

class PairSelection : public ScriptedPeers {
 protected:
  void answer_pings(Duration duration,
                    std::initializer_list<ReplicaId> peers = {kLiar, kOtherPeer}) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) {
      const Heartbeat ping = find_last_message<Ping>().value().state;
      for (const ReplicaId peer : peers) receive_message(peer, Pong{ping});
    }
  }

  // Leaves the replica in the view change to `view`, with two responsive peers.
  void start_in_view(View view) {
    start_replica();
    answer_pings(std::chrono::milliseconds(4));
    show_seal(view);
  }

  // The same for a full view.
  void start_in_full_view() { start_in_view(find_next_full_view(View{}, kLiar)); }

  // `peer` asks for a pair without the tested replica.
  void show_departure(ReplicaId peer) {
    receive_offer(peer, find_next_view(get_status().view, kLiar, kOtherPeer));
  }

  void receive_offer(ReplicaId peer, View view) {
    receive_message(peer, ViewRequest{view, peer, get_authenticator(peer).sign_view_request(view)});
  }
};

TEST_F(PairSelection, ReplicaThatSuspectsNobodyAcceptsAnOfferBeforeTheFailureTimeout) {
  start_in_view(kMemberView);
  receive_offer(kLiar, kLaterMemberView);
  ASSERT_EQ(get_status().view, kMemberView);
  answer_pings(get_status().timeout / 2);
  EXPECT_EQ(get_status().view, kLaterMemberView);
}

// The other peer may still wait for the liar, and would otherwise never get its turn.
TEST_F(PairSelection, SecondRenewalOfAPairWaitsForTheFailureTimeout) {
  start_in_view(kMemberView);
  show_seal(kLaterMemberView);
  const View offered_view = find_next_view(kLaterMemberView, kLiar, kTested);
  receive_offer(kLiar, offered_view);
  answer_pings(get_status().timeout / 2);
  EXPECT_EQ(get_status().view, kLaterMemberView);
  receive_offer(kLiar, find_next_view(offered_view, kLiar, kTested));
  answer_pings(get_status().timeout);
  EXPECT_GT(get_status().view, offered_view);
}

// The peer can seal that view with the earlier request, and a higher request would end it.
TEST_F(PairSelection, OfferThatAnswersARequestOfAnEarlierViewIsAccepted) {
  const View first_view = find_next_view(View{}, kTested, kOtherPeer);
  start_in_view(first_view);
  receive_offer(kOtherPeer, find_next_view(first_view, kTested, kOtherPeer));
  const View requested_view = find_next_view(first_view, kTested, kLiar);
  const View second_view = find_next_view(first_view, kLiar, kOtherPeer);
  ASSERT_LT(second_view, requested_view);
  show_seal(second_view);
  receive_offer(kLiar, requested_view);
  EXPECT_EQ(get_status().view, requested_view);
}

// Its silence has not reached the timeout here, but may have at the other peer.
TEST_F(PairSelection, OverduePeerIsNoPartner) {
  start_in_full_view();
  answer_pings(get_status().timeout * 6 / 10, {kOtherPeer});
  show_departure(kOtherPeer);
  EXPECT_FALSE(is_member(find_last_message<ViewRequest>().value().view, kLiar));
}

TEST_F(PairSelection, PeerThatOffersAPairIsPreferred) {
  start_in_full_view();
  const View view = find_next_view(get_status().view, kTested, kOtherPeer);
  receive_offer(kOtherPeer, view);
  EXPECT_EQ(get_status().view, view);
}

TEST_F(PairSelection, PairsThatEndAtOnceDoNotRaiseTheFailureTimeout) {
  start_in_view(kMemberView);
  const Duration timeout = get_status().timeout;
  for (int count = 0; count < 8; ++count) {
    show_seal(find_next_view(get_status().view, kLiar, kTested));
  }
  EXPECT_LT(get_status().timeout, 2 * timeout);
}

}  // namespace
}  // namespace slotlog::simulation
