#include "cli/command.h"

int main(int argument_count, char** arguments) {
  return slotlog::cli::run_subcommand(argument_count, arguments);
}
