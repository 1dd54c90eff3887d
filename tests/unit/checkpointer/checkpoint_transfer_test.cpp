#include "consensus/checkpoint/checkpoint_transfer.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "fetch/server.h"
#include "protocol/session_table.h"
#include "unit/checkpointer/replaced_keyring.h"

namespace slotlog::consensus {
namespace {

using namespace protocol;

constexpr TransferSettings kSettings{.timeout_tick_count = 10};
constexpr ReplicaId kFetcher{0};
constexpr ReplicaId kCorrect{1};
constexpr ReplicaId kFaulty{2};

ReplacedKeyring make_keyring(ReplicaId id) { return ReplacedKeyring(get_value(id)); }

CertifiedTable make_checkpoint(std::uint64_t batch_number) {
  CertifiedTable result{{.signers = {kCorrect, kFaulty}},
                        ByteVector(2345, static_cast<std::byte>(batch_number))};
  CheckpointCertificate& certificate = result.certificate;
  certificate.checkpoint = {{batch_number}, crypto::compute_digest({result.table})};
  for (std::size_t index = 0; index < certificate.signers.size(); ++index) {
    const ReplacedKeyring keyring = make_keyring(certificate.signers[index]);
    certificate.signatures[index] =
        Authenticator({}, keyring).sign_checkpoint(certificate.checkpoint);
  }
  return result;
}

struct Node final : TransferStore, fetch::ObjectStore {
  Node(ReplicaId id, const fetch::SendToPeer& send)
      : keyring(make_keyring(id)),
        fetcher(fetch::make_replica_sources(id, send, *this), {}, {.max_chunk_size = 100}),
        server(*this, fetch::make_peer_sender(kFetcher, send)),
        transfer(id, kSettings, 8, authenticator, *this, fetcher, send) {}

  bool handle_message(ReplicaId source, ByteSpan message, MonotonicTime now) {
    const ByteSpan payload = fetch::unwrap_peer_message(message);
    if (server.handle_message(payload)) return server.serve_requests(now) == 1;
    return fetcher.handle_message(get_value(source), payload, now) ||
           transfer.handle_message(source, message);
  }

  void trim_log(std::uint64_t batch_number) {
    base = make_checkpoint(batch_number);
    first_batch_number = batch_number + 1;
  }

  std::uint64_t get_first_batch_number() const override { return first_batch_number; }
  std::optional<CheckpointCertificate> find_base_certificate() const override {
    return base ? std::optional(base->certificate) : std::nullopt;
  }
  std::optional<CheckpointCertificate> find_newest_certificate() const override {
    return find_base_certificate();
  }
  fetch::ReadResult read_object(const fetch::ObjectName& name, std::uint64_t offset,
                                MutableByteSpan output) override {
    if (base && base->certificate.checkpoint.position.batch_number == name.last) {
      open_tables[name.last] = base->table;
    }
    if (!open_tables.contains(name.last)) return {};
    const auto result = fetch::read_from_memory(open_tables[name.last], offset, output);
    served_byte_count += result.size;
    return result;
  }
  void hold_batches(ReplicaId peer, std::uint64_t batch_number) override {
    if (peer == kFetcher) holds.push_back(batch_number);
  }
  void request_installation(CertifiedTable checkpoint) override {
    if (!installed) installed = std::move(checkpoint);
  }

  ReplacedKeyring keyring;
  Authenticator authenticator{{}, keyring};
  fetch::Fetcher fetcher;
  fetch::Server server;
  CheckpointTransfer transfer;
  std::uint64_t first_batch_number = 1;
  std::uint64_t next_batch_number = 10'000;
  std::optional<CertifiedTable> base;
  std::optional<CertifiedTable> installed;
  std::vector<std::uint64_t> holds;
  std::map<std::uint64_t, ByteVector> open_tables;
  std::uint64_t served_byte_count = 0;
};

class CheckpointTransferTest : public testing::Test {
 protected:
  struct Envelope {
    ReplicaId source;
    ReplicaId destination;
    ByteVector bytes;
  };

  CheckpointTransferTest() {
    for (const ReplicaId id : kReplicaIds) {
      nodes_.emplace_back(id, [this, id](ReplicaId destination, ByteSpan message) {
        queue_.push_back({id, destination, {message.begin(), message.end()}});
      });
    }
    get_node(kFetcher).next_batch_number = 1;
  }

  Node& get_node(ReplicaId id) { return nodes_[get_value(id)]; }

  // The fetcher commits `batches_per_tick` by its ordinary catch-up.
  void run_ticks(std::uint32_t count, std::uint64_t batches_per_tick = 0) {
    for (; count > 0; --count) {
      now_ += kSettings.tick_interval;
      get_node(kFetcher).next_batch_number += batches_per_tick;
      for (PeerFetchProgress& peer : progress.peers.values) {
        peer.batch_count += progress_per_tick.batch_count;
        peer.byte_count += progress_per_tick.byte_count;
        peer.wait_duration += progress_per_tick.wait_duration;
      }
      if (batches_per_tick != 0) progress.committed_byte_count += progress_per_tick.byte_count;
      for (Node& node : nodes_) node.transfer.run_timers(now_, node.next_batch_number, progress);
      Node& fetcher = get_node(kFetcher);
      fetcher.fetcher.poll_downloads(now_);
      for (; !queue_.empty(); queue_.pop_front()) {
        const Envelope envelope = queue_.front();
        if (!filter(envelope) || answer_certificate_request(envelope)) continue;
        EXPECT_TRUE(
            get_node(envelope.destination).handle_message(envelope.source, envelope.bytes, now_));
        fetcher.fetcher.poll_downloads(now_);
      }
      fetcher.transfer.run_timers(now_, fetcher.next_batch_number, progress);
    }
  }

  // 0 if there is none.
  std::uint64_t get_installed_batch_number() {
    const std::optional<CertifiedTable>& installed = get_node(kFetcher).installed;
    if (!installed) return 0;
    const std::uint64_t batch_number = installed->certificate.checkpoint.position.batch_number;
    EXPECT_EQ(installed->table, make_checkpoint(batch_number).table);
    return batch_number;
  }

  std::function<bool(const Envelope&)> filter = [](const Envelope&) { return true; };
  FetchProgress progress;
  // Its batches are received in addition to the committed ones.
  PeerFetchProgress progress_per_tick{.wait_duration = kSettings.tick_interval};

 private:
  // As the Checkpointer of a node that has a checkpoint at each batch from its base on.
  bool answer_certificate_request(const Envelope& envelope) {
    const auto message = decode_message<PeerMessage>(envelope.bytes).value();
    const auto* request = std::get_if<CertificateRepairRequest>(&message);
    if (request == nullptr) return false;
    const std::uint64_t batch_number =
        std::max(request->batch_number + 1, get_node(envelope.destination).first_batch_number - 1);
    ByteVector buffer;
    const ByteSpan response = encode_message<PeerMessage>(
        CertificateRepairResponse{make_checkpoint(batch_number).certificate}, buffer);
    get_node(envelope.source).transfer.handle_message(envelope.destination, response);
    return true;
  }

  std::deque<Node> nodes_;
  std::deque<Envelope> queue_;
  MonotonicTime now_;
};

TEST_F(CheckpointTransferTest, TwoOffersNeedNoTimeout) {
  get_node(kCorrect).trim_log(100);
  get_node(kFaulty).trim_log(100);
  run_ticks(2);
  EXPECT_EQ(get_installed_batch_number(), 100U);
  EXPECT_EQ(get_node(kCorrect).holds.back(), 101U);
}

// The checkpointer pauses while this is true.
TEST_F(CheckpointTransferTest, OnePeerCannotMakeAReplicaReplaceItsLog) {
  filter = [](const Envelope& envelope) {
    return fetch::unwrap_peer_message(envelope.bytes).empty();
  };
  get_node(kFaulty).trim_log(5000);
  run_ticks(3 * kSettings.timeout_tick_count);
  ASSERT_FALSE(get_node(kFetcher).fetcher.is_idle());
  EXPECT_FALSE(get_node(kFetcher).transfer.is_replacing_log());
  get_node(kCorrect).trim_log(5000);
  run_ticks(2);
  EXPECT_TRUE(get_node(kFetcher).transfer.is_replacing_log());
}

class LongLogTest : public CheckpointTransferTest {
 protected:
  // The peer retains its whole log.
  void extend_log(ReplicaId id, std::uint64_t batch_number, std::uint64_t log_size) {
    get_node(id).base = make_checkpoint(batch_number);
    get_node(id).transfer.set_log_size(log_size);
  }
};

TEST_F(LongLogTest, EmptyReplicaInstallsACheckpointOfARetainedLog) {
  extend_log(kCorrect, 9000, kSettings.max_replay_bytes + 1);
  extend_log(kFaulty, 9000, kSettings.max_replay_bytes + 1);
  run_ticks(3, 10);
  EXPECT_EQ(get_installed_batch_number(), 9000U);
}

TEST_F(LongLogTest, InstallationIsNotRepeatedUntilTheReplicaHasCaughtUp) {
  const auto run_with_log_size = [this](std::uint64_t log_size) {
    for (const ReplicaId id : {kCorrect, kFaulty}) extend_log(id, 9000, log_size);
    run_ticks(3 * kSettings.timeout_tick_count, 10);
  };
  get_node(kFetcher).transfer.note_installation();
  run_with_log_size(kSettings.max_replay_bytes + 1);
  EXPECT_EQ(get_installed_batch_number(), 0U);
  run_with_log_size(kSettings.max_replay_bytes);
  run_with_log_size(kSettings.max_replay_bytes + 1);
  EXPECT_EQ(get_installed_batch_number(), 9000U);
}

TEST_F(LongLogTest, InstallationIsRepeatedIfThePeersHaveTrimmed) {
  get_node(kFetcher).transfer.note_installation();
  for (const ReplicaId id : {kCorrect, kFaulty}) {
    extend_log(id, 9000, kSettings.max_replay_bytes + 1);
    get_node(id).trim_log(9000);
  }
  run_ticks(3);
  EXPECT_EQ(get_installed_batch_number(), 9000U);
}

TEST_F(LongLogTest, ShortDistanceIsFetched) {
  extend_log(kCorrect, 9000, kSettings.max_replay_bytes);
  extend_log(kFaulty, 9000, kSettings.max_replay_bytes);
  run_ticks(100, 10);
  EXPECT_EQ(get_installed_batch_number(), 0U);
}

TEST_F(LongLogTest, LargeTableLengthensTheFetchedDistance) {
  for (const ReplicaId id : {kCorrect, kFaulty}) {
    get_node(id).transfer.set_table_size(2 * SessionTable::kHistoryBytesPerInterval);
    extend_log(id, 9000, 4 * kSettings.max_replay_bytes);
  }
  run_ticks(100, 10);
  EXPECT_EQ(get_installed_batch_number(), 0U);
  for (const ReplicaId id : {kCorrect, kFaulty}) {
    extend_log(id, 9000, 4 * kSettings.max_replay_bytes + 1);
  }
  run_ticks(3, 10);
  EXPECT_EQ(get_installed_batch_number(), 9000U);
}

TEST_F(LongLogTest, ReplicaWithHalfOfTheLogFetchesTheRest) {
  get_node(kFetcher).transfer.set_log_size(4 * kSettings.max_replay_bytes);
  extend_log(kCorrect, 9000, 8 * kSettings.max_replay_bytes);
  extend_log(kFaulty, 9000, 8 * kSettings.max_replay_bytes);
  run_ticks(100, 10);
  EXPECT_EQ(get_installed_batch_number(), 0U);
}

TEST_F(LongLogTest, OnePeersClaimOfALongLogCausesNoInstallation) {
  extend_log(kFaulty, 9000, 8 * kSettings.max_replay_bytes);
  run_ticks(100, 10);
  EXPECT_EQ(get_installed_batch_number(), 0U);
}

TEST_F(CheckpointTransferTest, OneOfferIsIgnoredWhileTheOtherPeerServesTheLog) {
  get_node(kFaulty).trim_log(5000);
  run_ticks(100, 10);
  EXPECT_EQ(get_installed_batch_number(), 0U);
}

// Known issue: the log may be waiting for this replica. A shorter timeout would let a liar replace
// its log during a correct peer's restart.
TEST_F(CheckpointTransferTest, OneOfferIsInstalledAtOnceWhileTheOtherPeerIsDown) {
  get_node(kCorrect).trim_log(5000);
  run_ticks(kSettings.timeout_tick_count / 2);
  const std::uint64_t installed_number = get_installed_batch_number();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(installed_number, 5000U), "installed_number");
  run_ticks(kSettings.timeout_tick_count);
  EXPECT_EQ(get_installed_batch_number(), 5000U);
}

TEST_F(CheckpointTransferTest, OneOfferIsIgnoredWhileTheOtherPeerIsNotAsked) {
  get_node(kFaulty).trim_log(5000);
  progress_per_tick.wait_duration = {};
  run_ticks(100);
  EXPECT_EQ(get_installed_batch_number(), 0U);
}

TEST_F(CheckpointTransferTest, OneOfferIsIgnoredAtAnyDistanceWhileTheOtherPeerIsFast) {
  get_node(kFaulty).trim_log(1'000'000'000);
  progress_per_tick.byte_count = kSettings.sufficient_fetch_bytes / 8;
  run_ticks(600 * kSettings.timeout_tick_count, 1);
  EXPECT_EQ(get_installed_batch_number(), 0U);
}

TEST_F(CheckpointTransferTest, UnprovedBatchesDeferAnInstallationForOnePeriod) {
  get_node(kCorrect).trim_log(5000);
  progress_per_tick.batch_count = 10;
  run_ticks(255 * kSettings.timeout_tick_count);
  EXPECT_EQ(get_installed_batch_number(), 0U);
  run_ticks(2 * kSettings.timeout_tick_count);
  EXPECT_EQ(get_installed_batch_number(), 5000U);
}

TEST_F(CheckpointTransferTest, OfferBeyondItsCertificateIsIgnored) {
  get_node(kFaulty).trim_log(5000);
  get_node(kFaulty).first_batch_number = UINT64_MAX;
  run_ticks(50);
  EXPECT_EQ(get_installed_batch_number(), 0U);
}

TEST_F(CheckpointTransferTest, OneOfferIsTakenWhenTheOtherPeerServesTooSlowly) {
  get_node(kCorrect).trim_log(5000);
  run_ticks(2 * kSettings.timeout_tick_count, 1);
  EXPECT_EQ(get_installed_batch_number(), 5000U);
}

TEST_F(CheckpointTransferTest, ForgedCertificateOrTableIsNeverInstalled) {
  Node& faulty = get_node(kFaulty);
  faulty.trim_log(100);
  faulty.base.value().certificate.signatures[0] = {};
  run_ticks(50);
  faulty.trim_log(100);
  faulty.base.value().table.back() ^= std::byte{1};
  run_ticks(50);
  EXPECT_EQ(get_installed_batch_number(), 0U);
  get_node(kCorrect).trim_log(200);
  run_ticks(2);
  EXPECT_EQ(get_installed_batch_number(), 200U);
}

TEST_F(CheckpointTransferTest, FalseCheckpointOfAFormerKeyIsNeverInstalled) {
  get_node(kFaulty).trim_log(300);
  CertifiedTable& forged = get_node(kFaulty).base.value();
  forged.table.back() ^= std::byte{1};
  forged.certificate.checkpoint.table_digest = crypto::compute_digest({forged.table});
  forged.certificate.signatures[1] =
      get_node(kFaulty).authenticator.sign_checkpoint(forged.certificate.checkpoint);
  sign_with_former_key(forged.certificate);
  ByteVector buffer;
  for (int tick = 0; tick < 50; ++tick) {
    run_ticks(1);
    get_node(kFetcher).transfer.handle_message(
        kFaulty,
        encode_message<PeerMessage>(CertificateRepairResponse{forged.certificate}, buffer));
  }
  EXPECT_EQ(get_installed_batch_number(), 0U);
  get_node(kCorrect).trim_log(200);
  run_ticks(2 * kSettings.timeout_tick_count);
  EXPECT_EQ(get_installed_batch_number(), 200U);
}

TEST_F(CheckpointTransferTest, CheckpointOfAFormerKeyIsInstalledOnceBothPeersHaveIt) {
  const auto trim_log = [this](ReplicaId id, std::uint64_t batch_number) {
    get_node(id).trim_log(batch_number);
    sign_with_former_key(get_node(id).base.value().certificate);
  };
  trim_log(kCorrect, 100);
  trim_log(kFaulty, 200);
  const auto pass_all = std::exchange(filter, [](const Envelope& envelope) {
    return envelope.bytes.front() != kMessageType<PeerMessage, CertificateRepairRequest>;
  });
  run_ticks(3);
  EXPECT_EQ(get_installed_batch_number(), 0U);
  // Neither peer can confirm the downloaded checkpoints any more.
  trim_log(kCorrect, 300);
  trim_log(kFaulty, 400);
  filter = pass_all;
  run_ticks(4 * kSettings.timeout_tick_count);
  EXPECT_EQ(get_installed_batch_number(), 400U);
}

TEST_F(CheckpointTransferTest, OldCheckpointDoesNotOvertakeOneThatTheOtherLogContinues) {
  get_node(kFaulty).trim_log(10);
  get_node(kCorrect).trim_log(200);
  filter = [count = 0](const Envelope& envelope) mutable {
    return envelope.source != kCorrect || envelope.destination != kFetcher || ++count % 13 != 0;
  };
  run_ticks(kSettings.timeout_tick_count);
  EXPECT_EQ(get_installed_batch_number(), 200U);
}

TEST_F(CheckpointTransferTest, TransferEndsUnderLossWhileTheBaseAdvances) {
  filter = [random = std::mt19937(1)](const Envelope&) mutable { return random() % 7 != 0; };
  for (std::uint64_t batch_number = 100; batch_number < 200; ++batch_number) {
    get_node(kCorrect).trim_log(batch_number);
    run_ticks(1);
  }
  EXPECT_GE(get_installed_batch_number(), 100U);
}

TEST_F(CheckpointTransferTest, OnlyAnAdvancingPeerHoldsTheLog) {
  run_ticks(3, 5);
  run_ticks(3);
  EXPECT_EQ(get_node(kCorrect).holds, (std::vector<std::uint64_t>{6, 11, 16}));
}

TEST_F(CheckpointTransferTest, TwoOffersCauseOneTransfer) {
  get_node(kCorrect).trim_log(100);
  get_node(kFaulty).trim_log(200);
  run_ticks(2);
  EXPECT_EQ(get_installed_batch_number(), 200U);
  EXPECT_EQ(get_node(kCorrect).served_byte_count + get_node(kFaulty).served_byte_count, 2345U);
}

TEST_F(CheckpointTransferTest, WithheldTableDoesNotBlockTheOtherOffer) {
  get_node(kCorrect).trim_log(100);
  get_node(kFaulty).trim_log(200);
  filter = [](const Envelope& envelope) {
    return envelope.source != kFaulty || fetch::unwrap_peer_message(envelope.bytes).empty();
  };
  run_ticks(3 * kSettings.timeout_tick_count);
  EXPECT_EQ(get_installed_batch_number(), 100U);
}

}  // namespace
}  // namespace slotlog::consensus
