#include "cli/entry_format.h"

#include <fmt/compile.h>

#include <nlohmann/json.hpp>

#include "base/hex.h"
#include "gateway/source_networks.h"
#include "gateway/user_access.h"
#include "gateway/user_name.h"
#include "protocol/command.h"
#include "protocol/engine_ledger.h"
#include "protocol/membership.h"
#include "protocol/routes.h"

namespace slotlog::cli {
namespace {

constexpr std::uint64_t kNanosecondsPerSecond = 1'000'000'000;
// Of a line without its payload.
constexpr std::size_t kMaxFieldsLength = 256;

std::string_view get_kind_name(EntryKind kind) {
  constexpr std::array<std::string_view, 7> kNames{
      "order",          "session_open", "session_close", "session_disconnect",
      "administration", "tick",         "halted_order"};
  return kNames.at(static_cast<std::size_t>(kind));
}

std::string format_change(const protocol::MembershipChange& change, bool is_json) {
  return fmt::format(fmt::runtime(is_json ? R"(, "change": "{}", "change_number": {}, "id": {})"
                                          : " change={} change_number={} id={}"),
                     protocol::get_kind_name(change.kind), change.number, change.id);
}

std::string format_moves(ByteSpan routes, bool is_json) {
  nlohmann::json moves;
  protocol::visit_list<protocol::Route>(routes, [&](const protocol::Route& route) {
    moves[std::string(get_key_text(route.key))] = route.partition;
  });
  return (is_json ? R"(, "moves": )" : " moves=") +
         moves.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

// Empty unless `entry` changes the membership, the routing map or a gateway user. The password hash
// is omitted.
std::string format_change_fields(const Entry& entry, bool is_json) {
  const auto request = protocol::decode_command_payload(entry.signed_command).value();
  if (request.signed_command.command.action == AdminAction::kChangeMembership) {
    return format_change(
        protocol::decode_value<protocol::MembershipChange>(request.message).value(), is_json);
  }
  if (request.signed_command.command.action == AdminAction::kMoveKeys)
    return format_moves(request.message, is_json);
  if (!protocol::changes_gateway_user(request.signed_command.command.action)) return {};
  const auto change = protocol::decode_value<protocol::GatewayUserChange>(request.message).value();
  std::string text = fmt::format(fmt::runtime(is_json ? R"(, "user": "{}")" : " user={}"),
                                 gateway::format_user_name(change.name));
  if (request.signed_command.command.action == AdminAction::kSetGatewayUser &&
      change.sets_account) {
    text += fmt::format(fmt::runtime(is_json ? R"(, "user_firm": {})" : " user_firm={}"),
                        protocol::get_value(change.firm));
  }
  if (change.access != protocol::GatewayAccess{}) {
    text += fmt::format(fmt::runtime(is_json ? R"(, "user_access": "{}")" : " user_access={}"),
                        gateway::format_access(change.access));
  }
  if (change.sets_networks) {
    text += fmt::format(fmt::runtime(is_json ? R"(, "user_allow": "{}")" : " user_allow={}"),
                        gateway::format_networks(change.networks));
  }
  if (change.disconnects) text += is_json ? R"(, "user_disconnect": true)" : " user_disconnect";
  return text;
}

void append_command(fmt::memory_buffer& text, const Entry& entry, bool is_json) {
  const AdminCommand command = decode_command(entry).value();
  const std::string_view action = get_action_name(command.action);
  const std::string key = command.key == AdminCommand{}.key ? "" : encode_hex(command.key);
  const std::string message = encode_hex(get_operator_message(entry));
  if (is_json) {
    fmt::format_to(
        fmt::appender(text),
        R"({{"index": {}, "type": "{}", "timestamp_ns": {}, "firm": null, )"
        R"("sequence": {}, "action": "{}", "subject": {}, "rate_limit": {}, "key": "{}"{}}})"
        "\n",
        entry.index, get_kind_name(entry.kind), entry.timestamp_ns, entry.sequence, action,
        command.subject, command.rate_limit, key,
        message.empty() ? format_change_fields(entry, is_json)
                        : fmt::format(R"(, "payload_hex": "{}")", message));
  } else {
    fmt::format_to(
        fmt::appender(text), "{} {}.{:09} operator {} subject={} rate_limit={} key={}{}\n",
        entry.index, entry.timestamp_ns / kNanosecondsPerSecond,
        entry.timestamp_ns % kNanosecondsPerSecond, action, command.subject, command.rate_limit,
        key, message.empty() ? format_change_fields(entry, is_json) : " message=" + message);
  }
}

std::string format_record(const protocol::EngineDeclaration& declaration, bool is_json) {
  return fmt::format(fmt::runtime(is_json ? R"("build": "{}")" : "build={}"),
                     encode_hex(declaration.build_hash));
}

std::string format_record(const protocol::EngineDigest& digest, bool is_json) {
  return fmt::format(
      fmt::runtime(is_json
                       ? R"("snapshot_index": {}, "snapshot_digest": "{}", "output_digest": "{}")"
                       : "snapshot_index={} snapshot_digest={} output_digest={}"),
      protocol::get_value(digest.index), encode_hex(digest.snapshot.digest),
      encode_hex(digest.output.digest));
}

std::string format_record(const protocol::EngineImport& imported, bool is_json) {
  return fmt::format(fmt::runtime(is_json ? R"("imported_output": "{}")" : "imported_output={}"),
                     encode_hex(imported.agreed.digest));
}

std::string format_record(const protocol::EngineSnapshotRequest& request, bool is_json) {
  return fmt::format(fmt::runtime(is_json ? R"("snapshot_request": {})" : "snapshot_request={}"),
                     protocol::get_value(request.index));
}

// Empty for a tick without a record.
std::string format_record_fields(const Entry& entry, bool is_json) {
  const auto record = protocol::decode_record_payload(entry.engine_record);
  if (!record) return {};
  return fmt::format(
      fmt::runtime(is_json ? R"(, "engine": {}, {})" : " engine={} {}"),
      protocol::get_value(record->engine),
      std::visit([&](const auto& held) { return format_record(held, is_json); }, record->record));
}

void append_tick(fmt::memory_buffer& text, const Entry& entry, bool is_json) {
  const std::string fields = format_record_fields(entry, is_json);
  if (is_json) {
    fmt::format_to(fmt::appender(text),
                   R"({{"index": {}, "type": "{}", "timestamp_ns": {}, "firm": null, )"
                   R"("sequence": {}{}}})"
                   "\n",
                   entry.index, get_kind_name(entry.kind), entry.timestamp_ns, entry.sequence,
                   fields);
  } else {
    fmt::format_to(fmt::appender(text), "{} {}.{:09} {}{}\n", entry.index,
                   entry.timestamp_ns / kNanosecondsPerSecond,
                   entry.timestamp_ns % kNanosecondsPerSecond, get_kind_name(entry.kind), fields);
  }
}

// Extends `text` by `size` characters and returns their start.
char* extend_text(fmt::memory_buffer& text, std::size_t size) {
  text.resize(text.size() + size);
  return text.end() - size;
}

void append_json(fmt::memory_buffer& text, const Entry& entry) {
  char* end =
      fmt::format_to(extend_text(text, kMaxFieldsLength + 2 * entry.payload.size()),
                     FMT_COMPILE(R"({{"index": {}, "type": "{}", "timestamp_ns": {}, "firm": {}, )"
                                 R"("session": {}, "generation": {}, "sequence": {})"),
                     entry.index, get_kind_name(entry.kind), entry.timestamp_ns, entry.session.firm,
                     entry.session.number, entry.session.generation, entry.sequence);
  if (!entry.payload.empty()) {
    end = fmt::format_to(end, FMT_COMPILE(R"(, "payload_hex": ")"));
    encode_hex(entry.payload, end);
    end += 2 * entry.payload.size();
    *end++ = '"';
  }
  end = fmt::format_to(end, FMT_COMPILE("}}\n"));
  text.resize(end - text.data());
}

void append_text(fmt::memory_buffer& text, const Entry& entry) {
  char* end = fmt::format_to(
      extend_text(text, kMaxFieldsLength + kMaxEscapedLength * entry.payload.size()),
      FMT_COMPILE("{} {}.{:09} firm-{}/{} {}"), entry.index,
      entry.timestamp_ns / kNanosecondsPerSecond, entry.timestamp_ns % kNanosecondsPerSecond,
      entry.session.firm, entry.session.number, get_kind_name(entry.kind));
  if (!entry.payload.empty()) *end++ = ' ';
  end = escape_bytes(entry.payload, end);
  *end++ = '\n';
  text.resize(end - text.data());
}

}  // namespace

void append_entry(fmt::memory_buffer& text, const Entry& entry, bool is_json) {
  if (entry.kind == EntryKind::kAdministration) return append_command(text, entry, is_json);
  if (entry.kind == EntryKind::kTick) return append_tick(text, entry, is_json);
  (is_json ? append_json : append_text)(text, entry);
}

}  // namespace slotlog::cli
