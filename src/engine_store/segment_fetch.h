#pragma once

#include <deque>

#include "engine_store/object_client.h"

namespace slotlog::engine {

// One pass over a segment's kOutput file, which fetches each table and block that is not intact.
class SegmentFetch {
 public:
  // `client` must outlive this object.
  SegmentFetch(const std::filesystem::path& directory, const SegmentIndex& index,
               ObjectClient& client);

  // Returns a work count. It syncs the file at the end.
  std::size_t poll_fetch();
  [[nodiscard]] bool has_ended() const { return has_ended_; }
  [[nodiscard]] const SegmentName& get_name() const { return name_; }
  [[nodiscard]] bool has_written() const { return has_written_; }
  // A table or block that no source has supplied.
  [[nodiscard]] const std::optional<Extent>& get_missing_extent() const { return missing_extent_; }
  // All sources but one have declined a table or block.
  [[nodiscard]] bool has_single_source() const { return has_single_source_; }

 private:
  struct Request {
    SegmentScan::Part part;
    std::shared_ptr<fetch::DigestDownload> download;
  };

  // What has been fetched of a page that is unreadable.
  struct DeferredPage {
    ByteVector bytes = ByteVector(kDirectIoAlignment);
    std::uint64_t fetched_size = 0;
    // The latest one that it has a part of.
    Extent extent;
  };

  void check_part(const SegmentScan::Part& part);
  void finish_request(const Request& request);
  void write_extent(const Extent& extent, ByteSpan bytes);
  void defer_page(std::uint64_t page_offset, const Extent& extent, ByteSpan bytes);

  ObjectClient* client_;
  SegmentName name_;
  File file_;
  bool is_file_new_ = file_.get_size() == 0;
  SegmentScan scan_;
  std::deque<Request> requests_;
  // By offset.
  std::map<std::uint64_t, DeferredPage> deferred_pages_;
  std::optional<Extent> missing_extent_;
  bool has_written_ = false;
  bool has_ended_ = false;
  bool has_single_source_ = false;
};

}  // namespace slotlog::engine
