#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/day_close.h"
#include "admin/market_check.h"
#include "admin/trading_day.h"
#include "base/errors.h"
#include "base/hex.h"
#include "cli/market_report.h"
#include "cli/operator_command.h"
#include "config/layout.h"

namespace slotlog::cli {
namespace {

using admin::Json;

// Returns an outcome for each partition, with an error if that has not answered `check`.
std::vector<PartitionOutcome> check_market(admin::OperatorOptions options,
                                           const std::function<void(admin::MarketClient&)>& check) {
  // The other partitions wait this long for one that is down.
  constexpr Duration kQueryTimeout = std::chrono::seconds(10);
  options.timeout = std::min(options.timeout, kQueryTimeout);
  const auto clients = admin::connect_partitions(options);
  admin::MarketClient market(clients);
  check(market);
  std::vector<PartitionOutcome> outcomes;
  for (std::uint32_t number = 0; number < clients.size(); ++number) {
    outcomes.push_back({.partition = number, .error = market.describe_failure(number)});
  }
  return outcomes;
}

// A partition that has missed the check must not take part, even if it has returned since.
ExitCode run_checked_partitions(std::vector<PartitionOutcome> outcomes,
                                const PartitionRunOptions& options = {}) {
  std::vector<std::uint32_t> partitions;
  for (const PartitionOutcome& outcome : outcomes) {
    if (outcome.error.empty()) partitions.push_back(outcome.partition);
  }
  for (const PartitionOutcome& outcome : run_partitions(partitions, options)) {
    outcomes[outcome.partition] = outcome;
  }
  return report_outcomes(outcomes);
}

class HaltCommand final : public OperatorCommand {
  void add_own_options(OptionParser& parser) override {
    parser.set_footer(
        "Clients refuse new orders, those in flight commit, and then the halt does. Sessions stay "
        "open. Prints the halt's index.\n\nExample: slotlog halt demo");
  }
  Json run_operation(admin::OperatorClient& client) override {
    return {{"state", "halted"}, {"index", get_value(admin::halt_trading(client))}};
  }
  [[nodiscard]] bool is_restriction() const override { return true; }
};

// A command that the replicas may admit only after a comparison of all partitions.
class CheckedCommand : public OperatorCommand {
 protected:
  using Check = std::function<admin::CheckedNumbers(admin::MarketClient&)>;

  void add_check_option(OptionParser& parser) {
    parser.add_option(kNumberOption, number_texts_, "").hide_in_help();
  }

  // Runs `check`, and adds its result to the arguments of the partitions' processes.
  std::vector<PartitionOutcome> check_whole_market(const Check& check,
                                                   PartitionRunOptions& options) const {
    return check_market(get_options(), [&](admin::MarketClient& market) {
      for (const std::uint64_t number : check(market)) {
        options.arguments.push_back(fmt::format("{}={}", kNumberOption, number));
      }
    });
  }

  // The number of the partition's checked `action`; nothing if it needs no check. A process that no
  // run_market() has started runs `check` itself.
  std::optional<std::uint64_t> find_checked_number(admin::OperatorClient& client,
                                                   AdminAction action, const Check& check) {
    check_only_partition(client);
    const std::uint64_t partition = client.get_config().settings.partition;
    if (is_market_member()) {
      if (number_texts_.empty()) return {};
      return std::stoull(number_texts_.at(partition));
    }
    const protocol::RegistryState state = client.query_registry({}).state;
    if (!requires_market_check({action}, state.day.state, state.is_routing_unsettled)) return {};
    admin::OperatorOptions options = get_options();
    options.cluster_directory = config::get_market_directory(client.get_config());
    admin::CheckedNumbers numbers;
    check_market(options, [&](admin::MarketClient& market) { numbers = check(market); });
    client.restart_timeout();
    return numbers.empty() ? std::nullopt : std::optional(numbers.at(partition));
  }

 private:
  static constexpr const char* kNumberOption = "--checked-number";

  // By partition.
  std::vector<std::string> number_texts_;
};

class ResumeCommand final : public CheckedCommand {
  void add_own_options(OptionParser& parser) override {
    add_check_option(parser);
    parser.set_footer("Changes nothing unless trading is halted.\n\nExample: slotlog resume demo");
  }
  ExitCode run_market(const Market& /*market*/) override {
    PartitionRunOptions options;
    const auto outcomes = check_whole_market(admin::check_market_before_resume, options);
    return run_checked_partitions(outcomes, options);
  }
  Json run_operation(admin::OperatorClient& client) override {
    const auto number =
        find_checked_number(client, AdminAction::kResume, admin::check_market_before_resume);
    const protocol::LogIndex index =
        number ? admin::log_checked_command(client, {AdminAction::kResume}, *number).day.state_index
               : admin::resume_trading(client);
    return {{"state", "open"}, {"index", get_value(index)}};
  }
};

class CloseDayCommand final : public CheckedCommand {
  void add_own_options(OptionParser& parser) override {
    add_check_option(parser);
    const Option wait =
        parser.add_flag("--wait", only_waits_, "Close no further day: wait for the latest close");
    parser.add_option("--day", day_number_, "Close this day, or report that it is closed")
        .set_range(1, UINT32_MAX)
        .exclude_option(wait);
    parser.set_footer(
        "Ends the trading day at one index, and returns once the log up to there is certified, "
        "archived and in the engines' snapshot. The timeout restarts whenever that makes progress. "
        "A halt stays in force. Without --day, it reports the latest close if no order or resume "
        "has followed that.\n\nExample: slotlog halt demo && slotlog close-day demo");
  }

  ExitCode run_market(const Market& /*market*/) override {
    if (only_waits_) return run_checked_partitions(check_latest_close());
    const bool has_day_option = day_number_.has_value();
    PartitionRunOptions options;
    const auto outcomes = check_whole_market(
        [this](admin::MarketClient& market) {
          const auto states = market.query_partitions(&admin::OperatorClient::query_day_use);
          day_number_ = admin::select_closing_day(states, day_number_);
          return admin::check_market_before_close(market, *day_number_);
        },
        options);
    const std::uint32_t day_number = day_number_.value();
    if (!has_day_option) options.arguments.push_back(fmt::format("--day={}", day_number));
    const ExitCode exit_code = run_checked_partitions(outcomes, options);
    if (exit_code == ExitCode::kFailure) spdlog::warn("repeat it with --day {}", day_number);
    if (exit_code == ExitCode::kSuccess)
      check_market(get_options(), admin::check_tables_after_close);
    return exit_code;
  }

  // Returns an outcome for each partition, with an error if that lacks the market's latest close.
  [[nodiscard]] std::vector<PartitionOutcome> check_latest_close() const {
    std::vector<std::pair<std::uint64_t, std::uint64_t>> days;
    std::vector<PartitionOutcome> outcomes =
        check_market(get_options(), [&](admin::MarketClient& market) {
          days = market.collect_results([](admin::OperatorClient& client) {
            return std::pair(client.query_registry({}).state.day.number,
                             client.get_config().settings.partition);
          });
        });
    const std::uint64_t latest_day = std::ranges::max(days).first;
    for (const auto& [day, partition] : days) {
      if (day == latest_day) continue;
      outcomes.at(partition).error =
          fmt::format("day {0} is not closed; run `slotlog close-day --day {0}`", latest_day - 1);
    }
    return outcomes;
  }

  void log_checked_close(admin::OperatorClient& client) {
    const auto number =
        find_checked_number(client, AdminAction::kCloseDay, [&](admin::MarketClient& market) {
          const protocol::RegistryState state = client.query_day_use();
          day_number_ = admin::select_closing_day({&state, 1}, day_number_);
          return *day_number_ < state.day.number
                     ? admin::CheckedNumbers()
                     : admin::check_market_before_close(market, *day_number_);
        });
    if (!number) return;
    admin::log_checked_command(client, {AdminAction::kCloseDay, day_number_.value()}, *number);
  }

  Json run_operation(admin::OperatorClient& client) override {
    if (!only_waits_) log_checked_close(client);
    // The market has reached that day, so this partition has missed a close.
    if (is_market_member() && day_number_) admin::advance_to_day(client, *day_number_);
    const admin::ClosedDay day =
        only_waits_ ? admin::query_closed_day(client) : admin::close_day(client, day_number_);
    if (client.get_last_outcome()) {
      spdlog::info("the day ended at index {}", get_value(day.last_index));
    } else if (!only_waits_) {
      spdlog::info("day {} is closed already{}", day.number,
                   day_number_
                       ? ""
                       : ", and no order or resume has followed; --day closes a day without them");
    }
    Json result = admin::wait_for_day_close(client, day);
    if (result.at("archived") != true) {
      spdlog::warn(
          "the day is not confirmed in two archives: the replicas have no archive_command, or "
          "`pending` names a gap");
    }
    for (const Json& problem : result.at("pending")) spdlog::warn("{}", problem.get<std::string>());
    return result;
  }

  bool only_waits_ = false;
  std::optional<std::uint32_t> day_number_;
};

class SendMessageCommand final : public OperatorCommand {
  void add_own_options(OptionParser& parser) override {
    parser.add_option("MESSAGE", text_, "1 to 1024 bytes").set_required();
    parser.add_flag("--hex", is_hex_, "MESSAGE is hexadecimal");
    parser
        .add_option("--id", id_,
                    "Any text. A repeat with the same ID logs nothing, and prints the first index")
        .set_value_name("ID");
    parser.set_footer(
        "Every engine applies the message at the printed index, also during a halt.\n\nExample: "
        "slotlog send-message demo 'auction ACME'");
  }

  ExitCode run_market(const Market& market) override {
    if (id_) return OperatorCommand::run_market(market);
    throw InputError(
        "a message to all partitions needs --id, so that a repeat reaches only those that have "
        "missed it; or give --partition");
  }

  Json run_operation(admin::OperatorClient& client) override {
    if (id_ == "") throw InputError("--id is empty");
    ByteVector decoded(text_.size() / 2);
    if (is_hex_ && !decode_hex(text_, decoded)) {
      throw InputError("MESSAGE is not hexadecimal: expected an even number of digits");
    }
    const ByteSpan message = is_hex_ ? ByteSpan(decoded) : std::as_bytes(std::span(text_));
    return {{"index", get_value(admin::send_operator_message(client, message, id_.value_or("")))}};
  }

  std::string text_;
  std::optional<std::string> id_;
  bool is_hex_ = false;
};

const bool kIsRegistered =
    register_command("halt", "Refuse all firms' orders until resume",
                     std::make_unique<HaltCommand>()) &&
    register_command("resume", "Accept orders again after halt",
                     std::make_unique<ResumeCommand>()) &&
    register_command("close-day", "End the trading day: snapshot, certify and archive it",
                     std::make_unique<CloseDayCommand>()) &&
    register_command("send-message", "Send a message to the engines through the log",
                     std::make_unique<SendMessageCommand>());

}  // namespace
}  // namespace slotlog::cli
