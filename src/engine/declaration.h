#pragma once

#include "config/settings.h"
#include "protocol/engine_ledger.h"
#include "slotlog/engine.h"

namespace slotlog::engine {

// What this process states in the log before it serves. The build hash covers the executable, the
// loaded libraries other than the system's and this one, and the versions and the configuration of
// the rules. Throws std::system_error if it cannot read one of those files.
[[nodiscard]] protocol::EngineDeclaration make_declaration(const EngineOptions& options,
                                                           const config::Settings& settings,
                                                           const StateMachine& state_machine);

}  // namespace slotlog::engine
