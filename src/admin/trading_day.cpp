#include "admin/trading_day.h"

#include <fmt/format.h>

#include <set>
#include <thread>

#include "base/errors.h"

namespace slotlog::admin {
namespace {

using namespace protocol;
using namespace std::chrono_literals;

// Orders have drained once the log has not grown for kQuietDuration. A firm that ignores the
// notice, or an engine's ticks, delay the halt by kMaxDrainDuration.
constexpr Duration kQuietDuration = 100ms;
constexpr Duration kMaxDrainDuration = 2s;

std::vector<std::uint64_t> query_committed_indexes(const OperatorClient& client) {
  const Json status = client.query_status();
  std::vector<std::uint64_t> indexes;
  for (const Json& replica : status.at("replicas")) {
    indexes.push_back(replica.value("committed_index", std::uint64_t{0}));
  }
  return indexes;
}

void wait_for_drain(const OperatorClient& client) {
  const MonotonicTime deadline = std::chrono::steady_clock::now() + kMaxDrainDuration;
  std::vector<std::uint64_t> indexes = query_committed_indexes(client);
  while (std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kQuietDuration);
    const std::vector<std::uint64_t> previous =
        std::exchange(indexes, query_committed_indexes(client));
    if (previous == indexes) return;
  }
}

// Nothing unless two engines report the same value, because one may be faulty.
std::optional<LogIndex> query_last_legacy_index(const OperatorClient& client) {
  const Json status = client.query_status();
  std::set<Json> values;
  for (const Json& engine : status.at("engines")) {
    const Json value = get_field(engine, "last_legacy_index");
    if (value.is_number_unsigned() && !values.insert(value).second) {
      return LogIndex{value.get<std::uint64_t>()};
    }
  }
  return std::nullopt;
}

}  // namespace

TradingDay query_day(OperatorClient& client) { return client.query_registry({}).state.day; }

LogIndex halt_trading(OperatorClient& client) {
  client.commit_command({AdminAction::kBeginHalt});
  wait_for_drain(client);
  return client.execute_command({AdminAction::kHalt}).day.state_index;
}

LogIndex resume_trading(OperatorClient& client) {
  return client.execute_command({AdminAction::kResume}).day.state_index;
}

TradingDay close_day(OperatorClient& client) {
  const AdminCommand command = make_close_command(query_last_legacy_index(client));
  client.restart_timeout();
  return client.execute_command(command).day;
}

LogIndex send_operator_message(OperatorClient& client, ByteSpan message) {
  if (message.empty() || message.size() > kMaxOperatorMessageSize) {
    throw InputError(fmt::format("the message has {} bytes, expected 1 to {}", message.size(),
                                 kMaxOperatorMessageSize));
  }
  return client.commit_command(
      {.action = AdminAction::kSendMessage, .key = crypto::compute_digest({message})}, message);
}

}  // namespace slotlog::admin
