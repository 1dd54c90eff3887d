#include "base/hex.h"

#include <boost/algorithm/hex.hpp>

namespace slotlog {

std::string encode_hex(ByteSpan bytes) {
  std::string text(bytes.size() * 2, '\0');
  encode_hex(bytes, text.data());
  return text;
}

void encode_hex(ByteSpan bytes, char* output) {
  const auto* input = reinterpret_cast<const unsigned char*>(bytes.data());
  boost::algorithm::hex_lower(input, input + bytes.size(), output);
}

std::optional<ByteVector> decode_hex(std::string_view text) {
  ByteVector bytes(text.size() / 2);
  if (!decode_hex(text, bytes)) return std::nullopt;
  return bytes;
}

bool decode_hex(std::string_view text, MutableByteSpan output) {
  if (text.size() != output.size() * 2) return false;
  try {
    boost::algorithm::unhex(text.begin(), text.end(),
                            reinterpret_cast<unsigned char*>(output.data()));
    return true;
  } catch (const boost::algorithm::hex_decode_error&) {
    return false;
  }
}

}  // namespace slotlog
