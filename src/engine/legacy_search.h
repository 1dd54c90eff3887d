#pragma once

#include "engine/log_feed.h"

namespace slotlog::engine {

// The last legacy index that two engines have declared. One engine's may be false.
[[nodiscard]] std::optional<protocol::LogIndex> find_declared_legacy_index(
    const protocol::EngineLedger& ledger);

// For an engine whose files lack that index. It reads ahead in `feed`, for a close by a release
// that logged the index there. At the end of the log it sets Context::needs_snapshot.
[[nodiscard]] std::optional<protocol::LogIndex> search_legacy_index(Context& context, LogFeed& feed,
                                                                    Duration timeout);

// What an operator can do if there is no other source.
[[nodiscard]] std::string describe_missing_legacy_index(const std::filesystem::path& directory);

}  // namespace slotlog::engine
