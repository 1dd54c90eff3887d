#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "base/file_io.h"

namespace slotlog::gateway {

// The session of the log in which a user's orders commit.
struct SessionSlot {
  std::uint32_t firm = 0;
  std::uint32_t number = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): a false positive of clang-tidy 14.
  auto operator<=>(const SessionSlot&) const = default;
};

// One file per user, DIR/gateway-users/NAME.toml, with its slot and its password's hash. Each login
// reads the file, so a change needs no restart. Names and passwords are case-insensitive.
class UserStore {
 public:
  explicit UserStore(const std::filesystem::path& cluster_directory);

  // Waits for other writers. Hold the result across choose_slot() and any change.
  [[nodiscard]] File lock_directory() const;
  // The slot for user `name`, which no other user has: `number` if given, else the user's present
  // one, else the firm's highest one that no other user has had. Throws InputError if that is taken
  // or none is free.
  [[nodiscard]] SessionSlot choose_slot(const std::string& name, std::uint32_t firm,
                                        std::optional<std::uint32_t> number) const;
  // Adds or replaces a user, and returns its generated password. Throws InputError for a name other
  // than 1 to 6 ASCII letters and digits.
  [[nodiscard]] std::string create_user(const std::string& name, const SessionSlot& slot) const;
  // Throws InputError if there is no such user.
  void remove_user(const std::string& name) const;

  // Hashes the password whether or not the user exists. Throws for a damaged or unreadable file.
  [[nodiscard]] std::optional<SessionSlot> authenticate_user(const std::string& name,
                                                             const std::string& password) const;

 private:
  [[nodiscard]] std::filesystem::path get_user_path(const std::string& name) const;
  // The file with the name of the last user that gave up `slot`.
  [[nodiscard]] std::filesystem::path get_tombstone_path(const SessionSlot& slot) const;
  // Does nothing if user `name` has no slot, or has `next_slot`.
  void write_tombstone(const std::string& name, std::optional<SessionSlot> next_slot) const;
  // The name of each user of `firm`, with its session number.
  [[nodiscard]] std::map<std::string, std::uint32_t> list_firm_users(std::uint32_t firm) const;

  std::filesystem::path directory_;
};

[[nodiscard]] std::string convert_to_upper_case(const std::string& text);
[[nodiscard]] bool is_valid_username(const std::string& name);

}  // namespace slotlog::gateway
