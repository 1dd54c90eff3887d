#pragma once

#include <optional>
#include <variant>

#include "protocol/codec.h"
#include "protocol/order.h"

// What the engines state in the log. A record is the payload of an EntryType::kTick, so a state
// machine needs no knowledge of it. It has no signature: a replica votes only for a record that it
// received from the replica of that engine.
namespace slotlog::protocol {

// Names an object that any source may deliver.
struct ObjectDigest {
  std::uint64_t size = 0;
  Digest digest{};

  bool operator==(const ObjectDigest&) const = default;
};

// The program that an engine runs.
struct EngineDeclaration {
  Digest build_hash{};
  std::uint32_t lowest_rules_version = 0;
  std::uint32_t highest_rules_version = 0;
  std::uint32_t state_version = 0;
  std::uint64_t snapshot_interval = 0;
  std::uint64_t snapshot_interval_bytes = 0;
  bool answers_halted_orders = false;
  // If false, the engine has served no output of the records that directly follow a snapshot.
  bool answers_records = false;
  // The EngineLedger::acceptance_index when the engine started. It serves nothing past a later one.
  LogIndex acceptance_index{};
  // The engine clears Entry::is_legacy above this index.
  bool has_last_legacy_index = false;
  LogIndex last_legacy_index{};

  [[nodiscard]] std::optional<LogIndex> get_last_legacy_index() const {
    return has_last_legacy_index ? std::optional(last_legacy_index) : std::nullopt;
  }
  bool operator==(const EngineDeclaration&) const = default;
};

// An engine's state, and all its output, after the entry at `index`.
struct EngineDigest {
  LogIndex index{};
  ObjectDigest snapshot;
  ObjectDigest output;

  bool operator==(const EngineDigest&) const = default;
};

// Certifies the output up to EngineLedger::import_index, which no EngineDigest covers, because
// engines of earlier releases stored different parts of it. Each object is a list of segments.
struct EngineImport {
  // The EngineLedger::imported_output that the other two extend.
  ObjectDigest base;
  // The engine's segments that `base` lacks.
  ObjectDigest held;
  // `base`, and the segments that two engines hold.
  ObjectDigest agreed;

  bool operator==(const EngineImport&) const = default;
};

// From an engine that has just started, and would have to replay a long range after the newest
// certificate. Every engine takes a snapshot after this entry.
struct EngineSnapshotRequest {
  // Between two requests that take effect, so that a liar causes no more snapshots than the default
  // interval does.
  static constexpr std::uint64_t kMinDistance = 10'000'000;

  // An index that the engine has seen committed.
  LogIndex index{};

  bool operator==(const EngineSnapshotRequest&) const = default;
};

using EngineRecord =
    std::variant<EngineDeclaration, EngineDigest, EngineImport, EngineSnapshotRequest>;

struct AttributedRecord {
  ReplicaId engine{};
  EngineRecord record;

  bool operator==(const AttributedRecord&) const = default;
};

// The engine's id, then the record as a message.
ByteVector encode_record_payload(const AttributedRecord& record);
std::optional<AttributedRecord> decode_record_payload(ByteSpan payload);

// Two engines have logged `digest`, the second of them at `log_index`.
struct EngineCertificate {
  EngineDigest digest;
  LogIndex log_index{};

  bool operator==(const EngineCertificate&) const = default;
};

// The records of a log prefix that still matter. An unused element has a log index of 0.
struct EngineLedger {
  static constexpr std::size_t kDigestCount = 8;
  static constexpr std::size_t kCertificateCount = 4;

  struct Engine {
    EngineDeclaration declaration;
    LogIndex declaration_index{};
    // Of its latest record.
    LogIndex record_index{};
    // Newest first.
    std::array<EngineDigest, kDigestCount> digests{};
    EngineImport latest_import;

    bool operator==(const Engine&) const = default;
  };

  // False for the engine's current declaration, and for a digest at or below its latest one or the
  // newest certificate. So a repeated record is logged once, and an index has one certificate.
  // The first import precedes all certificates, and voids the digests below it.
  [[nodiscard]] bool is_new(const AttributedRecord& record) const;
  // Whether a replica may vote for `record`. It must be new, and a digest must be of an engine that
  // has started since the latest AdminAction::kAcceptBuild, because any other has void output.
  [[nodiscard]] bool is_admissible(const AttributedRecord& record) const;
  // `record` is the committed entry at `index`.
  void apply_record(const AttributedRecord& record, LogIndex index);
  // Discards the digests of a replaced host, which must not count beside those of the next liar.
  void retire_engine(ReplicaId engine) {
    engines[engine].digests = {};
    engines[engine].latest_import = {};
  }
  // Keeps the certificates. One more engine must not certify the output that a build has replaced.
  void discard_digests() {
    for (Engine& engine : engines.values) engine.digests = {};
  }

  // Whether two engines have declared that they answer halted orders.
  [[nodiscard]] bool answers_halted_orders() const;

  bool operator==(const EngineLedger&) const = default;

  PerReplica<Engine> engines;
  // Newest first.
  std::array<EngineCertificate, kCertificateCount> certificates{};
  // Of the first EngineImport. The engines take a snapshot there, and start a new chain of output.
  LogIndex import_index{};
  // The latest EngineImport::agreed of two engines.
  ObjectDigest imported_output;
  // Of the latest AdminAction::kSetRules.
  std::uint32_t rules_version = 0;
  // Of the latest AdminAction::kAcceptBuild.
  Digest accepted_build_hash{};
  LogIndex acceptance_index{};
  // Of the latest EngineSnapshotRequest that took effect.
  LogIndex snapshot_request_index{};
};

}  // namespace slotlog::protocol
