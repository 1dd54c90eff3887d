#include "config/key_file.h"

#include <gtest/gtest.h>

#include "base/errors.h"

namespace slotlog::config {
namespace {

// A directory opens, and each read fails.
TEST(KeyFile, ReadErrorIsNotAMalformedKey) {
  EXPECT_THROW(static_cast<void>(try_read_key_file(testing::TempDir())), InputError);
  EXPECT_FALSE(try_read_key_file("/dev/null").has_value());
}

}  // namespace
}  // namespace slotlog::config
