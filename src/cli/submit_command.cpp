#include "cli/market_command.h"
#include "cli/submit_pipeline.h"

namespace slotlog::cli {
namespace {

class SubmitCommand final : public MarketCommand {
 public:
  void add_options(OptionParser& parser) override {
    add_market_directory(parser, options_.client.cluster_directory);
    parser.add_option("--firm", options_.session.firm, "The firm whose key submits").set_required();
    parser.add_flag("--hex", options_.is_hex, "Each line is the payload in hexadecimal");
    parser
        .add_option("--timeout", options_.timeout,
                    "How long an order may wait to be sent, and then to commit")
        .set_range(0.001, 1e6);
    parser.add_option("--session", options_.session.number,
                      "Session number, 0 to 7; supersedes its current user. Default: the lowest "
                      "that no other process uses");
    parser.set_footer(
        "Prints one JSON line per order: committed (with its index), refused (never sent) or\n"
        "unknown (sent, unresolved at the timeout).\n"
        "Example: echo 'BUY 100 ACME' | slotlog submit demo --firm 0");
  }

  ExitCode run_market(const Market& market) override { require_partition(market); }
  ExitCode run_partition() override { return SubmitPipeline(options_).run_to_end(); }

 private:
  SubmitOptions options_;
};

const bool kIsRegistered = register_command("submit", "Submit one order per line of stdin",
                                            std::make_unique<SubmitCommand>());

}  // namespace
}  // namespace slotlog::cli
