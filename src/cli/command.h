#pragma once

#include <memory>
#include <string>

#include "cli/option_parser.h"

namespace slotlog::cli {

enum class ExitCode { kSuccess = 0, kFailure = 1, kBadInput = 2 };

// One subcommand, or a whole program without subcommands.
class Command {
 public:
  virtual ~Command() = default;

  // Binds the command's options to its members.
  virtual void add_options(OptionParser& parser) = 0;

  // InputError becomes kBadInput and any other exception kFailure, with the message on stderr.
  // SIGPIPE is ignored, so a command that streams to stdout must stop on a write error.
  virtual ExitCode run() = 0;
};

// Adds a subcommand to `slotlog`. Always returns true, so that a subcommand's file can end with
//   const bool kIsRegistered = register_command("name", "Summary", std::make_unique<Name>());
bool register_command(const std::string& name, const std::string& summary,
                      std::unique_ptr<Command> command);

// Parses the arguments, calls prepare_process() and runs the selected registered subcommand.
// Returns the exit status.
int run_subcommand(int argument_count, char** arguments);

// The arguments of run_subcommand(), without the program's name.
[[nodiscard]] const std::vector<std::string>& get_program_arguments();

// Like run_subcommand(), for a program that consists of `command` alone.
int run_program(const std::string& summary, Command& command, int argument_count, char** arguments);

}  // namespace slotlog::cli
