#include "admin/time_correction.h"
#include "cli/operator_command.h"

namespace slotlog::cli {
namespace {

class CorrectTimeCommand final : public OperatorCommand {
  void add_own_options(OptionParser& parser) override {
    parser.add_flag("--remove-offset", removes_offset_,
                    "Log an offset of 0, so that log time slows down until the clocks reach it");
    parser.set_footer(
        "Run it after the replicas' clocks were corrected, on a host whose clock is right. Log "
        "time that is behind follows the clocks at once. Timestamps never decrease, so log time "
        "that is ahead keeps its lead as a logged offset: a later entry's time is its timestamp "
        "minus offset_seconds.\n\nExample: slotlog correct-time demo");
  }

  admin::Json run_operation(admin::OperatorClient& client) override {
    const protocol::TimeCorrection correction = admin::correct_time(client, removes_offset_);
    return {{"index", get_value(correction.index)}, {"offset_seconds", correction.offset_seconds}};
  }

  bool removes_offset_ = false;
};

const bool kIsRegistered =
    register_command("correct-time", "Align log time with the replicas' corrected clocks",
                     std::make_unique<CorrectTimeCommand>());

}  // namespace
}  // namespace slotlog::cli
