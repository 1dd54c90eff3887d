#pragma once

#include "engine_store/engine_store.h"

namespace slotlog::migrate {

// Converts the snapshots and output of an engine of an earlier release, which rewrites all of its
// output once. The caller holds the engine's lock. Throws InputError, and changes nothing, for the
// files of another cluster or of a later release.
void migrate_engine_directory(const std::filesystem::path& directory,
                              const config::ClusterConfig& config,
                              const engine::ReportEvent& report_event);

// The index above which Entry::is_legacy is cleared, if the converted files determined it.
[[nodiscard]] std::optional<protocol::LogIndex> read_last_legacy_index(
    const std::filesystem::path& directory);

}  // namespace slotlog::migrate
