#include "storage/format/manifest.h"

#include "base/whole_file.h"
#include "unit/storage/test_replica.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;

constexpr ManifestSection kSection = ManifestSection::kFormerKeys;
constexpr ManifestSection kOtherSection = ManifestSection::kRecoveryInput;

ByteVector make_contents(std::size_t size, std::uint8_t value) {
  ByteVector contents(size, std::byte{value});
  return contents;
}

class ManifestTest : public testing::Test {
 protected:
  ManifestTest() { write_manifest_section(directory, kSection, old_contents); }

  [[nodiscard]] std::optional<ByteVector> read_section() const {
    return read_manifest_section(directory, kSection);
  }
  void damage_copy(std::size_t copy_index) const {
    flip_bit(path, copy_index * fs::file_size(path) / 2 + 30);
  }

  TestLog log;
  TestReplica replica{log, 0, kMemoryFileSystem};
  fs::path directory = replica.options.data_directory;
  fs::path path = get_manifest_path(directory);
  ByteVector old_contents = make_contents(10'000, 1);
  ByteVector new_contents = make_contents(9'000, 2);
};

TEST_F(ManifestTest, SectionsAreIndependentAndMayBeEmptyOrLarge) {
  for (const std::size_t size : {0, 1 << 20, 5}) {
    write_manifest_section(directory, kOtherSection, make_contents(size, 3));
    EXPECT_EQ(read_manifest_section(directory, kOtherSection), make_contents(size, 3));
    EXPECT_EQ(read_section(), old_contents);
  }
  remove_manifest_section(directory, kOtherSection);
  EXPECT_EQ(read_manifest_section(directory, kOtherSection), std::nullopt);
  EXPECT_EQ(read_section(), old_contents);
}

TEST_F(ManifestTest, SmallGrowthAllocatesNoSpace) {
  write_manifest_section(directory, ManifestSection::kSegmentLinks, make_contents(30'000, 3));
  const std::uintmax_t size = fs::file_size(path);
  fs::create_hard_link(path, directory / "link");
  write_manifest_section(directory, kOtherSection, make_contents(28 << 10, 3));
  EXPECT_TRUE(fs::equivalent(path, directory / "link"));
  EXPECT_EQ(fs::file_size(path), size);
}

TEST_F(ManifestTest, OneDamagedCopyLosesNothingAndAWriteRepairsIt) {
  for (const std::size_t copy_index : {0, 1, 0}) {
    damage_copy(copy_index);
    EXPECT_EQ(read_section(), old_contents);
    write_manifest_section(directory, kOtherSection, {});
  }
}

TEST_F(ManifestTest, TwoDamagedCopiesAreRefusedUnchanged) {
  damage_copy(0);
  damage_copy(1);
  const auto bytes = read_whole_file(path);
  EXPECT_THAT([&] { write_manifest_section(directory, kOtherSection, {}); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("both copies")));
  EXPECT_THROW(replica.open_storage(), std::runtime_error);
  EXPECT_EQ(read_whole_file(path), bytes);
}

// A power loss in a sync keeps only the first of the sectors that changed since the previous one.
TEST_F(ManifestTest, TornWriteLeavesTheOldOrTheNewContents) {
  const ByteVector undamaged = read_whole_file(path).value();
  for (const std::optional<std::size_t> damaged_index : {std::optional<std::size_t>(), {0}, {1}}) {
    replace_file_durably(path, undamaged);
    if (damaged_index) damage_copy(*damaged_index);
    std::vector<ByteVector> images{read_whole_file(path).value()};
    {
      const SyncHook hook([&](const fs::path&) {
        images.push_back(read_whole_file(path).value());
        return 0;
      });
      write_manifest_section(directory, kSection, new_contents);
    }
    ASSERT_EQ(images.back(), read_whole_file(path));
    for (std::size_t index = 1; index < images.size(); ++index) {
      ByteVector torn = images[index - 1];
      const auto [target, source] = std::ranges::mismatch(torn, images[index]);
      if (target != torn.end()) std::copy_n(source, 512, target);
      replace_file_durably(path, torn);
      EXPECT_THAT(read_section(), testing::AnyOf(old_contents, new_contents));
    }
  }
}

}  // namespace
}  // namespace slotlog::storage
