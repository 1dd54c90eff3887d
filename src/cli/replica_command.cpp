#include "base/shutdown_signal.h"
#include "cli/command.h"
#include "config/config_file.h"
#include "config/market.h"
#include "migrate/migration.h"
#include "replica/replica.h"

namespace slotlog::cli {
namespace {

class ReplicaCommand final : public Command {
 public:
  void add_options(OptionParser& parser) override {
    parser.add_cluster_directory(directory_);
    parser.add_option("--partition", partition_,
                      "Of a market; by default that of DIR/cluster.toml");
    parser.add_option("--id", id_, "The replica to run")
        .set_required()
        .set_range(0, config::kNodeCount - 1);
    parser
        .add_option("--pin-cores", pinned_cores_,
                    "Cores for the ordering thread and then each lane thread, such as 2,4-7")
        .set_value_name("LIST");
    parser.set_footer("SIGINT or SIGTERM moves the write-ahead buffer to the disk and exits.");
  }

  ExitCode run() override {
    install_shutdown_handler();
    if (partition_) directory_ = config::select_partition_directory(directory_, *partition_);
    const config::ClusterConfig config = config::load_cluster_config(directory_);
    const protocol::ReplicaId id = protocol::kReplicaIds.at(id_);
    migrate::migrate_replica(config, id);
    replica::run_replica(config, id, {}, pinned_cores_);
    return ExitCode::kSuccess;
  }

 private:
  std::filesystem::path directory_;
  std::optional<std::uint32_t> partition_;
  std::uint32_t id_ = 0;
  std::optional<std::string> pinned_cores_;
};

const bool kIsRegistered = register_command("replica", "Run one replica in the foreground",
                                            std::make_unique<ReplicaCommand>());

}  // namespace
}  // namespace slotlog::cli
