#include "gateway/user_table.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <charconv>
#include <set>

#include "base/errors.h"
#include "base/table_reader.h"
#include "config/layout.h"
#include "gateway/gateway_key.h"
#include "gateway/market_users.h"
#include "gateway/source_networks.h"
#include "gateway/user_commands.h"
#include "gateway/user_name.h"

namespace slotlog::gateway {
namespace {

using namespace protocol;
using Fields = std::vector<std::string>;

Fields read_header(TableReader& reader) {
  Fields header;
  if (!reader.read_row(header)) throw InputError("the file has no header");
  for (std::string& column : header) boost::to_lower(column);
  std::multiset<std::string> columns(header.begin(), header.end());
  columns.erase("");
  if (columns.erase("name") != 1 || columns.erase("firm") != 1 || columns.erase("session") > 1 ||
      columns.erase("allow") > 1 || !columns.empty()) {
    throw InputError(
        fmt::format("expected a header with the columns name and firm, optionally session and "
                    "allow, and no other; found {}",
                    reader.quote_line()));
  }
  return header;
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
    } else if (!field.empty()) {
      throw InputError(fmt::format("the column of '{}' has no name in the header", field));
    }
  }
  return change;
}

// A copy of one partition's user could give back a password or an access that an incomplete command
// has taken away in another.
void check_partitions_agree(const std::string& name, const GatewayUser& active_user,
                            const std::vector<GatewayUser>& users) {
  for (const GatewayUser& user : users) {
    if (user.is_active ? user == active_user : user.password_hash != active_user.password_hash)
      continue;
    throw InputError(fmt::format(
        "the partitions disagree on user {0}; `slotlog gateway-user {0}` gives it one password "
        "with --firm, or removes it",
        name));
  }
}

// Predicts the effect of the file's lines on the logs.
class ImportPlan {
 public:
  explicit ImportPlan(admin::MarketClient& market) : market_(&market) {}

  void add_user(GatewayUserChange change) {
    const std::string name = format_user_name(change.name);
    if (!names_.insert(change.name).second)
      throw InputError(fmt::format("user {} is listed twice", name));
    config::check_identity(market_->get_config(), {link::Role::kFirm, get_value(change.firm)});
    MarketUser market_user{.sessions = planned_sessions_[change.firm]};
    for (const RegistryState& state : market_->query_partitions([&](admin::OperatorClient& client) {
           client.restart_timeout();
           return client.query_gateway_user(change.name, change.firm);
         })) {
      market_user.add_state(change.name, state);
    }
    require_first_partition(*market_);
    const auto active_user = std::ranges::find_if(market_user.users, &GatewayUser::is_active);
    if (active_user == market_user.users.end()) {
      change.session_number = select_session_number(market_user.sessions, change);
      planned_sessions_[change.firm][change.session_number] = {change.name, true};
      return changes.push_back(change);
    }
    const GatewayUser& user = *active_user;
    check_partitions_agree(name, user, market_user.users);
    if (!user.access.can_trade() || user.firm != change.firm ||
        choose_session_number(market_user.sessions, change) != user.session_number ||
        (change.sets_networks && user.networks != change.networks)) {
      throw InputError(fmt::format(
          "the log has user {} with firm {}, session {} and allow {}; `slotlog gateway-user` "
          "changes it",
          name, get_value(user.firm), user.session_number, format_networks(user.networks)));
    }
    if (std::ranges::all_of(market_user.users, &GatewayUser::is_active)) return;
    changes.push_back(make_user_change(change.name, user));
  }

  // One per user that a partition lacks. It has the encrypted password hash if another has the
  // user.
  std::vector<GatewayUserChange> changes;

 private:
  admin::MarketClient* market_;
  std::set<GatewayUserName> names_;
  std::map<FirmId, GatewaySessions> planned_sessions_;
};

std::vector<GatewayUserChange> plan_import(admin::MarketClient& market,
                                           const std::filesystem::path& path) {
  ImportPlan plan(market);
  TableReader reader(path);
  try {
    const Fields header = read_header(reader);
    for (Fields fields; reader.read_row(fields);) plan.add_user(parse_user(header, fields));
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", reader.describe_position(), error.what()));
  }
  return plan.changes;
}

}  // namespace

void import_user_table(
    admin::MarketClient& market, const std::filesystem::path& path,
    const std::function<void(const std::string&, const std::string&)>& report_password) {
  std::optional<crypto::PublicKey> key;
  for (GatewayUserChange change : plan_import(market, path)) {
    // A user that an earlier run has logged in some partition keeps its password.
    if (change.password_hash == crypto::SealedPasswordHash{}) {
      if (!key) key = market.collect_results(provide_gateway_key).front();
      const std::string password = generate_password();
      report_password(format_user_name(change.name), password);
      change.password_hash = crypto::seal_password_hash(crypto::hash_password(password), *key);
    }
    for (const bool is_first : {true, false}) {
      market.run_step([&](admin::OperatorClient& client) {
        client.restart_timeout();
        if ((client.get_config().settings.partition == 0) == is_first)
          log_sealed_user(client, change);
      });
      require_first_partition(market);
    }
  }
  market.run_step(&admin::OperatorClient::wait_until_durable);
}

}  // namespace slotlog::gateway
