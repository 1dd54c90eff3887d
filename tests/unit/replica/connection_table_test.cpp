#include "replica/ingress/connection_table.h"

#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <deque>

#include "link/shared_region.h"

namespace slotlog::replica {
namespace {

using testing::ElementsAre;

// Appends its firm's id to a list whenever it is flushed.
class RecordingLink final : public link::Link {
 public:
  RecordingLink(std::uint32_t firm, bool is_network, std::vector<std::uint32_t>& flushed_firms)
      : Link(link::Connection::create_handle(FileDescriptor(::eventfd(0, EFD_CLOEXEC)),
                                             link::create_shared_region(kRingBytes).mapping,
                                             link::create_shared_region(kRingBytes).mapping, {}),
             {{link::Role::kFirm, firm}, {}, kRingBytes, kRingBytes}),
        is_network_(is_network),
        flushed_firms_(&flushed_firms) {}

  void flush_raw_slots(ring::Position /*position*/, std::size_t /*slot_count*/) override {}

 private:
  static constexpr std::size_t kRingBytes = 16 << 10;

  void transmit_output() override { flushed_firms_->push_back(get_peer().id); }
  void handle_socket_event(std::uint32_t /*epoll_events*/) override {}
  [[nodiscard]] bool needs_socket_polling() const override { return is_network_; }

  bool is_network_;
  std::vector<std::uint32_t>* flushed_firms_;
};

class ConnectionTableTest : public testing::Test {
 protected:
  void add_firm(bool is_network, int response_count) {
    const auto firm = static_cast<std::uint32_t>(entries.size());
    LinkEntry& entry = entries.emplace_back();
    entry.link = std::make_unique<RecordingLink>(firm, is_network, flushed_firms);
    Connection& connection = table.add_connection(LinkLease(entry, poller));
    for (int count = 0; count < response_count; ++count) {
      table.send_response(connection, protocol::Acknowledgment{});
    }
  }

  std::vector<std::uint32_t> flush_responses() {
    table.flush_responses();
    return std::exchange(flushed_firms, {});
  }

  std::vector<std::uint32_t> flushed_firms;
  link::Poller poller;
  std::deque<LinkEntry> entries;
  ConnectionTable table{0, nullptr};
};

TEST_F(ConnectionTableTest, QuietNetworkFirmsTakeTurnsAndDelayNoOtherLink) {
  for (int count = 0; count < 9; ++count) add_firm(/*is_network=*/true, 1);
  add_firm(/*is_network=*/true, 16);
  add_firm(/*is_network=*/false, 1);
  EXPECT_THAT(flush_responses(), ElementsAre(0, 1, 2, 3, 9, 10));
  table.send_response(*table.get_connections()[0], protocol::Acknowledgment{});
  EXPECT_THAT(flush_responses(), ElementsAre(4, 5, 6, 7));
  EXPECT_TRUE(table.has_unflushed_responses());
  EXPECT_THAT(flush_responses(), ElementsAre(8, 0));
  EXPECT_FALSE(table.has_unflushed_responses());
}

TEST_F(ConnectionTableTest, CountsTheNetworkLinksThatRemain) {
  for (int firm = 0; firm < 18; ++firm) add_firm(/*is_network=*/firm != 1, 0);
  table.remove_connection(1);
  EXPECT_TRUE(table.has_many_costly_links());
  table.remove_connection(0);
  add_firm(/*is_network=*/false, 0);
  EXPECT_FALSE(table.has_many_costly_links());
  EXPECT_TRUE(table.has_many_links());
}

}  // namespace
}  // namespace slotlog::replica
