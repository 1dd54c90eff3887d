#include "fetch/download.h"

#include "base/assertion.h"
#include "base/huge_page_allocator.h"

namespace slotlog::fetch {
namespace {

// A reservation takes only address space, and saves the copies of a growing vector.
constexpr std::uint64_t kMaxReservedBytes = 1024 * kMebibyte;

}  // namespace

ByteVector DigestDownload::take_bytes() {
  SLOTLOG_ASSERT(get_outcome() == Outcome::kVerified);
  return std::move(bytes_);
}

Download::Verdict DigestDownload::append_bytes(ByteSpan bytes, bool is_last) {
  if (!write_) {
    if (bytes_.capacity() == 0) {
      bytes_.reserve(std::min(max_size_, kMaxReservedBytes));
      // Faults of small pages take as long as the hash.
      advise_huge_pages(bytes_.data(), bytes_.capacity());
    }
    bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
  } else if (!bytes.empty()) {
    write_(received_size_, bytes);
  }
  digest_.add_bytes(bytes);
  received_size_ += bytes.size();
  if (!is_last) return Verdict::kIncomplete;
  return digest_.finish_digest() == name_.digest ? Verdict::kVerified : Verdict::kRefuted;
}

void DigestDownload::discard_bytes() {
  received_size_ = 0;
  digest_ = {};
  bytes_.clear();
}

}  // namespace slotlog::fetch
