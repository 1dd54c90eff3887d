#include "protocol/gateway_users.h"

#include <algorithm>
#include <string_view>

#include "protocol/codec.h"

namespace slotlog::protocol {
namespace {

// The first bytes of the `stream_name` of GatewayAccess::Kind::kDropCopy.
struct DropCopyFields {
  bool has_reader = false;
  std::uint32_t reader_id = 0;
};

}  // namespace

GatewayAccess make_drop_copy_access(std::uint32_t reader_id) {
  GatewayAccess access{GatewayAccess::Kind::kDropCopy};
  write_value(access.stream_name.data(), DropCopyFields{true, reader_id});
  return access;
}

std::optional<std::uint32_t> find_reader_id(const GatewayAccess& access) {
  ByteSpan bytes = access.stream_name;
  DropCopyFields fields;
  const bool has_reader = access.kind == GatewayAccess::Kind::kDropCopy &&
                          read_value(bytes, fields) && fields.has_reader;
  return has_reader ? std::optional(fields.reader_id) : std::nullopt;
}

bool is_valid(const GatewayUserChange& change) {
  const std::string_view name(reinterpret_cast<const char*>(change.name.data()),
                              change.name.size());
  const std::size_t size = name.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789");
  return size != 0 && name.find_first_not_of('\0', size) == std::string_view::npos &&
         get_value(change.firm) < kMaxFirmCount &&
         (change.session_number < kSessionsPerFirm ||
          (change.session_number == GatewayUserChange::kAnySession && !change.is_import));
}

std::optional<std::uint8_t> choose_session_number(const GatewaySessions& sessions,
                                                  const GatewayUserChange& change) {
  if (!change.access.can_trade()) return 0;
  if (change.session_number != GatewayUserChange::kAnySession) {
    const GatewaySession& session = sessions.at(change.session_number);
    if (session.is_assigned && session.last_user != change.name) return std::nullopt;
    return change.session_number;
  }
  const auto* present = std::ranges::find(sessions, GatewaySession{change.name, true});
  if (present != sessions.end()) return static_cast<std::uint8_t>(present - sessions.begin());
  // A Client selects the lowest free number.
  for (std::uint8_t number = kSessionsPerFirm; number-- > 0;) {
    const GatewayUserName& last_user = sessions[number].last_user;
    if (last_user == GatewayUserName{} || last_user == change.name) return number;
  }
  return std::nullopt;
}

void GatewayUsers::apply_change(AdminAction action, const GatewayUserChange& change,
                                LogIndex index) {
  const GatewayUser previous = get_user(change.name);
  const auto set_session = [this](FirmId firm, std::uint8_t number, const GatewaySession& session) {
    GatewaySessions firm_sessions = get_sessions(firm);
    firm_sessions[number] = session;
    sessions.insert_or_assign(firm, firm_sessions);
  };
  const auto release_session = [&] {
    if (!previous.is_active || !previous.access.can_trade()) return;
    const GatewaySession session = get_sessions(previous.firm)[previous.session_number];
    set_session(previous.firm, previous.session_number, {session.last_user, false});
  };
  const SourceNetworks& networks = change.sets_networks ? change.networks : previous.networks;
  GatewayUser user = previous;
  if (action == AdminAction::kSetGatewayUser && !change.sets_account) {
    if (previous.is_active) user.networks = networks;
  } else if (action == AdminAction::kSetGatewayUser) {
    const auto number = choose_session_number(get_sessions(change.firm), change);
    if (!number || (change.is_import && users.contains(change.name))) return;
    release_session();
    if (change.access.can_trade()) set_session(change.firm, *number, {change.name, true});
    user = {change.firm, *number, true, change.password_hash, networks, change.access};
  } else if (change.is_import) {
    if (get_sessions(change.firm)[change.session_number] == GatewaySession{}) {
      set_session(change.firm, change.session_number, {change.name, false});
    }
  } else if (previous.is_active) {
    release_session();
    user.is_active = false;
    user.networks = {};
  }
  if (user != previous) users.insert_or_assign(change.name, user);
  if (change.disconnects && users.contains(change.name)) {
    const auto earlier =
        std::find_if(disconnections.begin(), disconnections.end(),
                     [&](const auto& entry) { return entry.second == change.name; });
    if (earlier != disconnections.end()) disconnections.erase(earlier->first);
    disconnections.insert_or_assign(index, change.name);
  }
}

GatewayDisconnection GatewayUsers::find_disconnection(LogIndex index) const {
  const auto found = disconnections.upper_bound(index);
  if (found == disconnections.end()) return {};
  return {found->first, found->second};
}

GatewayUser GatewayUsers::get_user(const GatewayUserName& name) const {
  const auto found = users.find(name);
  return found == users.end() ? GatewayUser{} : found->second;
}

GatewaySessions GatewayUsers::get_sessions(FirmId firm) const {
  const auto found = sessions.find(firm);
  return found == sessions.end() ? GatewaySessions{} : found->second;
}

}  // namespace slotlog::protocol
