// Any text is either refused with an InputError or is a configuration that survives being saved.

#include "base/errors.h"
#include "config/config_file.h"
#include "fuzz/fuzz_support.h"

namespace slotlog::config {

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  ClusterConfig config;
  try {
    config = parse_cluster_config(fuzz::cast_to_text(data, size));
  } catch (const InputError&) {
    return 0;
  }
  fuzz::check_property(parse_cluster_config(format_cluster_config(config)) == config,
                       "a configuration round-trips");
  return 0;
}

}  // namespace slotlog::config
