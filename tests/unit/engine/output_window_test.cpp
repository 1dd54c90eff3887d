#include "engine/output_window.h"

#include <gtest/gtest.h>

namespace slotlog::engine {
namespace {

constexpr std::size_t kRecordBytes = 1024;
constexpr std::uint64_t kWindowRecordCount = protocol::kOutputWindowBytes / kRecordBytes;

class OutputWindowTest : public testing::Test {
 protected:
  // Returns the number of records that the window has allowed.
  std::uint64_t fill_window() {
    const std::uint64_t first_sequence = next_sequence_;
    while (window_.has_credit()) window_.add_records(kRecordBytes, ++next_sequence_);
    return next_sequence_ - first_sequence;
  }

  OutputWindow window_;
  std::uint64_t next_sequence_ = 1;
};

TEST_F(OutputWindowTest, ACreditFreesAtMostTheDeliveredRecords) {
  EXPECT_EQ(fill_window(), kWindowRecordCount);
  window_.add_credit(1 + 70);
  EXPECT_EQ(fill_window(), 64U);
  window_.add_credit(1);
  EXPECT_EQ(fill_window(), 0U);
}

TEST_F(OutputWindowTest, RecordsThatOtherEnginesHaveDeliveredNeedNoCredit) {
  window_.add_credit(1 + 4 * kWindowRecordCount);
  EXPECT_EQ(fill_window(), 5 * kWindowRecordCount);
}

}  // namespace
}  // namespace slotlog::engine
