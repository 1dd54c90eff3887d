// A firm's return path: prints its output from a sequence up to the current end.
//
//   read_output DIR FIRM [FROM_SEQUENCE [FROM_GENERATION [PREVIOUS_INDEX [OUTPUT_GENERATION]]]]

#include <slotlog/output_reader.h>

#include <charconv>
#include <iostream>

template <class Number>
Number parse_number(const std::string& name, const std::string& text) {
  Number number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error == std::errc() && *end == '\0') return number;
  throw slotlog::InputError(name + " is '" + text + "', expected an unsigned integer");
}

int main(int argument_count, char** arguments) try {
  if (argument_count < 3) {
    throw slotlog::InputError(
        "usage: read_output DIR FIRM [FROM_SEQUENCE [FROM_GENERATION [PREVIOUS_INDEX "
        "[OUTPUT_GENERATION]]]]");
  }
  const auto parse_optional = [&](const std::string& name, int position) {
    return position < argument_count
               ? std::optional(parse_number<std::uint64_t>(name, arguments[position]))
               : std::nullopt;
  };
  std::ios::sync_with_stdio(false);
  slotlog::OutputReader reader({.cluster_directory = arguments[1]});
  const auto firm = parse_number<std::uint32_t>("FIRM", arguments[2]);
  // A firm that restarts passes the last sequence that it processed plus 1, and that
  // message's cluster generation, index and output generation.
  const slotlog::OutputStreamHandle stream = reader.open_stream(
      {.firm = firm,
       .from_sequence = parse_optional("FROM_SEQUENCE", 3).value_or(1),
       .from_generation = parse_optional("FROM_GENERATION", 4),
       .previous_index = parse_optional("PREVIOUS_INDEX", 5),
       .from_output_generation =
           argument_count > 6 ? parse_number<std::uint32_t>("OUTPUT_GENERATION", arguments[6])
                              : 0});
  // A stream beyond the end of the output shows that end, even if one engine lags or lies.
  const slotlog::OutputStreamHandle end_stream =
      reader.open_stream({.firm = firm, .from_sequence = INT64_MAX});
  using Clock = std::chrono::steady_clock;
  for (const auto deadline = Clock::now() + std::chrono::seconds(10);;) {
    const auto messages = reader.wait(std::chrono::milliseconds(100));
    for (const slotlog::OutputMessage& message : messages) {
      std::cout << message.sequence << " index " << message.index << " type "
                << static_cast<char>(message.payload[0]) << '\n';
    }
    for (const slotlog::OutputStreamHandle handle : {stream, end_stream}) {
      const slotlog::OutputStreamStatus status = reader.get_status(handle);
      if (status > slotlog::OutputStreamStatus::kOpen ||
          (status == slotlog::OutputStreamStatus::kOpening && Clock::now() >= deadline)) {
        throw std::runtime_error(reader.explain_status(handle));
      }
    }
    const auto last_sequence = reader.get_last_sequence(end_stream);
    if (reader.get_status(stream) == slotlog::OutputStreamStatus::kOpen && last_sequence &&
        reader.get_next_sequence(stream) > *last_sequence) {
      return 0;
    }
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
