#pragma once

#include "cli/option_parser.h"

namespace slotlog::cli {

// For a service whose protocol cannot retract a message. `is_durable` must be true by default.
inline void add_durable_option(OptionParser& parser, bool& is_durable) {
  parser.add_flag("--durable,!--no-durable", is_durable,
                  "By default a message waits until two replicas have its entry on disk. With "
                  "--no-durable it does not, and a power loss can make sent messages void");
}

}  // namespace slotlog::cli
