#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "admin/operator_client.h"
#include "audit/log_history.h"
#include "base/time.h"
#include "cli/entry_format.h"
#include "cli/market_command.h"
#include "cli/market_report.h"
#include "cli/partition_monitor.h"
#include "cli/standard_output.h"
#include "cli/tail_output.h"
#include "cli/time_range.h"
#include "client/quorum_follower.h"
#include "config/config_file.h"
#include "config/layout.h"
#include "config/market.h"
#include "config/storage_options.h"
#include "slotlog/subscriber.h"

namespace slotlog::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::uint64_t kNoLastIndex = std::numeric_limits<std::uint64_t>::max();
constexpr std::size_t kWriteSize = 64 * 1024;

class TailCommand final : public MarketCommand {
 public:
  void add_options(OptionParser& parser) override {
    parser.add_option("DIR", options_.cluster_directory,
                      "The cluster directory; optional with --ignore-later-recoveries");
    add_partition_option(parser, options_.cluster_directory);
    const Option replica =
        parser.add_option("--replica", replica_, "Read and trust only this replica, 0 to 2");
    const Option quorum =
        parser
            .add_flag(
                "--quorum", options_.requires_two_replicas,
                "Read all replicas, and print only entries that two of them sent (the default)")
            .exclude_option(replica);
    const Option durable = parser
                               .add_flag("--durable", options_.is_durable,
                                         "The same, and only once two replicas' disks have them")
                               .exclude_option(replica);
    parser
        .add_option(
            "--from", from_index_,
            "The first index, or sequence of output, to print; by default the oldest retained")
        .set_value_name("INDEX");
    const Option generation = parser.add_option(
        "--from-generation", options_.from_generation,
        "The cluster generation that --from continues (default: 1). Fails if a later recovery has "
        "replaced what precedes --from");
    parser
        .add_option("--from-output-generation", from_output_generation_,
                    "The same for `accept-build`, with --output or --stream (default: 0)")
        .exclude_option(replica);
    const Option follow =
        parser.add_flag("--follow", follows_, "Keep printing new entries, across replica restarts");
    const Option firm = parser.add_option("--firm", firm_, "Print only this firm's entries")
                            .set_range(0, protocol::kMaxFirmCount - 1);
    const Option output =
        parser.add_flag("--output", prints_output_,
                        "Print the engines' messages to --firm, once two have sent them");
    parser
        .add_option("--session", session_number_,
                    "With --output, only those to this session number")
        .set_range(0, protocol::kSessionsPerFirm - 1);
    parser.add_option("--stream", stream_name_, "Print this public stream, in the same way")
        .set_value_name("NAME")
        .exclude_option(output)
        .exclude_option(firm);
    range_.add_options(parser);
    parser
        .add_option("--archive", archive_path_,
                    "Read these segments, or with --replica those in PATH/replica-N if it exists")
        .set_value_name("PATH")
        .exclude_option(quorum)
        .exclude_option(durable)
        .exclude_option(follow)
        .exclude_option(generation);
    parser.add_flag("--json", prints_json_, "Print one JSON object per entry");
    const Option subscriber =
        parser.add_option("--subscriber", subscriber_id_, "Use the key subscriber-N");
    parser.add_option("--reader", reader_id_, "With --stream or --output, use the key reader-N")
        .exclude_option(subscriber);
    parser
        .add_option("--timeout", timeout_,
                    "Without --follow, fail if the replica sends nothing for this long")
        .set_range(0.001, 1e6);
    parser.add_flag("--include-void", includes_void_,
                    "With --archive, also print last entries that a recovery replaced");
    parser.add_flag("--ignore-later-recoveries", ignores_later_recoveries_,
                    "Read --archive without DIR, although a recovery may have replaced entries");
    parser.set_footer("Example: slotlog tail demo --follow");
  }

  std::filesystem::path* find_standalone_path() override {
    return options_.cluster_directory.empty() && archive_path_ ? &*archive_path_ : nullptr;
  }

  ExitCode run_market(const Market& market) override {
    // Each log has its own indexes and generations.
    if (from_index_ > 1U || options_.from_generation) require_partition(market);
    return stream_partitions(list_partitions(market), /*restarts_processes=*/false,
                             {.stops_at_failure = follows_});
  }

  ExitCode run_partition() override try {
    if (archive_path_ && find_standalone_path() == nullptr)
      archive_path_ = get_partition_path(*archive_path_);
    range_.parse_times();
    options_.subscriber_id = subscriber_id_.value_or(0);
    if (session_number_ && !prints_output_) throw InputError("--session requires --output");
    if (from_output_generation_ && (archive_path_ || (!prints_output_ && !stream_name_))) {
      throw InputError("--from-output-generation requires --stream or --output, without --archive");
    }
    if (reader_id_ && !prints_output_ && !stream_name_) {
      throw InputError(
          "--reader requires --stream or --output, because a reader's key cannot read the log");
    }
    check_archive_options();
    const std::optional<config::ClusterConfig> config = load_optional_config();
    // Partition 0 logs each addition first. --from selects the entries of one log.
    if (!config || config->settings.partition != 0 || !covers_whole_market() || from_index_ > 1U) {
      print_partition();
      return ExitCode::kSuccess;
    }
    const std::size_t known_count = config::count_partitions(config->directory);
    std::optional<PartitionMonitor> monitor;
    if (follows_) monitor.emplace(*config, select_identity(*config));
    print_partition();
    if (!has_read_whole_log_ && !follows_) {
      logged_partition_count_ =
          std::max(logged_partition_count_,
                   archive_path_ ? read_partition_count(*config, find_archive_path())
                                 : try_query_partition_count(*config, select_identity(*config)));
    }
    if (logged_partition_count_ <= known_count) return ExitCode::kSuccess;
    throw InputError("the output is incomplete: " + admin::describe_missing_partition(known_count));
  } catch (const RecoveryError& error) {
    if (!from_index_ || archive_path_) throw;
    throw RecoveryError(
        fmt::format("{}. If --from counts in a later generation, name it with --from-generation{}",
                    error.what(),
                    prints_output_ || stream_name_ ? " or --from-output-generation" : ""),
        error.get_recovery());
  }

 private:
  [[nodiscard]] link::PeerIdentity select_identity(const config::ClusterConfig& config) const {
    std::optional<link::PeerIdentity> identity;
    if (prints_output_ && select_key_name().empty())
      identity = {link::Role::kFirm, firm_.value_or(0)};
    if (subscriber_id_) identity = {link::Role::kSubscriber, *subscriber_id_};
    if (reader_id_) identity = {link::Role::kReader, *reader_id_};
    return select_query_identity(config, identity);
  }

  void print_partition() {
    if (prints_output_ || stream_name_) return print_output();
    if (archive_path_) return print_archive();
    options_.replica = replica_;
    options_.from_index = from_index_.value_or(1);
    // Such a run continues no earlier one.
    if (options_.from_index == 1 && !options_.from_generation) {
      options_.from_generation = config::load_cluster_config(options_.cluster_directory).generation;
    }
    if (range_.since_ns && options_.from_index > 0) {
      options_.from_index = find_first_index(*audit::open_replica_history(options_, timeout_));
    }
    client::StartSelector selector;
    for (int attempt = 1;; ++attempt) {
      try {
        print_log();
        has_read_whole_log_ = options_.from_index == 1 && !range_.until_ns;
        return;
      } catch (const IndexNotRetainedError& error) {
        if (from_index_ || range_.since_ns || has_printed_ || attempt == client::kMaxStartAttempts)
          throw;
        options_.from_index = std::max(options_.from_index, selector.select_start_index(error));
        spdlog::info("the log is trimmed; starting at index {}", options_.from_index);
      }
    }
  }

  [[nodiscard]] std::uint64_t find_first_index(audit::LogHistory& history) const {
    if (!range_.since_ns) return from_index_.value_or(history.get_start().index + 1);
    if (from_index_ <= history.get_start().index) history.check_retention(*range_.since_ns);
    return history.find_first_index(*range_.since_ns, from_index_.value_or(1));
  }

  // An archive knows only the recoveries before its writer's last start. cluster.toml has all.
  void check_archive_options() const {
    const bool has_directory = !options_.cluster_directory.empty();
    if (includes_void_ && !archive_path_) throw InputError("--include-void requires --archive");
    if (ignores_later_recoveries_ && (has_directory || !archive_path_)) {
      throw InputError("--ignore-later-recoveries requires --archive and excludes DIR");
    }
    if (has_directory || includes_void_ || ignores_later_recoveries_) return;
    if (!archive_path_) throw InputError("DIR is required");
    throw InputError(fmt::format(
        "it is unknown whether a recovery has replaced entries of {}; give DIR, which needs only "
        "the current cluster.toml, or add --ignore-later-recoveries to accept that",
        archive_path_->string()));
  }

  [[nodiscard]] std::optional<config::ClusterConfig> load_optional_config() const {
    if (options_.cluster_directory.empty()) return std::nullopt;
    return config::load_cluster_config(options_.cluster_directory);
  }

  static void report_missing_start(const storage::Archive& archive) {
    const std::string path = archive.get_directory();
    const storage::ArchivedRange listed = archive.find_listed_range();
    if (!listed.is_empty() && listed.first < archive.get_start().next_index) {
      spdlog::warn("{} lacks the indexes {} to {}, which its manifest lists", path,
                   get_value(listed.first), get_value(get_last_index(archive.get_start())));
    }
  }

  [[nodiscard]] std::filesystem::path find_archive_path() const {
    const std::filesystem::path replica_path =
        *archive_path_ / fmt::format("replica-{}", replica_.value_or(0));
    return replica_ && exists(replica_path) ? replica_path : *archive_path_;
  }

  // Empty for the stream's default key, which for a firm's output is the firm's.
  [[nodiscard]] std::string select_key_name() const {
    if (reader_id_) return link::format_identity({link::Role::kReader, *reader_id_});
    const link::PeerIdentity subscriber{link::Role::kSubscriber, options_.subscriber_id};
    const bool has_key = prints_output_ && !options_.cluster_directory.empty() &&
                         exists(config::get_key_path(
                             config::load_cluster_config(options_.cluster_directory), subscriber));
    return subscriber_id_ || has_key ? link::format_identity(subscriber) : "";
  }

  void print_output() const {
    if (prints_output_ && !firm_) throw InputError("--output requires --firm");
    if (stream_name_ == "") throw InputError("--stream is empty, expected a name");
    if (range_.since_ns || range_.until_ns || includes_void_ || (replica_ && !archive_path_)) {
      throw InputError(
          "--output and --stream exclude --since, --until, --include-void and, without --archive, "
          "--replica");
    }
    const OutputTailOptions options{
        .reader = {options_.cluster_directory, options_.is_durable},
        .stream = {.firm = firm_.value_or(0),
                   .from_sequence = from_index_.value_or(1),
                   .from_generation = options_.from_generation,
                   .from_output_generation = from_output_generation_.value_or(0),
                   .session_number = session_number_,
                   .public_stream = stream_name_.value_or(""),
                   .key_name = select_key_name()},
        .has_first_sequence = from_index_.has_value(),
        .follows = follows_,
        .prints_json = prints_json_,
        .timeout = timeout_};
    if (archive_path_) {
      return print_stored_output(options, find_archive_path(), load_optional_config());
    }
    print_engine_output(options);
  }

  void print_archive() {
    if (from_index_ == 0) throw InputError("--from is 0, but the log starts at index 1");
    const std::optional<config::ClusterConfig> config = load_optional_config();
    storage::Archive archive(find_archive_path(), config ? config::list_first_void_indexes(*config)
                                                         : storage::FirstVoidIndexes{});
    if (config) archive.check_cluster_name(config->cluster_id);
    report_missing_start(archive);
    if (includes_void_) archive.include_void_entries();
    const auto history = audit::open_archive_history(archive);
    try {
      const std::uint64_t first_index = find_first_index(*history);
      has_read_whole_log_ = first_index == 1 && !range_.until_ns;
      history->visit_entries(first_index, [this](std::span<const Entry> entries) {
        return append_entries(entries, kNoLastIndex) &&
               (text_.size() < kWriteSize || write_standard_output(text_));
      });
    } catch (const std::runtime_error&) {
      // The entries before damage are valid.
      static_cast<void>(write_standard_output(text_));
      throw;
    }
    static_cast<void>(write_standard_output(text_));
  }

  void print_log() {
    Subscriber subscriber(options_);
    progress_time_ = Clock::now();
    std::uint64_t last_index = kNoLastIndex;
    while (subscriber.get_next_index() <= last_index) {
      const std::span<const Entry> entries = subscriber.wait(std::chrono::milliseconds(100));
      if (!follows_ && last_index == kNoLastIndex) {
        last_index = subscriber.get_committed_index().value_or(kNoLastIndex);
      }
      check_start(subscriber);
      // A reader that has seen enough, such as `head`, is not an error.
      if (!print_entries(entries, last_index)) break;
      if (!entries.empty()) {
        has_printed_ = true;
        progress_time_ = Clock::now();
      }
      report_false_entries(subscriber);
      check_progress(subscriber);
    }
  }

  // Both return whether later entries may still be needed.
  bool print_entries(std::span<const Entry> entries, std::uint64_t last_index) {
    const bool is_within_range = append_entries(entries, last_index);
    const bool has_reader =
        text_.size() == 0 ? !is_standard_output_closed() : write_standard_output(text_);
    return has_reader && is_within_range;
  }

  bool append_entries(std::span<const Entry> entries, std::uint64_t last_index) {
    return std::ranges::all_of(entries, [&](const Entry& entry) {
      if (entry.index > last_index || entry.timestamp_ns > range_.until_ns.value_or(UINT64_MAX)) {
        return false;
      }
      record_added_partition(entry);
      // An entry of no session has generation 0.
      const bool is_of_firm =
          !firm_ || (entry.session.firm == firm_ && entry.session.generation > 0);
      if (is_of_firm && entry.timestamp_ns >= range_.since_ns.value_or(0)) {
        append_entry(text_, entry, prints_json_);
      }
      return true;
    });
  }

  void record_added_partition(const Entry& entry) {
    const std::optional<AdminCommand> command = decode_command(entry);
    if (!command || command->action != AdminAction::kAddPartition) return;
    logged_partition_count_ = std::max(logged_partition_count_, command->subject + 1);
  }

  void report_false_entries(const Subscriber& subscriber) {
    const auto counts = subscriber.get_false_entry_counts();
    for (std::size_t replica = 0; replica < counts.size(); ++replica) {
      if (counts[replica] == 0 || std::exchange(is_reported_faulty_[replica], true)) continue;
      spdlog::warn("replica-{} sent an entry below index {} that differs from the other replicas'",
                   replica, subscriber.get_next_index());
    }
  }

  // Without a third answer, the start that tail has selected may be a liar's.
  void check_start(const Subscriber& subscriber) const {
    const std::optional<std::uint64_t> last_index = subscriber.get_committed_index();
    if (from_index_ || range_.since_ns || has_printed_ || !last_index) return;
    if (subscriber.get_next_index() > options_.from_index || options_.from_index - 1 <= *last_index)
      return;
    throw std::runtime_error(fmt::format(
        "a replica reports that its log starts at index {}, but the log ends at index {}",
        options_.from_index, *last_index));
  }

  void check_progress(const Subscriber& subscriber) {
    const MonotonicTime now = Clock::now();
    if (follows_ && subscriber.is_connected()) progress_time_ = now;
    if (now - progress_time_ < timeout_) return;
    const std::string message = audit::describe_timeout(subscriber, options_, timeout_);
    if (!follows_) throw std::runtime_error(message);
    spdlog::warn("{}", message);
    progress_time_ = now;
  }

  SubscriberOptions options_;
  std::optional<std::uint32_t> replica_;
  std::array<bool, 3> is_reported_faulty_{};
  std::optional<std::uint64_t> from_index_;
  std::optional<std::uint32_t> from_output_generation_;
  std::optional<std::uint32_t> firm_;
  std::optional<std::uint32_t> subscriber_id_;
  std::optional<std::uint32_t> reader_id_;
  // The lower bound of the market's partition count that the entries so far have shown.
  std::uint32_t logged_partition_count_ = 0;
  bool has_read_whole_log_ = false;
  bool prints_output_ = false;
  std::optional<std::uint32_t> session_number_;
  std::optional<std::string> stream_name_;
  TimeRange range_;
  std::optional<std::filesystem::path> archive_path_;
  bool has_printed_ = false;
  bool follows_ = false;
  bool includes_void_ = false;
  bool ignores_later_recoveries_ = false;
  bool prints_json_ = false;
  Duration timeout_ = std::chrono::seconds(10);
  MonotonicTime progress_time_;
  fmt::memory_buffer text_;
};

const bool kIsRegistered = register_command(
    "tail", "Print the committed log, or the engines' output", std::make_unique<TailCommand>());

}  // namespace
}  // namespace slotlog::cli
