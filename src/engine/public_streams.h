#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/output_id.h"

namespace slotlog::engine {

// The streams that a state machine declares.
class PublicStreams {
 public:
  // Throws InputError for an invalid name, and for two names with one id.
  explicit PublicStreams(const std::vector<std::string>& names);

  [[nodiscard]] std::optional<protocol::OutputId> find_id(std::string_view name) const {
    const auto found = ids_.find(name);
    return found == ids_.end() ? std::nullopt : std::optional(found->second);
  }
  // This object's copy of `name`; empty unless that is the name of the stream `id`.
  [[nodiscard]] ByteSpan find_name(protocol::OutputId id, ByteSpan name) const {
    const auto found = names_.find(id);
    const ByteSpan own_name =
        found == names_.end() ? ByteSpan() : std::as_bytes(std::span(found->second));
    return std::ranges::equal(own_name, name) ? own_name : ByteSpan();
  }

 private:
  std::map<std::string, protocol::OutputId, std::less<>> ids_;
  std::map<protocol::OutputId, std::string> names_;
};

}  // namespace slotlog::engine
