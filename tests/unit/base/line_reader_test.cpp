#include "base/line_reader.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <string>

#include "base/file_descriptor.h"

namespace slotlog {
namespace {

using testing::ElementsAre;

constexpr std::size_t kMaxLineLength = 4;

// Returns the lines of `input`, which arrives in reads of `chunk_size` bytes.
std::vector<std::string> read_lines(std::string_view input, std::size_t chunk_size) {
  int ends[2];
  EXPECT_EQ(::pipe(ends), 0);
  const FileDescriptor read_end(ends[0]);
  FileDescriptor write_end(ends[1]);
  LineReader reader(read_end.get(), kMaxLineLength);
  EXPECT_FALSE(reader.read_input({}));
  std::vector<std::string> lines;
  while (!reader.is_finished()) {
    const std::string_view chunk = input.substr(0, chunk_size);
    input.remove_prefix(chunk.size());
    if (chunk.empty()) {
      write_end = FileDescriptor();
    } else {
      EXPECT_GT(::write(write_end.get(), chunk.data(), chunk.size()), 0);
    }
    EXPECT_TRUE(reader.read_input({}));
    while (const auto line = reader.take_line()) {
      lines.emplace_back(line->size() > kMaxLineLength ? "too long" : *line);
    }
  }
  return lines;
}

TEST(LineReaderTest, LinesDoNotDependOnReadBoundaries) {
  constexpr std::string_view kInput = "abcd\r\n\n\r\nabcd\rx\nabcdefghijklmnop\r\na\rb\nend";
  for (std::size_t chunk_size = 1; chunk_size <= kInput.size(); ++chunk_size) {
    EXPECT_THAT(read_lines(kInput, chunk_size),
                ElementsAre("abcd", "", "", "too long", "too long", "a\rb", "end"));
  }
}

TEST(LineReaderTest, ATerminatorEndsTheLastLine) {
  EXPECT_THAT(read_lines("", 1), ElementsAre());
  EXPECT_THAT(read_lines("a\n", 1), ElementsAre("a"));
}

}  // namespace
}  // namespace slotlog
