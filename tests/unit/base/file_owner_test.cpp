#include "base/file_owner.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <thread>

namespace slotlog {
namespace {

namespace fs = std::filesystem;

TEST(FileOwnerTest, NewDirectoryIsNeverVisibleWithRootAsItsOwner) {
  if (::geteuid() != 0) GTEST_SKIP() << "needs root";
  constexpr uid_t kServiceUserId = 65534;
  const fs::path parent = testing::TempDir() + "file-owner-" + std::to_string(::getpid());
  fs::remove_all(parent);
  fs::create_directory(parent);
  ASSERT_EQ(::chown(parent.c_str(), kServiceUserId, kServiceUserId), 0);
  for (int number = 0; number < 200 && !HasFailure(); ++number) {
    const fs::path path = parent / std::to_string(number);
    const std::jthread creator([&] { create_directory_with_inherited_owner(path); });
    struct stat status {};
    while (::stat(path.c_str(), &status) != 0) {
    }
    EXPECT_EQ(status.st_uid, kServiceUserId);
  }
  EXPECT_FALSE(create_directory_with_inherited_owner(parent / "0"));
  fs::remove_all(parent);
}

}  // namespace
}  // namespace slotlog
