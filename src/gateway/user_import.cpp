#include "gateway/user_import.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <toml++/toml.h>

#include <regex>

#include "base/errors.h"
#include "base/whole_file.h"
#include "gateway/user_commands.h"
#include "gateway/user_name.h"

namespace slotlog::gateway {
namespace {

namespace fs = std::filesystem;
using namespace protocol;

constexpr std::string_view kDirectoryName = "gateway-users";

fs::path get_user_path(const fs::path& gateway_directory, const GatewayUserName& name) {
  return gateway_directory / kDirectoryName / (format_user_name(name) + ".toml");
}

std::uint32_t read_integer(const toml::table& table, std::string_view key, std::int64_t end) {
  const std::int64_t value = table[key].value_exact<std::int64_t>().value_or(-1);
  if (value >= 0 && value < end) return static_cast<std::uint32_t>(value);
  throw InputError(
      fmt::format("{} is missing or invalid, expected an integer from 0 to {}", key, end - 1));
}

void import_user(admin::OperatorClient& client, const fs::path& path) try {
  const GatewayUserName name = parse_user_name(path.stem());
  // No release has read such a file at a login.
  if (path.stem() != format_user_name(name)) throw InputError("expected a name in upper case");
  const toml::table table = toml::parse(read_text(path));
  for (const auto& [key, value] : table) {
    if (key != "firm" && key != "session" && key != "password_hash") {
      throw InputError(
          fmt::format("unknown key '{}', expected firm, session and password_hash", key.str()));
    }
  }
  const GatewayUserChange change{
      .name = name,
      .firm = FirmId{read_integer(table, "firm", kMaxFirmCount)},
      .session_number = static_cast<std::uint8_t>(read_integer(table, "session", kSessionsPerFirm)),
      .is_import = true};
  const std::string hash = table["password_hash"].value_exact<std::string>().value_or("");
  if (!crypto::is_password_hash(hash)) {
    throw InputError("password_hash is missing or invalid, expected a string \"$argon2id$...\"");
  }
  set_user(client, change, hash);
} catch (const toml::parse_error& error) {
  throw InputError(fmt::format("line {}: {}", error.source().begin.line, error.description()));
}

void import_reservation(admin::OperatorClient& client, const fs::path& path) {
  const std::string stem = path.stem();
  std::smatch match;
  if (!std::regex_match(stem, match, std::regex("firm-([0-9]{1,5})-session-([0-7])")) ||
      std::stoul(match[1]) >= kMaxFirmCount) {
    throw InputError("expected the file name firm-F-session-N.removed");
  }
  reserve_session(client, {.name = parse_user_name(read_text(path)),
                           .firm = FirmId{static_cast<std::uint32_t>(std::stoul(match[1]))},
                           .session_number = static_cast<std::uint8_t>(std::stoul(match[2])),
                           .is_import = true});
}

// The log has the contents on two disks, so a file that keeps its name is only compared again.
void retire_file(const fs::path& path) {
  std::error_code error;
  fs::rename(path, path.string() + ".old", error);
  if (error && error != std::errc::no_such_file_or_directory) {
    spdlog::warn("cannot rename {}, which the log has replaced: {}", path.string(),
                 error.message());
  }
}

}  // namespace

std::string read_text(const fs::path& path) try {
  const std::optional<ByteVector> bytes = read_whole_file(path);
  if (!bytes) throw InputError("the file is missing or a dangling link");
  std::string text(reinterpret_cast<const char*>(bytes->data()), bytes->size());
  if (text.find('\0') == std::string::npos) return text;
  throw InputError("the file is UTF-16 or binary, expected UTF-8");
} catch (const std::system_error& error) {
  throw InputError(error.what());
}

std::vector<fs::path> list_user_files(const fs::path& gateway_directory) {
  std::vector<fs::path> paths;
  if (!fs::exists(gateway_directory / kDirectoryName)) return paths;
  for (const fs::path& path : fs::directory_iterator(gateway_directory / kDirectoryName)) {
    if (path.extension() == ".toml" || path.extension() == ".removed") paths.push_back(path);
  }
  std::ranges::sort(
      paths, {}, [](const fs::path& path) { return std::pair(path.extension() != ".toml", path); });
  return paths;
}

bool has_user_file(const fs::path& gateway_directory, const GatewayUserName& name) {
  return fs::exists(fs::symlink_status(get_user_path(gateway_directory, name)));
}

ImportResult import_user_files(admin::OperatorClient& client, const fs::path& gateway_directory) {
  ImportResult result;
  if (list_user_files(gateway_directory).empty()) return result;
  const File lock = File::lock_directory(gateway_directory / kDirectoryName);
  for (const fs::path& path : list_user_files(gateway_directory)) {
    client.restart_timeout();
    try {
      if (path.extension() == ".toml") {
        import_user(client, path);
        ++result.user_count;
      } else {
        import_reservation(client, path);
      }
      // An earlier run may have logged the file, and failed before the disks had the entry.
      client.wait_until_durable();
      retire_file(path);
    } catch (const InputError& error) {
      result.errors.push_back(fmt::format(
          "{} is not imported: {}. Correct or delete the file, or replace the user with `slotlog "
          "gateway-user`",
          path.string(), error.what()));
    }
  }
  client.restart_timeout();
  return result;
}

void retire_user_file(const fs::path& gateway_directory, const GatewayUserName& name) {
  retire_file(get_user_path(gateway_directory, name));
}

}  // namespace slotlog::gateway
