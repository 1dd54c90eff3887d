#include "link/identity.h"

#include <fmt/format.h>

namespace slotlog::link {

std::string_view get_role_name(Role role) {
  constexpr std::array<std::string_view, kRoleCount> kNames = {"replica", "memnode", "firm",
                                                               "subscriber", "operator"};
  return kNames.at(static_cast<std::size_t>(role));
}

std::string format_identity(const PeerIdentity& identity) {
  return fmt::format("{}-{}", get_role_name(identity.role), identity.id);
}

}  // namespace slotlog::link
