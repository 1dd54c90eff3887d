#pragma once

#include "admin/operator_client.h"

// Commands for the engines. Each returns the JSON object that its subcommand prints, and throws
// InputError before it logs anything.
namespace slotlog::admin {

// Returns once two engines store a certified snapshot at or after the command's entry.
Json take_engine_snapshot(OperatorClient& client);

// Unless `is_forced`, at least two engines and all that have a declaration must support `version`.
Json set_rules_version(OperatorClient& client, std::uint32_t version, bool is_forced);

// Makes the uncertified output void, so while two engines run it only repeats the result of the
// latest acceptance, and is refused unless that has `build_hash`. `record_acceptance` gets that
// result, and then any new one.
Json accept_engine_build(OperatorClient& client, const crypto::Digest& build_hash,
                         const std::function<void(const Json&)>& record_acceptance);

}  // namespace slotlog::admin
