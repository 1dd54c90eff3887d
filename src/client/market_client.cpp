#include "slotlog/market_client.h"

#include <fmt/format.h>

#include <map>
#include <random>

#include "client/client_implementation.h"
#include "client/route_fetcher.h"
#include "config/market.h"

namespace slotlog {
namespace {

// A pass reads one session's trading days this often, and also drives the Clients' timers.
constexpr Duration kCheckInterval = std::chrono::milliseconds(4);
// While the map has not arrived, it asks one more partition this often.
constexpr Duration kFetchInterval = std::chrono::milliseconds(100);
// Bounds the share of the time that goes to scanning the sessions that are opening.
constexpr Duration kScanIntervalPerSession = std::chrono::microseconds(2);

std::vector<config::ClusterConfig> load_whole_market(const std::filesystem::path& directory) {
  std::vector<config::ClusterConfig> market = config::load_market(directory);
  if (const std::uint64_t partition = market.front().settings.partition; partition != 0) {
    throw InputError(fmt::format("{} is partition {}, expected the market's directory",
                                 directory.string(), partition));
  }
  return market;
}

}  // namespace

class MarketClient::Implementation {
 public:
  Implementation(const ClientOptions& options, const std::vector<config::ClusterConfig>& market)
      : polling_loop_(*poller_, {.mode = market.front().settings.idle_mode}),
        map_(client::make_routing_map(market.front().settings.hash_partition_count, {})),
        map_days_(market.size()) {
    for (ClientOptions own_options = options; const config::ClusterConfig& config : market) {
      own_options.cluster_directory = config.directory;
      clients_.push_back(Client(std::make_unique<Client::Implementation>(own_options, poller_)));
    }
  }

  // Every Client gets the same calls, so all return the same handle.
  SessionHandle open_session(const SessionOptions& options) {
    if (options.number && options.may_supersede) supersede_stalled_close(options);
    SessionHandle handle{};
    std::size_t opened_count = 0;
    try {
      for (; opened_count < clients_.size(); ++opened_count) {
        handle = clients_[opened_count].open_session(options);
      }
    } catch (const std::exception&) {
      // A session that has not been polled ends at once.
      for (Client& client : std::span(clients_).first(opened_count)) {
        client.close_session(handle);
        client.release_session(handle);
      }
      throw;
    }
    sessions_.push_back(handle);
    if (options.number && options.may_supersede) superseding_sessions_.push_back(handle);
    return handle;
  }

  void release_session(SessionHandle session) {
    for (std::size_t partition = 0; partition < clients_.size(); ++partition) {
      if (get_session(partition, session).has_ended()) continue;
      throw InputError(
          fmt::format("cannot release session handle {}: it has not ended in partition {}",
                      protocol::get_value(session), partition));
    }
    // The handle may be reused at once, and the outcome would then name another session.
    if (std::ranges::count(deferred_outcomes_, session, &MarketOutcome::session) != 0) {
      throw InputError(fmt::format(
          "cannot release session handle {}: the next poll() or wait() reports its last outcomes",
          protocol::get_value(session)));
    }
    for (Client& client : clients_) client.release_session(session);
    std::erase(sessions_, session);
    std::erase(superseding_sessions_, session);
  }

  SubmitStatus submit_order(SessionHandle session, std::string_view routing_key, ByteSpan payload,
                            std::uint64_t user_data) {
    if (map_count_ == 0) [[unlikely]] {
      for (std::size_t partition = clients_.size(); partition-- > 0;) {
        const SubmitStatus status = find_refusal(partition, session, payload.size());
        if (status == SubmitStatus::kBackPressure || partition == 0) return status;
      }
    }
    const std::uint32_t partition = map_.find_partition(routing_key);
    if (partition >= clients_.size()) return SubmitStatus::kUnavailable;
    if (is_map_outdated(partition, session)) [[unlikely]] {
      blocked_session_ = session;
      return find_refusal(partition, session, payload.size());
    }
    return clients_[partition].submit(session, payload, user_data);
  }

  std::size_t poll_once() {
    polling_loop_.get_idle_strategy().cancel_sleep();
    record_call();
    return run_pass(/*may_defer_batches=*/true).work_count;
  }

  std::size_t wait_for_event(Duration timeout) {
    record_call();
    std::size_t work_count = 0;
    const auto check_events = [&] {
      link::PassResult result = run_pass(/*may_defer_batches=*/false);
      result.has_event |= poller_->take_descriptor_event();
      work_count += result.work_count;
      return result;
    };
    polling_loop_.run_passes(check_events, timeout);
    return work_count;
  }

  void request_wake() { polling_loop_.request_return(); }
  void watch_descriptor(int descriptor) { poller_->watch_descriptor(descriptor); }
  [[nodiscard]] std::span<Client> get_clients() { return clients_; }
  [[nodiscard]] std::span<const MarketOutcome> get_outcomes() const { return outcomes_; }

  [[nodiscard]] std::optional<std::uint32_t> find_partition(std::string_view routing_key) const {
    return map_count_ == 0 ? std::nullopt : std::optional(map_.find_partition(routing_key));
  }

  [[nodiscard]] std::string explain_refusal(SessionHandle session,
                                            std::string_view routing_key) const {
    const std::uint32_t partition = map_.find_partition(routing_key);
    if (partition >= clients_.size()) {
      return fmt::format(
          "unavailable: the key is in partition {0}, which the cluster directory lacked at this "
          "client's start. Copy partition-{0} into it, and create a new client",
          partition);
    }
    if (const std::string reason = clients_[partition].explain_refusal(session); !reason.empty()) {
      return fmt::format("partition {}: {}", partition, reason);
    }
    if (map_count_ != 0 && !is_map_outdated(partition, session)) return {};
    return "back pressure: the routing map has not arrived" +
           (fetchers_.empty() ? "" : ": " + fetchers_.begin()->second.explain_failure());
  }

 private:
  [[nodiscard]] const client::Session& get_session(std::size_t partition,
                                                   SessionHandle session) const {
    return clients_[partition].implementation_->get_linked_session(session).get_session();
  }

  // A session cannot close in a partition that is down, and would keep its number in all others.
  void supersede_stalled_close(const SessionOptions& options) {
    const auto predecessor = std::ranges::find_if(sessions_, [&](SessionHandle session) {
      const SessionOptions& old =
          clients_[0].implementation_->get_linked_session(session).get_options();
      if (old.firm != options.firm || old.number != options.number) return false;
      bool is_stalled = false;
      for (std::size_t partition = 0; partition < clients_.size(); ++partition) {
        if (get_session(partition, session).has_ended()) continue;
        is_stalled = clients_[partition].get_status(session) == SessionStatus::kClosing &&
                     clients_[partition].implementation_->is_refusing();
        if (!is_stalled) break;
      }
      return is_stalled;
    });
    if (predecessor == sessions_.end()) return;
    for (std::uint32_t partition = 0; partition < clients_.size(); ++partition) {
      if (get_session(partition, *predecessor).has_ended()) continue;
      Client::Implementation& client = *clients_[partition].implementation_;
      const std::vector<Outcome>& outcomes = client.get_context().outcomes;
      const std::size_t reported_count = outcomes.size();
      client.get_linked_session(*predecessor).get_session().supersede_session();
      for (const Outcome& outcome : std::span(outcomes).subspan(reported_count)) {
        deferred_outcomes_.push_back({outcome, partition});
      }
    }
  }

  [[nodiscard]] bool is_map_outdated(std::size_t partition, SessionHandle session) const {
    return clients_[partition].get_trading_day(session) > map_days_[partition];
  }

  // The status of an order that must wait for the map.
  [[nodiscard]] SubmitStatus find_refusal(std::size_t partition, SessionHandle session,
                                          std::size_t payload_size) const {
    const SubmitStatus status = get_session(partition, session).check_order(payload_size);
    if (status != SubmitStatus::kAccepted && status != SubmitStatus::kBackPressure) return status;
    return clients_[partition].implementation_->is_refusing() ? SubmitStatus::kUnavailable
                                                              : SubmitStatus::kBackPressure;
  }

  void record_call() {
    const MonotonicTime now = MonotonicTime::clock::now();
    for (Client& client : clients_) client.implementation_->record_call(now);
  }

  link::PassResult run_pass(bool may_defer_batches) {
    poller_->poll_network();
    const MonotonicTime now = MonotonicTime::clock::now();
    const std::uint64_t previous_map_count = map_count_;
    link::PassResult result{now, 0, now + kCheckInterval};
    outcomes_.assign(deferred_outcomes_.begin(), deferred_outcomes_.end());
    deferred_outcomes_.clear();
    for (std::uint32_t partition = 0; partition < clients_.size(); ++partition) {
      Client::Implementation& client = *clients_[partition].implementation_;
      result.work_count += client.run_shared_pass(now, may_defer_batches);
      const client::ClientContext& context = client.get_context();
      for (const Outcome& outcome : context.outcomes) outcomes_.push_back({outcome, partition});
      result.has_event |= context.status_change_count > 0;
    }
    has_status_changed_ |= result.has_event;
    if (has_status_changed_ && now >= scan_time_) close_superseded_sessions(now);
    if (now >= check_time_) check_map(now);
    if (!fetchers_.empty()) result.work_count += poll_fetchers(now);
    result.has_event |= !outcomes_.empty() || map_count_ != previous_map_count;
    return result;
  }

  // An open that a partition has delayed would otherwise supersede the session's successor there.
  void close_superseded_sessions(MonotonicTime now) {
    has_status_changed_ = false;
    scan_time_ = now + kScanIntervalPerSession * superseding_sessions_.size();
    std::erase_if(superseding_sessions_, [this](SessionHandle session) {
      const auto has_status = [&](SessionStatus status) {
        return [=](const Client& client) { return client.get_status(session) == status; };
      };
      const auto is_opening = has_status(SessionStatus::kOpening);
      if (std::ranges::any_of(clients_, has_status(SessionStatus::kSuperseded))) {
        for (Client& client : clients_) {
          if (is_opening(client)) client.abort_session(session);
        }
      }
      return std::ranges::none_of(clients_, is_opening);
    });
  }

  [[nodiscard]] bool is_serving(std::size_t partition, SessionHandle session) const {
    return clients_[partition].is_available() && !get_session(partition, session).has_ended();
  }

  // Fetches from the next partition that is up and has begun a day that the map does not cover.
  void check_map(MonotonicTime now) {
    check_time_ = now + kCheckInterval;
    std::erase_if(fetchers_, [this](const auto& item) {
      return !clients_[item.first].is_available() || item.second.is_refused();
    });
    if (sessions_.empty() || (!fetchers_.empty() && now < fetch_time_ + kFetchInterval)) return;
    const auto blocked = std::ranges::find(sessions_, std::exchange(blocked_session_, {}));
    const SessionHandle session =
        blocked != sessions_.end() ? *blocked : sessions_[check_count_++ % sessions_.size()];
    for (std::size_t count = 0; count < clients_.size(); ++count) {
      source_ = (source_ + 1) % clients_.size();
      const Client& source = clients_[source_];
      if (fetchers_.contains(source_) || !is_map_outdated(source_, session) ||
          !is_serving(source_, session)) {
        continue;
      }
      const Client::Implementation& client = *source.implementation_;
      fetch_time_ = now;
      fetchers_.try_emplace(source_, client.get_context().config,
                            client.get_linked_session(session).get_credentials(), *poller_,
                            protocol::RouteQuery{.min_day = source.get_trading_day(session)});
      return;
    }
  }

  // A recovery can make the source's day void, and a partition that has yet to begin that day then
  // begins it with another map. So the map counts only for the days that have begun.
  void install_map(std::size_t source, const client::FetchedRoutes& routes) {
    map_ = client::make_routing_map(map_.get_hash_partition_count(), routes.table);
    map_days_.assign(clients_.size(), 0);
    for (std::size_t partition = 0; partition < clients_.size(); ++partition) {
      for (const SessionHandle session : sessions_) {
        const std::uint64_t day = clients_[partition].get_trading_day(session);
        map_days_[partition] = std::max(map_days_[partition], std::min(day, routes.day));
      }
    }
    map_days_[source] = routes.day;
    ++map_count_;
  }

  std::size_t poll_fetchers(MonotonicTime now) {
    std::size_t work_count = 0;
    for (auto& [partition, fetcher] : fetchers_) {
      work_count += fetcher.poll_links(now);
      if (const client::FetchedRoutes* routes = fetcher.find_result()) {
        install_map(partition, *routes);
        fetchers_.clear();
        break;
      }
    }
    return work_count;
  }

  std::shared_ptr<link::Poller> poller_ = std::make_shared<link::Poller>();
  link::PollingLoop polling_loop_;
  // Indexed by partition.
  std::vector<Client> clients_;
  std::vector<SessionHandle> sessions_;
  // Those with an explicit number that may still be opening in a partition.
  std::vector<SessionHandle> superseding_sessions_;
  bool has_status_changed_ = false;
  MonotonicTime scan_time_{};
  std::vector<MarketOutcome> outcomes_;
  // Those that open_session() has caused. The next pass reports them.
  std::vector<MarketOutcome> deferred_outcomes_;

  RoutingMap map_;
  // The number of maps that have arrived.
  std::uint64_t map_count_ = 0;
  // By partition, the latest trading day for which `map_` counts.
  std::vector<std::uint64_t> map_days_;
  // By partition.
  std::map<std::size_t, client::RouteFetcher> fetchers_;
  // When the latest of them began.
  MonotonicTime fetch_time_{};
  // Its partition. It starts at random, which spreads the clients' fetches.
  std::size_t source_ = std::random_device()();
  // The latest one whose order has met an outdated map.
  std::optional<SessionHandle> blocked_session_;
  std::size_t check_count_ = 0;
  MonotonicTime check_time_{};
};

MarketClient::MarketClient(const ClientOptions& options)
    : implementation_(std::make_unique<Implementation>(
          options, load_whole_market(options.cluster_directory))) {}
MarketClient::MarketClient(MarketClient&&) noexcept = default;
MarketClient& MarketClient::operator=(MarketClient&&) noexcept = default;
MarketClient::~MarketClient() = default;

SessionHandle MarketClient::open_session(const SessionOptions& options) {
  return implementation_->open_session(options);
}

void MarketClient::close_session(SessionHandle session) {
  for (Client& client : implementation_->get_clients()) client.close_session(session);
}

void MarketClient::abort_session(SessionHandle session) {
  for (Client& client : implementation_->get_clients()) client.abort_session(session);
}

void MarketClient::release_session(SessionHandle session) {
  implementation_->release_session(session);
}

SubmitStatus MarketClient::submit(SessionHandle session, std::string_view routing_key,
                                  std::span<const std::byte> payload, std::uint64_t user_data) {
  return implementation_->submit_order(session, routing_key, payload, user_data);
}

void MarketClient::flush() {
  for (Client& client : implementation_->get_clients()) client.flush();
}

std::size_t MarketClient::poll() { return implementation_->poll_once(); }

std::size_t MarketClient::wait(std::chrono::nanoseconds timeout) {
  return implementation_->wait_for_event(timeout);
}

void MarketClient::wake() { implementation_->request_wake(); }

void MarketClient::watch_descriptor(int descriptor) {
  implementation_->watch_descriptor(descriptor);
}

std::span<const MarketOutcome> MarketClient::get_outcomes() const {
  return implementation_->get_outcomes();
}

std::optional<std::uint32_t> MarketClient::find_partition(std::string_view routing_key) const {
  return implementation_->find_partition(routing_key);
}

std::string MarketClient::explain_refusal(SessionHandle session,
                                          std::string_view routing_key) const {
  return implementation_->explain_refusal(session, routing_key);
}

std::uint32_t MarketClient::get_partition_count() const {
  return static_cast<std::uint32_t>(implementation_->get_clients().size());
}

const Client& MarketClient::get_client(std::uint32_t partition) const {
  if (partition >= get_partition_count()) {
    throw InputError(
        fmt::format("partition is {}, expected 0 to {}", partition, get_partition_count() - 1));
  }
  return implementation_->get_clients()[partition];
}

}  // namespace slotlog
