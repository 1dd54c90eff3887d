#include "link/identity.h"

#include <fmt/format.h>

#include <charconv>

#include "base/errors.h"

namespace slotlog::link {

std::string_view get_role_name(Role role) {
  constexpr std::array<std::string_view, kRoleCount> kNames = {"replica",    "memnode",  "firm",
                                                               "subscriber", "operator", "engine",
                                                               "gateway",    "reader",   "host"};
  return kNames.at(static_cast<std::size_t>(role));
}

std::string format_identity(const PeerIdentity& identity) {
  return fmt::format("{}-{}", get_role_name(identity.role), identity.id);
}

PeerIdentity parse_identity(std::string_view text) {
  const std::string_view digits = text.substr(text.find('-') + 1);
  std::uint32_t id = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), id);
  for (std::size_t role = 0; role < kRoleCount; ++role) {
    const PeerIdentity identity{static_cast<Role>(role), id};
    if (format_identity(identity) == text) return identity;
  }
  throw InputError(fmt::format(
      "invalid name '{}': expected a role and an id, such as firm-3 or replica-0", text));
}

}  // namespace slotlog::link
