#pragma once

#include "admin/operator_client.h"

// Releases before 0.4 kept a gateway's users in DIR/gateway-users: NAME.toml for each user, and
// firm-F-session-N.removed for each reserved session number.
namespace slotlog::gateway {

struct ImportResult {
  std::size_t user_count = 0;
  // One message for each file that is invalid or conflicts with the log. Such a file stays.
  std::vector<std::string> errors;
};

// Throws InputError if the file is unreadable or is no UTF-8 text.
[[nodiscard]] std::string read_text(const std::filesystem::path& path);

// The files in `gateway_directory` that have not been imported, the users first.
[[nodiscard]] std::vector<std::filesystem::path> list_user_files(
    const std::filesystem::path& gateway_directory);
[[nodiscard]] bool has_user_file(const std::filesystem::path& gateway_directory,
                                 const protocol::GatewayUserName& name);

// Logs what those files contain, and appends ".old" to their names. After an interruption it can
// run again. Throws what OperatorClient throws.
ImportResult import_user_files(admin::OperatorClient& client,
                               const std::filesystem::path& gateway_directory);
// Renames the user's file in the same way, if it exists. Call it once a command has replaced it.
void retire_user_file(const std::filesystem::path& gateway_directory,
                      const protocol::GatewayUserName& name);

}  // namespace slotlog::gateway
