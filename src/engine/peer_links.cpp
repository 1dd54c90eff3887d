#include "engine/peer_links.h"

#include <fmt/format.h>

namespace slotlog::engine {
namespace {

using namespace protocol;

constexpr Duration kKeyCheckInterval = std::chrono::milliseconds(100);
constexpr std::ptrdiff_t kMaxLinksPerSubscriber = 4;

}  // namespace

PeerLinks::PeerLinks(Context& context, const EngineStore& store, link::Poller& poller)
    : context_(&context),
      store_(&store),
      poller_(&poller),
      client_(context.config, context.get_credentials(), poller,
              std::bind_front(&Context::report_event, &context),
              std::bind_front(&Context::get_refusal_counters, &context)) {}

std::size_t PeerLinks::poll_links(MonotonicTime now, ring::ReadBuffer& read_buffer) {
  servers_.remove_if([](const ObjectServer& server) { return server.get_link().is_closed(); });
  if (std::optional<std::unique_ptr<link::Link>> link = new_links_.pop_value()) {
    const link::PeerIdentity peer = (*link)->get_peer();
    const bool is_engine = peer.role == link::Role::kEngine;
    const auto has_peer = [&](const auto& server) { return server.get_link().get_peer() == peer; };
    if (std::ranges::count_if(servers_, has_peer) >= (is_engine ? 1 : kMaxLinksPerSubscriber)) {
      servers_.erase(std::ranges::find_if(servers_, has_peer));
    }
    if (is_engine) (*link)->set_refusal_counters(context_->get_refusal_counters(peer));
    poller_->add_link(**link);
    servers_.emplace_back(std::move(*link), *store_);
  }
  std::size_t work_count = client_.poll_sources(now);
  for (ObjectServer& server : servers_) work_count += server.serve_requests(now, read_buffer);
  return work_count;
}

void PeerLinks::maintain_links(MonotonicTime now) {
  const ByteVector marks = encode_list(context_->progress.get_marks());
  for (ObjectServer& server : servers_) server.send_marks(marks, now);
  if (now < key_check_time_) return;
  key_check_time_ = now + kKeyCheckInterval;
  servers_.remove_if(
      [this](const ObjectServer& server) { return !context_->has_current_key(server.get_link()); });
  for (ObjectClient::Source& source : client_.get_sources()) {
    const link::Link* link = source.channel.get_link();
    if (link != nullptr && !context_->has_current_key(*link)) source.channel.drop_link();
  }
  // Its open links would hide that no firm or peer with the new cluster.toml can connect.
  const link::Credentials& credentials = context_->get_credentials();
  if (context_->find_public_key(credentials.identity) != credentials.secret_key.get_public_key()) {
    throw std::runtime_error(
        fmt::format("an operator has replaced the key of {}: restart it with the new key",
                    link::format_identity(credentials.identity)));
  }
}

bool PeerLinks::has_pending_work() const {
  return new_links_.get_size() > 0 || !client_.is_idle() ||
         std::ranges::any_of(servers_, &ObjectServer::has_requests);
}

bool PeerLinks::compare_marks(const ObjectClient::Source& peer) {
  for (const OutputMark& own : context_->progress.get_marks()) {
    const auto mark = std::ranges::find(peer.marks, own.index, &OutputMark::index);
    if (mark == peer.marks.end() || own.index < compared_indexes_[peer.engine]) continue;
    compared_indexes_[peer.engine] = own.index;
    has_other_output_[peer.engine] = mark->checksum != own.checksum;
  }
  return has_other_output_[peer.engine];
}

}  // namespace slotlog::engine
