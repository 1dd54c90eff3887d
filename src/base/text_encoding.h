#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace slotlog {

// Returns `text`, which is the start of a text file, without its UTF-8 byte-order mark. Throws
// InputError, which names `subject`, if it starts with the byte-order mark of UTF-16.
[[nodiscard]] std::string_view skip_byte_order_mark(std::string_view text,
                                                    std::string_view subject);

// The lines of a table as spreadsheets save it: with or without a byte-order mark, and with LF,
// CRLF or CR. A row without any value is empty. Throws as skip_byte_order_mark().
[[nodiscard]] std::vector<std::string> split_table_lines(std::string_view text,
                                                         std::string_view subject);

}  // namespace slotlog
