#include <thread>

#include "base/shutdown_signal.h"
#include "cli/command.h"
#include "config/config_file.h"
#include "config/market.h"
#include "memnode/server.h"
#include "migrate/migration.h"

namespace slotlog::cli {
namespace {

class MemnodeCommand final : public Command {
 public:
  void add_options(OptionParser& parser) override {
    parser.add_cluster_directory(directory_);
    parser.add_option("--partition", partition_,
                      "Of a market; by default that of DIR/cluster.toml");
    parser.add_option("--id", id_, "The memory node to run")
        .set_required()
        .set_range(0, config::kNodeCount - 1);
    parser.set_footer("SIGINT or SIGTERM writes the node's shutdown record and exits.");
  }

  ExitCode run() override {
    install_shutdown_handler();
    if (partition_) directory_ = config::select_partition_directory(directory_, *partition_);
    const config::ClusterConfig config = config::load_cluster_config(directory_);
    const protocol::MemnodeId id = protocol::kMemnodeIds.at(id_);
    migrate::migrate_memnode(config, id);
    memnode::Server server(config, id);
    const std::jthread signal_thread([&](const std::stop_token& token) {
      // The thread also ends if the server throws.
      const std::stop_callback callback(token, &request_shutdown);
      wait_for_shutdown();
      server.request_stop();
    });
    server.run_until_stopped();
    return ExitCode::kSuccess;
  }

 private:
  std::filesystem::path directory_;
  std::optional<std::uint32_t> partition_;
  std::uint32_t id_ = 0;
};

const bool kIsRegistered = register_command("memnode", "Run one memory node in the foreground",
                                            std::make_unique<MemnodeCommand>());

}  // namespace
}  // namespace slotlog::cli
