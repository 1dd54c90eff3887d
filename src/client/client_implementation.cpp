#include "client/client_implementation.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "config/config_file.h"
#include "config/key_file.h"
#include "config/layout.h"
#include "config/link_setup.h"

namespace slotlog {
namespace {

using client::LinkedSession;
using client::LinkGroup;
using Clock = std::chrono::steady_clock;

// Every group is maintained once per period, which is therefore the resolution of the timers.
// A visit costs about 1 us in cache misses, so the period grows with the number of groups. It adds
// to the grace period, and the sum must stay below 100 ms.
constexpr Duration kMinMaintenancePeriod = std::chrono::milliseconds(4);
constexpr Duration kMaxMaintenancePeriod = std::chrono::milliseconds(12);
constexpr Duration kMaintenancePeriodPerGroup = std::chrono::microseconds(100);
// How long a new client waits for replicas that neither answer nor refuse.
constexpr Duration kConnectTimeout = std::chrono::seconds(5);

void check_session_number(const SessionOptions& options, client::SessionNumberSet own_numbers) {
  if (!options.number) return;
  if (*options.number >= protocol::kSessionsPerFirm) {
    throw InputError(fmt::format("session number {} is outside the range 0 to {}", *options.number,
                                 protocol::kSessionsPerFirm - 1));
  }
  if (own_numbers[*options.number]) {
    throw InputError(fmt::format("this client already has session number {} of firm {} open",
                                 *options.number, options.firm));
  }
}

}  // namespace

Client::Implementation::Implementation(const ClientOptions& options,
                                       std::shared_ptr<link::Poller> shared_poller)
    : context_(config::load_cluster_config(options.cluster_directory), std::random_device()(),
               std::move(shared_poller)),
      polling_loop_(context_.poller, {.mode = context_.config.settings.idle_mode}),
      shares_links_(!options.uses_connection_per_session) {}

SessionHandle Client::Implementation::open_session(const SessionOptions& options) {
  const link::PeerIdentity firm{link::Role::kFirm, options.firm};
  const link::Credentials credentials = config::make_credentials(
      context_.live_config, firm,
      config::load_secret_key(*context_.live_config->reload_config(), firm));
  const client::SessionNumberSet own_numbers = list_session_numbers(protocol::FirmId{options.firm});
  check_session_number(options, own_numbers);
  client::SessionNumberLock number_lock(context_.config, firm, options.number, own_numbers);
  if (std::ranges::none_of(groups_, &LinkGroup::is_active)) restart_connection_period();
  const std::size_t index = std::ranges::find_if(sessions_, std::logical_not()) - sessions_.begin();
  if (index == sessions_.size()) sessions_.emplace_back();
  const auto handle = static_cast<SessionHandle>(index);
  start_session(handle, choose_group(credentials, shares_links_), credentials,
                std::move(number_lock), options);
  polled_groups_.reserve(groups_.capacity());
  congestion_window_.record_open(sessions_.size());
  submitting_sessions_.reserve(sessions_.capacity());
  return handle;
}

void Client::Implementation::start_session(SessionHandle handle, LinkGroup& group,
                                           const link::Credentials& credentials,
                                           client::SessionNumberLock number_lock,
                                           const SessionOptions& options) {
  std::shared_ptr<LinkedSession>& linked = sessions_[protocol::get_value(handle)];
  linked = std::allocate_shared<LinkedSession>(std::pmr::polymorphic_allocator<>(&session_memory_),
                                               context_, group, handle, credentials,
                                               std::move(number_lock), options);
  group.add_session(*linked);
  schedule_polling(group);
}

void Client::Implementation::try_next_number(SessionHandle handle) try {
  const std::shared_ptr<LinkedSession> ended = sessions_[protocol::get_value(handle)];
  const link::Credentials& credentials = ended->get_credentials();
  client::SessionNumberSet skipped_numbers = list_session_numbers(get_firm(ended->get_slot()));
  skipped_numbers |= (2U << get_session_number(ended->get_slot())) - 1;
  client::SessionNumberLock number_lock(context_.config, credentials.identity, {}, skipped_numbers);
  ended->get_group().remove_session(*ended);
  start_session(handle, ended->get_group(), credentials, std::move(number_lock),
                ended->get_options());
} catch (const std::runtime_error&) {
  // No number is free, or the key file is gone. The session stays superseded.
}

client::SessionNumberSet Client::Implementation::list_session_numbers(protocol::FirmId firm) const {
  client::SessionNumberSet numbers;
  for (const auto& linked : sessions_) {
    if (linked && get_firm(linked->get_slot()) == firm && !linked->get_session().has_ended()) {
      numbers.set(get_session_number(linked->get_slot()));
    }
  }
  return numbers;
}

// A client that has closed its own links knows nothing about the replicas, like a new one.
void Client::Implementation::restart_connection_period() {
  context_.availability = client::Availability(context_.config.settings.client_grace_period);
  start_up_deadline_ = MonotonicTime::max();
  is_available_ = has_been_available_ = is_refusing_ = false;
}

// Large rings cost each replica 3 MiB, so only a lane with several firms gets them.
LinkGroup& Client::Implementation::choose_group(const link::Credentials& credentials,
                                                bool shares_links) {
  using client::LinkSharing;
  LinkSharing sharing = LinkSharing::kNone;
  if (shares_links) {
    const auto lane_count = static_cast<std::uint32_t>(context_.config.settings.lane_count);
    const protocol::LaneId lane = get_lane(protocol::FirmId{credentials.identity.id}, lane_count);
    const auto last = std::find_if(groups_.rbegin(), groups_.rend(), [&](const auto& group) {
      return get_lane(group->get_link_firm(), lane_count) == lane;
    });
    if (last != groups_.rend() && (*last)->admit_firm(credentials)) return **last;
    sharing = last == groups_.rend() ? LinkSharing::kOneFirm : LinkSharing::kManyFirms;
  }
  return *groups_.emplace_back(std::make_unique<LinkGroup>(context_, credentials, sharing));
}

LinkedSession& Client::Implementation::get_linked_session(SessionHandle handle) const {
  const std::uint32_t index = protocol::get_value(handle);
  if (index >= sessions_.size() || !sessions_[index]) [[unlikely]] {
    throw InputError(fmt::format("session handle {} does not belong to this client", index));
  }
  return *sessions_[index];
}

void Client::Implementation::schedule_polling(LinkGroup& group) {
  if (!group.exchange_is_polled(true)) polled_groups_.push_back(&group);
}

void Client::Implementation::close_session(SessionHandle handle) {
  LinkedSession& linked = get_linked_session(handle);
  linked.get_session().request_close();
  linked.publish_status();
  linked.get_group().begin_transition();
  schedule_polling(linked.get_group());
}

void Client::Implementation::release_session(SessionHandle handle) {
  LinkedSession& linked = get_linked_session(handle);
  const std::uint32_t index = protocol::get_value(handle);
  if (!linked.get_session().has_ended()) {
    throw InputError(fmt::format("cannot release session handle {}: it has not ended", index));
  }
  LinkGroup* group = &linked.get_group();
  group->remove_session(linked);
  sessions_[index].reset();
  if (group->has_sessions()) return;
  std::erase(polled_groups_, group);
  std::erase_if(groups_, [group](const auto& owner) { return owner.get() == group; });
  if (next_maintained_group_ >= groups_.size()) next_maintained_group_ = 0;
}

SubmitStatus Client::Implementation::submit_order(SessionHandle handle, ByteSpan payload,
                                                  std::uint64_t user_data) {
  LinkedSession& linked = get_linked_session(handle);
  linked.prefetch_members();
  client::Session& session = linked.get_session();
  const SubmitStatus status = session.check_order(payload.size());
  if (status != SubmitStatus::kAccepted && status != SubmitStatus::kBackPressure) return status;
  if (is_refusing_) return SubmitStatus::kUnavailable;
  if (status == SubmitStatus::kBackPressure || !has_credit(linked) || is_congested(session) ||
      !linked.get_group().reserve_capacity(payload.size())) {
    return SubmitStatus::kBackPressure;
  }
  if (!session.has_new_orders()) submitting_sessions_.push_back(&linked);
  session.submit_order(payload, user_data);
  congestion_window_.record_usage(session.get_used_credit());
  schedule_polling(linked.get_group());
  return SubmitStatus::kAccepted;
}

void Client::Implementation::flush_links() {
  for (LinkGroup* group : polled_groups_) group->flush_links();
}

std::size_t Client::Implementation::run_pass(MonotonicTime now) {
  reserve_outcomes();
  const Duration pause = context_.availability.omit_own_pause(now);
  if (start_up_deadline_ != MonotonicTime::max() && last_pass_time_ < start_up_deadline_)
    start_up_deadline_ += pause;
  context_.status_change_count = 0;
  std::size_t work_count = submitting_sessions_.size();
  for (LinkGroup* group : polled_groups_) group->flush_due_output(now);
  for (LinkedSession* linked : submitting_sessions_) linked->get_session().start_new_orders(now);
  submitting_sessions_.clear();

  if (pause != Duration{}) [[unlikely]] {
    read_backlogs(pause, now);
    work_count += context_.outcomes.size();
  }
  if (needs_input(now)) {
    if (!context_.shares_poller) context_.poller.poll_network();
    work_count += poll_busy_groups(now);
  }
  if (now >= next_maintenance_time_) work_count += maintain_due_groups(now);
  for (const SessionHandle handle : context_.colliding_sessions) try_next_number(handle);
  context_.colliding_sessions.clear();
  update_availability(now);
  if (!context_.uses_shared_memory) update_congestion_window(now);
  return work_count + context_.status_change_count;
}

// A quiet firm's batch waits for milliseconds, in which the system calls would find only reports.
bool Client::Implementation::needs_input(MonotonicTime now) const {
  return polled_groups_.empty() || now >= next_maintenance_time_ ||
         context_.poller.watches_descriptor() ||
         !std::ranges::all_of(polled_groups_, &LinkGroup::is_only_deferring);
}

void Client::Implementation::reserve_outcomes() {
  // Not done by open_session(), whose caller may be reading the outcomes.
  const std::size_t max_outcome_count = sessions_.capacity() * protocol::kSessionWindow;
  if (context_.outcomes.capacity() < max_outcome_count) context_.outcomes.resize(max_outcome_count);
  context_.outcomes.clear();
}

// An ordinary pass reads only the oldest of the reports that a pause has queued, such as a halt
// without its resume.
void Client::Implementation::read_backlogs(Duration pause, MonotonicTime now) {
  for (const auto& group : groups_) group->add_read_credit(pause / kMinMaintenancePeriod);
  bool has_backlog = false;
  do {
    has_backlog = false;
    context_.poller.poll_network();
    for (const auto& group : groups_) has_backlog |= group->read_backlog(now);
  } while (has_backlog && Clock::now() - now < pause);
}

std::size_t Client::Implementation::poll_busy_groups(MonotonicTime now) {
  for (const LinkGroup* group : polled_groups_) group->prefetch_responses();
  std::size_t work_count = 0;
  std::erase_if(polled_groups_, [&](LinkGroup* group) {
    work_count += group->poll_links(now);
    return !group->is_busy() && group->exchange_is_polled(false);
  });
  return work_count;
}

// A spinning thread visits one group at a time, so that no pass is long. After a sleep or a pause
// it visits all of them before it evaluates availability.
std::size_t Client::Implementation::maintain_due_groups(MonotonicTime now) {
  if (groups_.empty()) return 0;
  const auto group_count = static_cast<int>(groups_.size());
  const Duration period = std::clamp(kMaintenancePeriodPerGroup * group_count,
                                     kMinMaintenancePeriod, kMaxMaintenancePeriod);
  const Duration step = period / group_count;
  next_maintenance_time_ = std::max(next_maintenance_time_, now - period + step);
  std::size_t work_count = 0;
  for (; next_maintenance_time_ <= now; next_maintenance_time_ += step) {
    LinkGroup& group = *groups_[next_maintained_group_];
    next_maintained_group_ = (next_maintained_group_ + 1) % groups_.size();
    work_count += group.maintain_group(now);
    if (group.is_busy()) schedule_polling(group);
  }
  return work_count;
}

void Client::Implementation::update_congestion_window(MonotonicTime now) {
  const std::optional<Duration> latency = context_.resend_policy.take_latency_sample();
  if (!latency) return;
  congestion_window_.record_latency(
      *latency, context_.resend_policy.get_base_latency() + call_interval_, now,
      [this] { return std::ranges::any_of(polled_groups_, &LinkGroup::has_unsent_output); });
}

// A replica also closes single links, as after a key rotation, so only the last one is evidence.
void Client::Implementation::record_closed_links() {
  const client::ReplicaSet replicas = std::exchange(context_.closing_replicas, {});
  for (const protocol::ReplicaId replica : protocol::kReplicaIds) {
    const auto has_link = [replica](const auto& group) {
      return group->get_channel(replica).get_link() != nullptr;
    };
    if (replicas.contains(replica) && std::ranges::none_of(groups_, has_link)) {
      context_.availability.record_closed_link(replica);
    }
  }
}

void Client::Implementation::update_availability(MonotonicTime now) {
  if (context_.closing_replicas != client::ReplicaSet{}) record_closed_links();
  last_pass_time_ = now;
  if (start_up_deadline_ == MonotonicTime::max() && !sessions_.empty()) {
    start_up_deadline_ = now + context_.config.settings.client_grace_period;
  }
  const bool is_available = context_.availability.is_available(now);
  if (is_available != is_available_) {
    is_available_ = is_available;
    ++context_.status_change_count;
    if (is_available) {
      for (const auto& group : groups_) group->restart_timers(now);
    }
  }
  has_been_available_ |= is_available;
  is_refusing_ = !is_available && now >= start_up_deadline_ && !is_connecting(now);
}

// Handshakes may outlast the grace period on a healthy cluster, so silence alone is no outage yet.
bool Client::Implementation::is_connecting(MonotonicTime now) const {
  if (has_been_available_ || now - start_up_deadline_ >= kConnectTimeout) return false;
  const auto group = std::ranges::find_if(groups_, &LinkGroup::is_active);
  if (group == groups_.end()) return false;
  const auto has_failed = [&](protocol::ReplicaId replica) {
    return context_.availability.has_reported_outage(replica) ||
           (*group)->get_channel(replica).get_connect_failure().has_value();
  };
  return std::ranges::count_if(protocol::kReplicaIds, has_failed) < 2;
}

// wait_for_event() may have timed out while it prepared to sleep.
std::size_t Client::Implementation::poll_once() {
  polling_loop_.get_idle_strategy().cancel_sleep();
  context_.may_defer_batches = true;
  const MonotonicTime now = Clock::now();
  record_call(now);
  return run_pass(now);
}

std::size_t Client::Implementation::wait_for_event(Duration timeout) {
  std::size_t total_work_count = 0;
  context_.may_defer_batches = client::BatchDeferral::may_defer_in_wait(
      timeout, context_.uses_shared_memory, context_.resend_policy.get_lowest_latency());
  record_call(Clock::now());
  const auto check_events = [&]() -> link::PassResult {
    const MonotonicTime now = Clock::now();
    const std::size_t work_count = run_pass(now);
    total_work_count += work_count;
    return {now, work_count, now + kMinMaintenancePeriod,
            context_.poller.take_descriptor_event() || !context_.outcomes.empty() ||
                context_.status_change_count > 0};
  };
  polling_loop_.run_passes(check_events, timeout);
  return total_work_count;
}

void Client::Implementation::request_wake() { polling_loop_.request_return(); }

ClientStatistics Client::Implementation::get_statistics() const {
  ClientStatistics statistics{.signed_resend_count = context_.resend_policy.get_signature_count()};
  for (const protocol::ReplicaId replica : protocol::kReplicaIds) {
    ReplicaStatistics& totals = statistics.replicas.emplace_back();
    totals.is_live = context_.availability.is_live(replica, last_pass_time_);
    totals.false_acknowledgment_count = context_.false_acknowledgment_counts[replica];
    for (const auto& group : groups_) {
      const client::ReplicaChannel& channel = group->get_channel(replica);
      totals.link_count += channel.get_link() != nullptr;
      client::add_refusals(totals.refused_records, channel.get_refused_records());
      if (const auto failure = channel.get_connect_failure()) {
        totals.connect_error = client::describe_failure(*failure);
      }
    }
  }
  return statistics;
}

}  // namespace slotlog
