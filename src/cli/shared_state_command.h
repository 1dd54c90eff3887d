#pragma once

#include "admin/market_client.h"
#include "cli/operator_command.h"

namespace slotlog::cli {

// An operator's command that generates a key, an id or a password for all partitions, so that one
// process must change all of them.
class SharedStateCommand : public OperatorCommand {
 protected:
  ExitCode run_market(const Market& market) override;
  // Throws InputError if `market` has only one of several partitions.
  static void require_whole_market(const admin::MarketClient& market, std::string_view subject);

 private:
  virtual admin::Json change_state(admin::MarketClient& market) = 0;
  admin::Json run_operation(admin::OperatorClient& client) final;
};

}  // namespace slotlog::cli
