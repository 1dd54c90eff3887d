#include "base/table_reader.h"

#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>

#include "base/errors.h"
#include "base/text_encoding.h"

namespace slotlog {

bool TableReader::fill_buffer() {
  if (!file_.is_open()) throw InputError("cannot open the file");
  line_ = {};
  if (!std::getline(file_, buffer_)) {
    if (file_.bad()) throw InputError("cannot read the file");
    return false;
  }
  if (buffer_.find('\0') != std::string::npos) {
    throw InputError("the file is UTF-16 or binary, expected UTF-8");
  }
  buffer_ += '\n';
  unread_ = line_number_ == 0 ? skip_byte_order_mark(buffer_, "the file") : buffer_;
  return true;
}

std::optional<std::string_view> TableReader::read_line() {
  while (!unread_.empty() || fill_buffer()) {
    line_ = unread_.substr(0, unread_.find_first_of("\r\n"));
    unread_.remove_prefix(line_.size());
    unread_.remove_prefix(unread_.starts_with("\r\n") ? 2 : 1);
    ++line_number_;
    if (line_.find_first_not_of(",;\" \t") != std::string_view::npos) return line_;
  }
  return std::nullopt;
}

bool TableReader::read_row(std::vector<std::string>& fields) {
  fields.clear();
  if (!read_line()) return false;
  if (!separator_) {
    const std::size_t position = line_.find_first_of(",;\t", line_.find_first_not_of(" \t"));
    separator_ = position == std::string_view::npos ? ',' : line_[position];
  }
  fields.emplace_back();
  bool is_quoted = false;
  for (std::size_t index = 0; index < line_.size(); ++index) {
    if (is_quoted && line_.substr(index).starts_with("\"\"")) {
      fields.back() += line_[++index];
    } else if (line_[index] == '"') {
      is_quoted = !is_quoted;
    } else if (line_[index] == separator_ && !is_quoted) {
      fields.emplace_back();
    } else {
      fields.back() += line_[index];
    }
  }
  if (is_quoted) throw InputError(fmt::format("a quote in {} is not closed", quote_line()));
  for (std::string& field : fields) {
    boost::trim_if(field, [](char character) { return character == ' ' || character == '\t'; });
  }
  return true;
}

std::string TableReader::quote_line() const {
  constexpr std::size_t kMaxQuotedSize = 256;
  return fmt::format("{:?}", line_.substr(0, kMaxQuotedSize));
}

std::string TableReader::describe_position() const {
  return line_number_ == 0 ? path_.string()
                           : fmt::format("{}, line {}", path_.string(), line_number_);
}

}  // namespace slotlog
