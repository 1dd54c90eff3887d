#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <set>

#include "base/errors.h"
#include "base/hex.h"
#include "config/config_file.h"
#include "config/membership.h"
#include "config/released_config.h"
#include "config/settings_table.h"

namespace slotlog::config {
namespace {

// Hands out the values of a table and remembers which keys were asked for.
class TableReader {
 public:
  explicit TableReader(toml::table table) : table_(std::move(table)) {}

  const toml::node* find_value(std::string_view key) {
    known_keys_.emplace(key);
    return table_.get(key);
  }

  const toml::node& get_value(std::string_view key) {
    const toml::node* node = find_value(key);
    if (node == nullptr) throw InputError(fmt::format("the required key {} is missing", key));
    return *node;
  }

  // Accepts a key that error messages do not list. Returns whether the table has it.
  bool skip_key(std::string_view key) { return table_.erase(key) > 0; }

  void refuse_unknown_keys() const {
    for (const auto& [key, node] : table_) {
      if (known_keys_.contains(key.str())) continue;
      throw InputError(fmt::format("line {}: unknown key '{}'; the keys are {}",
                                   node.source().begin.line, key.str(),
                                   fmt::join(known_keys_, ", ")));
    }
  }

 private:
  toml::table table_;
  std::set<std::string, std::less<>> known_keys_;
};

[[noreturn]] void refuse_value(std::string_view key, const toml::node& node,
                               std::string_view expected) {
  constexpr std::size_t kMaxQuotedSize = 80;
  std::ostringstream value;
  node.visit([&value](const auto& concrete_node) { value << concrete_node; });
  throw InputError(fmt::format("line {}: {} is {}, expected {}", node.source().begin.line, key,
                               value.str().substr(0, kMaxQuotedSize), expected));
}

std::uint64_t read_integer(const SettingSpec& spec, const toml::node& node) {
  const auto value = node.value_exact<std::int64_t>();
  if (!value || std::cmp_less(*value, spec.minimum) || std::cmp_greater(*value, spec.maximum)) {
    refuse_value(spec.key, node,
                 fmt::format("an integer from {} to {}", spec.minimum, spec.maximum));
  }
  return *value;
}

template <class Value>
void read_setting(const SettingSpec& spec, const toml::node& node, Value& value) {
  if constexpr (std::is_enum_v<Value>) {
    const auto names = get_value_names(value);
    const auto match = std::ranges::find(names, node.value_or(std::string_view()));
    if (match == names.end()) {
      refuse_value(spec.key, node, fmt::format("\"{}\"", fmt::join(names, "\" or \"")));
    }
    value = static_cast<Value>(match - names.begin());
  } else if constexpr (std::is_same_v<Value, std::filesystem::path>) {
    value = node.value_or(std::string_view());
    if (value.empty()) refuse_value(spec.key, node, "a path in quotes");
  } else if constexpr (std::is_same_v<Value, std::string>) {
    value = node.value_or(std::string_view());
    if (!node.is_string() || (value.empty() && !spec.may_be_empty)) {
      refuse_value(spec.key, node, "text in quotes");
    }
  } else if constexpr (std::is_same_v<Value, Duration>) {
    value = std::chrono::microseconds(read_integer(spec, node));
  } else {
    value = read_integer(spec, node);
  }
}

void read_settings(TableReader& reader, Settings& settings) {
  visit_settings(settings, [&reader](const SettingSpec& spec, auto& value) {
    if (const toml::node* node = reader.find_value(spec.key)) read_setting(spec, *node, value);
  });
}

// Release 0.2.0 wrote `max_faulty_firms`, which has no effect now, and its own default timeout.
void upgrade_released_settings(TableReader& reader, Settings& settings) {
  if (reader.skip_key("max_faulty_firms") &&
      settings.minimum_failure_timeout == std::chrono::microseconds(1500)) {
    settings.minimum_failure_timeout = Settings{}.minimum_failure_timeout;
  }
}

void read_hex(std::string_view key, const toml::node& node, MutableByteSpan output) {
  if (!decode_hex(node.value_or(std::string_view()), output)) {
    refuse_value(key, node, fmt::format("{} hexadecimal digits in quotes", 2 * output.size()));
  }
}

std::vector<crypto::PublicKey> read_public_keys(TableReader& reader, link::Role role) {
  const std::string key = fmt::format("{}_keys", link::get_role_name(role));
  const toml::node& node = reader.get_value(key);
  if (!node.is_array()) refuse_value(key, node, "an array of public keys");
  std::vector<crypto::PublicKey> keys;
  for (const toml::node& element : *node.as_array()) {
    const std::string element_key = fmt::format("{}[{}]", key, keys.size());
    read_hex(element_key, element, keys.emplace_back());
  }
  return keys;
}

// It may name firms that `firm_keys` lacks.
std::set<std::uint32_t> read_added_firms(TableReader& reader) {
  constexpr std::string_view kKey = "added_firms";
  std::set<std::uint32_t> firms;
  const toml::node* node = reader.find_value(kKey);
  if (node == nullptr) return firms;
  if (!node->is_array()) refuse_value(kKey, *node, "an array of firm ids");
  for (const toml::node& element : *node->as_array()) {
    firms.insert(static_cast<std::uint32_t>(
        read_integer({.key = kKey, .maximum = protocol::kMaxFirmCount - 1}, element)));
  }
  return firms;
}

FormerReplicaKey read_former_key(const toml::node& node) {
  if (!node.is_table()) refuse_value("former_replica_keys", node, "an array of tables");
  TableReader reader(*node.as_table());
  const auto read_field = [&reader](const SettingSpec& spec) {
    return read_integer(spec, reader.get_value(spec.key));
  };
  FormerReplicaKey former{
      .replica =
          protocol::kReplicaIds.at(read_field({.key = "replica", .maximum = kNodeCount - 1})),
      .last_scope = {protocol::View{read_field({"last_view"})}, read_field({"last_batch"})}};
  read_hex("key", reader.get_value("key"), former.key);
  reader.refuse_unknown_keys();
  return former;
}

std::vector<std::uint64_t> read_positive_integers(TableReader& reader, std::string_view key) {
  std::vector<std::uint64_t> values;
  const toml::node* node = reader.find_value(key);
  if (node == nullptr) return values;
  if (!node->is_array()) refuse_value(key, *node, "an array of positive integers");
  for (const toml::node& element : *node->as_array()) {
    values.push_back(read_integer({.key = key, .minimum = 1}, element));
  }
  return values;
}

link::NetworkEndpoint read_address(std::string_view key, const toml::node& node) {
  try {
    const link::Endpoint endpoint = link::parse_endpoint(node.value_or(std::string_view()));
    if (const auto* address = std::get_if<link::NetworkEndpoint>(&endpoint)) return *address;
  } catch (const InputError&) {
    // Reported below, with the key and the line.
  }
  refuse_value(key, node, R"("HOST:PORT" or "[IPV6]:PORT")");
}

NodeAddresses read_addresses(TableReader& reader, std::string_view key) {
  NodeAddresses addresses;
  const toml::node* node = reader.find_value(key);
  if (node == nullptr) return addresses;
  const toml::array* array = node->as_array();
  if (array == nullptr || array->size() != kNodeCount) {
    refuse_value(key, *node, fmt::format("an array of {} addresses", kNodeCount));
  }
  for (std::size_t id = 0; id < kNodeCount; ++id) {
    addresses[id] = read_address(fmt::format("{}[{}]", key, id), (*array)[id]);
  }
  return addresses;
}

Spare read_spare(const toml::node& node) {
  if (!node.is_table()) refuse_value("spares", node, "an array of tables");
  Spare spare;
  if (node.as_table()->empty()) return spare;
  TableReader reader(*node.as_table());
  read_hex("key", reader.get_value("key"), spare.key);
  for (const auto& [role, holder] :
       {std::pair("replica", &spare.replica), std::pair("memnode", &spare.memnode)}) {
    const std::string key_name = fmt::format("{}_key", role);
    const std::string address_name = fmt::format("{}_address", role);
    const toml::node* key = reader.find_value(key_name);
    if (key == nullptr) continue;
    read_hex(key_name, *key, holder->emplace().key);
    if (const toml::node* address = reader.find_value(address_name)) {
      (*holder)->address = read_address(address_name, *address);
    }
  }
  reader.refuse_unknown_keys();
  return spare;
}

protocol::CertifiedChange read_change(const toml::node& node) {
  ByteVector bytes(protocol::get_encoded_size(protocol::CertifiedChange{}));
  read_hex("membership_changes", node, bytes);
  const auto certified = protocol::decode_value<protocol::CertifiedChange>(bytes);
  if (!certified) refuse_value("membership_changes", node, "a change that slotlog wrote");
  return *certified;
}

template <class Element>
std::vector<Element> read_array(TableReader& reader, std::string_view key,
                                Element (*read_element)(const toml::node&)) {
  std::vector<Element> elements;
  const toml::node* node = reader.find_value(key);
  if (node == nullptr) return elements;
  if (!node->is_array()) refuse_value(key, *node, "an array");
  for (const toml::node& element : *node->as_array()) elements.push_back(read_element(element));
  return elements;
}

toml::table parse_table(std::string_view text) {
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF") ||
      text.find('\0') != std::string_view::npos) {
    throw InputError("the file is UTF-16 or binary, expected UTF-8");
  }
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw InputError(fmt::format("line {}, column {}: {}", error.source().begin.line,
                                 error.source().begin.column, error.description()));
  }
}

// Whether all of `value` is one TOML integer, or one TOML string with its quotes.
bool is_literal(const std::string& value) {
  if (value.find_first_not_of("0123456789_") == std::string::npos) return !value.empty();
  try {
    // Inside brackets, a comment that would hide the rest of a command is an error.
    const toml::table table = toml::parse(fmt::format("v = [{}]", value));
    return table["v"][0].is_string() && !table["v"][1] && value.back() == value.front();
  } catch (const toml::parse_error&) {
    return false;
  }
}

}  // namespace

ClusterConfig parse_cluster_config(std::string_view text) {
  TableReader reader(parse_table(text));
  const toml::node& version = reader.get_value("format_version");
  if (version.value_exact<std::int64_t>() != kConfigFormatVersion) {
    refuse_value("format_version", version,
                 fmt::format("{}, the version that this program reads", kConfigFormatVersion));
  }
  ClusterConfig config;
  read_hex("cluster_id", reader.get_value("cluster_id"), config.cluster_id);
  config.generation =
      read_integer({.key = "generation", .minimum = 1}, reader.get_value("generation"));
  config.generation_first_indexes = read_positive_integers(reader, "generation_first_indexes");
  config.predecessor_generations = read_positive_integers(reader, "predecessor_generations");
  config.disputed_generations = read_positive_integers(reader, "disputed_generations");
  if (const toml::node* node = reader.find_value("disputed_log_id")) {
    config.disputed_log_id = read_integer({.key = "disputed_log_id", .minimum = 1}, *node);
  }
  if (const toml::node* node = reader.find_value("halted_generation")) {
    config.halted_generation = read_integer({.key = "halted_generation", .minimum = 1}, *node);
  }
  read_settings(reader, config.settings);
  upgrade_released_settings(reader, config.settings);
  config.replica_addresses = read_addresses(reader, "replica_addresses");
  config.memnode_addresses = read_addresses(reader, "memnode_addresses");
  for (const link::Role role : kRoles) {
    if (role == link::Role::kGateway && reader.find_value("gateway_keys") == nullptr) continue;
    if (role == link::Role::kReader && reader.find_value("reader_keys") == nullptr) continue;
    const bool is_shared =
        role == link::Role::kEngine && reader.find_value("engine_keys") == nullptr;
    config.public_keys[static_cast<std::size_t>(role)] =
        is_shared ? config.get_public_keys(link::Role::kReplica) : read_public_keys(reader, role);
  }
  config.added_firms = read_added_firms(reader);
  config.added_firms.merge(find_commented_firms(text, config.get_public_keys(link::Role::kFirm)));
  config.former_replica_keys = read_array(reader, "former_replica_keys", read_former_key);
  config.spares = read_array(reader, "spares", read_spare);
  config.membership_changes = read_array(reader, "membership_changes", read_change);
  check_change_sequence(config);
  reader.refuse_unknown_keys();
  check_cluster_config(config);
  return config;
}

Transport parse_transport(std::string_view name) {
  Transport transport{};
  read_setting({"transport"}, toml::value(std::string(name)), transport);
  return transport;
}

void apply_setting(Settings& settings, std::string_view assignment) {
  const std::size_t separator = assignment.find('=');
  if (separator == std::string_view::npos) {
    throw InputError(fmt::format("setting '{}': expected KEY=VALUE", assignment));
  }
  const std::string key = boost::trim_copy(std::string(assignment.substr(0, separator)));
  const std::string value = boost::trim_copy(std::string(assignment.substr(separator + 1)));
  try {
    TableReader reader(parse_table(fmt::format("{} = {}", quote_string(key),
                                               is_literal(value) ? value : quote_string(value))));
    read_settings(reader, settings);
    reader.refuse_unknown_keys();
  } catch (const InputError& error) {
    throw InputError(fmt::format("setting '{}': {}", assignment, error.what()));
  }
}

}  // namespace slotlog::config
