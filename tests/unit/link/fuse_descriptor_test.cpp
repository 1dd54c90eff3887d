#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <linux/fuse.h>
#include <sys/mount.h>

#include <filesystem>
#include <fstream>
#include <future>

#include "link/channel.h"
#include "link/shm/unix_messages.h"
#include "unit/link/forked_process.h"
#include "unit/link/link_fixture.h"

namespace slotlog::link {
namespace {

bool has_closing_thread() {
  std::error_code error;
  for (std::filesystem::directory_iterator thread("/proc/self/task", error), end; thread != end;
       thread.increment(error)) {
    std::string name;
    std::ifstream(thread->path() / "comm") >> name;
    if (name == "link-closer") return true;
  }
  return false;
}

// A FUSE file system of one file, which is attached to no directory.
class FuseFile {
 public:
  FuseFile() {
    const FileDescriptor context(::fsopen("fuse", FSOPEN_CLOEXEC));
    const std::map<std::string, std::string> options{{"fd", std::to_string(device_.get())},
                                                     {"rootmode", "100000"},
                                                     {"user_id", std::to_string(::getuid())},
                                                     {"group_id", std::to_string(::getgid())}};
    for (const auto& [key, value] : options) {
      ::fsconfig(context.get(), FSCONFIG_SET_STRING, key.c_str(), value.c_str(), 0);
    }
    ::fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
    mount_ = FileDescriptor(::fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
    if (!is_mounted()) return;
    server_ = std::jthread([this](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) serve_request();
    });
  }

  // A closing thread has a copy of the descriptor table, so it keeps the connection open while it
  // flushes the file. Without the server it would wait forever, and the process could not exit.
  ~FuseFile() {
    blocks_close = false;
    blocks_close.notify_all();
    while (has_closing_thread()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }

  [[nodiscard]] bool is_mounted() const { return mount_.is_open(); }
  [[nodiscard]] FileDescriptor open_file() const {
    return FileDescriptor(
        ::open(("/proc/self/fd/" + std::to_string(mount_.get())).c_str(), O_RDONLY | O_CLOEXEC));
  }

  // While set, every close of the file blocks.
  std::atomic<bool> blocks_close = false;

 private:
  void serve_request() {
    if (::read(device_.get(), buffer_.data(), buffer_.size()) < 0) {
      return std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    fuse_in_header request{};
    std::memcpy(&request, buffer_.data(), sizeof(request));
    switch (request.opcode) {
      case FUSE_INIT:
        return send_reply(request, fuse_init_out{.major = FUSE_KERNEL_VERSION,
                                                 .minor = FUSE_KERNEL_MINOR_VERSION});
      case FUSE_OPEN:
        return send_reply(request, fuse_open_out{});
      case FUSE_FLUSH:
        blocks_close.wait(true);
        return send_status(request, 0);
      default:
        return send_status(request, -ENOSYS);
    }
  }

  template <class Body>
  void send_reply(const fuse_in_header& request, const Body& body) {
    const struct {
      fuse_out_header header;
      Body body;
    } reply{{sizeof(reply), 0, request.unique}, body};
    std::ignore = ::write(device_.get(), &reply, sizeof(reply));
  }

  void send_status(const fuse_in_header& request, int error) {
    const fuse_out_header reply{sizeof(reply), error, request.unique};
    std::ignore = ::write(device_.get(), &reply, sizeof(reply));
  }

  FileDescriptor device_{::open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC)};
  FileDescriptor mount_;
  ByteVector buffer_ = ByteVector(FUSE_MIN_READ_BUFFER);
  std::jthread server_;
};

TEST(FuseDescriptorTest, IsRefusedWithoutWaitingForItsClose) {
  FuseFile file;
  if (!file.is_mounted()) GTEST_SKIP() << "mounting FUSE needs /dev/fuse and CAP_SYS_ADMIN";
  std::array<int, 2> sockets{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), 0);
  const FileDescriptor sender(sockets[0]);
  const FileDescriptor receiver(sockets[1]);
  std::array<std::byte, 8> message{};
  ASSERT_TRUE(send_unix_message(sender.get(), message, file.open_file().get()));

  file.blocks_close = true;
  const std::shared_ptr<void> reservation = std::make_shared<bool>();
  auto result = std::async(std::launch::async, [&] {
    return receive_unix_message(receiver.get(), message, /*expects_region=*/true, reservation);
  });
  EXPECT_EQ(result.wait_for(kTestTimeout), std::future_status::ready);
  EXPECT_GT(reservation.use_count(), 1);
  file.blocks_close = false;
  file.blocks_close.notify_all();
  EXPECT_EQ(result.get().status, UnixMessage::Status::kFailed);
  wait_until([&] { return reservation.use_count() == 1; });
}

class BlockedDialerTest : public LinkFixture {};
INSTANTIATE_TEST_SUITE_P(Unix, BlockedDialerTest, testing::Values(TestTransport::kSharedMemory));

// The acceptor answers each attempt with a file whose close blocks one thread of the dialer.
TEST_P(BlockedDialerTest, StopsDialingAnAcceptorThatHasBlocked192Threads) {
  constexpr std::size_t kMaxBlockedCount = 192;
  FuseFile file;
  if (!file.is_mounted()) GTEST_SKIP() << "mounting FUSE needs /dev/fuse and CAP_SYS_ADMIN";
  // Above the sockets, so that the dialer's threads do not copy it into their descriptor tables.
  const FileDescriptor descriptor(::fcntl(file.open_file().get(), F_DUPFD_CLOEXEC, 900));
  ListeningSocket socket(endpoint);
  std::vector<FileDescriptor> connections;
  file.blocks_close = true;
  const Connector connector(make_test_credentials(kTestFirm),
                            {.endpoint = endpoint,
                             .peer = kTestReplica,
                             .handshake_timeout = kTestTimeout,
                             .max_retry_delay = std::chrono::microseconds(500)});
  wait_until([&] {
    if (FileDescriptor connection = socket.accept_connection().socket; connection.is_open()) {
      EXPECT_TRUE(send_unix_message(connection.get(), HandshakeFrame{}, descriptor.get()));
      connections.push_back(std::move(connection));
      return connections.size() > kMaxBlockedCount;
    }
    const auto failure = connector.get_last_failure();
    return failure && failure->message.ends_with("too many failed handshakes");
  });
  EXPECT_LE(connections.size(), kMaxBlockedCount);
  file.blocks_close = false;
  file.blocks_close.notify_all();
  connections.clear();
  wait_until([&] { return socket.accept_connection().socket.is_open(); });
}

// Expected to fail: no signal ends a `close` that the FUSE server has begun to handle.
TEST(FuseDescriptorTest, LeavesNoZombieAfterTheReceiverIsKilled) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), 0);
  const FileDescriptor sender(sockets[0]);
  std::array<std::byte, 8> message{};
  // A byte starts the receiver, and the end of the stream shows that it has been killed.
  std::array<int, 2> controls{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, controls.data()), 0);
  const FileDescriptor control(controls[0]);
  ForkedProcess receiver([&] {
    ::recv(controls[1], message.data(), 1, 0);
    std::ignore = receive_unix_message(sockets[1], message, /*expects_region=*/true);
    std::ignore = ::raise(SIGKILL);
  });
  ::close(sockets[1]);
  ::close(controls[1]);
  FuseFile file;
  if (!file.is_mounted()) GTEST_SKIP() << "mounting FUSE needs /dev/fuse and CAP_SYS_ADMIN";
  ASSERT_TRUE(send_unix_message(sender.get(), message, file.open_file().get()));

  file.blocks_close = true;
  EXPECT_EQ(::send(control.get(), message.data(), 1, 0), 1);
  EXPECT_EQ(::recv(control.get(), message.data(), 1, 0), 0);
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(receiver.try_reap()), "try_reap");
  file.blocks_close = false;
  file.blocks_close.notify_all();
  wait_until([&] { return receiver.try_reap(); });
}

}  // namespace
}  // namespace slotlog::link
