#pragma once

#include <string>

#include "fetch/messages.h"

namespace slotlog::fetch {

enum class Outcome : std::uint8_t {
  kPending,
  kVerified,
  // Every source lacks the object, or none has delivered for the stall timeout.
  kUnavailable,
  // The same, except for sources whose bytes were wrong.
  kRefuted,
  // The Download threw a std::system_error.
  kLocalError,
};

// Bit N stands for the source with index N.
using SourceSet = std::uint8_t;
inline constexpr SourceSet kAllSources = 0xFF;
constexpr SourceSet make_source_set(std::size_t source) {
  return static_cast<SourceSet>(1U << source);
}

struct DownloadStatus {
  Outcome outcome = Outcome::kPending;
  // The sources of the bytes that the Download holds.
  SourceSet contributors = 0;
  // The sources that have answered "not here" for the next byte.
  SourceSet lacking_sources = 0;
  // The same for any byte.
  SourceSet declining_sources = 0;
  // At most one of the Fetcher's sources has not declined. It may be a liar that never finishes.
  bool has_single_source = false;
  // The sources of all attempts whose bytes were wrong. At least one of each attempt's is faulty.
  SourceSet suspects = 0;
  // With kLocalError.
  std::string error;
};

// Receives one object in order, and verifies it. Its functions must not call the Fetcher.
class Download {
 public:
  struct Remainder {
    ObjectName name;
    std::uint64_t offset = 0;
    // No byte at or after this offset is requested.
    std::uint64_t end_offset = 0;
  };
  enum class Verdict : std::uint8_t { kIncomplete, kVerified, kRefuted };

  Download() = default;
  Download(Download&&) = delete;
  virtual ~Download() = default;

  [[nodiscard]] const DownloadStatus& get_status() const { return status_; }
  [[nodiscard]] Outcome get_outcome() const { return status_.outcome; }

 private:
  friend class Fetcher;

  // Called before the first request and at each change of the source. The following calls of
  // append_bytes() deliver the result.
  virtual Remainder resume_download() = 0;
  // With `is_last`, kIncomplete counts as kRefuted.
  virtual Verdict append_bytes(ByteSpan bytes, bool is_last) = 0;
  // Returns to the initial state.
  virtual void discard_bytes() = 0;

  DownloadStatus status_;
};

// An object whose SHA-256 is `name.digest`.
class DigestDownload final : public Download {
 public:
  // Gets consecutive ranges, which are unverified until the outcome is kVerified. A range at offset
  // 0 voids all earlier ones. It is not called for an empty range.
  using WriteBytes = std::function<void(std::uint64_t offset, ByteSpan bytes)>;

  // `max_size` is the object's size, or a bound if that is unknown. Without `write`, this object
  // keeps the bytes in memory.
  DigestDownload(const ObjectName& name, std::uint64_t max_size, WriteBytes write = {})
      : name_(name), max_size_(max_size), write_(std::move(write)) {}

  [[nodiscard]] const ObjectName& get_name() const { return name_; }
  [[nodiscard]] std::uint64_t get_received_size() const { return received_size_; }
  // Requires the outcome kVerified.
  [[nodiscard]] ByteVector take_bytes();

 private:
  Remainder resume_download() override { return {name_, received_size_, max_size_}; }
  Verdict append_bytes(ByteSpan bytes, bool is_last) override;
  void discard_bytes() override;

  ObjectName name_;
  std::uint64_t max_size_;
  WriteBytes write_;
  std::uint64_t received_size_ = 0;
  crypto::DigestBuilder digest_;
  ByteVector bytes_;
};

}  // namespace slotlog::fetch
