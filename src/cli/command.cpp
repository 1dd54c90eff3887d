#include "cli/command.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <map>

#include "base/errors.h"

namespace slotlog::cli {
namespace {

struct Registration {
  std::string summary;
  std::unique_ptr<Command> command;
};

std::map<std::string, Registration>& get_registrations() {
  static std::map<std::string, Registration> registrations;
  return registrations;
}

// A replica holds several descriptors per firm, which exceeds the usual soft limit of 1024.
void raise_descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) throw_system_error("getrlimit(RLIMIT_NOFILE)");
  limit.rlim_cur = limit.rlim_max;
  if (::setrlimit(RLIMIT_NOFILE, &limit) != 0) {
    spdlog::warn("cannot raise RLIMIT_NOFILE to {}", limit.rlim_max);
  }
}

void prepare_process() {
  spdlog::set_default_logger(spdlog::stderr_color_mt("slotlog"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %^%l%$ [%P] %v", spdlog::pattern_time_type::utc);
  spdlog::cfg::load_env_levels();
  raise_descriptor_limit();
  // Both conditions are then reported by the failing write, as EPIPE and EFBIG.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
}

ExitCode parse_and_run(CLI::App& app, const std::function<Command&()>& select_command,
                       int argument_count, char** arguments) {
  try {
    app.set_version_flag("--version", SLOTLOG_VERSION);
    app.parse(argument_count, arguments);
    prepare_process();
    return select_command().run();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? ExitCode::kSuccess : ExitCode::kBadInput;
  } catch (const InputError& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return ExitCode::kBadInput;
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return ExitCode::kFailure;
  }
}

}  // namespace

bool register_command(const std::string& name, const std::string& summary,
                      std::unique_ptr<Command> command) {
  get_registrations().emplace(name, Registration{summary, std::move(command)});
  return true;
}

int run_subcommand(int argument_count, char** arguments) {
  CLI::App app("A Byzantine fault tolerant replicated log for exchange orders", "slotlog");
  app.require_subcommand(0, 1);
  for (const auto& [name, registration] : get_registrations()) {
    OptionParser parser(*app.add_subcommand(name, registration.summary));
    registration.command->add_options(parser);
  }
  const auto select_command = [&app]() -> Command& {
    if (app.get_subcommands().empty()) throw InputError("missing subcommand\n\n" + app.help());
    return *get_registrations().at(app.get_subcommands().front()->get_name()).command;
  };
  return static_cast<int>(parse_and_run(app, select_command, argument_count, arguments));
}

int run_program(const std::string& summary, Command& command, int argument_count,
                char** arguments) {
  CLI::App app(summary);
  OptionParser parser(app);
  command.add_options(parser);
  const auto select_command = [&command]() -> Command& { return command; };
  return static_cast<int>(parse_and_run(app, select_command, argument_count, arguments));
}

}  // namespace slotlog::cli
