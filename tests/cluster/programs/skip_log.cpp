// Gives the replicas of a new cluster a certified checkpoint at any batch number and index, as if
// the log before it had been committed and trimmed. It can give matching_engine a snapshot there.

#include "cli/command.h"
#include "config/config_file.h"
#include "config/key_file.h"
#include "config/layout.h"
#include "config/storage_options.h"
#include "engine/replicated_state.h"
#include "engine_store/engine_store.h"
#include "matching_engine/exchange.h"
#include "protocol/session_table.h"
#include "storage/checkpoints/installation.h"

namespace slotlog {
namespace {

using namespace protocol;

// The encoding of a SessionTable without sessions.
struct EmptyTable {
  std::uint32_t format_version = 1;
  LogTip tip;
  std::uint64_t log_size = 0;
};

CertifiedTable make_certified_table(const config::ClusterConfig& config, const LogTip& tip) {
  CertifiedTable result;
  append_value(result.table, EmptyTable{.tip = tip});
  CheckpointCertificate& certificate = result.certificate;
  certificate.checkpoint = {tip.position, crypto::compute_digest({result.table})};
  certificate.signers = {ReplicaId{0}, ReplicaId{1}};
  for (const ReplicaId signer : certificate.signers) {
    const std::uint32_t id = get_value(signer);
    const Ed25519Keyring keyring =
        config::make_keyring(config, config::load_secret_key(config, {link::Role::kReplica, id}));
    certificate.signatures[id] =
        Authenticator(config.get_cluster_id(), keyring).sign_checkpoint(certificate.checkpoint);
  }
  return result;
}

struct IgnoringListener final : engine::StateListener {
  void handle_registry(const Registry& /*registry*/) override {}
  void handle_command(engine::OutputCommand /*command*/) override {}
};

// The empty exchange, after a tick at `index`. Firm 0, each of its session numbers and the public
// stream have had `message_count` messages.
void store_snapshot(const config::ClusterConfig& config, ReplicaId id, LogIndex index,
                    std::uint64_t message_count) {
  exchange::Exchange machine;
  IgnoringListener listener;
  engine::ReplicatedState state(machine, listener, {});
  state.apply_entry({.index = get_value(index), .kind = EntryKind::kTick}, {});
  if (message_count != 0) {
    auto& counts = const_cast<engine::MessageCounts&>(state.get_message_counts());
    counts[0] = message_count;
    for (std::uint32_t number = 0; number < kSessionsPerFirm; ++number) {
      counts[make_session_output_id(0, number)] = message_count;
    }
    counts[make_public_output_id(machine.list_public_streams().front())] = message_count;
  }
  ByteVector snapshot;
  state.save_snapshot(snapshot);
  engine::EngineStore store(config::get_engine_directory(config, id), config,
                            [](std::string_view /*text*/) {});
  store.add_snapshot({.index = index, .snapshot = engine::compute_object_digest(snapshot)},
                     snapshot);
  store.save_manifest();
}

class SkipLogCommand final : public cli::Command {
 public:
  void add_options(cli::OptionParser& parser) override {
    parser.add_cluster_directory(directory_);
    parser.add_option("--batches", batch_count_, "Batches to skip").set_required();
    parser.add_option("--entries", entry_count_, "Entries to skip").set_required();
    parser.add_flag("--engines", has_engines_, "Also store a snapshot for each matching_engine");
    parser.add_option("--messages", message_count_, "Messages of firm 0 and of the feed to skip");
  }

  cli::ExitCode run() override {
    const config::ClusterConfig config = config::load_cluster_config(directory_);
    const CertifiedTable table = make_certified_table(
        config, {.position = {batch_count_}, .next_index = LogIndex{entry_count_ + 1}});
    for (const ReplicaId id : kReplicaIds) {
      storage::install_checkpoint(config::make_storage_options(config, id), table);
      if (has_engines_) store_snapshot(config, id, LogIndex{entry_count_}, message_count_);
    }
    return cli::ExitCode::kSuccess;
  }

 private:
  std::filesystem::path directory_;
  std::uint64_t batch_count_ = 0;
  std::uint64_t entry_count_ = 0;
  std::uint64_t message_count_ = 0;
  bool has_engines_ = false;
};

}  // namespace
}  // namespace slotlog

int main(int argument_count, char** arguments) {
  slotlog::SkipLogCommand command;
  return slotlog::cli::run_program("Starts a new cluster's log at a high index, for tests", command,
                                   argument_count, arguments);
}
