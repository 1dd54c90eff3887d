#include "audit/void_output.h"

#include <fmt/format.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "base/errors.h"
#include "base/whole_file.h"

namespace slotlog::audit {
namespace {

using Json = nlohmann::ordered_json;

std::filesystem::path get_record_path(const config::ClusterConfig& config) {
  return config.directory / "void-output";
}

std::string read_record_text(const config::ClusterConfig& config) {
  const ByteVector bytes = read_whole_file(get_record_path(config)).value_or(ByteVector());
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace

void check_acceptance_record(const config::ClusterConfig& config) {
  if (::access(config.directory.c_str(), W_OK) == 0) return;
  throw_system_error("recording the acceptance in " + get_record_path(config).string());
}

void record_build_acceptance(const config::ClusterConfig& config,
                             const BuildAcceptance& acceptance) {
  const Json line{{"cluster_generation", config.generation},
                  {"index", acceptance.index},
                  {"output_generation", acceptance.output_generation},
                  {"first_void_index", acceptance.first_void_index}};
  std::string text = read_record_text(config);
  if (text.find(line.dump()) != std::string::npos) return;
  text += line.dump() + "\n";
  replace_file_durably(get_record_path(config), std::as_bytes(std::span(text)));
}

void check_output_generation(const config::ClusterConfig& config,
                             const protocol::OutputClaim& claim) try {
  std::istringstream lines(read_record_text(config));
  for (std::string line; std::getline(lines, line);) {
    const Json json = Json::parse(line);
    const auto get_number = [&](const char* key) { return json.at(key).get<std::uint64_t>(); };
    // A second site may lack the acceptance.
    const std::uint64_t reassigned_index =
        config::find_first_reassigned_index(config, get_number("cluster_generation"))
            .value_or(UINT64_MAX);
    if (get_number("index") < reassigned_index &&
        claim.output_generation < get_number("output_generation") &&
        get_number("first_void_index") <= get_value(claim.query.last_index)) {
      throw std::runtime_error(fmt::format(
          "the extract has output of generation {} up to index {}, and `accept-build` has replaced "
          "the output from index {}",
          claim.output_generation, get_value(claim.query.last_index),
          get_number("first_void_index")));
    }
  }
} catch (const Json::exception& error) {
  throw InputError(
      fmt::format("{} is malformed: {}", get_record_path(config).string(), error.what()));
}

}  // namespace slotlog::audit
