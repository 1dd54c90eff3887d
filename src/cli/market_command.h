#pragma once

#include "cli/command.h"
#include "cli/partition_processes.h"
#include "config/cluster_config.h"

namespace slotlog::cli {

// A subcommand that is written for one log. It gets --partition, and without that covers a market
// by running itself once per partition.
class MarketCommand : public Command {
 public:
  ExitCode run() final;

 protected:
  using Market = std::vector<config::ClusterConfig>;

  // Adds DIR and --partition. In run_partition(), `directory` is that of the partition.
  void add_market_directory(OptionParser& parser, std::filesystem::path& directory);
  // The same for a command that has declared `directory` itself.
  void add_partition_option(OptionParser& parser, std::filesystem::path& directory);

  virtual ExitCode run_partition() = 0;
  // For several partitions. By default it runs all at once, and combines their output.
  virtual ExitCode run_market(const Market& market);

  // The path of the files that the command reads without a cluster directory, or null. It is laid
  // out like DIR, and in run_partition() is that of the partition. run_market() then gets default
  // configurations.
  [[nodiscard]] virtual std::filesystem::path* find_standalone_path() { return nullptr; }

  // Whether the user gave no --partition.
  [[nodiscard]] bool covers_whole_market() const { return is_market_member_ || !partition_; }
  // Whether this process is one of those that run_market() has started.
  [[nodiscard]] bool is_market_member() const { return is_market_member_; }
  // In such a process, the partition's part of a path that the user gave for the market: `path`
  // with the number for "{partition}", or else laid out as a market's directory. Otherwise `path`.
  [[nodiscard]] std::filesystem::path get_partition_path(const std::filesystem::path& path) const;
  // The same for a file, whose name by default gets the suffix ".partition-K" for K above 0.
  [[nodiscard]] std::filesystem::path get_partition_file(const std::filesystem::path& path) const;
  // The same for the port of the option `name`, to which the partition is added unless it is 0.
  [[nodiscard]] std::uint16_t get_partition_port(std::string_view name, std::uint16_t port) const;
  // In such a process its partition, and otherwise 0.
  [[nodiscard]] std::uint32_t get_member_offset() const {
    return is_market_member_ ? partition_.value_or(0) : 0;
  }

  // Whether the command is for the whole market, and `config` is the only partition in DIR.
  [[nodiscard]] bool is_only_partition(const config::ClusterConfig& config) const {
    return !partition_ && config.settings.partition == 0;
  }
  // Ends a run_partition() that has succeeded with `output`. A command for the whole market is
  // incomplete if `partition_count`, which is from the log, exceeds that of DIR.
  [[nodiscard]] ExitCode report_result(const config::ClusterConfig& config,
                                       const std::string& output,
                                       std::uint32_t partition_count) const;

  // For a run_market() of a command that applies to one partition. Throws InputError.
  [[noreturn]] static void require_partition(const Market& market);

 private:
  std::filesystem::path* directory_ = nullptr;
  std::optional<std::uint32_t> partition_;
  bool is_market_member_ = false;
};

// See MarketCommand::get_partition_file().
[[nodiscard]] std::filesystem::path get_market_file(const std::filesystem::path& path,
                                                    std::uint32_t partition);

[[nodiscard]] std::vector<std::uint32_t> list_partitions(
    const std::vector<config::ClusterConfig>& market);
// Those that satisfy `predicate`. Throws InputError, "no partition of DIR `condition`", for none.
[[nodiscard]] std::vector<std::uint32_t> select_partitions(
    const std::vector<config::ClusterConfig>& market,
    const std::function<bool(const config::ClusterConfig&)>& predicate, std::string_view condition);

}  // namespace slotlog::cli
