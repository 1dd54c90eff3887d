#include <fmt/format.h>
#include <toml++/toml.h>

#include <boost/locale/utf.hpp>
#include <sstream>

#include "base/errors.h"
#include "base/hex.h"
#include "config/config_file.h"
#include "config/settings_table.h"

namespace slotlog::config {

// TOML cannot represent other bytes, and toml++ would replace or drop them.
std::string quote_string(const std::string& text) {
  namespace utf = boost::locale::utf;
  for (auto position = text.begin(); position != text.end();) {
    const auto offset = position - text.begin();
    if (utf::is_valid_codepoint(utf::utf_traits<char>::decode(position, text.end()))) continue;
    throw InputError(fmt::format("the text has byte 0x{:02X} at offset {}, expected UTF-8",
                                 static_cast<unsigned char>(text[offset]), offset));
  }
  std::ostringstream output;
  output << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return output.str();
}

namespace {

template <class Value>
std::string format_setting(const SettingSpec& spec, const Value& value) {
  std::string comment(spec.comment);
  if constexpr (std::is_enum_v<Value>) {
    comment += fmt::format(" ({})", fmt::join(get_value_names(value), ", "));
  }
  std::string text = format_setting_value(value);
  if (std::is_enum_v<Value> || std::is_convertible_v<Value, std::string>) text = quote_string(text);
  return fmt::format("# {}\n{} = {}\n", comment, spec.key, text);
}

std::string format_integers(std::string_view key, const std::vector<std::uint64_t>& values) {
  if (values.empty()) return {};
  return fmt::format("{} = [{}]\n", key, fmt::join(values, ", "));
}

std::string format_addresses(std::string_view key, const NodeAddresses& addresses) {
  std::vector<std::string> elements;
  for (const auto& address : addresses) {
    if (address) elements.push_back(quote_string(link::format_endpoint(*address)));
  }
  return elements.empty() ? "" : fmt::format("\n{} = [{}]\n", key, fmt::join(elements, ", "));
}

std::string format_public_keys(const ClusterConfig& config, link::Role role) {
  if (config.get_public_keys(role).empty()) return {};
  std::string text = fmt::format("{}_keys = [\n", link::get_role_name(role));
  std::uint32_t id = 0;
  for (const crypto::PublicKey& key : config.get_public_keys(role)) {
    text += fmt::format("  \"{}\", # {}\n", encode_hex(key), id++);
  }
  return text + "]\n";
}

std::string format_former_keys(const std::vector<FormerReplicaKey>& keys) {
  if (keys.empty()) return {};
  std::string text =
      "# Valid only for signatures from before a replacement.\nformer_replica_keys = [\n";
  for (const auto& [replica, key, scope] : keys) {
    text += fmt::format("  {{ replica = {}, key = \"{}\", last_view = {}, last_batch = {} }},\n",
                        get_value(replica), encode_hex(key), get_value(scope.view),
                        scope.checkpoint_batch_number);
  }
  return text + "]\n";
}

std::string format_spares(const std::vector<Spare>& spares) {
  if (spares.empty()) return {};
  std::string text = "# The hosts that take the seats of lost nodes.\nspares = [\n";
  std::uint32_t id = 0;
  for (const Spare& spare : spares) {
    std::vector<std::string> fields;
    if (spare != Spare{}) fields.push_back(fmt::format("key = \"{}\"", encode_hex(spare.key)));
    for (const link::Role role : {link::Role::kReplica, link::Role::kMemnode}) {
      const std::optional<SeatHolder>& holder = spare.get_node(role);
      if (!holder) continue;
      const std::string_view name = link::get_role_name(role);
      fields.push_back(fmt::format("{}_key = \"{}\"", name, encode_hex(holder->key)));
      if (!holder->address) continue;
      fields.push_back(fmt::format("{}_address = {}", name,
                                   quote_string(link::format_endpoint(*holder->address))));
    }
    text += fmt::format("  {{ {} }}, # {}\n", fmt::join(fields, ", "), id++);
  }
  return text + "]\n";
}

std::string format_changes(const std::vector<protocol::CertifiedChange>& changes) {
  if (changes.empty()) return {};
  std::string text = "# The signed changes that led to these nodes.\nmembership_changes = [\n";
  for (const protocol::CertifiedChange& certified : changes) {
    ByteVector bytes;
    protocol::append_value(bytes, certified);
    text += fmt::format("  \"{}\", # {}\n", encode_hex(bytes), certified.change.number);
  }
  return text + "]\n";
}

}  // namespace

std::string format_cluster_config(const ClusterConfig& config) {
  std::string text = fmt::format(
      "# A slotlog cluster. This file holds no secret. See docs/configuration.md.\n"
      "format_version = {}\ncluster_id = \"{}\"\ngeneration = {}\n{}\n",
      kConfigFormatVersion, encode_hex(config.cluster_id), config.generation,
      format_integers("generation_first_indexes", config.generation_first_indexes) +
          format_integers("predecessor_generations", config.predecessor_generations) +
          format_integers("disputed_generations", config.disputed_generations));
  if (config.disputed_log_id != 0) {
    text += fmt::format("disputed_log_id = {}\n\n", config.disputed_log_id);
  }
  if (config.halted_generation != 0) {
    text += fmt::format("halted_generation = {}\n\n", config.halted_generation);
  }
  visit_settings(config.settings, [&text](const SettingSpec& spec, const auto& value) {
    text += format_setting(spec, value);
  });
  text += format_addresses("replica_addresses", config.replica_addresses);
  text += format_addresses("memnode_addresses", config.memnode_addresses);
  text += "\n# Ed25519 public keys. The index in each array is the id.\n";
  for (const link::Role role : kRoles) text += format_public_keys(config, role);
  if (!config.added_firms.empty()) {
    text += fmt::format(
        "# These firms' keys are valid only with their add-firm entries.\nadded_firms = [{}]\n",
        fmt::join(config.added_firms, ", "));
  }
  return text + format_former_keys(config.former_replica_keys) + format_spares(config.spares) +
         format_changes(config.membership_changes);
}

}  // namespace slotlog::config
