#include "admin/node_operations.h"

#include <fmt/format.h>

#include <thread>

#include "admin/health.h"
#include "admin/market_status.h"
#include "protocol/view.h"

namespace slotlog::admin {
namespace {

using namespace protocol;

// Longer than the replicas' own attempt.
constexpr Duration kHandoverRetryInterval = std::chrono::milliseconds(1500);
constexpr Duration kAgreementInterval = std::chrono::milliseconds(100);

void check_no_later_hand_over(OperatorClient& client, std::uint64_t own_number) {
  const std::uint64_t last_number = client.query_registry({}).state.last_command.number;
  for (std::uint64_t number = own_number + 1; number <= last_number; ++number) {
    if (const AdminCommand command = client.query_command(number);
        command.action == AdminAction::kHandOver) {
      throw std::runtime_error(fmt::format(
          "the command committed, but a later hand-over names replica-{}", command.subject));
    }
  }
}

}  // namespace

void wait_until_healthy(const OperatorClient& client,
                        std::span<const std::string> ignored_conditions) {
  client.wait_for_status(
      [&](const Json& status) { return find_health_problem(status, ignored_conditions); });
}

void wait_for_agreement(const OperatorOptions& options, MonotonicTime deadline) {
  const auto clients = connect_partitions(options);
  MarketClient market(clients);
  for (;; std::this_thread::sleep_for(kAgreementInterval)) {
    const std::vector<Json> partitions = market.collect_results(&OperatorClient::query_status);
    if (!market.is_complete()) throw std::runtime_error("cannot query every partition's status");
    const std::string problem =
        find_health_problem(make_market_status(partitions), list_health_conditions());
    if (problem.empty()) return;
    if (MonotonicTime::clock::now() >= deadline) throw std::runtime_error("timeout: " + problem);
  }
}

void hand_over_leadership(OperatorClient& client, ReplicaId leader) {
  MonotonicTime retry_time{};
  std::optional<std::uint64_t> own_number;
  client.wait_for_status([&](const Json& status) -> std::string {
    if (std::string problem = find_missing_member(status); !problem.empty()) return problem;
    // Even for the present leader, the entry takes the number of an earlier run's delayed request.
    const View view{get_number(status.at("replicas").front(), "view")};
    if (own_number && get_leader(view) == leader) return {};
    if (std::chrono::steady_clock::now() >= retry_time) {
      if (own_number) check_no_later_hand_over(client, *own_number);
      own_number =
          client.execute_command({AdminAction::kHandOver, get_value(leader)}).last_command.number;
      retry_time = std::chrono::steady_clock::now() + kHandoverRetryInterval;
    }
    return "the replicas have not followed the command";
  });
}

}  // namespace slotlog::admin
