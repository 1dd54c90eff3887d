#include "protocol/output_id.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "crypto/digest.h"
#include "protocol/codec.h"

namespace slotlog::protocol {

OutputId make_public_output_id(std::string_view name) {
  constexpr std::string_view kCharacters =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_.";
  if (name.empty() || name.size() > kMaxStreamNameSize ||
      name.find_first_not_of(kCharacters) != std::string_view::npos) {
    throw InputError(
        fmt::format("the stream name is '{}', expected 1 to {} letters, digits, '-', '_' and '.'",
                    name, kMaxStreamNameSize));
  }
  const crypto::Digest digest = crypto::compute_digest({std::as_bytes(std::span(name))});
  return decode_value<OutputId>(ByteSpan(digest).first(sizeof(OutputId))).value() |
         kFirstPublicOutputId;
}

std::string describe_output(OutputId id) {
  if (is_public_output(id)) return "a public stream";
  const std::optional<std::uint32_t> number = find_output_session_number(id);
  return fmt::format("{}firm {}", number ? fmt::format("session number {} of ", *number) : "",
                     get_output_firm(id));
}

}  // namespace slotlog::protocol
