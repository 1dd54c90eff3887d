#include "cli/option_parser.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <charconv>

namespace slotlog::cli {
namespace {

template <typename Value>
struct RemoveOptional {
  using Type = Value;
};

template <typename Value>
struct RemoveOptional<std::optional<Value>> {
  using Type = Value;
};

// CLI11 would read "010" as octal and wrap "-1" around to the largest unsigned value.
template <typename Number>
std::optional<Number> parse_number(const std::string& text) {
  Number number{};
  const char* end = text.data() + text.size();
  const auto [parsed_end, error] = std::from_chars(text.data(), end, number);
  if (error != std::errc{} || parsed_end != end || !std::isfinite(static_cast<double>(number))) {
    return std::nullopt;
  }
  return number;
}

template <typename Value>
Value parse_value(const std::string& name, const std::string& text) {
  if constexpr (std::is_same_v<Value, Duration>) {
    return std::chrono::round<Duration>(Seconds(parse_value<double>(name, text)));
  } else if constexpr (std::is_arithmetic_v<Value>) {
    if (const std::optional<Value> number = parse_number<Value>(text)) return *number;
    const std::string expected =
        std::is_integral_v<Value>
            ? fmt::format("an integer from 0 to {}", std::numeric_limits<Value>::max())
            : "a finite number";
    throw CLI::ValidationError(name, fmt::format("expected {}, got '{}'", expected, text));
  } else {
    if (std::is_same_v<Value, std::filesystem::path> && text.empty()) {
      throw CLI::ValidationError(name, "the path is empty");
    }
    return text;
  }
}

}  // namespace

Option& Option::set_required() {
  option_->required()->default_str("");
  return *this;
}

Option& Option::set_range(double minimum, double maximum) {
  const auto check_range = [=](const std::string& text) {
    const std::optional<double> value = parse_number<double>(text);
    if (value && *value >= minimum && *value <= maximum) return std::string();
    return fmt::format("expected a value from {} to {}, got {}", minimum, maximum, text);
  };
  option_->check(check_range, fmt::format("{}..{}", minimum, maximum));
  return *this;
}

Option& Option::set_choices(const std::vector<std::string>& choices) {
  option_->check(CLI::IsMember(choices))->type_name("");
  return *this;
}

Option& Option::set_value_name(const std::string& value_name) {
  option_->type_name(value_name);
  return *this;
}

Option& Option::accept_size_units() {
  option_->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""))->type_name("BYTES");
  return *this;
}

Option& Option::split_at_commas() {
  option_->delimiter(',');
  return *this;
}

Option& Option::exclude_option(const Option& other) {
  option_->excludes(other.option_);
  return *this;
}

Option& Option::hide_in_help() {
  option_->group("");
  return *this;
}

template <typename Value>
Option OptionParser::add_option(const std::string& name, Value& value,
                                const std::string& description) {
  using Element = typename RemoveOptional<Value>::Type;
  if constexpr (std::is_same_v<Value, std::vector<std::string>>) {
    const bool is_positional = !name.starts_with('-');
    return Option(*app_->add_option(name, value, description)->allow_extra_args(is_positional));
  } else {
    const auto assign_value = [name, &value](const std::string& text) {
      value = parse_value<Element>(name, text);
    };
    CLI::Option& option = *app_->add_option_function<std::string>(name, assign_value, description);
    if constexpr (std::is_arithmetic_v<Element>) option.type_name("N");
    if constexpr (std::is_same_v<Element, std::filesystem::path>) option.type_name("PATH");
    if constexpr (std::is_same_v<Element, Duration>) option.type_name("SECONDS");
    if constexpr (std::is_same_v<Value, Duration>) {
      option.default_str(fmt::format("{}", Seconds(value).count()));
    } else if constexpr (std::is_arithmetic_v<Value> || std::is_same_v<Value, std::string>) {
      option.default_str(fmt::format("{}", value));
    }
    return Option(option);
  }
}

#define SLOTLOG_INSTANTIATE_OPTION(Value)                                                    \
  template Option OptionParser::add_option(const std::string&, std::type_identity_t<Value>&, \
                                           const std::string&);                              \
  template Option OptionParser::add_option(const std::string&, std::optional<Value>&,        \
                                           const std::string&)
SLOTLOG_INSTANTIATE_OPTION(std::uint16_t);
SLOTLOG_INSTANTIATE_OPTION(std::uint32_t);
SLOTLOG_INSTANTIATE_OPTION(std::uint64_t);
SLOTLOG_INSTANTIATE_OPTION(double);
SLOTLOG_INSTANTIATE_OPTION(Duration);
SLOTLOG_INSTANTIATE_OPTION(std::string);
SLOTLOG_INSTANTIATE_OPTION(std::filesystem::path);
template Option OptionParser::add_option(const std::string&, std::vector<std::string>&,
                                         const std::string&);

Option OptionParser::add_flag(const std::string& name, bool& value,
                              const std::string& description) {
  return Option(*app_->add_flag(name, value, description));
}

void OptionParser::add_cluster_directory(std::filesystem::path& directory) {
  add_option("DIR", directory, "Cluster directory, which holds cluster.toml").set_required();
}

void OptionParser::set_footer(const std::string& footer) { app_->footer(footer); }

}  // namespace slotlog::cli
