// The input is a faulty replica's answer to `slotlog status`, while the other nodes are down.

#include "admin/status_table.h"
#include "fuzz/fuzz_support.h"

namespace slotlog::admin {

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const Json node = parse_node_status(0, fuzz::cast_to_text(data, size));
  const Json status = make_cluster_status(Json::array({node}), Json::array({node}));
  fuzz::check_property(node["id"] == 0, "a node cannot change its id");
  fuzz::check_property(status["available"] == false, "one replica is not a quorum");
  fuzz::check_property(format_status_table(status).find('\x1b') == std::string::npos,
                       "the table holds no terminal escape");
  return 0;
}

}  // namespace slotlog::admin
