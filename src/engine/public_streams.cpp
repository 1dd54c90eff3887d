#include "engine/public_streams.h"

#include <fmt/format.h>

#include "base/errors.h"

namespace slotlog::engine {

PublicStreams::PublicStreams(const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    const protocol::OutputId id = ids_[name] = protocol::make_public_output_id(name);
    if (const auto [other, is_new] = names_.emplace(id, name); !is_new) {
      throw InputError(fmt::format("the public streams '{}' and '{}' have the same id: rename one",
                                   other->second, name));
    }
  }
}

}  // namespace slotlog::engine
