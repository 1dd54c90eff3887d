#pragma once

#include <utility>

#include "base/bytes.h"

namespace slotlog {

// Owns one shared, writable, pre-faulted memory mapping.
class Mapping {
 public:
  Mapping() = default;
  // Maps the first `size` bytes of `descriptor`. Throws std::system_error.
  Mapping(int descriptor, std::size_t size);
  Mapping(Mapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  Mapping& operator=(Mapping&& other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Mapping();

  [[nodiscard]] MutableByteSpan get_bytes() const { return bytes_; }
  // Keeps the first `size` bytes, a multiple of the page size, and returns the rest.
  [[nodiscard]] Mapping split_off(std::size_t size);
  // Atomically maps the pages of `source`, which has the same size, at this mapping's address.
  void replace_pages(Mapping source);

 private:
  MutableByteSpan bytes_;
};

}  // namespace slotlog
