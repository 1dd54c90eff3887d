#include "slotlog/output_reader.h"

#include "c_api/boundary.h"

struct SlotlogOutputReader {
  slotlog::OutputReader reader;
  // The results that the caller reads through pointers.
  std::vector<SlotlogOutputMessage> messages;
  std::string explanation;
};

using namespace slotlog;
using namespace slotlog::c_api;

namespace {

template <class Handle>
auto& get_reader(Handle* handle) {
  return dereference_argument(handle, "reader").reader;
}

SlotlogStreamStatus convert_status(OutputStreamStatus status) {
  switch (status) {
    case OutputStreamStatus::kOpening:
      return SLOTLOG_STREAM_OPENING;
    case OutputStreamStatus::kOpen:
      return SLOTLOG_STREAM_OPEN;
    case OutputStreamStatus::kNotRetained:
      return SLOTLOG_STREAM_NOT_RETAINED;
    case OutputStreamStatus::kRejected:
      return SLOTLOG_STREAM_REJECTED;
  }
  throw std::logic_error("invalid OutputStreamStatus");
}

SlotlogOutputMessage convert_message(const OutputMessage& message) {
  return {.stream = static_cast<SlotlogStream>(message.stream),
          .sequence = message.sequence,
          .index = message.index,
          .payload = message.payload.data(),
          .payload_size = static_cast<uint32_t>(message.payload.size()),
          .firm = message.firm};
}

SlotlogResult create_reader(const char* cluster_directory, bool is_durable,
                            SlotlogOutputReader** reader) {
  return run_guarded([&] {
    SlotlogOutputReader*& output = dereference_argument(reader, "reader");
    output = new SlotlogOutputReader{OutputReader(
        {.cluster_directory = &dereference_argument(cluster_directory, "cluster_directory"),
         .is_durable = is_durable})};
  });
}

}  // namespace

SlotlogResult slotlog_output_reader_create(const char* cluster_directory,
                                           SlotlogOutputReader** reader) {
  return create_reader(cluster_directory, /*is_durable=*/false, reader);
}

SlotlogResult slotlog_output_reader_create_durable(const char* cluster_directory,
                                                   SlotlogOutputReader** reader) {
  return create_reader(cluster_directory, /*is_durable=*/true, reader);
}

void slotlog_output_reader_destroy(SlotlogOutputReader* reader) { delete reader; }

SlotlogResult slotlog_output_reader_open_stream(SlotlogOutputReader* reader, uint32_t firm,
                                                uint64_t from_sequence, SlotlogStream* stream) {
  return slotlog_output_reader_resume_stream(reader, firm, from_sequence, 0, 0, stream);
}

SlotlogResult slotlog_output_reader_resume_stream(SlotlogOutputReader* reader, uint32_t firm,
                                                  uint64_t from_sequence, uint64_t from_generation,
                                                  uint64_t previous_index, SlotlogStream* stream) {
  return slotlog_output_reader_continue_stream(reader, firm, from_sequence, from_generation,
                                               previous_index, 0, stream);
}

SlotlogResult slotlog_output_reader_continue_stream(
    SlotlogOutputReader* reader, uint32_t firm, uint64_t from_sequence, uint64_t from_generation,
    uint64_t previous_index, uint32_t from_output_generation, SlotlogStream* stream) {
  return run_guarded([&] {
    SlotlogStream& output = dereference_argument(stream, "stream");
    output = static_cast<SlotlogStream>(
        get_reader(reader).open_stream({.firm = firm,
                                        .from_sequence = from_sequence,
                                        .from_generation = convert_optional(from_generation),
                                        .previous_index = convert_optional(previous_index),
                                        .from_output_generation = from_output_generation}));
  });
}

SlotlogResult slotlog_output_reader_select_stream(SlotlogOutputReader* reader,
                                                  const SlotlogStreamOptions* options,
                                                  SlotlogStream* stream) {
  return run_guarded([&] {
    const SlotlogStreamOptions& input = dereference_argument(options, "options");
    SlotlogStream& output = dereference_argument(stream, "stream");
    if (input.public_stream != nullptr && *input.public_stream == '\0') {
      throw InputError("public_stream is empty, expected a name");
    }
    output = static_cast<SlotlogStream>(get_reader(reader).open_stream(
        {.firm = input.firm,
         .from_sequence = convert_optional(input.from_sequence).value_or(1),
         .from_generation = convert_optional(input.from_generation),
         .previous_index = convert_optional(input.previous_index),
         .from_output_generation = input.from_output_generation,
         .session_number =
             input.has_session_number ? std::optional(input.session_number) : std::nullopt,
         .public_stream = input.public_stream == nullptr ? "" : input.public_stream,
         .key_name = input.key_name == nullptr ? "" : input.key_name}));
  });
}

SlotlogResult slotlog_output_reader_close_stream(SlotlogOutputReader* reader,
                                                 SlotlogStream stream) {
  return run_guarded([&] { get_reader(reader).close_stream(OutputStreamHandle{stream}); });
}

SlotlogResult slotlog_output_reader_set_stream_paused(SlotlogOutputReader* reader,
                                                      SlotlogStream stream, bool is_paused) {
  return run_guarded(
      [&] { get_reader(reader).set_stream_paused(OutputStreamHandle{stream}, is_paused); });
}

SlotlogResult slotlog_output_reader_wait(SlotlogOutputReader* reader, uint64_t timeout_ns,
                                         const SlotlogOutputMessage** messages,
                                         size_t* message_count) {
  return run_guarded([&] {
    const ArrayOutput output(messages, message_count);
    OutputReader& source = get_reader(reader);
    output.store_elements(
        timeout_ns == 0 ? source.poll() : source.wait(convert_timeout(timeout_ns)),
        reader->messages, convert_message);
  });
}

SlotlogResult slotlog_output_reader_wake(SlotlogOutputReader* reader) {
  return run_guarded([&] { get_reader(reader).wake(); });
}

SlotlogResult slotlog_output_reader_get_stream_state(const SlotlogOutputReader* reader,
                                                     SlotlogStream stream,
                                                     SlotlogStreamState* state) {
  return run_guarded([&] {
    const OutputReader& source = get_reader(reader);
    const OutputStreamHandle handle{stream};
    dereference_argument(state, "state") = {
        .next_sequence = source.get_next_sequence(handle),
        .last_sequence = source.get_last_sequence(handle).value_or(0),
        .status = convert_status(source.get_status(handle))};
  });
}

SlotlogResult slotlog_output_reader_get_cluster_generation(const SlotlogOutputReader* reader,
                                                           uint64_t* generation) {
  return run_guarded([&] {
    dereference_argument(generation, "generation") = get_reader(reader).get_cluster_generation();
  });
}

SlotlogResult slotlog_output_reader_get_output_generation(const SlotlogOutputReader* reader,
                                                          SlotlogStream stream,
                                                          uint32_t* generation) {
  return run_guarded([&] {
    dereference_argument(generation, "generation") =
        get_reader(reader).get_output_generation(OutputStreamHandle{stream});
  });
}

SlotlogResult slotlog_output_reader_explain_status(SlotlogOutputReader* reader,
                                                   SlotlogStream stream, const char** explanation) {
  return run_guarded([&] {
    std::string text = get_reader(reader).explain_status(OutputStreamHandle{stream});
    reader->explanation = std::move(text);
    dereference_argument(explanation, "explanation") = reader->explanation.c_str();
  });
}

SlotlogResult slotlog_output_reader_explain_stall(SlotlogOutputReader* reader,
                                                  const char** explanation) {
  return run_guarded([&] {
    std::string text = get_reader(reader).explain_stall();
    reader->explanation = std::move(text);
    dereference_argument(explanation, "explanation") = reader->explanation.c_str();
  });
}

SlotlogResult slotlog_output_reader_get_day(const SlotlogOutputReader* reader, SlotlogStream stream,
                                            SlotlogOutputDay* day) {
  return run_guarded([&] {
    const OutputDay found =
        get_reader(reader).get_day(OutputStreamHandle{stream}).value_or(OutputDay{0, 0, 0});
    dereference_argument(day, "day") = {found.first_sequence, found.previous_first_sequence,
                                        found.number};
  });
}
