#include "link/handshake/connector.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "base/errors.h"
#include "link/handshake/dialer_handshake.h"
#include "link/handshake/fork_barrier.h"
#include "link/handshake/handshake_task.h"
#include "link/handshake/host_resolver.h"
#include "link/link_queue.h"
#include "link/os/background_thread.h"
#include "link/os/socket.h"
#include "link/rdma/rdma_channel.h"
#include "link/shm/unix_channel.h"
//
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>

namespace slotlog::link {
namespace {

// Above its pending limit a listener evicts handshakes, and thousands of simultaneous attempts
// would evict each other forever.
constexpr long kMaxAttemptsPerEndpoint = 64;
// Of the shared-memory attempts that are in progress, or in which the acceptor has sent a
// descriptor whose close blocks. A frozen acceptor holds at most kMaxAttemptsPerEndpoint, so its
// replacement remains reachable.
constexpr long kMaxReservationsPerAcceptor = 3 * kMaxAttemptsPerEndpoint;

// An event loop that runs until the process exits.
struct DialerLoop {
  DialerLoop() { pause_context_at_fork(context); }

  // Also waits for OpenSSL's thread-exit handler.
  void stop_thread() {
    context.stop();
    join_at_exit(thread);
  }

  boost::asio::io_context context;
  HostResolver resolver{context};
  // Per endpoint. Each attempt in progress holds a copy, so use_count() counts them.
  std::map<std::string, std::shared_ptr<bool>> attempt_tokens;
  // The same for the reservations of each endpoint and acceptor key.
  std::map<std::pair<std::string, crypto::PublicKey>, std::shared_ptr<bool>> reservations;
  std::thread thread = start_background_thread("link-dialer", [this] {
    const auto work_guard = boost::asio::make_work_guard(context);
    context.run();
  });
};

bool suggests_replacement(FailureReason reason) {
  return reason == FailureReason::kUnreachable || reason == FailureReason::kTimeout ||
         reason == FailureReason::kWrongAcceptor;
}

DialRequest make_dial_request(const Credentials& credentials, const ConnectorOptions& options) {
  const auto key = credentials.find_public_key(options.peer);
  if (!key) throw InputError(fmt::format("no key is pinned for {}", format_identity(options.peer)));
  return {options.peer, *key, options.carries_many_sessions, options.link_index,
          options.choose_ring_sizes({options.peer.role, credentials.identity.role,
                                     options.carries_many_sessions, options.link_index})};
}

}  // namespace

// The private methods run on the dialer thread, one step at a time and under `mutex_`, so that
// nothing of the worker runs once stop_dialing() has returned.
class Connector::Worker : public std::enable_shared_from_this<Worker> {
 public:
  Worker(Credentials credentials, ConnectorOptions options)
      : credentials_(std::move(credentials)),
        options_(std::move(options)),
        first_endpoint_(options_.endpoint),
        endpoint_name_(format_endpoint(options_.endpoint)),
        request_(make_dial_request(credentials_, options_)),
        context_(get_process_service<DialerLoop>().context),
        retry_timer_(context_),
        retry_delay_(options_.min_retry_delay) {}

  void start_dialing() { boost::asio::post(context_, guard_step(&Worker::start_attempt)); }

  // The dialer thread may be inside the handshake, so it is the one to free the worker.
  void stop_dialing() {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    boost::asio::post(context_, [self = shared_from_this()] {});
  }

  [[nodiscard]] std::unique_ptr<Link> take_link() { return ready_links_.pop_link(); }

  [[nodiscard]] bool is_connected() const { return is_connected_; }
  [[nodiscard]] bool is_link_outdated() const { return is_link_outdated_; }

  [[nodiscard]] std::optional<ConnectFailure> get_last_failure() const {
    const std::lock_guard lock(failure_mutex_);
    return last_failure_;
  }

 private:
  // Returns a handler that calls `step` with the worker unless it has been stopped.
  template <typename Step>
  std::function<void()> guard_step(Step step) {
    return [weak_self = weak_from_this(), step] {
      const auto self = weak_self.lock();
      if (!self) return;
      const std::lock_guard lock(self->mutex_);
      if (self->is_stopped_) return;
      try {
        std::invoke(step, *self);
      } catch (const std::runtime_error& error) {
        self->fail_attempt({FailureReason::kUnreachable, error.what()});
      }
    };
  }

  // The acceptor may have been replaced by one with another key or address.
  void refresh_acceptor() {
    const auto key = credentials_.find_public_key(options_.peer);
    if (key && std::exchange(request_.peer_key, *key) != *key) mismatch_time_.reset();
    options_.endpoint = first_endpoint_;
    const auto* first_address = std::get_if<NetworkEndpoint>(&first_endpoint_);
    if (first_address != nullptr && credentials_.find_new_address) {
      if (auto address = credentials_.find_new_address(options_.peer)) {
        address->uses_rdma = first_address->uses_rdma;
        options_.endpoint = *address;
      }
    } else if (first_address == nullptr && credentials_.find_new_socket) {
      if (const auto socket = credentials_.find_new_socket(options_.peer)) {
        options_.endpoint = *socket;
      }
    }
    endpoint_name_ = format_endpoint(options_.endpoint);
  }

  // An unknown key may be that of the seat's next holder. It is wrong only if a check of the
  // membership that began after its first appearance has found no other.
  void report_failure(ConnectFailure& failure) {
    const auto previous_mismatch_time = std::exchange(mismatch_time_, std::nullopt);
    if (!credentials_.check_membership || !suggests_replacement(failure.reason)) return;
    const MonotonicTime check_time = credentials_.check_membership(/*has_failed=*/true);
    if (failure.reason != FailureReason::kWrongAcceptor) return;
    if (credentials_.find_public_key(options_.peer) == request_.peer_key) {
      mismatch_time_ = previous_mismatch_time.value_or(MonotonicTime::clock::now());
    }
    if (!mismatch_time_ || check_time < *mismatch_time_)
      failure.reason = FailureReason::kKeysOutdated;
  }

  [[nodiscard]] std::optional<std::uint64_t> find_later_generation() const {
    if (!options_.watches_credentials || !credentials_.find_later_generation) return std::nullopt;
    return credentials_.find_later_generation();
  }

  // All connectors of a process check at the same instant, so the thread wakes once for them.
  void schedule_link_check() {
    using std::chrono::seconds;
    retry_timer_.expires_at(std::chrono::floor<seconds>(MonotonicTime::clock::now()) + seconds(1));
    run_at_expiry(&Worker::check_link);
  }

  void check_link() {
    if (!is_connected_) return;
    const auto key = credentials_.find_public_key(options_.peer);
    is_link_outdated_ = (key && *key != request_.peer_key) || find_later_generation().has_value();
    if (credentials_.check_membership) credentials_.check_membership(/*has_failed=*/false);
    schedule_link_check();
  }

  void run_at_expiry(void (Worker::*step)()) {
    retry_timer_.async_wait([run_step = guard_step(step)](const auto& error) {
      if (!error) run_step();
    });
  }

  void start_attempt() {
    auto& token = get_process_service<DialerLoop>().attempt_tokens[endpoint_name_];
    if (!token) token = std::make_shared<bool>();
    if (token.use_count() > kMaxAttemptsPerEndpoint) return schedule_attempt();
    attempt_token_ = token;
    refresh_acceptor();
    if (const auto generation = find_later_generation()) {
      return fail_attempt({FailureReason::kOtherGeneration,
                           fmt::format("cluster.toml has cluster generation {}, expected {}",
                                       *generation, credentials_.cluster.generation)});
    }
    if (const auto* endpoint = std::get_if<UnixEndpoint>(&options_.endpoint)) {
      return connect_to(*endpoint);
    }
    get_process_service<DialerLoop>().resolver.find_addresses(
        std::get<NetworkEndpoint>(options_.endpoint),
        [weak_self = weak_from_this()](const HostResolver::Result& get_addresses) {
          const auto self = weak_self.lock();
          if (self) self->guard_step([&](Worker& worker) { worker.connect_to(get_addresses()); })();
        });
  }

  void connect_to(const UnixEndpoint& endpoint) {
    auto& reservation =
        get_process_service<DialerLoop>().reservations[{endpoint_name_, request_.peer_key}];
    if (!reservation) reservation = std::make_shared<bool>();
    if (reservation.use_count() > kMaxReservationsPerAcceptor) {
      return fail_attempt(
          {FailureReason::kUnreachable,
           "the peer has sent descriptors that block in too many failed handshakes"});
    }
    auto channel = std::make_unique<UnixChannel>(connect_unix_socket(endpoint), Side::kDialer);
    channel->set_reservation(reservation);
    start_handshake(std::move(channel));
  }

  // Successive attempts cycle through the addresses.
  void connect_to(const std::vector<SocketAddress>& addresses) {
    start_handshake(
        make_tcp_channel(std::get<NetworkEndpoint>(options_.endpoint),
                         start_tcp_connect(addresses[failure_count_ % addresses.size()]),
                         TlsContext::get_dialer_context(), options_.network));
  }

  void start_handshake(std::unique_ptr<Channel> channel) {
    handshake_ = std::make_shared<DialerHandshake>(std::move(channel), credentials_, request_);
    task_ = std::make_shared<HandshakeTask>(context_, handshake_);
    task_->start_task(options_.handshake_timeout, guard_step(&Worker::finish_handshake));
  }

  void finish_handshake() {
    task_.reset();
    const auto handshake = std::exchange(handshake_, nullptr);
    std::unique_ptr<Link> link;
    if (!handshake->get_failure()) link = handshake->create_link({.on_closed = make_redial_hook()});
    if (!link) return fail_attempt(*handshake->get_failure());
    // A link that is still queued has closed without being taken.
    ready_links_.pop_link().reset();
    connect_time_ = MonotonicTime::clock::now();
    mismatch_time_.reset();
    is_connected_ = true;
    is_link_outdated_ = false;
    if (options_.watches_credentials) schedule_link_check();
    report_outcome(std::nullopt, std::move(link));
  }

  std::function<void()> make_redial_hook() {
    return [&context = context_, redial = guard_step(&Worker::handle_link_closed)] {
      boost::asio::post(context, redial);
    };
  }

  // A peer that accepts and hangs up at once is backed off from like one that refuses.
  void handle_link_closed() {
    is_connected_ = false;
    if (MonotonicTime::clock::now() - connect_time_ > options_.max_retry_delay) {
      retry_delay_ = options_.min_retry_delay;
    }
    schedule_attempt();
  }

  void fail_attempt(ConnectFailure failure) {
    failure.message = fmt::format("{} at {}: {}", format_identity(options_.peer), endpoint_name_,
                                  failure.message);
    ++failure_count_;
    report_failure(failure);
    report_outcome(std::move(failure), nullptr);
    schedule_attempt();
  }

  void report_outcome(std::optional<ConnectFailure> failure, std::unique_ptr<Link> link) {
    attempt_token_.reset();
    {
      const std::lock_guard lock(failure_mutex_);
      last_failure_ = std::move(failure);
    }
    if (link) ready_links_.push_link(std::move(link));
    if (options_.on_attempt_finished) options_.on_attempt_finished();
  }

  void schedule_attempt() {
    const bool is_over_quota =
        last_failure_ && last_failure_->reason == FailureReason::kOutOfResources;
    retry_delay_ =
        std::min(retry_delay_, is_over_quota ? kMaxQuotaRetryDelay : options_.max_retry_delay);
    retry_timer_.expires_after(retry_delay_);
    run_at_expiry(&Worker::start_attempt);
    retry_delay_ *= 2;
  }

  Credentials credentials_;
  ConnectorOptions options_;
  Endpoint first_endpoint_;
  std::string endpoint_name_;
  DialRequest request_;
  boost::asio::io_context& context_;

  std::mutex mutex_;
  bool is_stopped_ = false;
  boost::asio::steady_timer retry_timer_;
  Duration retry_delay_;
  std::size_t failure_count_ = 0;
  // Since when every attempt has met another key than the pinned one.
  std::optional<MonotonicTime> mismatch_time_;
  MonotonicTime connect_time_;
  std::shared_ptr<bool> attempt_token_;
  std::shared_ptr<DialerHandshake> handshake_;
  std::shared_ptr<HandshakeTask> task_;

  LinkQueue ready_links_;
  std::atomic<bool> is_connected_ = false;
  std::atomic<bool> is_link_outdated_ = false;
  mutable std::mutex failure_mutex_;
  std::optional<ConnectFailure> last_failure_;
};

Connector::Connector(Credentials credentials, ConnectorOptions options) {
  auto worker = std::make_shared<Worker>(std::move(credentials), std::move(options));
  worker_ = {worker.get(), [worker](Worker* /*same_worker*/) { worker->stop_dialing(); }};
  worker->start_dialing();
}

std::unique_ptr<Link> Connector::take_link() { return worker_->take_link(); }

bool Connector::is_connected() const { return worker_->is_connected(); }

bool Connector::is_link_outdated() const { return worker_->is_link_outdated(); }

std::optional<ConnectFailure> Connector::get_last_failure() const {
  return worker_->get_last_failure();
}

}  // namespace slotlog::link
