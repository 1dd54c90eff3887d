#include "replica/services/interim_status.h"

#include "config/link_setup.h"

namespace slotlog::replica {
namespace {

using namespace protocol;
using link::Role;

link::Credentials restrict_to_operators(link::Credentials credentials,
                                        const config::ClusterConfig& config,
                                        RegistryPointer registry) {
  credentials.find_public_key = [config,
                                 registry = std::move(registry)](const link::PeerIdentity& peer) {
    return peer.role == Role::kOperator
               ? config::find_valid_key(config, *registry, {KeyRole::kOperator, peer.id})
               : std::nullopt;
  };
  return credentials;
}

// A refusal of a role, or of a key by a current directory, would be permanent.
link::ListenerOptions make_listener_options(const config::ClusterConfig& config,
                                            const link::PeerIdentity& identity,
                                            const std::filesystem::path& socket_path,
                                            link::Poller& poller) {
  link::ListenerOptions options{
      .endpoints = config::prepare_listen_endpoints(config, identity),
      .on_link_ready = [&poller] { poller.wake(); },
      .get_key_time = [](const link::PeerIdentity& /*peer*/) { return MonotonicTime::min(); },
      .network = config::make_network_options(config.settings)};
  options.endpoints.front() = link::UnixEndpoint{socket_path};
  for (std::size_t role = 0; role < link::kRoleCount; ++role) {
    options.allowed_roles.push_back(static_cast<Role>(role));
  }
  return options;
}

}  // namespace

InterimStatus::InterimStatus(const config::ClusterConfig& config,
                             const link::Credentials& credentials, RegistryPointer registry,
                             std::string json, const std::filesystem::path& socket_path)
    : json_(std::move(json)),
      listener_(
          restrict_to_operators(credentials, config, std::move(registry)),
          make_listener_options(config, credentials.identity, socket_path, thread_.get_poller())) {
  thread_.add_stage(*this);
  thread_.start_thread();
}

std::size_t InterimStatus::run_pass(MonotonicTime /*now*/) {
  std::erase_if(links_, std::mem_fn(&link::Link::is_closed));
  std::size_t work_count = 0;
  for (; auto link = listener_.take_link(); ++work_count) {
    thread_.get_poller().add_link(*links_.emplace_back(std::move(link)));
  }
  for (const std::unique_ptr<link::Link>& link : links_) {
    const std::optional<ByteSpan> record = link->receive(read_buffer_);
    if (!record) continue;
    ++work_count;
    const auto message = decode_message<OperatorRequest>(*record);
    if (const auto* request = message ? std::get_if<StatusRequest>(&*message) : nullptr) {
      ByteVector buffer;
      link->send(encode_message<OperatorResponse>(
          StatusResponse{request->request_id, std::as_bytes(std::span(json_))}, buffer));
      link->flush();
    }
  }
  return work_count;
}

}  // namespace slotlog::replica
