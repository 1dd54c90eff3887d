#include "bench/gateway_users.h"

#include "base/shutdown_signal.h"
#include "gateway/user_commands.h"
#include "gateway/user_name.h"

namespace slotlog::bench {

std::string add_gateway_users(const std::filesystem::path& cluster_directory,
                              std::span<const std::uint32_t> firms) {
  admin::OperatorClient client({.cluster_directory = cluster_directory});
  std::string password = gateway::generate_password();
  const std::string password_hash = crypto::hash_password(password);
  for (const std::uint32_t firm : firms) {
    if (is_shutdown_requested()) throw std::runtime_error("interrupted while adding users");
    client.restart_timeout();
    gateway::log_user(client,
                      {gateway::parse_user_name(get_user_name(firm)), protocol::FirmId{firm}, 0},
                      password_hash);
  }
  return password;
}

}  // namespace slotlog::bench
