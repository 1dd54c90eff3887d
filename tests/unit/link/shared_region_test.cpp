#include "link/shared_region.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

namespace slotlog::link {
namespace {

constexpr std::size_t kSize = 8192;

FileDescriptor create_memory_file(int seals) {
  FileDescriptor file(::memfd_create("test", MFD_ALLOW_SEALING));
  EXPECT_EQ(::ftruncate(file.get(), kSize), 0);
  EXPECT_EQ(::fcntl(file.get(), F_ADD_SEALS, seals), 0);
  return file;
}

TEST(SharedRegionTest, AttachedRegionCanBeWrittenButNotResizedOrPunched) {
  const SharedRegion region = create_shared_region(kSize);
  const int descriptor = region.descriptor.get();
  const auto writer = attach_shared_region(descriptor, kSize);
  ASSERT_TRUE(writer && seal_shared_region(descriptor));
  EXPECT_NE(::ftruncate(descriptor, 0), 0);
  EXPECT_NE(::ftruncate(descriptor, 2 * kSize), 0);
  EXPECT_NE(::fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kSize), 0);
  writer->get_bytes().back() = std::byte{7};
  EXPECT_EQ(region.mapping.get_bytes().back(), std::byte{7});
}

TEST(SharedRegionTest, WriterRefusesAnUnsafeDescriptor) {
  constexpr int kSizeSeals = F_SEAL_SHRINK | F_SEAL_GROW;
  EXPECT_FALSE(attach_shared_region(-1, kSize));
  EXPECT_FALSE(attach_shared_region(create_memory_file(F_SEAL_GROW).get(), kSize));
  EXPECT_FALSE(attach_shared_region(create_memory_file(kSizeSeals).get(), 2 * kSize));
  EXPECT_FALSE(attach_shared_region(create_memory_file(kSizeSeals | F_SEAL_SEAL).get(), kSize));
}

TEST(SharedRegionTest, AllocationFailureNamesTheByteCount) {
  constexpr std::size_t kUnmappableSize = std::size_t{1} << 60;
  EXPECT_THAT([] { static_cast<void>(create_shared_region(kUnmappableSize)); },
              testing::ThrowsMessage<std::system_error>(
                  testing::HasSubstr(std::to_string(kUnmappableSize))));
}

}  // namespace
}  // namespace slotlog::link
