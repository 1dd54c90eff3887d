#include "protocol/engine_ledger.h"

#include <algorithm>

namespace slotlog::protocol {
namespace {

static_assert(2 + std::max({get_encoded_size(EngineDeclaration{}), get_encoded_size(EngineDigest{}),
                            get_encoded_size(EngineImport{})}) <=
              kMaxEngineRecordSize);

// Drops the last element.
template <class Element, std::size_t Size>
void push_front(std::array<Element, Size>& elements, const Element& element) {
  std::shift_right(elements.begin(), elements.end(), 1);
  elements.front() = element;
}

}  // namespace

ByteVector encode_record_payload(const AttributedRecord& record) {
  ByteVector payload;
  encode_message<EngineRecord>(record.record, payload);
  payload.insert(payload.begin(), static_cast<std::byte>(record.engine));
  return payload;
}

std::optional<AttributedRecord> decode_record_payload(ByteSpan payload) {
  ReplicaId engine{};
  if (!read_value(payload, engine)) return std::nullopt;
  const std::optional<EngineRecord> record = decode_message<EngineRecord>(payload);
  return record ? std::optional(AttributedRecord{engine, *record}) : std::nullopt;
}

bool EngineLedger::is_new(const AttributedRecord& record) const {
  const Engine& engine = engines[record.engine];
  if (const auto* digest = std::get_if<EngineDigest>(&record.record)) {
    return digest->index > std::max(engine.digests[0].index, certificates[0].digest.index) &&
           digest->index >= import_index;
  }
  if (const auto* imported = std::get_if<EngineImport>(&record.record)) {
    return *imported != engine.latest_import && imported->base == imported_output &&
           (import_index != LogIndex{} || certificates[0].log_index == LogIndex{});
  }
  if (const auto* request = std::get_if<EngineSnapshotRequest>(&record.record)) {
    return snapshot_request_index == LogIndex{} ||
           get_value(request->index) >=
               get_value(snapshot_request_index) + EngineSnapshotRequest::kMinDistance;
  }
  return engine.declaration_index == LogIndex{} ||
         engine.declaration != std::get<EngineDeclaration>(record.record);
}

bool EngineLedger::is_admissible(const AttributedRecord& record) const {
  return is_new(record) &&
         (!std::holds_alternative<EngineDigest>(record.record) ||
          engines[record.engine].declaration.acceptance_index >= acceptance_index);
}

void EngineLedger::apply_record(const AttributedRecord& record, LogIndex index) {
  Engine& engine = engines[record.engine];
  engine.record_index = index;
  if (!is_new(record)) return;
  if (const auto* imported = std::get_if<EngineImport>(&record.record)) {
    if (import_index == LogIndex{}) import_index = index;
    engine.latest_import = *imported;
    for (const ReplicaId peer : list_peers(record.engine)) {
      const EngineImport& other = engines[peer].latest_import;
      if (other.base == imported->base && other.agreed == imported->agreed) {
        imported_output = imported->agreed;
      }
    }
    return;
  }
  if (const auto* request = std::get_if<EngineSnapshotRequest>(&record.record)) {
    if (request->index < index) snapshot_request_index = index;
    return;
  }
  const auto* digest = std::get_if<EngineDigest>(&record.record);
  if (digest == nullptr) {
    engine.declaration = std::get<EngineDeclaration>(record.record);
    engine.declaration_index = index;
    return;
  }
  // A liar's digest of a future index would block those of its successor.
  if (digest->index >= index) return;
  push_front(engine.digests, *digest);
  if (std::ranges::any_of(list_peers(record.engine), [&](ReplicaId peer) {
        return std::ranges::count(engines[peer].digests, *digest) > 0;
      })) {
    push_front(certificates, {*digest, index});
  }
}

bool EngineLedger::answers_halted_orders() const {
  return std::ranges::count_if(engines.values, [](const Engine& engine) {
           return engine.declaration.answers_halted_orders;
         }) >= 2;
}

}  // namespace slotlog::protocol
