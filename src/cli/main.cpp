#include <csignal>

#include "cli/command.h"

int main(int argument_count, char** arguments) {
  // An inherited SIG_IGN would discard the exit status of each child process.
  std::signal(SIGCHLD, SIG_DFL);
  return slotlog::cli::run_subcommand(argument_count, arguments);
}
