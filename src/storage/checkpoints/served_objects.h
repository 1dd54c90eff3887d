#pragma once

#include "storage/segments/segment_objects.h"

namespace slotlog::storage {

// What a replica serves to one requester: its session tables and its retained log.
class ServedObjects final : public fetch::ObjectStore {
 public:
  // `catalog` must outlive this object.
  ServedObjects(std::filesystem::path data_directory, SegmentCatalog& catalog)
      : data_directory_(std::move(data_directory)), segments_(catalog) {}

  fetch::ReadResult read_object(const fetch::ObjectName& name, std::uint64_t offset,
                                MutableByteSpan output) override;
  void close_objects() override;

 private:
  std::filesystem::path data_directory_;
  SegmentObjects segments_;
  // The most recently opened one is first. Open, because the writer may remove a table's file
  // during its transfer.
  std::list<File> tables_;
};

}  // namespace slotlog::storage
