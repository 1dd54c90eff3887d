// A matching engine for one replica. Run one beside each of the three.
//
//   matching_engine DIR --replica N
//   matching_engine --replay ARCHIVE

#include <fmt/format.h>
#include <poll.h>
#include <slotlog/replay.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <iostream>
#include <nlohmann/json.hpp>

#include "matching_engine/exchange.h"

namespace {

using namespace std::chrono_literals;

volatile std::sig_atomic_t is_stop_requested = 0;

// Drops the line if the reader of `stream` has stalled, because matching must not wait for it.
void print_line(std::FILE* stream, std::string_view line) {
  pollfd request{.fd = ::fileno(stream), .events = POLLOUT};
  if (::poll(&request, 1, 0) <= 0) return;  // A signal interrupts even a zero timeout.
  // Unlike fmt::print(), it does not throw if the reader has exited.
  std::fputs(fmt::format("{}\n", line).c_str(), stream);
  std::fflush(stream);
}

std::string format_digest(const slotlog::StateDigest& digest) {
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

// How long ago the latest applied entry was ordered; 0 if no committed entry is waiting.
std::chrono::microseconds compute_lag(const slotlog::EngineStatus& status) {
  if (status.applied_index >= status.committed_index || status.applied_timestamp_ns == 0) {
    return 0us;
  }
  return std::chrono::duration_cast<std::chrono::microseconds>(
      std::chrono::system_clock::now().time_since_epoch() -
      std::chrono::nanoseconds(status.applied_timestamp_ns));
}

nlohmann::ordered_json make_report(const slotlog::EngineStatus& status,
                                   const exchange::Exchange& exchange) {
  const exchange::Statistics& statistics = exchange.get_statistics();
  return {{"applied_index", status.applied_index},
          {"lag_entries",
           std::max(status.committed_index, status.applied_index) - status.applied_index},
          {"lag_us", compute_lag(status).count()},
          {"accepted", statistics.accepted_count},
          {"rejected", statistics.rejected_count},
          {"repeated_tokens", statistics.repeated_token_count},
          {"ignored", statistics.ignored_count},
          {"fills", statistics.fill_count},
          {"filled_shares", statistics.filled_shares},
          {"open_orders", exchange.get_open_order_count()},
          {"snapshot_index", status.accepted_snapshot_index},
          {"snapshot_digest", format_digest(status.accepted_snapshot_digest)},
          {"restored_index", status.restored_snapshot_index},
          {"fetched_snapshots", status.fetched_snapshot_count},
          {"damaged_snapshots", status.damaged_snapshot_count},
          {"divergences", status.divergence_count},
          {"max_snapshot_pause_us", status.max_snapshot_pause / 1us}};
}

// Hashing the state takes time, so only the reports of an idle engine have `state_digest`.
void run_engine(const slotlog::EngineOptions& options, std::chrono::milliseconds report_interval) {
  exchange::Exchange exchange;
  slotlog::Engine engine(options, exchange);
  print_line(stdout, "ready");
  std::optional<std::uint64_t> reported_index;
  std::optional<slotlog::StateDigest> digest;
  while (is_stop_requested == 0) {
    const auto report_time = std::chrono::steady_clock::now() + report_interval;
    while (is_stop_requested == 0 && std::chrono::steady_clock::now() < report_time) {
      engine.run_for(std::min(report_interval, 50ms));
    }
    const slotlog::EngineStatus status = engine.get_status();
    if (std::exchange(reported_index, status.applied_index) != status.applied_index) {
      digest.reset();
    } else if (!digest) {
      digest = engine.compute_state_digest();
    }
    nlohmann::ordered_json report = make_report(status, exchange);
    if (digest) report["state_digest"] = format_digest(*digest);
    print_line(stdout, report.dump());
  }
}

// Returns the exit status.
int run_replay(const slotlog::ReplayOptions& options) {
  exchange::Exchange exchange;
  const slotlog::ReplayResult result = slotlog::replay_archive(options, exchange);
  nlohmann::ordered_json report{{"first_index", result.first_index},
                                {"last_index", result.last_index},
                                {"equal_messages", result.equal_message_count},
                                {"unchecked_messages", result.unchecked_message_count},
                                {"difference", nullptr}};
  if (result.difference) report["difference"] = slotlog::describe_difference(*result.difference);
  std::cout << report.dump() << std::endl;
  return result.difference || !std::cout ? 1 : 0;
}

}  // namespace

int main(int argument_count, char** arguments) try {
  slotlog::EngineOptions options;
  options.report_event = [](std::string_view text) { print_line(stderr, text); };
  std::uint32_t report_interval_ms = 1000;
  CLI::App app("An OUCH 4.2 order book on one replica's log. Prints a JSON report per line.");
  app.option_defaults()->always_capture_default();
  CLI::Option* directory =
      app.add_option("DIR", options.cluster_directory, "The cluster directory");
  directory->needs(
      app.add_option("--replica", options.replica, "The replica on this host, 0 to 2"));
  slotlog::ReplayOptions replay_options;
  CLI::Option* replay =
      app.add_option("--replay", replay_options.archive,
                     "Compare a replay of this archive or replica directory with its stored output")
          ->excludes(directory);
  app.add_option("--from", replay_options.from_index, "Replay from the snapshot below this index")
      ->needs(replay);
  app.add_option("--engine-directory", replay_options.engine_directory,
                 "The snapshots and output for the replay; by default its subdirectory engine")
      ->needs(replay);
  app.add_option("--subscriber", options.subscriber_id,
                 "Ignored: the engine uses the key engine-N");
  app.add_option("--snapshot-interval", options.snapshot_interval,
                 "Log entries between snapshots; the engines use their median")
      ->check(CLI::PositiveNumber);
  app.add_option("--snapshot-interval-bytes", options.snapshot_interval_bytes,
                 "The same in bytes of log, such as 1GiB; 0 derives it from cluster.toml")
      ->transform(CLI::AsSizeValue(false));
  app.add_option("--output-retention", options.output_retention_bytes,
                 "The stored output from which firms can resume, such as 16GiB")
      ->transform(CLI::AsSizeValue(false));
  app.add_option("--report-interval", report_interval_ms, "Milliseconds between reports")
      ->check(CLI::PositiveNumber);
  try {
    app.parse(argument_count, arguments);
    if (directory->empty() && replay->empty()) throw CLI::RequiredError("DIR");
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  if (!replay->empty()) return run_replay(replay_options);
  // Matching must outlive the readers of stdout and stderr.
  std::signal(SIGPIPE, SIG_IGN);
  for (const int signal : {SIGINT, SIGTERM}) {
    std::signal(signal, [](int) { is_stop_requested = 1; });
  }
  run_engine(options, std::chrono::milliseconds(report_interval_ms));
} catch (const std::exception& error) {
  std::cerr << "error: " << error.what() << '\n';
  return dynamic_cast<const slotlog::InputError*>(&error) != nullptr ? 2 : 1;
}
