#pragma once

#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <cstdint>
#include <cstring>
#include <optional>
#include <tuple>
#include <utility>
#include <variant>

#include "base/bytes.h"

// The one binary encoding of messages and records. A struct is its fields in order, without
// padding. Integers and enums are little-endian, a bool is 0 or 1, and a ByteSpan is a 32-bit
// length and the bytes. Decoding also applies `is_valid(value)` to each type that declares it.
// A message is its index in the channel's std::variant (one byte) and its struct, so a variant
// only ever grows at the end.
namespace slotlog::protocol {

static_assert(std::endian::native == std::endian::little);

namespace detail {

template <class Value>
inline constexpr bool kIsArray = false;
template <class Element, std::size_t Size>
inline constexpr bool kIsArray<std::array<Element, Size>> = true;

template <class Value>
inline constexpr bool kIsRaw = std::is_integral_v<Value> || std::is_enum_v<Value>;
template <std::size_t Size>
inline constexpr bool kIsRaw<std::array<std::byte, Size>> = true;

template <class Value, class Visitor>
[[gnu::always_inline]] constexpr void visit_fields(Value& value, const Visitor& visitor) {
  if constexpr (kIsArray<std::remove_const_t<Value>>) {
    for (auto& element : value) visitor(element);
  } else {
    std::apply([&](auto&... fields) { (visitor(fields), ...); }, boost::pfr::structure_tie(value));
  }
}

template <class Message, class... Alternatives>
constexpr std::uint8_t find_alternative(const std::variant<Alternatives...>* /*variant*/) {
  static_assert((std::is_same_v<Message, Alternatives> || ...));
  std::uint8_t index = 0;
  static_cast<void>(((std::is_same_v<Message, Alternatives> || (++index, false)) || ...));
  return index;
}

}  // namespace detail

template <class Value>
[[gnu::flatten]] constexpr std::size_t get_encoded_size(const Value& value) {
  if constexpr (detail::kIsRaw<Value>) {
    return sizeof(Value);
  } else if constexpr (std::is_same_v<Value, ByteSpan>) {
    return sizeof(std::uint32_t) + value.size();
  } else {
    std::size_t size = 0;
    detail::visit_fields(value, [&](const auto& field) { size += get_encoded_size(field); });
    return size;
  }
}

// Writes get_encoded_size(value) bytes to `output` and returns their end.
template <class Value>
[[gnu::flatten]] inline std::byte* write_value(std::byte* output, const Value& value) {
  if constexpr (detail::kIsRaw<Value>) {
    std::memcpy(output, &value, sizeof(Value));
    return output + sizeof(Value);
  } else if constexpr (std::is_same_v<Value, ByteSpan>) {
    output = write_value(output, static_cast<std::uint32_t>(value.size()));
    copy_bytes(value, output);
    return output + value.size();
  } else {
    detail::visit_fields(value, [&](const auto& field) { output = write_value(output, field); });
    return output;
  }
}

template <class Value>
void append_value(ByteVector& output, const Value& value) {
  const std::size_t offset = output.size();
  output.resize(offset + get_encoded_size(value));
  write_value(output.data() + offset, value);
}

namespace detail {

// The caller has checked the size of the fixed fields, so only a ByteSpan needs a bounds check.
// GCC does not reliably inline a recursive lambda, and the decoder's state is then in memory.
struct Decoder {
  template <class Value>
  [[gnu::always_inline]] bool read_field(Value& value) {
    if constexpr (kIsRaw<Value>) {
      if (std::is_same_v<Value, bool> && *cursor > std::byte{1}) return false;
      std::memcpy(&value, cursor, sizeof(Value));
      cursor += sizeof(Value);
    } else if constexpr (std::is_same_v<Value, ByteSpan>) {
      std::uint32_t size = 0;
      if (!read_field(size) || size > spare_size) return false;
      value = {cursor, size};
      cursor += size;
      spare_size -= size;
    } else if constexpr (kIsArray<Value>) {
      for (auto& element : value) {
        if (!read_field(element)) return false;
      }
    } else if (!read_fields(value, std::make_index_sequence<boost::pfr::tuple_size_v<Value>>())) {
      return false;
    }
    if constexpr (requires { is_valid(value); }) return is_valid(value);
    return true;
  }

  template <class Value, std::size_t... Index>
  [[gnu::always_inline]] bool read_fields(Value& value, std::index_sequence<Index...> /*indexes*/) {
    return (read_field(boost::pfr::get<Index>(value)) && ...);
  }

  const std::byte* cursor = nullptr;
  // The input bytes that neither a fixed field nor an earlier ByteSpan takes.
  std::size_t spare_size = 0;
};

}  // namespace detail

// Reads one value and advances `input`. ByteSpan fields point into `input`. After a false result,
// `input` and `value` are unspecified.
template <class Value>
[[nodiscard, gnu::always_inline]] inline bool read_value(ByteSpan& input, Value& value) {
  constexpr std::size_t kFixedSize = get_encoded_size(Value{});
  if (input.size() < kFixedSize) return false;
  detail::Decoder decoder{input.data(), input.size() - kFixedSize};
  if (!decoder.read_field(value)) return false;
  input = {decoder.cursor, decoder.spare_size};
  return true;
}

// Decodes a value that fills `input` exactly.
template <class Value>
std::optional<Value> decode_value(ByteSpan input) {
  Value value{};
  if (!read_value(input, value) || !input.empty()) return std::nullopt;
  return value;
}

// The first byte of `Message` on the channel `Variant`.
template <class Variant, class Message>
inline constexpr std::byte kMessageType{
    detail::find_alternative<Message>(static_cast<const Variant*>(nullptr))};

// Encodes into `buffer`, which only grows, and returns the bytes of the message.
template <class Variant, class Message>
ByteSpan encode_message(const Message& message, ByteVector& buffer) {
  if constexpr (std::is_same_v<Variant, Message>) {
    return std::visit([&](const auto& held) { return encode_message<Variant>(held, buffer); },
                      message);
  } else {
    const std::size_t size = 1 + get_encoded_size(message);
    if (buffer.size() < size) buffer.resize(size);
    buffer[0] = kMessageType<Variant, Message>;
    write_value(buffer.data() + 1, message);
    return {buffer.data(), size};
  }
}

// Calls `handler` with the decoded message. Returns false, without a call, if it is malformed.
template <class Variant, std::size_t Index = 0, class Handler>
[[nodiscard]] bool dispatch_message(ByteSpan input, Handler&& handler) {
  if constexpr (Index == std::variant_size_v<Variant>) {
    return false;
  } else {
    if (input.empty() || input[0] != std::byte{Index}) {
      return dispatch_message<Variant, Index + 1>(input, handler);
    }
    std::variant_alternative_t<Index, Variant> message{};
    input = input.subspan(1);
    if (!read_value(input, message) || !input.empty()) return false;
    handler(std::as_const(message));
    return true;
  }
}

template <class Variant>
std::optional<Variant> decode_message(ByteSpan input) {
  std::optional<Variant> result;
  if (!dispatch_message<Variant>(input, [&](const auto& message) { result = message; })) return {};
  return result;
}

// Calls `visitor` with each value of a concatenation. Returns false at the first malformed one.
template <class Value, class Visitor>
bool visit_list(ByteSpan list, Visitor&& visitor) {
  for (Value value{}; !list.empty();) {
    if (!read_value(list, value)) return false;
    visitor(std::as_const(value));
  }
  return true;
}

}  // namespace slotlog::protocol
