#include "simulation/model/cluster.h"

#include <algorithm>

#include "simulation/model/message_format.h"
#include "simulation/model/violation.h"

namespace slotlog::simulation {
namespace {

using namespace protocol;

constexpr Duration kConditionInterval = std::chrono::microseconds(100);
// About a thousand times the count of a typical run.
constexpr std::uint64_t kMaxEventCount = 20'000'000;

}  // namespace

Cluster::Cluster(const ClusterParameters& parameters) : world(parameters) {
  for (const MemnodeId id : kMemnodeIds) memnodes.emplace_back(world, id);
  for (const ReplicaId id : kReplicaIds) {
    replicas.emplace_back(world, make_address(id)).set_start_listener([this, id] {
      for (CorrectClient& client : clients) client.handle_replica_start(id);
    });
  }
  for (std::uint32_t firm = 0; firm < parameters.get_firm_count(); ++firm) {
    if (firm < parameters.correct_client_count) {
      clients.emplace_back(world, FirmId{firm});
    } else {
      faulty_clients.emplace_back(world, FirmId{firm});
    }
  }
}

void Cluster::start_processes() {
  for (Process& process : memnodes) process.start_process();
  for (Process& process : replicas) process.start_process();
  for (Process& process : clients) process.start_process();
  for (Process& process : faulty_clients) process.start_process();
}

ReplicaProcess& Cluster::add_twin(ReplicaId original) {
  twin = std::make_unique<ReplicaProcess>(world, Address{Role::kTwin, get_value(original)});
  twin->set_start_listener([this, original] {
    for (CorrectClient& client : clients) client.handle_replica_start(original);
  });
  return *twin;
}

void Cluster::set_remaining_orders(std::uint64_t count_per_client) {
  for (CorrectClient& client : clients) client.set_remaining_orders(count_per_client);
}

void Cluster::run_for(Duration duration) {
  const MonotonicTime limit = world.scheduler.get_time() + duration;
  while (world.scheduler.run_next_event(limit)) {
    if (world.scheduler.get_event_count() > kMaxEventCount) {
      throw Violation("liveness: more than {} events\n{}", kMaxEventCount, describe_state());
    }
  }
}

bool Cluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  for (; !condition(); timeout -= kConditionInterval) {
    if (timeout <= Duration{}) return false;
    run_for(kConditionInterval);
  }
  return true;
}

bool Cluster::are_clients_finished() const {
  return std::ranges::all_of(clients, &CorrectClient::is_finished) &&
         !world.checker.has_uncommitted_acceptance();
}

bool Cluster::is_in_full_view() const {
  const auto first = replicas[0].get_status();
  return first && std::ranges::all_of(replicas, [&](const ReplicaProcess& replica) {
           const auto status = replica.get_status();
           return status && status->is_live && status->path == consensus::Path::kFast &&
                  status->view == first->view;
         });
}

bool Cluster::has_replicated(std::uint64_t batch_count) const {
  return std::ranges::all_of(replicas, [&](const ReplicaProcess& replica) {
    const auto status = replica.get_status();
    return !status || replica.is_byzantine() ||
           status->committed.position.batch_number >= batch_count;
  });
}

bool Cluster::has_raised_all_epochs() const {
  return std::ranges::all_of(memnodes, [&](const MemnodeProcess& node) {
    return !node.is_running() || std::ranges::all_of(kReplicaIds, [&](ReplicaId id) {
      return !node.is_blank() && node.get_live_state().registers[id].epoch ==
                                     replicas[get_value(id)].get_image().disk.epoch;
    });
  });
}

std::uint64_t Cluster::count_view_changes() const {
  std::uint64_t count = 0;
  for (const ReplicaProcess& replica : replicas) {
    const auto status = replica.get_status();
    if (status && !replica.is_byzantine()) count += status->view_change_count;
  }
  return count;
}

std::string Cluster::describe_state() const {
  std::string text;
  for (const ReplicaProcess& replica : replicas) {
    const auto status = replica.get_status();
    text += fmt::format("  {} {}{}\n", format_address(replica.get_address()),
                        replica.is_byzantine() ? "(Byzantine) " : "",
                        status ? format_status(*status) : "stopped");
  }
  for (const CorrectClient& client : clients) {
    text += fmt::format("  {} {}\n", format_address(client.get_address()), client.describe_state());
  }
  return text;
}

}  // namespace slotlog::simulation
