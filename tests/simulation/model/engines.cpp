#include "simulation/model/engines.h"

namespace slotlog::simulation {

using namespace protocol;

namespace {

constexpr Duration kRepeatInterval = std::chrono::milliseconds(2);

}  // namespace

void Engines::queue_record(ReplicaId engine, const EngineRecord& record) {
  world_.events.record_engine_submission({engine, record});
  records_[engine].push_back(record);
  if (records_[engine].size() == 1) send_record(engine);
}

void Engines::queue_records(const EngineRecord& record) {
  world_.trace.print_line("the engines queue a record of kind {}", record.index());
  for (const ReplicaId engine : kReplicaIds) queue_record(engine, record);
}

EngineDigest Engines::make_digest() const {
  const std::uint64_t index = world_.checker.get_entries().size();
  return {.index = LogIndex{index}, .snapshot = {.size = index}};
}

bool Engines::is_finished() const {
  return std::ranges::all_of(kReplicaIds, [this](ReplicaId engine) {
    const ReplicaProcess& replica = replicas_[get_value(engine)];
    return records_[engine].empty() || replica.is_byzantine() || !replica.is_running();
  });
}

void Engines::send_record(ReplicaId engine) {
  const EngineLedger& ledger = world_.events.get_registry().get_engine_ledger();
  std::deque<EngineRecord>& records = records_[engine];
  while (!records.empty() && !ledger.is_admissible({engine, records.front()})) records.pop_front();
  if (records.empty()) return;
  replicas_[get_value(engine)].receive_engine_record(records.front());
  world_.scheduler.schedule_event(kRepeatInterval, [this, engine] { send_record(engine); });
}

}  // namespace slotlog::simulation
