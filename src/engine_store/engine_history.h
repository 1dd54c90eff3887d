#pragma once

#include <map>

#include "protocol/engine_ledger.h"
#include "storage/archive/archive.h"

namespace slotlog::engine {

// What a part of the log states about the engines' files.
struct EngineHistory {
  // Both are in ascending order.
  std::vector<protocol::EngineCertificate> certificates;
  std::vector<protocol::LogIndex> close_indexes;
  // See Registry::get_void_output(). A first void index is 1 if this part has no earlier
  // certificate.
  std::map<protocol::LogIndex, protocol::LogIndex> void_output;
  // Of this part's records alone.
  protocol::EngineLedger ledger;
};

// Reads the segments of `archive` that have an entry from `first_index` on, on `thread_count`
// threads. It skips void entries and damaged blocks, and does not verify the chain.
[[nodiscard]] EngineHistory read_engine_history(const storage::Archive& archive,
                                                protocol::LogIndex first_index,
                                                std::size_t thread_count);

}  // namespace slotlog::engine
