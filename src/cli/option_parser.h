#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace slotlog::cli {

// One declared option. Each method adds a constraint and returns the option for chaining.
class Option {
 public:
  explicit Option(CLI::Option& option) : option_(&option) {}

  Option& set_required();
  Option& set_range(double minimum, double maximum);
  Option& set_choices(const std::vector<std::string>& choices);
  Option& set_value_name(const std::string& value_name);
  // Accepts a suffix such as KiB, MiB or GiB. For std::uint64_t options.
  Option& accept_size_units();
  // For a list option: one argument may hold several values.
  Option& split_at_commas();
  // Refuses this option together with `other`.
  Option& exclude_option(const Option& other);
  Option& hide_in_help();

 private:
  CLI::Option* option_;
};

// Declares options on a CLI11 application. It confines CLI11, a header that takes ten seconds to
// compile, to two translation units.
class OptionParser {
 public:
  explicit OptionParser(CLI::App& app) : app_(&app) {}

  // `name` is "--name", or "NAME" for a positional argument. Help shows the current `value` as the
  // default. Value is std::uint16_t, std::uint32_t, std::uint64_t, double, Duration, std::string,
  // std::filesystem::path, std::optional of one of those, or std::vector<std::string> for an option
  // that may be repeated. A Duration is given in seconds, and needs set_range().
  template <typename Value>
  Option add_option(const std::string& name, Value& value, const std::string& description);

  Option add_flag(const std::string& name, bool& value, const std::string& description);

  // The required positional argument DIR.
  void add_cluster_directory(std::filesystem::path& directory);

  // Text after the option list in --help, such as an example.
  void set_footer(const std::string& footer);

 private:
  CLI::App* app_;
};

}  // namespace slotlog::cli
