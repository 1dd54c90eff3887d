#include "engine_store/segment_fetch.h"

#include <set>

#include "base/whole_file.h"
#include "engine_store/object_server.h"

namespace slotlog::engine {
namespace {

constexpr std::size_t kMaxRequestCount = 128;
constexpr std::size_t kPartsPerPoll = 64;

}  // namespace

SegmentFetch::SegmentFetch(const std::filesystem::path& directory, const SegmentIndex& index,
                           ObjectClient& client)
    : client_(&client),
      name_(index.name),
      file_(get_file_path(directory, FileKind::kOutput, name_.first_index), O_RDWR | O_CREAT),
      scan_(index) {}

std::size_t SegmentFetch::poll_fetch() {
  has_single_source_ |= std::ranges::any_of(requests_, [](const Request& request) {
    return request.download->get_status().has_single_source;
  });
  std::size_t work_count = 0;
  while (!requests_.empty() &&
         requests_.front().download->get_outcome() != fetch::Outcome::kPending) {
    finish_request(requests_.front());
    requests_.pop_front();
    ++work_count;
  }
  for (std::size_t count = 0; count < kPartsPerPoll && requests_.size() < kMaxRequestCount;
       ++count) {
    const std::optional<SegmentScan::Part> part = scan_.take_part();
    if (!part) {
      has_ended_ = requests_.empty();
      break;
    }
    check_part(*part);
    ++work_count;
  }
  if (has_ended_) {
    if (!deferred_pages_.empty()) missing_extent_ = deferred_pages_.begin()->second.extent;
    file_.sync_data();
    sync_path(file_.get_path().parent_path());
  }
  return work_count;
}

void SegmentFetch::check_part(const SegmentScan::Part& part) {
  const Extent& extent = part.extent;
  // Only the tables of an uncertified segment can be malformed.
  if (extent.object.size > (part.is_table ? name_.output_size : kMaxBlockBytes) ||
      extent.offset > name_.output_size) {
    missing_extent_ = extent;
    if (part.is_table) scan_.add_table({});
    return;
  }
  const auto bytes =
      is_file_new_ ? std::nullopt : read_object(file_.get_path(), extent.offset, extent.object);
  if (!bytes) {
    const fetch::ObjectName name =
        make_object_name(FileKind::kOutput, extent.object.digest, name_.first_index, extent.offset);
    requests_.push_back({part, client_->start_download(name, extent.object.size)});
  } else if (part.is_table) {
    scan_.add_table(*bytes);
  }
}

void SegmentFetch::finish_request(const Request& request) {
  ByteVector bytes;
  if (request.download->get_outcome() == fetch::Outcome::kVerified) {
    bytes = request.download->take_bytes();
    write_extent(request.part.extent, bytes);
    has_written_ = true;
  } else {
    missing_extent_ = request.part.extent;
  }
  if (request.part.is_table) scan_.add_table(bytes);
}

// A write to part of a page would fail at a bad sector.
void SegmentFetch::write_extent(const Extent& extent, ByteSpan bytes) {
  const std::uint64_t offset = extent.offset;
  const std::uint64_t first_offset = storage::align_down(offset, kDirectIoAlignment);
  ByteVector pages(storage::align_up(offset + bytes.size(), kDirectIoAlignment) - first_offset);
  std::size_t start = 0;
  std::size_t end = pages.size();
  for (const std::size_t page : std::set{std::size_t{0}, pages.size() - kDirectIoAlignment}) {
    if (file_.try_read_at(first_offset + page,
                          std::span(pages).subspan(page, kDirectIoAlignment))) {
      continue;
    }
    defer_page(first_offset + page, extent, bytes);
    if (page == 0) {
      start = kDirectIoAlignment;
    } else {
      end = page;
    }
  }
  copy_bytes(bytes, pages.data() + (offset - first_offset));
  file_.write_at(first_offset + start, ByteSpan(pages).subspan(start, end - start));
  // Otherwise the final sync would block the thread for the whole segment.
  if (first_offset / kMebibyte != (offset + bytes.size()) / kMebibyte) {
    file_.start_write_back(storage::align_down(first_offset, kMebibyte), kMebibyte);
  }
}

// The rest of an unreadable page may be intact, so it is replaced only once all of it is fetched.
void SegmentFetch::defer_page(std::uint64_t page_offset, const Extent& extent, ByteSpan bytes) {
  const std::uint64_t offset = std::max(page_offset, extent.offset);
  const std::uint64_t end =
      std::min(page_offset + kDirectIoAlignment, extent.offset + bytes.size());
  DeferredPage& page = deferred_pages_[page_offset];
  copy_bytes(bytes.subspan(offset - extent.offset, end - offset),
             page.bytes.data() + (offset - page_offset));
  page.fetched_size += end - offset;
  page.extent = extent;
  if (page.fetched_size < std::min(kDirectIoAlignment, name_.output_size - page_offset)) return;
  file_.write_at(page_offset, page.bytes);
  deferred_pages_.erase(page_offset);
}

}  // namespace slotlog::engine
