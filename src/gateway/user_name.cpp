#include "gateway/user_name.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <locale>

#include "base/errors.h"
#include "gateway/soupbintcp.h"

namespace slotlog::gateway {

static_assert(sizeof(protocol::GatewayUserName) == kUsernameSize);

std::string convert_to_upper_case(const std::string& text) {
  return boost::to_upper_copy(text, std::locale::classic());
}

std::optional<protocol::GatewayUserName> try_parse_user_name(const std::string& text) {
  const auto is_allowed = [](char value) { return std::isalnum(value, std::locale::classic()); };
  if (text.empty() || text.size() > kUsernameSize || !std::ranges::all_of(text, is_allowed)) {
    return std::nullopt;
  }
  protocol::GatewayUserName name{};
  convert_to_upper_case(text).copy(reinterpret_cast<char*>(name.data()), name.size());
  return name;
}

protocol::GatewayUserName parse_user_name(const std::string& text) {
  if (const auto name = try_parse_user_name(text)) return *name;
  throw InputError(fmt::format("the user name is '{}', expected 1 to {} letters and digits", text,
                               kUsernameSize));
}

std::string format_user_name(const protocol::GatewayUserName& name) {
  const auto size = static_cast<std::size_t>(std::ranges::find(name, std::byte{}) - name.begin());
  return {reinterpret_cast<const char*>(name.data()), size};
}

}  // namespace slotlog::gateway
