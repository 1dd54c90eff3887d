#pragma once

#include <cstddef>
#include <cstring>
#include <span>
#include <stdexcept>
#include <type_traits>
#include <vector>

// Saves values as their bytes. Padding would make equal states differ, so it is refused.
namespace exchange {

template <class Value>
concept Unpadded = std::has_unique_object_representations_v<Value>;

template <Unpadded Value>
void append_value(std::vector<std::byte>& bytes, const Value& value) {
  const auto* start = reinterpret_cast<const std::byte*>(&value);
  bytes.insert(bytes.end(), start, start + sizeof(Value));
}

// Advances `bytes` by `size`. Any later fields keep their defaults.
template <Unpadded Value>
Value read_value(std::span<const std::byte>& bytes, std::size_t size = sizeof(Value)) {
  if (bytes.size() < size) throw std::runtime_error("the exchange's state is truncated");
  Value value{};
  std::memcpy(static_cast<void*>(&value), bytes.data(), size);
  bytes = bytes.subspan(size);
  return value;
}

}  // namespace exchange
