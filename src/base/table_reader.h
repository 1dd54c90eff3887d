#pragma once

#include <filesystem>
#include <fstream>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace slotlog {

// Reads a table as spreadsheets save it, from a file or a pipe: with or without a byte-order mark,
// and with LF, CRLF or CR. It skips rows without any value. All functions throw InputError, whose
// message lacks describe_position().
class TableReader {
 public:
  explicit TableReader(std::filesystem::path path) : path_(std::move(path)), file_(path_) {}

  // Nothing at the end. The result is valid until the next read.
  [[nodiscard]] std::optional<std::string_view> read_line();
  // Sets `fields` to those of the next line, without quotes and surrounding spaces. The first
  // comma, semicolon or tab of the first row is the separator. Returns false at the end.
  [[nodiscard]] bool read_row(std::vector<std::string>& fields);

  // The start of the latest line, with quotes and escapes.
  [[nodiscard]] std::string quote_line() const;
  // The path, and the number of the latest line if there is one.
  [[nodiscard]] std::string describe_position() const;

 private:
  // Replaces `unread_` by the text through the next LF. Returns false at the end.
  bool fill_buffer();

  std::filesystem::path path_;
  std::ifstream file_;
  std::string buffer_;
  // Both are parts of `buffer_`.
  std::string_view unread_;
  std::string_view line_;
  std::size_t line_number_ = 0;
  std::optional<char> separator_;
};

}  // namespace slotlog
