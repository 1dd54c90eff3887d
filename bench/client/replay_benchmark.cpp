// Replays a replica's committed log through a Subscriber, and prints the number of entries.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "slotlog/subscriber.h"

int main(int argc, char** argv) try {
  slotlog::SubscriberOptions options{.replica = 0};
  CLI::App app("Replays the log of replica 0 from index 1");
  app.add_option("directory", options.cluster_directory, "The cluster directory")->required();
  CLI11_PARSE(app, argc, argv);

  slotlog::Subscriber subscriber(options);
  std::uint64_t entry_count = 0;
  while (subscriber.get_next_index() <= subscriber.get_committed_index().value_or(1)) {
    entry_count += subscriber.wait(std::chrono::seconds(1)).size();
  }
  fmt::print("{}\n", entry_count);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 1;
}
