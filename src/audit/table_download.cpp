#include "audit/table_download.h"

#include "client/log_source.h"
#include "config/link_setup.h"
#include "fetch/replica_objects.h"
#include "fetch/table_messages.h"

namespace slotlog::audit {
namespace {

using namespace protocol;

constexpr std::size_t kMessagesPerPass = 64;
// Half of a subscriber's ring, with tags.
constexpr fetch::Settings kSettings{.max_window_bytes = 1536 * kKibibyte};
// A liar can keep its download pending, so the next replica then starts one too.
constexpr Duration kSlowDownloadTime = std::chrono::seconds(5);

}  // namespace

// It signs nothing, so any key serves as its own.
TableDownload::TableDownload(const config::ClusterConfig& config, std::uint32_t subscriber_id,
                             link::Poller& poller, MonotonicTime now)
    : keyring_(crypto::SecretKey::generate_key(), std::make_shared<config::LiveConfig>(config)),
      authenticator_(config.get_cluster_id(), keyring_),
      max_table_size_(
          fetch::get_max_table_size(std::uint64_t{config.get_firm_capacity()} * kSessionsPerFirm)),
      fetcher_(create_senders(), now, kSettings),
      now_(now) {
  const link::Credentials credentials =
      config::load_credentials(config, {link::Role::kSubscriber, subscriber_id});
  for (const ReplicaId id : kReplicaIds) {
    const link::PeerIdentity peer{link::Role::kReplica, get_value(id)};
    const link::ConnectorOptions options{
        .endpoint = config::get_connect_endpoint(client::choose_quorum_transport(config),
                                                 link::Role::kSubscriber, peer),
        .peer = peer,
        .link_index = link::kBulkLinkIndex,
        .network = config::make_network_options(config.settings)};
    sources_.push_back({client::ReplicaChannel(credentials, options, poller)});
  }
}

std::vector<fetch::Source> TableDownload::create_senders() {
  std::vector<fetch::Source> senders;
  for (std::size_t number = 0; number < kReplicaCount; ++number) {
    senders.emplace_back([this, number](ByteSpan message) {
      if (link::Link* link = sources_[number].channel.get_link()) link->send(message);
    });
  }
  return senders;
}

bool TableDownload::poll_replicas(MonotonicTime now) {
  now_ = now;
  bool has_input = false;
  for (std::size_t number = 0; number < sources_.size(); ++number) {
    has_input |= read_messages(number, now);
  }
  fetcher_.poll_downloads(now);
  for (const Source& source : sources_) {
    if (link::Link* link = source.channel.get_link()) link->flush();
  }
  return has_input;
}

bool TableDownload::read_messages(std::size_t number, MonotonicTime now) {
  Source& source = sources_[number];
  source.channel.adopt_link();
  link::Link* link = source.channel.get_link();
  if (link == nullptr) return false;
  for (std::size_t count = 0; count < kMessagesPerPass; ++count) {
    const std::optional<ByteSpan> record = link->receive(read_buffer_);
    if (!record) {
      if (link->is_closed()) source.channel.drop_link();
      return count > 0;
    }
    const auto message = decode_message<fetch::TableLinkMessage>(*record);
    if (const auto* offer = message ? std::get_if<CheckpointCertificate>(&*message) : nullptr) {
      source.offer = *offer;
    } else if (message) {
      fetcher_.handle_message(number, std::get<fetch::TableResponse>(*message).message, now);
    }
  }
  return true;
}

std::optional<TableDownload::Table> TableDownload::take_table(std::uint64_t lowest_batch_number) {
  bool is_pending = false;
  for (Source& source : sources_) {
    if (!source.download) continue;
    if (source.download->get_outcome() == fetch::Outcome::kPending) {
      is_pending = true;
    } else if (const auto ended = std::exchange(source.download, nullptr);
               ended->get_outcome() == fetch::Outcome::kVerified) {
      return Table{source.checkpoint, ended->take_bytes()};
    }
  }
  if (is_pending && now_ < start_time_ + kSlowDownloadTime) return std::nullopt;
  const std::size_t number = offer_count_++ % sources_.size();
  Source& source = sources_[number];
  const auto offer = source.download ? std::nullopt : std::exchange(source.offer, std::nullopt);
  // The certificate of the empty log is valid without signatures.
  if (offer &&
      offer->checkpoint.position.batch_number >= std::max<std::uint64_t>(lowest_batch_number, 1) &&
      authenticator_.verify_with_current_keys(*offer)) {
    source.checkpoint = offer->checkpoint;
    source.download = std::make_shared<fetch::DigestDownload>(
        fetch::make_table_name(source.checkpoint), max_table_size_);
    fetcher_.add_download(source.download, fetch::make_source_set(number));
    start_time_ = now_;
  }
  return std::nullopt;
}

}  // namespace slotlog::audit
