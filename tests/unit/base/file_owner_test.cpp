#include "base/file_owner.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "base/parallel.h"

namespace slotlog {
namespace {

namespace fs = std::filesystem;

constexpr uid_t kServiceUserId = 65534;

class FileOwnerTest : public testing::Test {
 protected:
  void SetUp() override {
    if (::geteuid() != 0) GTEST_SKIP() << "needs root";
    fs::remove_all(parent);
    fs::create_directory(parent);
    ASSERT_EQ(::chown(parent.c_str(), kServiceUserId, kServiceUserId), 0);
  }
  void TearDown() override { fs::remove_all(parent); }

  static uid_t read_owner(const fs::path& path) {
    struct stat status {};
    EXPECT_EQ(::stat(path.c_str(), &status), 0);
    return status.st_uid;
  }

  const fs::path parent = testing::TempDir() + "file-owner-" + std::to_string(::getpid());
};

TEST_F(FileOwnerTest, NewDirectoryIsNeverVisibleWithRootAsItsOwner) {
  for (int number = 0; number < 200 && !HasFailure(); ++number) {
    const fs::path path = parent / std::to_string(number);
    const std::jthread creator([&] { create_directory_with_inherited_owner(path); });
    struct stat status {};
    while (::stat(path.c_str(), &status) != 0) {
    }
    EXPECT_EQ(status.st_uid, kServiceUserId);
  }
  EXPECT_FALSE(create_directory_with_inherited_owner(parent / "0"));
}

TEST_F(FileOwnerTest, ExactlyOneConcurrentCreationSucceeds) {
  constexpr int kDirectoryCount = 100;
  std::atomic<int> created_count = 0;
  run_in_parallel(4, 4, [&](std::size_t) {
    for (int number = 0; number < kDirectoryCount; ++number) {
      if (create_directory_with_inherited_owner(parent / std::to_string(number))) ++created_count;
    }
  });
  EXPECT_EQ(created_count, kDirectoryCount);
  EXPECT_EQ(std::distance(fs::directory_iterator(parent), {}), kDirectoryCount);
}

TEST_F(FileOwnerTest, RepeatedCreationCompletesAKilledOne) {
  fs::create_directory(parent / ".run.tmp");
  EXPECT_TRUE(create_directory_with_inherited_owner(parent / "run"));
  EXPECT_EQ(read_owner(parent / "run"), kServiceUserId);
  EXPECT_FALSE(fs::exists(parent / ".run.tmp"));

  std::ofstream(parent / "empty").flush();
  std::ofstream(parent / "written") << "text";
  std::ofstream(parent / "target").flush();
  fs::create_symlink("target", parent / "link");
  for (const char* name : {"empty", "written", "link"}) {
    EXPECT_TRUE(open_with_inherited_owner(parent / name, O_RDWR | O_CREAT, 0600).is_open());
  }
  EXPECT_EQ(read_owner(parent / "empty"), kServiceUserId);
  EXPECT_EQ(read_owner(parent / "written"), 0U);
  EXPECT_EQ(read_owner(parent / "target"), 0U);
}

}  // namespace
}  // namespace slotlog
