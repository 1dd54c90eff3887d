#include "gateway/user_table.h"

#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>
#include <boost/tokenizer.hpp>
#include <charconv>
#include <set>
#include <sstream>

#include "base/errors.h"
#include "config/layout.h"
#include "gateway/gateway_key.h"
#include "gateway/source_networks.h"
#include "gateway/user_commands.h"
#include "gateway/user_import.h"
#include "gateway/user_name.h"

namespace slotlog::gateway {
namespace {

using namespace protocol;
using Fields = std::vector<std::string>;

Fields split_line(const std::string& line) {
  using Separator = boost::escaped_list_separator<char>;
  Fields fields;
  for (const std::string& field : boost::tokenizer<Separator>(line, Separator("", ",", "\""))) {
    fields.push_back(boost::trim_copy(field));
  }
  return fields;
}

void check_header(const Fields& header) {
  std::multiset<std::string> columns(header.begin(), header.end());
  if (columns.erase("name") != 1 || columns.erase("firm") != 1 || columns.erase("session") > 1 ||
      columns.erase("allow") > 1 || !columns.empty()) {
    throw InputError(
        "expected a header with the columns name and firm, and optionally session and allow");
  }
}

std::uint32_t parse_number(std::string_view column, const std::string& text, std::uint32_t end) {
  std::uint32_t value = 0;
  const std::from_chars_result result =
      std::from_chars(text.data(), text.data() + text.size(), value);
  if (result.ec == std::errc() && result.ptr == text.data() + text.size() && value < end)
    return value;
  throw InputError(
      fmt::format("{} is '{}', expected an integer from 0 to {}", column, text, end - 1));
}

GatewayUserChange parse_user(const Fields& header, const Fields& fields) {
  if (fields.size() != header.size()) {
    throw InputError(fmt::format("there are {} fields, expected {}", fields.size(), header.size()));
  }
  GatewayUserChange change;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    const std::string& column = header[index];
    const std::string& field = fields[index];
    if (column == "name") {
      change.name = parse_user_name(field);
    } else if (column == "firm") {
      change.firm = FirmId{parse_number(column, field, kMaxFirmCount)};
    } else if (column == "session" && !field.empty()) {
      change.session_number =
          static_cast<std::uint8_t>(parse_number(column, field, kSessionsPerFirm));
    } else if (column == "allow" && !field.empty()) {
      change.sets_networks = true;
      change.networks = parse_networks(field);
    }
  }
  return change;
}

// Predicts the effect of the file's lines on the log.
class ImportPlan {
 public:
  explicit ImportPlan(admin::OperatorClient& client) : client_(&client) {}

  void add_user(GatewayUserChange change) {
    const std::string name = format_user_name(change.name);
    if (!names_.insert(change.name).second)
      throw InputError(fmt::format("user {} is listed twice", name));
    config::check_identity(client_->get_config(), {link::Role::kFirm, get_value(change.firm)});
    client_->restart_timeout();
    const RegistryState state = client_->query_gateway_user(change.name, change.firm);
    GatewaySessions& sessions =
        sessions_by_firm_.try_emplace(change.firm, state.gateway_sessions).first->second;
    const GatewayUser& user = state.gateway_user;
    if (!user.is_active) {
      change.session_number = select_session_number(sessions, change);
      sessions[change.session_number] = {change.name, true};
      return changes.push_back(change);
    }
    if (!user.access.can_trade() || user.firm != change.firm ||
        choose_session_number(sessions, change) != user.session_number ||
        (change.sets_networks && user.networks != change.networks)) {
      throw InputError(fmt::format(
          "the log has user {} with firm {}, session {} and allow {}; `slotlog gateway-user` "
          "changes it",
          name, get_value(user.firm), user.session_number, format_networks(user.networks)));
    }
    changes.push_back(make_user_change(change.name, user));
  }

  // One per line. That of a user that the log has includes its encrypted password hash.
  std::vector<GatewayUserChange> changes;

 private:
  admin::OperatorClient* client_;
  std::set<GatewayUserName> names_;
  std::map<FirmId, GatewaySessions> sessions_by_firm_;
};

std::vector<GatewayUserChange> plan_import(admin::OperatorClient& client,
                                           const std::filesystem::path& path,
                                           const std::string& text) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  ImportPlan plan(client);
  std::size_t line_number = 0;
  try {
    std::istringstream lines(
        text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0));
    std::string line;
    std::getline(lines, line);
    const Fields header = split_line(line);
    line_number = 1;
    check_header(header);
    for (++line_number; std::getline(lines, line); ++line_number) {
      if (!boost::trim_copy(line).empty()) plan.add_user(parse_user(header, split_line(line)));
    }
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}{}: {}", path.string(),
                                 line_number == 0 ? "" : fmt::format(", line {}", line_number),
                                 error.what()));
  }
  return plan.changes;
}

}  // namespace

void import_user_table(
    admin::MarketClient& market, const std::filesystem::path& path,
    const std::function<void(const std::string&, const std::string&)>& report_password) {
  // Read once, because it may be a pipe.
  std::string text;
  try {
    text = read_text(path);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
  const auto plans = market.query_partitions(
      [&](admin::OperatorClient& client) { return plan_import(client, path, text); });
  const auto is_new = [](const GatewayUserChange& change) {
    return change.password_hash == crypto::SealedPasswordHash{};
  };
  std::optional<crypto::PublicKey> key;
  for (std::size_t line = 0; line < plans.front().size(); ++line) {
    std::vector<GatewayUserChange> changes;
    changes.reserve(plans.size());
    for (const auto& plan : plans) changes.push_back(plan[line]);
    if (std::ranges::none_of(changes, is_new)) continue;
    // A user that an earlier run has logged in some partition keeps its password.
    GatewayUserChange change = std::ranges::min(changes, {}, [&](const GatewayUserChange& other) {
      return std::pair(is_new(other), other.session_number);
    });
    if (is_new(change)) {
      if (!key) key = market.collect_results(provide_gateway_key).front();
      const std::string password = generate_password();
      report_password(format_user_name(change.name), password);
      change.password_hash = crypto::seal_password_hash(crypto::hash_password(password), *key);
    }
    market.run_step([&](admin::OperatorClient& client) {
      client.restart_timeout();
      log_sealed_user(client, change);
    });
  }
  market.run_step(&admin::OperatorClient::wait_until_durable);
}

}  // namespace slotlog::gateway
