#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <regex>

#include "admin/key_moves.h"
#include "base/errors.h"
#include "base/hex.h"
#include "base/table_reader.h"
#include "cli/command.h"
#include "cli/standard_output.h"
#include "client/route_fetcher.h"
#include "config/market.h"

namespace slotlog::cli {
namespace {

using admin::Json;

// fmt escapes invalid UTF-8, control and format characters, and every space but that of ASCII.
bool has_invisible_character(std::string key) {
  // Letters and marks without a glyph: fillers, the grapheme joiner and variation selectors.
  static const std::regex kBlankCharacters(
      "\u034F|\u115F|\u1160|\u2800|\u3164|\uFFA0|\xEF\xB8[\x80-\x8F]");
  std::erase_if(key, [](char value) { return value == '"' || value == '\\'; });
  return fmt::format("{:?}", key) != '"' + key + '"' || std::regex_search(key, kBlankCharacters);
}

std::string parse_key(const std::string& text, bool is_hex) {
  if (!is_hex && (text.starts_with(' ') || text.ends_with(' '))) {
    throw InputError(fmt::format(
        "the key {:?} starts or ends with a space. Remove the padding, or give --hex if it is part "
        "of the key",
        text));
  }
  if (!is_hex && !has_invisible_character(text)) return text;
  if (!is_hex) {
    throw InputError(fmt::format(
        "the key {:?} has an invisible character, such as a no-break space, or is not UTF-8. Its "
        "bytes are {}. Retype it, or give --hex if they are intended",
        text, encode_hex(std::as_bytes(std::span(text)))));
  }
  std::string key(text.size() / 2, '\0');
  if (decode_hex(text, std::as_writable_bytes(std::span(key)))) return key;
  throw InputError(
      fmt::format("the key {:?} is not hexadecimal: expected an even number of digits", text));
}

void add_move(protocol::RouteTable& moves, std::string_view key, std::uint32_t partition) {
  if (partition >= config::kMaxPartitionCount) {
    throw InputError(fmt::format("the partition is {}, expected 0 to {}", partition,
                                 config::kMaxPartitionCount - 1));
  }
  if (moves.emplace(protocol::make_routing_key(key), partition).first->second != partition) {
    throw InputError(fmt::format("the key {:?} has two partitions", key));
  }
  if (moves.size() > admin::kMaxRouteCount) {
    throw InputError(fmt::format("the table holds at most {} keys", admin::kMaxRouteCount));
  }
}

// Accepts what spreadsheets save: a header, quotes, any line ending, and empty rows and columns.
protocol::RouteTable read_moves(const std::filesystem::path& path, bool is_hex) {
  constexpr std::size_t kMaxLineSize = 8 * kMaxRoutingKeySize;
  const std::regex row(
      R"re((?:"((?:[^"]|"")*)"|([^",;\t]*?))\s*[,;\t]\s*("?)([0-9]{1,9}|partition)\3[\s,;]*)re",
      std::regex::icase);
  protocol::RouteTable moves;
  TableReader reader(path);
  try {
    while (const std::optional<std::string_view> text = reader.read_line()) {
      const std::string line = boost::trim_copy(std::string(*text));
      std::smatch match;
      const bool is_row = line.size() <= kMaxLineSize && std::regex_match(line, match, row);
      const bool is_header = is_row && boost::iequals(match.str(4), "partition");
      if (!is_row || (is_header && !moves.empty())) {
        throw InputError(fmt::format("found {}, expected KEY,PARTITION", reader.quote_line()));
      }
      if (is_header) continue;
      const std::string key = boost::replace_all_copy(match.str(1), "\"\"", "\"") + match.str(2);
      add_move(moves, parse_key(key, is_hex), std::stoi(match.str(4)));
    }
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", reader.describe_position(), error.what()));
  }
  if (moves.empty()) throw InputError(fmt::format("{} has no line KEY,PARTITION", path.string()));
  return moves;
}

ExitCode print_json(const Json& json) {
  return write_standard_output(json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n")
             ? ExitCode::kSuccess
             : ExitCode::kFailure;
}

class MoveKeysCommand final : public Command {
 public:
  void add_options(OptionParser& parser) override {
    parser.add_cluster_directory(options_.cluster_directory);
    const Option keys = parser.add_option("KEY", keys_, "A routing key of 1 to 32 bytes");
    const Option partition = parser.add_option("--to", partition_, "The keys' new partition");
    parser.add_option("--file", path_, "Lines of KEY,PARTITION")
        .set_value_name("FILE")
        .exclude_option(keys)
        .exclude_option(partition);
    parser.add_flag("--hex", is_hex_, "The keys are hexadecimal");
    parser.add_option("--operator", options_.operator_id, "Use the key operator-N");
    parser.add_option("--timeout", options_.timeout, "Fail after this long without progress")
        .set_range(0.1, 1e6);
    parser.set_footer(
        "Needs every partition. The keys move at the next close, and a repeat completes an "
        "interrupted run.\n\nExample: slotlog move-keys demo ACME IBM --to 2");
  }

  ExitCode run() override {
    if (!path_ && (keys_.empty() || !partition_))
      throw InputError("expected KEY and --to, or --file");
    protocol::RouteTable moves = path_ ? read_moves(*path_, is_hex_) : protocol::RouteTable();
    for (const std::string& key : keys_)
      add_move(moves, parse_key(key, is_hex_), partition_.value_or(0));
    return print_json(
        {{"key_count", moves.size()}, {"first_day", admin::move_keys(options_, moves)}});
  }

 private:
  admin::OperatorOptions options_;
  std::vector<std::string> keys_;
  std::optional<std::uint32_t> partition_;
  std::optional<std::filesystem::path> path_;
  bool is_hex_ = false;
};

class RoutesCommand final : public Command {
 public:
  void add_options(OptionParser& parser) override {
    parser.add_cluster_directory(directory_);
    parser.add_option("KEY", keys_, "Print only the partitions of these routing keys");
    parser.add_option("--partition", partition_,
                      "Ask this partition; by default, one that has the latest map");
    const Option firm = parser.add_option("--firm", firm_, "Use this firm's key");
    parser.add_option("--operator", operator_id_, "Use the key operator-N").exclude_option(firm);
    parser.add_option("--timeout", timeout_, "Fail after this long").set_range(0.1, 1e6);
    parser.set_footer(
        "`routes` applies today, and `moves` from the next close.\n\nExample: slotlog routes demo "
        "ACME");
  }

  ExitCode run() override {
    const std::vector<config::ClusterConfig> market = config::load_market(directory_, partition_);
    const link::PeerIdentity identity{firm_ ? link::Role::kFirm : link::Role::kOperator,
                                      firm_.value_or(operator_id_)};
    client::FetchedRoutes current;
    client::FetchedRoutes pending;
    do {
      std::size_t index = 0;
      current = client::fetch_latest_routes(market, identity, timeout_, index);
      pending = client::fetch_routes({&market[index], 1}, identity, {.is_pending = true}, timeout_);
    } while (current.day != pending.day);

    const std::uint64_t hash_partition_count = market.front().settings.hash_partition_count;
    const RoutingMap map = client::make_routing_map(hash_partition_count, current.table);
    RoutingMap::Table routes = keys_.empty() ? map.get_table() : RoutingMap::Table();
    for (const std::string& key : keys_) routes[key] = map.find_partition(key);
    RoutingMap::Table moves =
        client::make_routing_map(hash_partition_count, pending.table).get_table();
    std::erase_if(moves,
                  [&](const auto& move) { return !keys_.empty() && !routes.contains(move.first); });
    return print_json({{"day", current.day},
                       {"hash_partition_count", hash_partition_count},
                       {"routes", routes},
                       {"moves", moves}});
  }

 private:
  std::filesystem::path directory_;
  std::vector<std::string> keys_;
  std::optional<std::uint32_t> partition_;
  std::optional<std::uint32_t> firm_;
  std::uint32_t operator_id_ = 0;
  Duration timeout_ = std::chrono::seconds(10);
};

const bool kIsRegistered =
    register_command("move-keys", "Move routing keys to another partition at the next close",
                     std::make_unique<MoveKeysCommand>()) &&
    register_command("routes", "Print the map from routing keys to partitions",
                     std::make_unique<RoutesCommand>());

}  // namespace
}  // namespace slotlog::cli
