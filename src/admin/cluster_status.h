#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string_view>

// The document that `slotlog status --json` prints, and what follows from it.
namespace slotlog::admin {

using Json = nlohmann::ordered_json;

// Whether `node` has answered with more than a minimal status.
[[nodiscard]] bool has_full_status(const Json& node);
// The entry of a node that did not answer.
[[nodiscard]] Json make_unreachable_status(std::uint32_t id, const std::string& reason);

// The entry of node `id`. `text` is untrusted: it counts only if it is a shallow JSON object, and
// it cannot change "id" or "reachable".
[[nodiscard]] Json parse_node_status(std::uint32_t id, std::string_view text);

// Combines the entries of the nodes and decides "available", "healthy" and "problems".
// `vacant_seat` is the replica whose replacement has begun and not finished.
[[nodiscard]] Json make_cluster_status(Json memnodes, Json replicas,
                                       std::optional<std::uint32_t> vacant_seat = {});

// The cluster is unavailable although two replicas answered and are not recovering.
[[nodiscard]] bool may_be_changing_view(const Json& status);

// Why the replicas are not in one full view; empty if they are.
[[nodiscard]] std::string find_missing_member(const Json& status);

// The highest index that two replicas report as committed; nothing if fewer answered.
[[nodiscard]] std::optional<std::uint64_t> find_committed_index(const Json& status);
// The same for the index `key` of any `nodes`.
[[nodiscard]] std::optional<std::uint64_t> find_reached_index(const Json& nodes, const char* key);

// The member `key` of a node's entry, or null. Its type is whatever the node sent.
[[nodiscard]] Json get_field(const Json& node, const char* key);
// The same; 0 unless the node sent an unsigned number.
[[nodiscard]] std::uint64_t get_number(const Json& node, const char* key);
// A value as text for a user. JSON escapes keep a faulty node's control characters off the
// terminal.
[[nodiscard]] std::string format_value(const Json& value);

}  // namespace slotlog::admin
