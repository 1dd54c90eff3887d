#include "link/handshake/listener.h"

#include <algorithm>
#include <cerrno>
#include <list>

#include "link/handshake/acceptor_handshake.h"
#include "link/handshake/handshake_task.h"
#include "link/handshake/peer_quota.h"
#include "link/link_queue.h"
#include "link/os/background_thread.h"
#include "link/os/socket.h"
#include "link/os/source_table.h"
#include "link/rdma/rdma_channel.h"
#include "link/shm/unix_channel.h"

namespace slotlog::link {
namespace {

// How long accepting pauses when the process has no descriptor left.
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(10);

// Fails at start-up, with the byte count, if the largest ring of a link cannot be backed.
void check_ring_allocation(Role acceptor_role, const ListenerOptions& options) {
  std::size_t largest_bytes = kMinRingBytes;
  for (const Role role : options.allowed_roles) {
    const RingSizes sizes = options.choose_ring_sizes({acceptor_role, role, true});
    largest_bytes = std::max(largest_bytes, sizes.to_acceptor_bytes);
  }
  static_cast<void>(create_shared_region(largest_bytes));
}

}  // namespace

// Apart from the queue and the counter, only the listener's thread uses the members.
class Listener::Worker {
 public:
  Worker(Credentials credentials, ListenerOptions options)
      : credentials_(std::move(credentials)), options_(std::move(options)) {
    check_ring_allocation(credentials_.identity.role, options_);
    const auto quota = std::make_shared<PeerQuota>(
        PeerQuota::Usage{options_.max_links_per_peer, options_.max_ring_bytes_per_peer},
        options_.max_firm_link_bytes);
    policy_ = {options_.allowed_roles, options_.choose_ring_sizes,
               std::bind_front(&PeerQuota::reserve_link, quota), options_.get_key_time};
    for (const Endpoint& endpoint : options_.endpoints) {
      wait_for_connection(ports_.emplace_back(context_, endpoint, credentials_.secret_key));
    }
    thread_ = start_background_thread("link-listener", [this] { context_.run(); });
  }

  ~Worker() {
    context_.stop();
    thread_.join();
  }

  [[nodiscard]] std::unique_ptr<Link> take_link() { return ready_links_.pop_link(); }
  [[nodiscard]] std::uint64_t get_failure_count() const { return failure_count_; }

  [[nodiscard]] std::vector<Endpoint> get_endpoints() const {
    std::vector<Endpoint> endpoints;
    for (const Port& port : ports_) endpoints.push_back(port.socket.get_endpoint());
    return endpoints;
  }

 private:
  struct Port {
    Port(boost::asio::io_context& context, const Endpoint& endpoint, const crypto::SecretKey& key)
        : socket(endpoint), watcher(context, socket.get_descriptor()), retry_timer(context) {
      if (std::holds_alternative<NetworkEndpoint>(endpoint)) tls.emplace(key);
    }

    ListeningSocket socket;
    DescriptorWatcher watcher;
    boost::asio::steady_timer retry_timer;
    std::optional<TlsContext> tls;
  };

  // One connection per turn of the event loop, so that a flood cannot starve started handshakes.
  void wait_for_connection(Port& port) {
    port.watcher.async_wait(DescriptorWatcher::wait_read, [this, &port](auto /*error*/) {
      if (accept_connection(port)) return wait_for_connection(port);
      port.retry_timer.expires_after(kAcceptRetryDelay);
      port.retry_timer.async_wait([this, &port](auto /*error*/) { wait_for_connection(port); });
    });
  }

  // Returns false if resources are exhausted.
  bool accept_connection(Port& port) try {
    auto [socket, source] = port.socket.accept_connection();
    if (!socket.is_open()) return errno == EAGAIN || errno == ECONNABORTED || evict_handshake();
    if (pending_.get_size() >= options_.max_pending_handshakes) evict_handshake();
    if (port.tls) {
      start_handshake(make_tcp_channel(std::get<NetworkEndpoint>(port.socket.get_endpoint()),
                                       std::move(socket), *port.tls, options_.network),
                      source);
    } else {
      start_handshake(std::make_unique<UnixChannel>(std::move(socket), Side::kAcceptor), source);
    }
    return true;
  } catch (const std::runtime_error&) {
    ++failure_count_;
    return false;
  }

  void start_handshake(std::unique_ptr<Channel> channel, const std::string& source) {
    auto handshake = std::make_shared<AcceptorHandshake>(std::move(channel), credentials_, policy_);
    const auto task = std::make_shared<HandshakeTask>(context_, handshake);
    const auto handle = pending_.add_value(source, task);
    task->start_task(options_.handshake_timeout, [this, handshake, handle] {
      pending_.erase_value(handle);
      finish_handshake(*handshake);
    });
  }

  void finish_handshake(AcceptorHandshake& handshake) {
    std::unique_ptr<Link> link;
    if (!handshake.get_failure()) {
      link = handshake.create_link({.reservation = handshake.get_reservation()});
    }
    if (!link) {
      ++failure_count_;
      return;
    }
    ready_links_.push_link(std::move(link));
    if (options_.on_link_ready) options_.on_link_ready();
  }

  // Returns false if there is none.
  bool evict_handshake() {
    if (!pending_.evict_value()) return false;
    ++failure_count_;
    return true;
  }

  Credentials credentials_;
  ListenerOptions options_;
  AcceptPolicy policy_;
  boost::asio::io_context context_;
  std::list<Port> ports_;
  SourceTable<std::shared_ptr<HandshakeTask>> pending_;
  LinkQueue ready_links_;
  std::atomic<std::uint64_t> failure_count_ = 0;
  std::thread thread_;
};

Listener::Listener(Credentials credentials, ListenerOptions options)
    : worker_(std::make_unique<Worker>(std::move(credentials), std::move(options))) {}

Listener::~Listener() = default;

std::unique_ptr<Link> Listener::take_link() { return worker_->take_link(); }

std::vector<Endpoint> Listener::get_endpoints() const { return worker_->get_endpoints(); }

std::uint64_t Listener::get_failed_handshake_count() const { return worker_->get_failure_count(); }

}  // namespace slotlog::link
