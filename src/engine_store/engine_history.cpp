#include "engine_store/engine_history.h"

#include "base/parallel.h"
#include "client/log_stream.h"

namespace slotlog::engine {
namespace {

using namespace protocol;

using Event = std::variant<AttributedRecord, AdminCommand>;
using Events = std::map<LogIndex, Event>;

void add_events(std::span<const Entry> entries, Events& events) {
  for (const Entry& entry : entries) {
    if (!entry.engine_record.empty()) {
      const std::optional<AttributedRecord> record = decode_record_payload(entry.engine_record);
      if (record) events.emplace(LogIndex{entry.index}, *record);
    } else if (entry.kind == EntryKind::kAdministration) {
      const std::optional<AdminCommand> command = decode_command(entry);
      if (command) events.emplace(LogIndex{entry.index}, *command);
    }
  }
}

Events read_events(const storage::Archive& archive, const storage::SegmentFile& segment) {
  Events events;
  std::vector<Entry> entries;
  storage::SegmentReader reader;
  reader.open_segment(segment.path);
  for (auto block = reader.find_valid_block(0); block;
       block = reader.find_valid_block(block->get_end_offset())) {
    for (ByteSpan records = block->records; const auto record = read_batch_record(records);) {
      if (record->header.position.batch_number > segment.last_batch_number ||
          archive.describe_void_entries(segment, get_tip(record->header))) {
        return events;
      }
      entries.clear();
      if (client::decode_entries(*record, 0, entries)) add_events(entries, events);
    }
  }
  return events;
}

void apply_event(const Event& event, LogIndex index, EngineHistory& history) {
  EngineLedger& ledger = history.ledger;
  if (const auto* record = std::get_if<AttributedRecord>(&event)) {
    ledger.apply_record(*record, index);
    const EngineCertificate& newest = ledger.certificates[0];
    if (newest.log_index == index) history.certificates.push_back(newest);
    return;
  }
  const auto& command = std::get<AdminCommand>(event);
  if (command.action == AdminAction::kCloseDay) {
    history.close_indexes.push_back(index);
  } else if (command.action == AdminAction::kRetireReplicaKey && command.subject < kReplicaCount) {
    ledger.retire_engine(static_cast<ReplicaId>(command.subject));
  } else if (command.action == AdminAction::kAcceptBuild) {
    history.acceptances[index] = ledger.certificates[0].digest.index;
  }
}

}  // namespace

EngineHistory read_engine_history(const storage::Archive& archive, LogIndex first_index,
                                  std::size_t thread_count) {
  const std::vector<storage::SegmentFile>& segments = archive.get_segments();
  std::vector<Events> segment_events(segments.size());
  run_in_parallel(segments.size(), thread_count, [&](std::size_t number) {
    const storage::SegmentFile& segment = segments[number];
    if (segment.is_selected && segment.tip->next_index > first_index) {
      segment_events[number] = read_events(archive, segment);
    }
  });
  Events events;
  for (Events& part : segment_events) events.merge(part);
  EngineHistory history;
  for (const auto& [index, event] : events) apply_event(event, index, history);
  return history;
}

}  // namespace slotlog::engine
