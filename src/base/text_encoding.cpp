#include "base/text_encoding.h"

#include <fmt/format.h>

#include "base/errors.h"

namespace slotlog {

std::string_view skip_byte_order_mark(std::string_view text, std::string_view subject) {
  constexpr std::string_view kUtf8Mark = "\xEF\xBB\xBF";
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    throw InputError(
        fmt::format("{} starts with the byte-order mark of UTF-16; save it as UTF-8", subject));
  }
  return text.starts_with(kUtf8Mark) ? text.substr(kUtf8Mark.size()) : text;
}

}  // namespace slotlog
