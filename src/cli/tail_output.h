#pragma once

#include "base/time.h"
#include "slotlog/output_reader.h"

// `slotlog tail --output` and `--stream`.
namespace slotlog::cli {

struct OutputTailOptions {
  OutputReaderOptions reader;
  // Without `has_first_sequence`, it starts at the oldest retained message.
  OutputStreamOptions stream;
  bool has_first_sequence = false;
  bool follows = false;
  bool prints_json = false;
  Duration timeout{};
};

// Prints the messages that two engines send.
void print_engine_output(OutputTailOptions options);

// Prints those that the engine's files in `directory` hold.
void print_stored_output(const OutputTailOptions& options, const std::filesystem::path& directory);

}  // namespace slotlog::cli
