#pragma once

#include "base/time.h"
#include "config/cluster_config.h"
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

// Prints those that `directory` holds: an archive, a standby's copy or a replica's directory.
// Throws at the first message that an acceptance of a build or a recovery in `config` has replaced,
// and InputError for the files of another cluster.
void print_stored_output(const OutputTailOptions& options, const std::filesystem::path& directory,
                         const std::optional<config::ClusterConfig>& config);

}  // namespace slotlog::cli
