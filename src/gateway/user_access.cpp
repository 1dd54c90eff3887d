#include "gateway/user_access.h"

#include <algorithm>

#include "base/hex.h"
#include "config/layout.h"
#include "gateway/gateway_key.h"
#include "protocol/output_id.h"

namespace slotlog::gateway {
namespace {

using namespace protocol;
using Kind = GatewayAccess::Kind;

static_assert(GatewayAccess{}.stream_name.size() == kMaxStreamNameSize);

std::string get_stream_name(const GatewayAccess& access) {
  std::string name(kMaxEscapedLength * kMaxStreamNameSize, ' ');
  const ByteSpan bytes(access.stream_name.begin(),
                       std::ranges::find(access.stream_name, std::byte{}));
  name.resize(escape_bytes(bytes, name.data()) - name.data());
  return name;
}

}  // namespace

GatewayAccess parse_access(std::string_view name) {
  return {static_cast<Kind>(std::ranges::find(kAccessNames, name) - kAccessNames.begin())};
}

GatewayAccess make_stream_access(std::string_view stream_name) {
  static_cast<void>(make_public_output_id(stream_name));
  GatewayAccess access{Kind::kStream};
  copy_bytes(std::as_bytes(std::span(stream_name)), access.stream_name.data());
  return access;
}

std::string format_access(const GatewayAccess& access) {
  const std::string name(kAccessNames.at(get_value(access.kind)));
  if (const auto reader_id = find_reader_id(access)) {
    return name + ":" + link::format_identity({link::Role::kReader, *reader_id});
  }
  return access.kind == Kind::kStream ? name + ":" + get_stream_name(access) : name;
}

OutputStreamOptions select_user_output(const GatewayUser& user,
                                       const config::ClusterConfig& config) {
  if (user.access.kind == Kind::kStream) {
    return {.public_stream = get_stream_name(user.access),
            .key_name = link::format_identity(kGatewayIdentity)};
  }
  OutputStreamOptions output{.firm = get_value(user.firm)};
  if (user.access.kind == Kind::kSession) output.session_number = user.session_number;
  if (const auto reader_id = find_reader_id(user.access)) {
    output.key_name = link::format_identity({link::Role::kReader, *reader_id});
  } else if (user.access.kind == Kind::kDropCopy &&
             !exists(config::get_key_path(config, {link::Role::kFirm, output.firm}))) {
    output.key_name = link::format_identity({link::Role::kSubscriber, 0});
  }
  return output;
}

}  // namespace slotlog::gateway
