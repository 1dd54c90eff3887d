#include "engine_store/object_client.h"

#include <fmt/format.h>

#include <bit>

#include "config/link_setup.h"
#include "engine_store/object_server.h"

namespace slotlog::engine {
namespace {

using namespace protocol;

constexpr std::size_t kMessagesPerPass = 64;
constexpr Duration kRetryDelay = std::chrono::seconds(1);
constexpr Duration kCancelTimeout = std::chrono::seconds(5);
// Half of the ring, with tags.
constexpr fetch::Settings kSettings{.max_window_bytes = 1536 * kKibibyte};

std::vector<ObjectClient::Source> dial_sources(const config::ClusterConfig& config,
                                               const link::Credentials& credentials,
                                               link::Poller& poller) {
  const link::Role role = credentials.identity.role;
  const config::Transport transport =
      role == link::Role::kEngine ? config.settings.node_transport : config.get_transport(role);
  std::vector<ObjectClient::Source> sources;
  for (const ReplicaId engine : kReplicaIds) {
    const link::PeerIdentity peer{link::Role::kEngine, get_value(engine)};
    if (peer == credentials.identity) continue;
    const link::ConnectorOptions options{
        .endpoint = config::get_engine_endpoint(config, transport, engine),
        .peer = peer,
        .network = {.use_datagrams = false}};
    sources.push_back({engine, client::ReplicaChannel(credentials, options, poller)});
  }
  return sources;
}

}  // namespace

ObjectClient::ObjectClient(const config::ClusterConfig& config,
                           const link::Credentials& credentials, link::Poller& poller,
                           ReportEvent report_event, GetRefusalCounters get_counters)
    : report_event_(std::move(report_event)),
      get_counters_(std::move(get_counters)),
      sources_(dial_sources(config, credentials, poller)),
      fetcher_(create_senders(), now_, kSettings) {
  fetcher_.set_reachable_sources(0);
}

std::vector<fetch::Source> ObjectClient::create_senders() {
  std::vector<fetch::Source> senders;
  for (Source& source : sources_) {
    senders.emplace_back([this, &source](ByteSpan message) {
      link::Link* link = source.channel.get_link();
      if (link != nullptr) send_fetch_message(*link, message, send_buffer_);
    });
  }
  return senders;
}

std::size_t ObjectClient::poll_sources(MonotonicTime now) {
  std::erase_if(objects_,
                [&](const auto& entry) { return entry.second.poll_time + kCancelTimeout < now_; });
  now_ = now;
  std::size_t message_count = 0;
  for (std::size_t number = 0; number < sources_.size(); ++number) {
    message_count += read_messages(number);
  }
  fetcher_.set_reachable_sources(get_reachable_sources());
  return message_count;
}

std::size_t ObjectClient::read_messages(std::size_t number) {
  Source& source = sources_[number];
  const bool is_link_new = source.channel.adopt_link();
  link::Link* link = source.channel.get_link();
  if (link == nullptr) return 0;
  if (is_link_new) {
    source.heartbeat_time = MonotonicTime::min();
    if (get_counters_) link->set_refusal_counters(get_counters_(link->get_peer()));
  }
  if (link->is_closed()) {
    source.channel.drop_link();
    return 0;
  }
  std::size_t count = 0;
  for (; count < kMessagesPerPass; ++count) {
    const std::optional<ByteSpan> record = link->receive(read_buffer_);
    if (!record) break;
    source.heartbeat_time = now_;
    const std::optional<EnginePeerMessage> message = decode_message<EnginePeerMessage>(*record);
    if (const auto* marks = message ? std::get_if<PeerMarks>(&*message) : nullptr) {
      source.marks = decode_list<OutputMark>(marks->marks);
    } else if (!message ||
               !fetcher_.handle_message(number, std::get<PeerFetch>(*message).message, now_)) {
      link->count_malformed_message();
    }
  }
  return count;
}

void ObjectClient::send_requests() {
  fetcher_.poll_downloads(now_);
  for (const Source& source : sources_) {
    if (link::Link* link = source.channel.get_link()) link->flush();
  }
}

bool ObjectClient::is_reachable(const Source& source) const {
  return source.channel.get_link() != nullptr && now_ - kEngineStallTimeout < source.heartbeat_time;
}

bool ObjectClient::are_all_reachable() const {
  return std::cmp_equal(std::popcount(get_reachable_sources()), sources_.size());
}

fetch::SourceSet ObjectClient::get_reachable_sources() const {
  fetch::SourceSet sources = 0;
  for (std::size_t number = 0; number < sources_.size(); ++number) {
    if (is_reachable(sources_[number])) sources |= fetch::make_source_set(number);
  }
  return sources;
}

std::shared_ptr<fetch::DigestDownload> ObjectClient::start_download(const fetch::ObjectName& name,
                                                                    std::uint64_t size) {
  auto download = std::make_shared<fetch::DigestDownload>(name, size);
  fetcher_.add_download(download);
  return download;
}

std::optional<ByteVector> ObjectClient::poll_object(FileKind kind, const ObjectDigest& digest,
                                                    std::uint64_t index) {
  Object& object = objects_[{kind, digest.digest, digest.size}];
  object.poll_time = now_;
  if (!object.download && now_ >= object.retry_time && has_reachable_source()) {
    object.download = start_download(make_object_name(kind, digest.digest, index), digest.size);
    object.start_time = now_;
    object.has_all_sources = are_all_reachable();
  }
  if (!object.download || object.download->get_outcome() == fetch::Outcome::kPending) return {};
  const auto download = std::exchange(object.download, nullptr);
  const fetch::DownloadStatus& status = download->get_status();
  for (std::size_t number = 0; number < sources_.size(); ++number) {
    if (status.suspects != fetch::make_source_set(number)) continue;
    report_event_(fmt::format("the bytes from engine-{} do not have the certified digest",
                              get_value(sources_[number].engine)));
  }
  object.retry_time = now_ + kRetryDelay;
  object.has_failed = status.outcome != fetch::Outcome::kVerified;
  const bool is_lacking = object.has_failed && object.has_all_sources &&
                          std::cmp_equal(std::popcount(status.lacking_sources), sources_.size());
  // A source may still be joining the pieces of an index's segment.
  const bool was_lacking = std::exchange(object.is_lacking, is_lacking);
  object.is_absent = is_lacking && (was_lacking || kind != FileKind::kIndex);
  if (object.has_failed) return std::nullopt;
  return download->take_bytes();
}

const ObjectClient::Object& ObjectClient::get_object(FileKind kind,
                                                     const ObjectDigest& digest) const {
  static const Object kInitialObject;
  const auto object = objects_.find({kind, digest.digest, digest.size});
  return object == objects_.end() ? kInitialObject : object->second;
}

bool ObjectClient::has_failed(FileKind kind, const ObjectDigest& digest) const {
  const Object& object = get_object(kind, digest);
  return object.has_failed && now_ < object.retry_time;
}

bool ObjectClient::has_latest_attempt_failed(FileKind kind, const ObjectDigest& digest) const {
  return get_object(kind, digest).has_failed;
}

bool ObjectClient::is_absent(FileKind kind, const ObjectDigest& digest) const {
  return get_object(kind, digest).is_absent;
}

bool ObjectClient::is_overdue(FileKind kind, const ObjectDigest& digest, Duration timeout) const {
  const Object& object = get_object(kind, digest);
  return object.download && object.download->get_status().has_single_source &&
         now_ >= object.start_time + timeout;
}

}  // namespace slotlog::engine
