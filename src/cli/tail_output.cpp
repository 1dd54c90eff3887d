#include "cli/tail_output.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "base/hex.h"
#include "cli/standard_output.h"
#include "client/output_source.h"
#include "config/storage_options.h"
#include "engine_store/archive_coverage.h"
#include "storage/format/ownership.h"

namespace slotlog::cli {
namespace {

using Clock = MonotonicTime::clock;

constexpr Duration kPollInterval = std::chrono::milliseconds(100);
constexpr std::size_t kWriteSize = 64 * 1024;

// A `message.day` of 0 is unknown.
void append_message(fmt::memory_buffer& text, const OutputMessage& message, bool is_json) {
  if (is_json) {
    fmt::format_to(fmt::appender(text),
                   R"({{"sequence": {}, "index": {}, "day": {}, "payload_hex": "{}"}})"
                   "\n",
                   message.sequence, message.index,
                   message.day == 0 ? "null" : std::to_string(message.day),
                   encode_hex(message.payload));
    return;
  }
  fmt::format_to(fmt::appender(text), "{} {} ", message.sequence, message.index);
  const std::size_t size = text.size();
  text.resize(size + kMaxEscapedLength * message.payload.size());
  text.resize(escape_bytes(message.payload, text.data() + size) - text.data());
  text.push_back('\n');
}

std::string describe_delay(const OutputReader& reader, OutputStreamHandle stream) {
  const std::string cause =
      reader.is_stalled() ? reader.explain_stall() : reader.explain_status(stream);
  return cause.empty() ? "" : ": " + cause;
}

// The oldest sequence above `missing_sequence` from which two engines serve the stream.
std::uint64_t find_retained_sequence(const OutputTailOptions& options,
                                     std::uint64_t missing_sequence) {
  OutputReader reader({options.reader.cluster_directory});
  std::uint64_t retained_sequence = protocol::kMaxOutputSequence;
  for (OutputStreamOptions probe = options.stream; missing_sequence + 1 < retained_sequence;) {
    probe.from_sequence = retained_sequence == protocol::kMaxOutputSequence
                              ? retained_sequence
                              : std::midpoint(missing_sequence, retained_sequence);
    const OutputStreamHandle stream = reader.open_stream(probe);
    for (const MonotonicTime deadline = Clock::now() + options.timeout;
         reader.get_status(stream) == OutputStreamStatus::kOpening && Clock::now() < deadline;) {
      static_cast<void>(reader.wait(kPollInterval));
    }
    if (reader.get_status(stream) == OutputStreamStatus::kNotRetained) {
      missing_sequence = probe.from_sequence;
    } else if (reader.get_status(stream) == OutputStreamStatus::kOpen) {
      retained_sequence =
          std::min(probe.from_sequence, reader.get_last_sequence(stream).value_or(0) + 1);
    } else {
      throw std::runtime_error(reader.explain_status(stream));
    }
    reader.close_stream(stream);
  }
  return missing_sequence + 1;
}

}  // namespace

void print_engine_output(OutputTailOptions options) {
  OutputReader reader(options.reader);
  // Only a stream beyond the end of the output shows that end beside a stale or lying engine.
  OutputStreamOptions end_options = options.stream;
  end_options.from_sequence = protocol::kMaxOutputSequence;
  // Without --from, the run continues no earlier one.
  if (!options.has_first_sequence) options.stream.previous_index = 0;
  OutputStreamHandle stream = reader.open_stream(options.stream);
  const OutputStreamHandle end_stream = options.follows ? stream : reader.open_stream(end_options);
  std::optional<std::uint64_t> last_sequence;
  fmt::memory_buffer text;
  for (MonotonicTime progress_time = Clock::now();;) {
    const std::span<const OutputMessage> messages = reader.wait(kPollInterval);
    for (const OutputMessage& message : messages)
      append_message(text, message, options.prints_json);
    if (text.size() == 0 ? is_standard_output_closed() : !write_standard_output(text)) return;
    const OutputStreamStatus status = reader.get_status(stream);
    const std::uint64_t next_sequence = reader.get_next_sequence(stream);
    if (status == OutputStreamStatus::kNotRetained && !options.has_first_sequence &&
        next_sequence == options.stream.from_sequence) {
      options.stream.from_sequence = find_retained_sequence(options, next_sequence);
      spdlog::info("the output is trimmed; starting at sequence {}", options.stream.from_sequence);
      reader.close_stream(stream);
      stream = reader.open_stream(options.stream);
    } else if (status > OutputStreamStatus::kOpen) {
      throw std::runtime_error(reader.explain_status(stream));
    }
    if (!options.follows && !last_sequence) {
      if (reader.get_status(end_stream) > OutputStreamStatus::kOpen) {
        throw std::runtime_error(reader.explain_status(end_stream));
      }
      last_sequence = reader.get_last_sequence(end_stream);
    }
    if (status == OutputStreamStatus::kOpen && last_sequence && next_sequence > *last_sequence) {
      return;
    }
    const MonotonicTime now = Clock::now();
    if (!messages.empty() ||
        (options.follows && status == OutputStreamStatus::kOpen && !reader.is_stalled())) {
      progress_time = now;
    } else if (now - progress_time >= options.timeout) {
      const bool awaits_end = !options.follows && status == OutputStreamStatus::kOpen;
      const std::string message =
          fmt::format("timed out at sequence {}{}", next_sequence,
                      describe_delay(reader, awaits_end ? end_stream : stream));
      if (!options.follows) throw std::runtime_error(message);
      spdlog::warn("{}", message);
      progress_time = now;
    }
  }
}

void print_stored_output(const OutputTailOptions& options, const std::filesystem::path& directory,
                         const std::optional<config::ClusterConfig>& config) {
  const client::OutputSource source = client::select_output_source(options.stream);
  const engine::ListedFiles files = engine::list_engine_files(
      directory, config ? config::list_first_void_indexes(*config) : storage::FirstVoidIndexes{});
  engine::MessageReader reader(files);
  const std::uint64_t generation = files.cluster.generation;
  std::uint64_t first_void_index = UINT64_MAX;
  if (config) {
    storage::check_cluster(files.cluster, config->get_cluster_id(), directory.string());
    first_void_index =
        config::find_first_reassigned_index(*config, generation).value_or(UINT64_MAX);
  }
  const auto [first_sequence, end_sequence] = reader.find_sequences(source.output_id);
  if (first_sequence == end_sequence) {
    throw std::runtime_error(
        fmt::format("{} has no message of {}", directory.string(), source.description));
  }
  fmt::memory_buffer text;
  for (std::uint64_t sequence = options.has_first_sequence ? options.stream.from_sequence
                                                           : first_sequence;
       sequence < end_sequence; ++sequence) {
    const std::optional<protocol::OutputRecord> record =
        reader.find_message(source.output_id, sequence);
    const bool is_void =
        record && get_value(record->index) >= std::min(first_void_index, files.first_void_index);
    if ((!record || is_void || text.size() >= kWriteSize) && !write_standard_output(text)) return;
    if (is_void && files.first_void_index < first_void_index) {
      throw std::runtime_error(fmt::format("`accept-build` replaced the output in {} from index {}",
                                           directory.string(), files.first_void_index));
    }
    if (is_void) {
      throw std::runtime_error(
          fmt::format("{} is of generation {}, and a recovery replaced the entries from index {}",
                      directory.string(), generation, first_void_index));
    }
    if (!record) {
      throw std::runtime_error(fmt::format("message {} of {} is missing or damaged in {}", sequence,
                                           source.description, directory.string()));
    }
    append_message(text,
                   {.sequence = sequence,
                    .index = get_value(record->index),
                    .payload = record->payload,
                    .day = 0},
                   options.prints_json);
  }
  if (!write_standard_output(text)) return;
  // No later message shows such a gap.
  const auto last = reader.find_message(source.output_id, end_sequence - 1);
  if (last && get_value(last->index) < files.last_missing_index) {
    throw std::runtime_error(
        fmt::format("{} lacks output up to index {}, which may have later messages of {}",
                    directory.string(), files.last_missing_index, source.description));
  }
}

}  // namespace slotlog::cli
