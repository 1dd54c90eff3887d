#include "gateway/acceptor.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include "base/errors.h"

namespace slotlog::gateway {
namespace {

// Bounds the kernel's memory per connection, which it would otherwise raise to several megabytes.
constexpr int kSocketBufferBytes = 256 * 1024;
constexpr Duration kCertificateRetryInterval = std::chrono::seconds(1);
const Disconnection kConnectionLimit{Cause::kConnectionLimit,
                                     "the gateway has too many connections"};

}  // namespace

Acceptor::Acceptor(ConnectionContext& context, UserDirectory& users, WorkerSelector select_worker)
    : context_(&context),
      select_worker_(std::move(select_worker)),
      listener_(context.options->endpoint, link::TcpTimers::kSystemDefault),
      verifier_(users, context.options->login_thread_count, [this] { epoll_.interrupt_wait(); }),
      connections_([this](ConnectionId id) { forget_source(id); }) {
  reload_certificate(MonotonicTime::clock::now());
  listener_.set_socket_option(SOL_SOCKET, SO_SNDBUF, kSocketBufferBytes);
  listener_.set_socket_option(SOL_SOCKET, SO_RCVBUF, kSocketBufferBytes);
  // Edge-triggered, so that a failure such as EMFILE is retried only at the next event or timer.
  if (!epoll_.add_descriptor(listener_.get_descriptor(), EPOLLIN | EPOLLET, &listener_) ||
      !epoll_.add_descriptor(connections_.get_descriptor(), EPOLLIN, &connections_)) {
    throw_system_error("adding the listening socket to an epoll set");
  }
}

void Acceptor::run_pass() {
  if (!has_work_) epoll_.wait_for_events(connections_.get_timer_time());
  const MonotonicTime now = MonotonicTime::clock::now();
  if (now >= connections_.get_timer_time()) reload_certificate(now);
  // One per pass, so that a flood of connections cannot evict a login before it is read.
  has_work_ = accept_connection();
  has_work_ |= connections_.receive_input(now, [] {}) > 0;
  for (const auto& [id, result] : verifier_.take_results()) handle_authentication(id, result);
  has_work_ |= connections_.send_output(now) > 0;
}

bool Acceptor::accept_connection() {
  auto [socket, source] = listener_.accept_connection();
  if (!socket.is_open()) return false;
  const bool is_admitted =
      context_->statistics->connection_count < context_->options->max_connection_count ||
      evict_connection();
  const ConnectionId id{++accepted_count_};
  auto connection = std::make_unique<Connection>(
      *context_, verifier_, id,
      ClientSocket(std::move(socket), tls_server_ ? &*tls_server_ : nullptr), source);
  if (is_admitted) {
    source_handles_.emplace(id, sources_.add_value(source, id));
    connections_.add_connection(std::move(connection));
  } else {
    connection->close_connection(kConnectionLimit);
  }
  return true;
}

bool Acceptor::evict_connection() {
  const std::optional<ConnectionId> id = sources_.evict_value();
  if (!id) return false;
  source_handles_.erase(*id);
  connections_.take_connection(*id)->close_connection(kConnectionLimit);
  return true;
}

void Acceptor::handle_authentication(ConnectionId id, const Authentication& authentication) {
  std::unique_ptr<Connection> connection = connections_.take_connection(id);
  if (!connection) return;
  forget_source(id);
  if (!connection->is_closed()) connection->handle_authentication(authentication);
  if (connection->is_closed()) return;
  select_worker_(std::get<Account>(authentication)).post_connection(std::move(connection));
}

void Acceptor::forget_source(ConnectionId id) {
  sources_.erase_value(source_handles_.extract(id).mapped());
}

void Acceptor::close_connections() {
  connections_.close_connections(kShutdown);
  connections_.send_output(MonotonicTime::clock::now());
}

void Acceptor::reload_certificate(MonotonicTime now) try {
  const GatewayOptions& options = *context_->options;
  if (!options.tls_certificate_path || !options.tls_key_path) return;
  std::error_code ignored_error;
  const std::array write_times{
      std::filesystem::last_write_time(*options.tls_certificate_path, ignored_error),
      std::filesystem::last_write_time(*options.tls_key_path, ignored_error)};
  if (std::exchange(tls_write_times_, write_times) == write_times && tls_server_ &&
      now < tls_retry_time_)
    return;
  TlsServer server(*options.tls_certificate_path, *options.tls_key_path);
  if (const std::time_t time = std::time(nullptr); !server.is_valid_at(time)) {
    const std::string message =
        fmt::format("the chain in {} is valid only from {:%FT%TZ} to {:%FT%TZ}",
                    options.tls_certificate_path->string(), fmt::gmtime(server.get_start_time()),
                    fmt::gmtime(server.get_expiry_time()));
    if (tls_server_ && tls_server_->is_valid_at(time)) throw InputError(message);
    spdlog::warn("{}", message);
  }
  tls_server_ = std::move(server);
  tls_retry_time_ = MonotonicTime::max();
  tls_error_.clear();
  context_->statistics->certificate_expiry_time = tls_server_->get_expiry_time();
  spdlog::info("using the TLS certificate {}", options.tls_certificate_path->string());
} catch (const InputError& error) {
  if (!tls_server_) throw;
  tls_retry_time_ = now + kCertificateRetryInterval;
  if (std::exchange(tls_error_, error.what()) != error.what()) {
    spdlog::warn("keeping the previous TLS certificate: {}", error.what());
  }
}

}  // namespace slotlog::gateway
