#include "gateway/user_store.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <toml++/toml.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <locale>

#include "base/errors.h"
#include "base/file_io.h"
#include "base/whole_file.h"
#include "crypto/password_hash.h"
#include "crypto/signature.h"
#include "gateway/soupbintcp.h"
#include "protocol/ids.h"

namespace slotlog::gateway {
namespace {

struct User {
  SessionSlot slot;
  std::string password_hash;
};

// 50 bits. The alphabet's size divides 256, so the characters are uniform.
std::string generate_password() {
  constexpr std::string_view kAlphabet = "ABCDEFGHJKLMNPQRSTUVWXYZ23456789";
  std::array<std::byte, kPasswordSize> random_bytes{};
  crypto::fill_random(random_bytes);
  std::string password;
  for (const std::byte value : random_bytes) {
    password += kAlphabet[std::to_integer<std::size_t>(value) % kAlphabet.size()];
  }
  return password;
}

std::optional<User> read_user(const std::filesystem::path& path) try {
  const std::optional<ByteVector> bytes = read_whole_file(path);
  if (!bytes) return std::nullopt;
  const toml::table table =
      toml::parse(std::string_view(reinterpret_cast<const char*>(bytes->data()), bytes->size()));
  const auto firm = table["firm"].value<std::uint32_t>();
  const auto number = table["session"].value<std::uint32_t>();
  const auto password_hash = table["password_hash"].value<std::string>();
  if (!firm || !number || !password_hash) {
    throw InputError(path.string() +
                     ": expected the integers firm and session, and the string password_hash");
  }
  return User{{*firm, *number}, *password_hash};
} catch (const toml::parse_error& error) {
  throw InputError(fmt::format("{}: line {}: {}", path.string(), error.source().begin.line,
                               error.description()));
}

}  // namespace

std::string convert_to_upper_case(const std::string& text) {
  return boost::to_upper_copy(text, std::locale::classic());
}

bool is_valid_username(const std::string& name) {
  return !name.empty() && name.size() <= kUsernameSize && std::ranges::all_of(name, [](char value) {
    return std::isalnum(value, std::locale::classic());
  });
}

UserStore::UserStore(const std::filesystem::path& cluster_directory)
    : directory_(cluster_directory / "gateway-users") {}

std::filesystem::path UserStore::get_user_path(const std::string& name) const {
  if (!is_valid_username(name)) {
    throw InputError(fmt::format("the user name is '{}', expected 1 to {} letters and digits", name,
                                 kUsernameSize));
  }
  return directory_ / (convert_to_upper_case(name) + ".toml");
}

File UserStore::lock_directory() const {
  if (!std::filesystem::exists(directory_)) {
    create_directories_durably(directory_);
    std::filesystem::permissions(directory_, std::filesystem::perms::owner_all);
  }
  File directory(directory_, O_RDONLY | O_DIRECTORY);
  if (::flock(directory.get_descriptor(), LOCK_EX) != 0) {
    throw_system_error("locking " + directory_.string());
  }
  return directory;
}

std::filesystem::path UserStore::get_tombstone_path(const SessionSlot& slot) const {
  return directory_ / fmt::format("firm-{}-session-{}.removed", slot.firm, slot.number);
}

void UserStore::write_tombstone(const std::string& name, std::optional<SessionSlot> next_slot) const
    try {
  const std::optional<User> user = read_user(get_user_path(name));
  if (!user || user->slot == next_slot) return;
  const std::string text = convert_to_upper_case(name);
  replace_file_durably(get_tombstone_path(user->slot), std::as_bytes(std::span(text)));
} catch (const InputError& error) {
  spdlog::warn("{}; a new user may get that user's session number", error.what());
}

std::map<std::string, std::uint32_t> UserStore::list_firm_users(std::uint32_t firm) const {
  std::map<std::string, std::uint32_t> users;
  if (!std::filesystem::exists(directory_)) return users;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory_)) {
    if (path.extension() != ".toml") continue;
    try {
      const std::optional<User> user = read_user(path);
      if (user && user->slot.firm == firm) users[path.stem()] = user->slot.number;
    } catch (const InputError& error) {
      spdlog::warn("{}; that user cannot log in", error.what());
    }
  }
  return users;
}

SessionSlot UserStore::choose_slot(const std::string& name, std::uint32_t firm,
                                   std::optional<std::uint32_t> number) const {
  std::map<std::string, std::uint32_t> other_users = list_firm_users(firm);
  const auto previous = other_users.extract(get_user_path(name).stem());
  std::map<std::uint32_t, std::string> owners;
  for (const auto& [other_name, other_number] : other_users) owners[other_number] = other_name;
  if (number && owners.contains(*number)) {
    throw InputError(fmt::format(
        "session {} of firm {} belongs to user {}; two users of one session would replace each "
        "other's logins and share their orders",
        *number, firm, owners[*number]));
  }
  if (number) return {firm, *number};
  if (previous && !owners.contains(previous.mapped())) return {firm, previous.mapped()};
  const std::string username = convert_to_upper_case(name);
  // A Client selects the lowest free number.
  for (std::uint32_t candidate = protocol::kSessionsPerFirm; candidate-- > 0;) {
    if (owners.contains(candidate)) continue;
    const auto last_owner = read_whole_file(get_tombstone_path({firm, candidate}));
    if (!last_owner || std::ranges::equal(*last_owner, std::as_bytes(std::span(username)))) {
      return {firm, candidate};
    }
  }
  throw InputError(
      fmt::format("all {} sessions of firm {} belong to other users, present or removed; "
                  "--session reuses the number and account of a removed user",
                  protocol::kSessionsPerFirm, firm));
}

std::string UserStore::create_user(const std::string& name, const SessionSlot& slot) const {
  const std::filesystem::path path = get_user_path(name);
  std::string password = generate_password();
  const std::string text = fmt::format("firm = {}\nsession = {}\npassword_hash = \"{}\"\n",
                                       slot.firm, slot.number, crypto::hash_password(password));
  write_tombstone(name, slot);
  replace_file_durably(path, std::as_bytes(std::span(text)));
  return password;
}

void UserStore::remove_user(const std::string& name) const {
  const std::filesystem::path path = get_user_path(name);
  if (!std::filesystem::exists(path)) {
    throw InputError(fmt::format("there is no user {}: {} does not exist", name, path.string()));
  }
  write_tombstone(name, std::nullopt);
  remove_file_durably(path);
}

std::optional<SessionSlot> UserStore::authenticate_user(const std::string& name,
                                                        const std::string& password) const {
  static const std::string unknown_user_hash = crypto::hash_password(generate_password());
  const auto user = is_valid_username(name) ? read_user(get_user_path(name)) : std::nullopt;
  const bool is_match = crypto::verify_password(user ? user->password_hash : unknown_user_hash,
                                                convert_to_upper_case(password));
  return user && is_match ? std::optional(user->slot) : std::nullopt;
}

}  // namespace slotlog::gateway
