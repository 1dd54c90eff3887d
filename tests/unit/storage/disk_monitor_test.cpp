#include "storage/segments/disk_monitor.h"

#include <gtest/gtest.h>

namespace slotlog::storage {
namespace {

// The headroom is an eighth of the available space, and so less than a quarter of the reserve.
TEST(DiskMonitor, HeadroomOfOneSegmentEndsTheFullLevel) {
  Options options;
  options.data_directory = testing::TempDir();
  options.report_event = [](std::string_view) {};
  const std::uint64_t available_bytes = std::filesystem::space(options.data_directory).available;
  options.disk_reserve_bytes = available_bytes / 8 * 7;
  DiskMonitor monitor(options);
  ASSERT_EQ(monitor.measure_space(available_bytes), DiskLevel::kFull);
  options.segment_bytes = available_bytes;
  EXPECT_EQ(monitor.measure_space(0), DiskLevel::kFull);
  options.segment_bytes = 1 << 20;
  EXPECT_NE(monitor.measure_space(0), DiskLevel::kFull);
}

}  // namespace
}  // namespace slotlog::storage
