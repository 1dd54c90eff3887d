#pragma once

#include <map>
#include <optional>

#include "protocol/ids.h"
#include "simulation/model/violation.h"

namespace slotlog::simulation {

// Checks the epochs of correct replicas' completed starts. Throws Violation.
class StartChecker {
 public:
  // `intact_epoch` is the epoch of the buffer that an intact start has continued.
  void check_start(protocol::ReplicaId replica, protocol::Epoch epoch,
                   std::optional<protocol::Epoch> intact_epoch) {
    if (!starts_[replica].emplace(epoch, intact_epoch).second) {
      throw Violation("two starts of replica {} share epoch {}", get_value(replica),
                      get_value(epoch));
    }
    protocol::Epoch previous_epoch{};
    for (const auto& [start_epoch, continued_epoch] : starts_[replica]) {
      if (continued_epoch && *continued_epoch < previous_epoch) {
        throw Violation("replica {} is intact with the state of epoch {}, but has run in epoch {}",
                        get_value(replica), get_value(*continued_epoch), get_value(previous_epoch));
      }
      previous_epoch = start_epoch;
    }
  }

 private:
  protocol::PerReplica<std::map<protocol::Epoch, std::optional<protocol::Epoch>>> starts_;
};

}  // namespace slotlog::simulation
