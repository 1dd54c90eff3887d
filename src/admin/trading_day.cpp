#include "admin/trading_day.h"

#include <fmt/format.h>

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

void wait_for_drain(const OperatorClient& client) {
  const MonotonicTime deadline = std::chrono::steady_clock::now() + kMaxDrainDuration;
  std::vector<std::uint64_t> indexes = list_committed_indexes(client.query_status());
  while (std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kQuietDuration);
    const std::vector<std::uint64_t> previous =
        std::exchange(indexes, list_committed_indexes(client.query_status()));
    if (previous == indexes) return;
  }
}

}  // namespace

std::vector<std::uint64_t> list_committed_indexes(const Json& status) {
  std::vector<std::uint64_t> indexes;
  for (const Json& replica : status.at("replicas")) {
    indexes.push_back(get_number(replica, "committed_index"));
  }
  return indexes;
}

ClosedDay query_closed_day(OperatorClient& client) {
  const TradingDay day = client.query_registry({}).state.day;
  if (day.number == 1) throw InputError("no day has been closed");
  return {day.number - 1, day.previous_close_index, std::nullopt, day.previous_close_index};
}

// A repeat still logs kHalt: that takes the number of any earlier resume whose outcome is unknown,
// which could otherwise commit after this success. The same holds for a repeated resume.
LogIndex halt_trading(OperatorClient& client) {
  const RegistryState state = client.query_registry({}).state;
  if (state.day.state != TradingState::kHalted && !state.answers_halted_orders) {
    client.log_command({AdminAction::kBeginHalt});
    wait_for_drain(client);
  }
  return client.execute_command({AdminAction::kHalt}).day.state_index;
}

LogIndex resume_trading(OperatorClient& client) {
  return client.execute_command({AdminAction::kResume}).day.state_index;
}

std::uint32_t select_closing_day(std::span<const RegistryState> states,
                                 std::optional<std::uint32_t> number) {
  const auto get_day = [](const RegistryState& state) { return state.day.number; };
  const std::uint64_t day = get_day(std::ranges::max(states, {}, get_day));
  if (number > day) {
    throw InputError(fmt::format("--day is {}, but the current day is {}", *number, day));
  }
  const bool is_repeat = get_day(std::ranges::min(states, {}, get_day)) < day ||
                         (day > 1 && std::ranges::none_of(states, &RegistryState::is_day_used));
  return number.value_or(day - (is_repeat ? 1 : 0));
}

void advance_to_day(OperatorClient& client, std::uint64_t number) {
  for (auto day = client.query_registry({}).state.day.number; day < number; ++day) {
    client.commit_command({AdminAction::kCloseDay, static_cast<std::uint32_t>(day)});
    client.restart_timeout();
  }
}

ClosedDay close_day(OperatorClient& client, std::optional<std::uint32_t> number) {
  const RegistryState state = number ? client.query_registry({}).state : client.query_day_use();
  AdminCommand command{AdminAction::kCloseDay, select_closing_day({&state, 1}, number)};
  const RegistryState outcome = client.execute_command(command);
  ClosedDay day{command.subject, outcome.last_index, std::nullopt, outcome.last_index};
  if (outcome.day.number == day.number + 1) return day;
  if (outcome.last_index == LogIndex{}) {
    return {day.number, std::nullopt, LogIndex{1}, outcome.day.previous_close_index};
  }
  // The day before is closed too, so this logs nothing.
  --command.subject;
  day.first_index = LogIndex{day.number == 1 ? 1 : get_value(client.commit_command(command)) + 1};
  return day;
}

LogIndex send_operator_message(OperatorClient& client, ByteSpan message, std::string_view id) {
  if (message.empty() || message.size() > kMaxOperatorMessageSize) {
    throw InputError(fmt::format("the message has {} bytes, expected 1 to {}", message.size(),
                                 kMaxOperatorMessageSize));
  }
  return client.commit_command(make_message_command(message, id), message);
}

}  // namespace slotlog::admin
