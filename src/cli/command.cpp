#include "cli/command.h"

#include <CLI/CLI.hpp>
#include <map>

#include "base/errors.h"
#include "cli/process_setup.h"
#include "cli/standard_error.h"
#include "cli/standard_output.h"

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

std::vector<std::string> program_arguments;

ExitCode parse_and_run(CLI::App& app, const std::function<Command&()>& select_command,
                       int argument_count, char** arguments) {
  try {
    app.set_version_flag("--version", SLOTLOG_VERSION);
    app.parse(argument_count, arguments);
    prepare_process();
    const ExitCode exit_code = select_command().run();
    flush_standard_output();
    return exit_code;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? ExitCode::kSuccess : ExitCode::kBadInput;
  } catch (const std::exception& error) {
    write_standard_error(fmt::format("error: {}\n", error.what()));
    return dynamic_cast<const InputError*>(&error) != nullptr ? ExitCode::kBadInput
                                                              : ExitCode::kFailure;
  }
}

int finish_program(ExitCode exit_code) {
  drain_standard_error();
  return static_cast<int>(exit_code);
}

}  // namespace

bool register_command(const std::string& name, const std::string& summary,
                      std::unique_ptr<Command> command) {
  get_registrations().emplace(name, Registration{summary, std::move(command)});
  return true;
}

int run_subcommand(int argument_count, char** arguments) {
  program_arguments.assign(arguments + 1, arguments + argument_count);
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
  return finish_program(parse_and_run(app, select_command, argument_count, arguments));
}

const std::vector<std::string>& get_program_arguments() { return program_arguments; }

int run_program(const std::string& summary, Command& command, int argument_count,
                char** arguments) {
  CLI::App app(summary);
  OptionParser parser(app);
  command.add_options(parser);
  const auto select_command = [&command]() -> Command& { return command; };
  return finish_program(parse_and_run(app, select_command, argument_count, arguments));
}

}  // namespace slotlog::cli
