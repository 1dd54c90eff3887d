#include "admin/operator_links.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/quorum_value.h"
#include "client/fresh_agreement.h"
#include "config/link_setup.h"
#include "link/idle_strategy.h"

namespace slotlog::admin {
namespace {

using namespace protocol;

// A replica ignores a query while its vote is pending, which usually ends within the first
// interval.
constexpr Duration kMinRepeatInterval = std::chrono::milliseconds(1);
constexpr Duration kMaxRepeatInterval = std::chrono::milliseconds(20);

// Replicas may have different capacities. The result has the lower of two that agree.
template <class Answers>
std::optional<RegistryAnswer> find_agreement(const Answers& answers) {
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    const auto& first = answers.values[index];
    const auto& second = answers.values[(index + 1) % kReplicaCount];
    const auto& third = answers.values[(index + 2) % kReplicaCount];
    if (!first || !second || first->state != second->state) continue;
    std::vector freshness{first->freshness, second->freshness};
    if (third && third->state == first->state) freshness.push_back(third->freshness);
    if (client::are_equal_answers_current(freshness)) {
      return std::ranges::min(*first, *second, {}, &RegistryAnswer::firm_capacity);
    }
  }
  return std::nullopt;
}

// The highest `index` that two replicas have reached.
template <class Answers>
LogIndex find_reached_index(const Answers& answers, LogIndex RegistryAnswer::*index) {
  std::array<LogIndex, kReplicaCount> reports{};
  std::ranges::transform(answers.values, reports.begin(), [index](const auto& answer) {
    return answer ? *answer.*index : LogIndex{};
  });
  return get_second_highest(reports);
}

}  // namespace

OperatorLinks::OperatorLinks(const config::ClusterConfig& config,
                             const link::PeerIdentity& identity,
                             const std::vector<crypto::SecretKey>& keys) {
  for (const crypto::SecretKey& key : keys) {
    const link::Credentials credentials = config::make_credentials(config, identity, key);
    for (const ReplicaId replica : kReplicaIds) {
      const link::PeerIdentity node{link::Role::kReplica, get_value(replica)};
      channels_.push_back({replica,
                           {credentials,
                            {.endpoint = config::get_connect_endpoint(config, identity.role, node),
                             .peer = node,
                             .watches_credentials = true,
                             .on_attempt_finished = [this] { poller_.wake(); }}}});
    }
  }
}

void OperatorLinks::send_request(const OperatorRequest& request) {
  ByteVector buffer;
  const ByteSpan message = encode_message<OperatorRequest>(request, buffer);
  for (const Channel& channel : channels_) {
    if (!channel.link) continue;
    channel.link->send(message);
    channel.link->flush();
  }
}

void OperatorLinks::send_report(const GatewayReport& report) {
  report_ = report;
  send_request(report);
}

RegistryAnswer OperatorLinks::query_registry(RegistryQuery query, MonotonicTime deadline) {
  query.request_id = ++request_id_;
  return run_query(query, deadline);
}

bool OperatorLinks::has_room_for_firm(std::uint32_t firm, MonotonicTime deadline) {
  std::optional<bool> has_room;
  repeat_query(RegistryQuery{++request_id_}, deadline, [&](const Answers& answers) {
    slotlog::Answers<bool> reports;
    std::ranges::transform(answers.values, reports.begin(), [&](const auto& answer) {
      return answer ? std::optional(firm < answer->firm_capacity) : std::nullopt;
    });
    return (has_room = decide_equal_value(reports)).has_value();
  });
  return has_room.value_or(false);
}

RegistryState OperatorLinks::query_day_use(MonotonicTime deadline) {
  return run_query(DayQuery{++request_id_}, deadline).state;
}

RegistryState OperatorLinks::query_command(std::uint64_t number, MonotonicTime deadline) {
  return run_query(CommandQuery{++request_id_, number}, deadline).state;
}

bool OperatorLinks::is_key_retired(const crypto::PublicKey& key, MonotonicTime deadline) {
  return run_query(RetiredKeyQuery{++request_id_, key}, deadline).state.key == key;
}

RegistryState OperatorLinks::query_gateway_user(GatewayUserQuery query, MonotonicTime deadline) {
  query.request_id = ++request_id_;
  return run_query(query, deadline).state;
}

RegistryState OperatorLinks::query_next_gateway_user(const GatewayUserName& previous_name,
                                                     MonotonicTime deadline) {
  return run_query(NextGatewayUserQuery{++request_id_, previous_name}, deadline).state;
}

void OperatorLinks::wait_until_durable(MonotonicTime deadline) {
  const auto is_durable = [this](const Answers& answers) {
    durable_index_ =
        std::max(durable_index_, find_reached_index(answers, &RegistryAnswer::durable_index));
    return durable_index_ >= observed_index_;
  };
  if (repeat_query(RegistryQuery{++request_id_}, deadline, is_durable)) return;
  throw std::runtime_error(fmt::format(
      "the outcome is unknown: two disks do not have the command at index {} yet, so a power loss "
      "would make it void. Check the disks with `slotlog status`, and run this again{}",
      get_value(observed_index_), describe_failures()));
}

void OperatorLinks::wait_for_standby(MonotonicTime deadline) {
  const auto is_copied = [this](const Answers&) { return standby_index_ >= observed_index_; };
  if (repeat_query(RegistryQuery{++request_id_}, deadline, is_copied)) return;
  throw std::runtime_error(fmt::format(
      "the command is in effect, but the standby has not confirmed index {}, so an unplanned "
      "failover would make it void. Check the standby, and run this again{}",
      get_value(observed_index_), describe_failures()));
}

RegistryAnswer OperatorLinks::run_query(const OperatorRequest& query, MonotonicTime deadline) {
  std::optional<RegistryAnswer> agreed;
  const auto has_agreement = [&](const Answers& answers) {
    return (agreed = find_agreement(answers)).has_value();
  };
  if (!repeat_query(query, deadline, has_agreement)) {
    throw std::runtime_error(
        "no two replicas give the same answer and can show that it is current" +
        describe_failures());
  }
  observed_index_ = std::max(observed_index_, agreed.value().state.last_index);
  partition_count_ = std::max({partition_count_, agreed.value().state.partition_count,
                               agreed.value().state.added_partition.number + 1});
  return agreed.value();
}

bool OperatorLinks::repeat_query(const OperatorRequest& query, MonotonicTime deadline,
                                 const std::function<bool(const Answers&)>& is_done) {
  link::IdleStrategy idle_strategy(poller_, {.mode = link::IdleMode::kSleep});
  Answers answers;
  Duration delay = kMinRepeatInterval;
  for (MonotonicTime repeat_time{};;) {
    poller_.poll_network();
    std::size_t work_count = 0;
    for (Channel& channel : channels_) work_count += poll_channel(channel, answers);
    standby_index_ =
        std::max(standby_index_, find_reached_index(answers, &RegistryAnswer::standby_index));
    if (is_done(answers)) return true;
    const MonotonicTime now = std::chrono::steady_clock::now();
    if (now >= deadline || is_refused()) return false;
    if (now >= repeat_time) {
      send_request(query);
      repeat_time = now + std::exchange(delay, std::min(2 * delay, kMaxRepeatInterval));
    }
    idle_strategy.finish_pass(work_count, repeat_time);
  }
}

std::size_t OperatorLinks::poll_channel(Channel& channel, Answers& answers) {
  if (std::unique_ptr<link::Link> link = channel.connector.take_link()) {
    poller_.add_link(*link);
    channel.link = std::move(link);
    if (report_) send_request(*report_);
  }
  // A replaced replica may keep its link open, and must not vote beside its successor.
  if (channel.link && channel.connector.is_link_outdated()) {
    channel.link.reset();
    answers[channel.replica].reset();
  }
  const std::optional<ByteSpan> record =
      channel.link ? channel.link->receive(read_buffer_) : std::nullopt;
  if (!record) return 0;
  const auto response = decode_message<OperatorResponse>(*record);
  const auto* answer = response ? std::get_if<RegistryAnswer>(&*response) : nullptr;
  if (answer != nullptr && answer->request_id == request_id_) {
    answers[channel.replica] = *answer;
  }
  return 1;
}

// With two keys, one is always refused, and both are for a moment during the rotation.
bool OperatorLinks::is_refused() const {
  return channels_.size() == kReplicaCount &&
         std::ranges::count_if(channels_, [](const Channel& channel) {
           const auto failure = channel.connector.get_last_failure();
           return failure && link::is_permanent(failure->reason);
         }) >= 2;
}

std::string OperatorLinks::describe_failures() const {
  std::string text;
  for (const Channel& channel : channels_) {
    if (const auto failure = channel.connector.get_last_failure()) text += "; " + failure->message;
  }
  return text;
}

}  // namespace slotlog::admin
