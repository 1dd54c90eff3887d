#include "engine_store/segment_fetch.h"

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
    write_extent(request.part.extent.offset, bytes);
    has_written_ = true;
  } else {
    missing_extent_ = request.part.extent;
  }
  if (request.part.is_table) scan_.add_table(bytes);
}

// A write to part of a page would fail at a bad sector.
void SegmentFetch::write_extent(std::uint64_t offset, ByteSpan bytes) const {
  const std::uint64_t first_offset = storage::align_down(offset, kDirectIoAlignment);
  ByteVector pages(storage::align_up(offset + bytes.size(), kDirectIoAlignment) - first_offset);
  for (const std::size_t page : {std::size_t{0}, pages.size() - kDirectIoAlignment}) {
    static_cast<void>(
        file_.try_read_at(first_offset + page, std::span(pages).subspan(page, kDirectIoAlignment)));
  }
  copy_bytes(bytes, pages.data() + (offset - first_offset));
  file_.write_at(first_offset, pages);
  // Otherwise the final sync would block the thread for the whole segment.
  if (first_offset / kMebibyte != (offset + bytes.size()) / kMebibyte) {
    file_.start_write_back(storage::align_down(first_offset, kMebibyte), kMebibyte);
  }
}

}  // namespace slotlog::engine
