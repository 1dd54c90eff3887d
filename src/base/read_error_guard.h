#pragma once

#include <cstdint>
#include <filesystem>

namespace slotlog {

// An unreadable page reads as damage, but may be readable later. So code that would give data up
// because of damage first checks that none of its reads failed. Covers all threads' File objects.
class ReadErrorGuard {
 public:
  ReadErrorGuard();

  // Whether a read has failed since the construction.
  [[nodiscard]] bool has_read_error() const;
  // Throws std::system_error, which names `path`, if has_read_error().
  void check_reads(const std::filesystem::path& path) const;

  static void record_error();

 private:
  std::uint64_t initial_error_count_;
};

}  // namespace slotlog
