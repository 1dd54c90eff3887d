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

std::vector<std::string> split_table_lines(std::string_view text, std::string_view subject) {
  std::vector<std::string> lines;
  for (text = skip_byte_order_mark(text, subject); !text.empty();) {
    const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
    text.remove_prefix(line.size());
    text.remove_prefix(text.starts_with("\r\n") ? 2 : std::min<std::size_t>(text.size(), 1));
    const bool has_value = line.find_first_not_of(",;\" \t") != std::string_view::npos;
    lines.emplace_back(has_value ? line : "");
  }
  return lines;
}

}  // namespace slotlog
