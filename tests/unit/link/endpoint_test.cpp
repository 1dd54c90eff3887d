#include <sys/socket.h>
#include <sys/un.h>

#include "base/errors.h"
#include "unit/link/link_fixture.h"

namespace slotlog::link {
namespace {

TEST(EndpointTest, FormatInvertsParse) {
  for (const char* text : {"unix:/run/a:b.sock", "host.example:80", "127.0.0.1:0", "[::1]:65535"}) {
    EXPECT_EQ(format_endpoint(parse_endpoint(text)), text);
  }
}

TEST(EndpointTest, RejectsMalformedText) {
  for (const char* text :
       {"", "unix:", "host", ":80", "host:", "host:65536", "host:8x", "::1:80"}) {
    EXPECT_THROW(static_cast<void>(parse_endpoint(text)), InputError) << text;
  }
}

using UnixEndpointTest = LinkFixture;
INSTANTIATE_TEST_SUITE_P(Transports, UnixEndpointTest,
                         testing::Values(TestTransport::kSharedMemory));

TEST_P(UnixEndpointTest, WorksInADirectoryLongerThanSunPath) {
  const std::filesystem::path long_directory = directory / std::string(200, 'd');
  std::filesystem::create_directory(long_directory);
  endpoint = UnixEndpoint{long_directory / "node.sock"};
  EXPECT_NE(connect_link_pair().acceptor, nullptr);
}

TEST_P(UnixEndpointTest, ReplacesAStaleSocketFile) {
  sockaddr_un address{.sun_family = AF_UNIX};
  std::get<UnixEndpoint>(endpoint).path.string().copy(address.sun_path, sizeof(address.sun_path));
  ASSERT_EQ(::bind(FileDescriptor(::socket(AF_UNIX, SOCK_STREAM, 0)).get(),
                   reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
            0);
  EXPECT_NE(connect_link_pair().acceptor, nullptr);
}

TEST_P(UnixEndpointTest, LinkSurvivesTheRemovalOfItsFiles) {
  const auto [dialer, acceptor] = connect_link_pair();
  std::filesystem::remove_all(directory);
  expect_delivery(*dialer, *acceptor, make_record(1, 8));
}

using NetworkEndpointTest = LinkFixture;
INSTANTIATE_TEST_SUITE_P(Transports, NetworkEndpointTest, testing::Values(TestTransport::kNetwork));

TEST_P(NetworkEndpointTest, ResolvesAHostName) {
  endpoint = NetworkEndpoint{"localhost", 0};
  EXPECT_NE(connect_link_pair().acceptor, nullptr);
}

}  // namespace
}  // namespace slotlog::link
