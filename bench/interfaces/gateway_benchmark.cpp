// The load of `slotlog bench --interface gateway` for running gateways of any release, behind which
// echo_engine answers. measure_gateways.py runs it.

#include <fmt/format.h>

#include <fstream>

#include "base/errors.h"
#include "base/shutdown_signal.h"
#include "bench/gateway_load.h"
#include "cli/command.h"
#include "cli/standard_output.h"

namespace slotlog::bench {
namespace {

std::vector<GatewayLogin> read_logins(const std::filesystem::path& path) {
  std::vector<GatewayLogin> logins;
  std::ifstream file(path);
  for (GatewayLogin login;
       file >> login.endpoint.host >> login.endpoint.port >> login.user_name >> login.password;) {
    logins.push_back(login);
  }
  if (logins.empty() || !file.eof()) {
    throw InputError(fmt::format("{}: line {} is not HOST PORT USER PASSWORD", path.string(),
                                 logins.size() + 1));
  }
  return logins;
}

class GatewayBenchmarkCommand final : public cli::Command {
 public:
  void add_options(cli::OptionParser& parser) override {
    parser
        .add_option("USERS", users_path_,
                    "A line of HOST PORT USER PASSWORD for each firm, the busiest first. The firms "
                    "must have no output yet")
        .set_required();
    parser.add_option("--rate", workload_.rate, "Orders per second").set_range(0.001, 1e9);
    parser.add_option("--duration", workload_.duration, "How long to send").set_range(0.01, 3600);
    parser.add_option("--size", workload_.payload_size, "Payload size (default: the standard mix)")
        .set_range(1, kMaxOrderSize);
    parser.add_option("--seed", workload_.seed, "Determines arrivals and sizes");
    parser.add_option("--threads", options_.thread_count, "Generator threads").set_range(1, 1024);
  }

  cli::ExitCode run() override {
    install_shutdown_handler();
    const std::vector<GatewayLogin> logins = read_logins(users_path_);
    workload_.firm_count = static_cast<std::uint32_t>(logins.size());
    const GatewayLoadOptions gateway{.get_login = [&](std::uint32_t firm) { return logins[firm]; },
                                     .max_answer_size = 64};
    const Report report =
        run_gateway_load(options_, gateway, make_poisson_workload(workload_)).report;
    const bool is_complete = report.counts.committed == report.counts.get_submitted();
    return cli::write_standard_output(format_json(report)) && is_complete ? cli::ExitCode::kSuccess
                                                                          : cli::ExitCode::kFailure;
  }

 private:
  std::filesystem::path users_path_;
  BenchmarkOptions options_{.generator = {.is_spinning = true}};
  PoissonOptions workload_;
};

}  // namespace
}  // namespace slotlog::bench

int main(int argument_count, char** arguments) {
  slotlog::bench::GatewayBenchmarkCommand command;
  return slotlog::cli::run_program(
      "Prints the JSON report of `slotlog bench`. It checks each answer but reads no replica's "
      "log, "
      "so `verified` is false",
      command, argument_count, arguments);
}
