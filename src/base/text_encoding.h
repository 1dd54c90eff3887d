#pragma once

#include <string_view>

namespace slotlog {

// Returns `text`, which is the start of a text file, without its UTF-8 byte-order mark. Throws
// InputError, which names `subject`, if it starts with the byte-order mark of UTF-16.
[[nodiscard]] std::string_view skip_byte_order_mark(std::string_view text,
                                                    std::string_view subject);

}  // namespace slotlog
