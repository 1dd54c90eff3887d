// Records the answers of load_engine to many firms, from each one's first, until SIGTERM.

#include <fmt/format.h>

#include <iostream>

#include "base/shutdown_signal.h"
#include "cli/command.h"
#include "load_record.h"
#include "slotlog/output_reader.h"

namespace slotlog {
namespace {

AnswerRecord make_record(const OutputMessage& message) {
  AnswerRecord record{{}, message.index, message.sequence, message.firm, message.day};
  if (message.payload.size() != sizeof(Answer)) {
    throw std::runtime_error(fmt::format("message {} of firm {} has {} bytes, expected {}",
                                         message.sequence, message.firm, message.payload.size(),
                                         sizeof(Answer)));
  }
  std::ranges::copy(message.payload, std::as_writable_bytes(std::span(&record.payload, 1)).begin());
  return record;
}

class RecordAnswersCommand final : public cli::Command {
 public:
  void add_options(cli::OptionParser& parser) override {
    parser.add_cluster_directory(options_.cluster_directory);
    parser.add_option("--output", output_path_, "The record file to create").set_required();
    parser.add_option("--firms", firm_count_, "It reads the firms below this one");
  }

  cli::ExitCode run() override {
    install_shutdown_handler();
    RecordFile<AnswerRecord> file(output_path_);
    OutputReader reader(options_);
    std::vector<OutputStreamHandle> streams;
    streams.reserve(firm_count_);
    for (std::uint32_t firm = 0; firm < firm_count_; ++firm) {
      streams.push_back(reader.open_stream({.firm = firm}));
    }
    std::cerr << "ready\n";
    while (!is_shutdown_requested()) {
      for (const OutputMessage& message : reader.wait(std::chrono::milliseconds(20))) {
        file.append_record(make_record(message));
      }
    }
    for (const OutputStreamHandle stream : streams) {
      const OutputStreamStatus status = reader.get_status(stream);
      if (status != OutputStreamStatus::kOpening && status != OutputStreamStatus::kOpen) {
        throw std::runtime_error(reader.explain_status(stream));
      }
    }
    return cli::ExitCode::kSuccess;
  }

 private:
  OutputReaderOptions options_;
  std::filesystem::path output_path_;
  std::uint32_t firm_count_ = 1;
};

}  // namespace
}  // namespace slotlog

int main(int argument_count, char** arguments) {
  slotlog::RecordAnswersCommand command;
  return slotlog::cli::run_program("Records the engines' answers, for tests", command,
                                   argument_count, arguments);
}
