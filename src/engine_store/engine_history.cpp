#include "engine_store/engine_history.h"

#include "base/parallel.h"
#include "client/log_stream.h"
#include "protocol/command.h"
#include "protocol/registry.h"

namespace slotlog::engine {
namespace {

using namespace protocol;

// An entry that changes the Registry.
struct Event {
  bool is_command = false;
  ByteVector payload;
};

using Events = std::map<LogIndex, Event>;

void add_events(std::span<const Entry> entries, Events& events) {
  for (const Entry& entry : entries) {
    const bool is_command = entry.kind == EntryKind::kAdministration;
    const ByteSpan payload = is_command ? entry.signed_command : entry.engine_record;
    if (payload.empty()) continue;
    events.emplace(LogIndex{entry.index}, Event{is_command, {payload.begin(), payload.end()}});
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

void apply_event(const Event& event, LogIndex index, Registry& registry, EngineHistory& history) {
  if (!event.is_command) {
    registry.apply_entry({kCommandSession, 0, EntryType::kTick, event.payload}, index);
    const EngineCertificate& newest = registry.get_engine_ledger().certificates[0];
    if (newest.log_index == index) history.certificates.push_back(newest);
  } else if (const auto request = decode_command_payload(event.payload)) {
    registry.apply_command(request->signed_command, index, request->message);
    if (registry.get_day().previous_close_index == index) history.close_indexes.push_back(index);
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
  Registry registry;
  for (const auto& [index, event] : events) apply_event(event, index, registry, history);
  history.void_output = registry.get_void_output();
  history.ledger = registry.get_engine_ledger();
  return history;
}

}  // namespace slotlog::engine
