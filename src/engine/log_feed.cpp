#include "engine/log_feed.h"

#include <fmt/format.h>

#include <thread>

namespace slotlog::engine {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(200);

}  // namespace

void LogFeed::seek_past_index(std::uint64_t index) {
  next_index_ = index + 1;
  end_subscription();
  retry_time_ = {};
  context_->is_stalled.store(false);
}

std::span<const Entry> LogFeed::wait_for_entries(Duration timeout,
                                                 const client::Subscription::IdleTask& idle_task) {
  if (reads_peers_ && next_index_ >= first_local_index_) end_subscription();
  if (!subscription_ && !try_subscribe()) {
    std::this_thread::sleep_for(timeout);
    return {};
  }
  try {
    const std::span<const Entry> entries = subscription_->wait_for_entries(timeout, idle_task);
    next_index_ += entries.size();
    if (!entries.empty()) context_->is_stalled.store(false, std::memory_order_relaxed);
    if (entries.empty()) report_connect_failure();
    return entries;
  } catch (const IndexNotRetainedError& error) {
    context_->is_stalled.store(true);
    // The two sources alternate until one has the entry, or a snapshot replaces it.
    first_local_index_ = reads_peers_ ? 1 : error.get_first_index();
    handle_error(error, "the peers' log or snapshot");
  } catch (const SubscriptionError& error) {
    handle_error(error, "a replica that accepts the engine's key");
  }
  return {};
}

std::optional<std::uint64_t> LogFeed::get_committed_index() const {
  return subscription_ ? subscription_->get_follower().get_committed_index() : std::nullopt;
}

std::uint64_t LogFeed::get_highest_reported_index() const {
  return std::max({highest_reported_index_, get_committed_index().value_or(0),
                   get_value(get_progress().value_or(protocol::ProgressAnswer{}).committed_index)});
}

void LogFeed::end_subscription() {
  highest_reported_index_ = get_highest_reported_index();
  subscription_.reset();
}

std::optional<protocol::LogIndex> LogFeed::get_durable_index() const {
  return subscription_ ? get_local_source().get_stream().get_durable_index() : std::nullopt;
}

std::optional<protocol::ProgressAnswer> LogFeed::get_progress() const {
  return subscription_ ? get_local_source().get_progress() : std::nullopt;
}

const client::LogSource& LogFeed::get_local_source() const {
  return subscription_->get_follower().get_sources()[reads_peers_ ? context_->options.replica : 0];
}

void LogFeed::send_request(const protocol::SubscriberRequest& request) {
  if (!subscription_) return;
  link::Link* link = get_local_source().get_channel().get_link();
  if (link == nullptr) return;
  link->send(protocol::encode_message<protocol::SubscriberRequest>(request, send_buffer_));
  link->flush();
}

bool LogFeed::try_subscribe() try {
  if (MonotonicTime::clock::now() < retry_time_) return false;
  reads_peers_ = next_index_ < first_local_index_;
  auto subscription = std::make_unique<client::Subscription>(
      SubscriberOptions{.cluster_directory = context_->config.directory,
                        .replica = context_->options.replica,
                        .from_index = next_index_,
                        .requires_two_replicas = reads_peers_,
                        .from_generation = context_->config.generation},
      context_->get_credentials().identity);
  if (subscription->get_cluster_generation() != context_->config.generation) {
    throw SubscriptionError(fmt::format(
        "operator recovery changed the cluster generation from {} to {}: restart the engine",
        context_->config.generation, subscription->get_cluster_generation()));
  }
  subscription_ = std::move(subscription);
  return true;
} catch (const InputError& error) {
  handle_error(error, "an engine key that matches cluster.toml");
  return false;
}

void LogFeed::report_connect_failure() {
  const auto failure = get_local_source().get_channel().get_connect_failure();
  const bool is_unreachable = failure && failure->reason == link::FailureReason::kUnreachable;
  if (std::exchange(is_replica_unreachable_, is_unreachable) || !is_unreachable) return;
  context_->report_event(failure->message + "; waiting for the engine's replica");
}

void LogFeed::handle_error(const std::exception& error, std::string_view awaited_input) {
  if (!reads_peers_ && std::exchange(reported_error_, error.what()) != error.what()) {
    context_->report_event(fmt::format("{}; waiting for {}", error.what(), awaited_input));
  }
  end_subscription();
  retry_time_ = MonotonicTime::clock::now() + kRetryDelay;
}

}  // namespace slotlog::engine
