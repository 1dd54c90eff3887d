#pragma once

#include <filesystem>
#include <span>
#include <string>

namespace slotlog::bench {

[[nodiscard]] inline std::string get_user_name(std::uint32_t firm) { return std::to_string(firm); }

// Logs a gateway user for each of `firms`, and returns the password that they share. Throws as
// admin::OperatorClient does.
[[nodiscard]] std::string add_gateway_users(const std::filesystem::path& cluster_directory,
                                            std::span<const std::uint32_t> firms);

}  // namespace slotlog::bench
