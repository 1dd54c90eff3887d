#include "audit/table_download.h"

#include "config/key_file.h"
#include "fetch/replica_objects.h"
#include "fetch/table_messages.h"
#include "unit/client/mock_cluster.h"

namespace slotlog::audit {
namespace {

using namespace protocol;

class TableDownloadTest : public testing::Test {
 protected:
  TableDownloadTest() {
    cluster_.on_subscriber_request = [this](link::Link& link, ByteSpan message) {
      const auto request =
          std::get<fetch::ReadRequest>(decode_message<fetch::Message>(message).value());
      ByteSpan bytes = ByteSpan(table_).subspan(std::min(request.offset, table_.size()));
      const bool is_slow = cluster_.list_links(ReplicaId{0}) == std::vector{&link};
      slow_answer_count_ += is_slow ? 1 : 0;
      bytes =
          bytes.first(std::min<std::size_t>({bytes.size(), request.size, is_slow ? 1 : SIZE_MAX}));
      const fetch::ReadResponse response{.sequence = request.sequence,
                                         .is_last = request.offset + bytes.size() >= table_.size(),
                                         .bytes = bytes};
      cluster_.send_message<fetch::TableLinkMessage>(
          link, fetch::TableResponse{encode_message<fetch::Message>(response, buffer_)});
    };
  }

  [[nodiscard]] CheckpointCertificate make_certificate(std::uint64_t batch_number) const {
    const config::ClusterConfig& config = cluster_.get_config();
    CheckpointCertificate certificate{.signers = {ReplicaId{0}, ReplicaId{1}}};
    certificate.checkpoint.position.batch_number = batch_number;
    certificate.checkpoint.table_digest = crypto::compute_digest({table_});
    for (const std::uint32_t id : {0U, 1U}) {
      const config::NodeKeyring keyring(config::load_secret_key(config, {link::Role::kReplica, id}),
                                        std::make_shared<config::LiveConfig>(config));
      certificate.signatures.at(id) =
          Authenticator(config.get_cluster_id(), keyring).sign_checkpoint(certificate.checkpoint);
    }
    return certificate;
  }

  void send_offer(std::uint8_t replica, const CheckpointCertificate& certificate) {
    for (link::Link* link : cluster_.list_links(ReplicaId{replica})) {
      cluster_.send_message<fetch::TableLinkMessage>(*link, certificate);
    }
  }

  client::MockCluster cluster_{config::Transport::kSharedMemory};
  ByteVector table_ = ByteVector(100'000, std::byte{1});
  // Replica 0 answers with one byte.
  std::size_t slow_answer_count_ = 0;
  ByteVector buffer_;
};

TEST_F(TableDownloadTest, SlowReplicaDoesNotHideTheOtherOffers) {
  const CheckpointCertificate earlier = make_certificate(1);
  const CheckpointCertificate later = make_certificate(2);
  link::Poller poller;
  MonotonicTime now = MonotonicTime::clock::now();
  TableDownload download(cluster_.get_config(), 0, poller, now);
  std::optional<TableDownload::Table> table;
  ASSERT_TRUE(client::run_until([&] { return table.has_value(); },
                                [&] {
                                  cluster_.poll_cluster();
                                  send_offer(0, earlier);
                                  if (slow_answer_count_ != 0) send_offer(1, later);
                                  poller.poll_network();
                                  download.poll_replicas(now += std::chrono::milliseconds(50));
                                  table = download.take_table(1);
                                  std::this_thread::sleep_for(std::chrono::milliseconds(1));
                                }));
  EXPECT_EQ(table.value().checkpoint, later.checkpoint);
  EXPECT_EQ(table.value().bytes, table_);
}

}  // namespace
}  // namespace slotlog::audit
