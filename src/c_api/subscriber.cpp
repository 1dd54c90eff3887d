#include "slotlog/subscriber.h"

#include <cstring>

#include "c_api/boundary.h"

struct SlotlogSubscriber {
  slotlog::Subscriber subscriber;
  // The result of the latest wait, which the caller reads through a pointer.
  std::vector<SlotlogEntry> entries;
  std::uint64_t first_retained_index = 0;
};

using namespace slotlog;
using namespace slotlog::c_api;

namespace {

SlotlogEntryKind convert_kind(EntryKind kind) {
  switch (kind) {
    case EntryKind::kOrder:
      return SLOTLOG_ENTRY_ORDER;
    case EntryKind::kSessionOpen:
      return SLOTLOG_ENTRY_SESSION_OPEN;
    case EntryKind::kSessionClose:
      return SLOTLOG_ENTRY_SESSION_CLOSE;
    case EntryKind::kSessionDisconnect:
      return SLOTLOG_ENTRY_SESSION_DISCONNECT;
    case EntryKind::kAdministration:
      return SLOTLOG_ENTRY_ADMINISTRATION;
    case EntryKind::kTick:
      return SLOTLOG_ENTRY_TICK;
    case EntryKind::kHaltedOrder:
      return SLOTLOG_ENTRY_HALTED_ORDER;
  }
  throw std::logic_error("invalid EntryKind");
}

SlotlogEntry convert_entry(const Entry& entry) {
  const auto payload =
      entry.kind == EntryKind::kAdministration ? entry.signed_command : entry.payload;
  return {.index = entry.index,
          .timestamp_ns = entry.timestamp_ns,
          .session = convert_identity(entry.session),
          .sequence = entry.sequence,
          .payload = payload.data(),
          .payload_size = static_cast<uint32_t>(payload.size()),
          .kind = convert_kind(entry.kind)};
}

std::span<const Entry> wait_for_entries(SlotlogSubscriber& handle, uint64_t timeout_ns) try {
  return timeout_ns == 0 ? handle.subscriber.poll()
                         : handle.subscriber.wait(convert_timeout(timeout_ns));
} catch (const IndexNotRetainedError& error) {
  handle.first_retained_index = error.get_first_index();
  throw;
}

}  // namespace

SlotlogResult slotlog_subscriber_create(const char* cluster_directory, uint32_t replica,
                                        uint64_t from_index, uint32_t subscriber_id,
                                        SlotlogSubscriber** subscriber) {
  return slotlog_subscriber_resume(cluster_directory, replica, from_index, 0, subscriber_id,
                                   subscriber);
}

SlotlogResult slotlog_subscriber_resume(const char* cluster_directory, uint32_t replica,
                                        uint64_t from_index, uint64_t from_generation,
                                        uint32_t subscriber_id, SlotlogSubscriber** subscriber) {
  return run_guarded([&] {
    SlotlogSubscriber*& output = dereference_argument(subscriber, "subscriber");
    const bool is_durable = replica == SLOTLOG_TWO_DISKS;
    const bool reads_quorum = is_durable || replica == SLOTLOG_TWO_REPLICAS;
    output = new SlotlogSubscriber{Subscriber(
        {.cluster_directory = &dereference_argument(cluster_directory, "cluster_directory"),
         .replica = reads_quorum ? std::nullopt : std::optional(replica),
         .from_index = from_index,
         .subscriber_id = subscriber_id,
         .from_generation = convert_optional(from_generation),
         .is_durable = is_durable})};
  });
}

void slotlog_subscriber_destroy(SlotlogSubscriber* subscriber) { delete subscriber; }

SlotlogResult slotlog_subscriber_wait(SlotlogSubscriber* subscriber, uint64_t timeout_ns,
                                      const SlotlogEntry** entries, size_t* entry_count) {
  return run_guarded([&] {
    const ArrayOutput output(entries, entry_count);
    SlotlogSubscriber& handle = dereference_argument(subscriber, "subscriber");
    output.store_elements(wait_for_entries(handle, timeout_ns), handle.entries, convert_entry);
  });
}

SlotlogResult slotlog_subscriber_get_state(const SlotlogSubscriber* subscriber,
                                           SlotlogSubscriberState* state) {
  return run_guarded([&] {
    const Subscriber& source = dereference_argument(subscriber, "subscriber").subscriber;
    const std::optional<std::uint64_t> committed_index = source.get_committed_index();
    dereference_argument(state, "state") = {
        .next_index = source.get_next_index(),
        .committed_index = committed_index.value_or(0),
        .first_retained_index = subscriber->first_retained_index,
        .has_committed_index = committed_index.has_value(),
        .is_connected = source.is_connected()};
  });
}

SlotlogResult slotlog_subscriber_get_cluster_generation(const SlotlogSubscriber* subscriber,
                                                        uint64_t* generation) {
  return run_guarded([&] {
    dereference_argument(generation, "generation") =
        dereference_argument(subscriber, "subscriber").subscriber.get_cluster_generation();
  });
}

SlotlogResult slotlog_decode_command(const void* payload, size_t payload_size,
                                     SlotlogAdminCommand* command) {
  return run_guarded([&] {
    SlotlogAdminCommand& output = dereference_argument(command, "command");
    const std::optional<AdminCommand> decoded =
        decode_command({.kind = EntryKind::kAdministration,
                        .signed_command = convert_payload(payload, payload_size)});
    if (!decoded) throw InputError("payload is not that of an administration entry");
    output = {.subject = decoded->subject, .rate_limit = decoded->rate_limit};
    get_action_name(decoded->action).copy(output.action, sizeof(output.action) - 1);
    std::memcpy(output.key, decoded->key.data(), sizeof(output.key));
  });
}
