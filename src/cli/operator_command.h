#pragma once

#include "admin/operator_client.h"
#include "cli/market_command.h"

namespace slotlog::cli {

// A subcommand that acts on a running cluster with an operator's key, and prints one JSON object.
class OperatorCommand : public MarketCommand {
 public:
  void add_options(OptionParser& parser) final;

 protected:
  ExitCode run_partition() final;
  [[nodiscard]] const admin::OperatorOptions& get_options() const { return options_; }
  // For a command that must change nothing if a cluster has become a market without DIR. Throws
  // InputError.
  void check_only_partition(admin::OperatorClient& client) const;
  // For a command that may generate a key.
  void add_public_key_option(OptionParser& parser);
  // Throws InputError for an invalid value.
  [[nodiscard]] std::optional<crypto::PublicKey> get_public_key() const;
  [[nodiscard]] virtual std::string format_result(const admin::Json& result) const {
    return result.dump() + "\n";
  }
  // Whether the command takes a permission away, which a failover must not give back.
  [[nodiscard]] virtual bool is_restriction() const { return false; }
  // Waits for the disks that must have the command before it reports a success.
  void wait_until_saved(admin::OperatorClient& client) const;
  // Called once the result of a complete operation has been written to stdout.
  virtual void finish_operation() {}
  // Calls that if `exit_code`, which it returns, is a success.
  ExitCode finish_report(ExitCode exit_code);

 private:
  virtual void add_own_options(OptionParser& parser) = 0;
  virtual admin::Json run_operation(admin::OperatorClient& client) = 0;

  admin::OperatorOptions options_;
  std::optional<std::string> public_key_;
};

}  // namespace slotlog::cli
