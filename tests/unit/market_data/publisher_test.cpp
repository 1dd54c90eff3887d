#include "market_data/publisher.h"

#include <gmock/gmock.h>
#include <netinet/in.h>

#include <map>

#include "base/file_io.h"
#include "config/layout.h"
#include "config/link_setup.h"
#include "protocol/engine_messages.h"
#include "unit/client/mock_cluster.h"

namespace slotlog::market_data {
namespace {

using namespace protocol;

// Runs a publisher between two mock engines and a socket on loopback.
class PublisherTest : public testing::Test {
 protected:
  struct Engine {
    std::unique_ptr<link::Listener> listener;
    std::unique_ptr<link::Link> link;
    // The latest stream, from its next message on.
    OutputChunk chunk;
  };

  PublisherTest() {
    const config::ClusterConfig& config = cluster_.get_config();
    for (std::uint8_t id = 0; id < 2; ++id) {
      create_directories_durably(
          config::get_engine_socket_path(config, ReplicaId{id}).parent_path());
      engines_[id].listener = std::make_unique<link::Listener>(
          config::load_credentials(config, {link::Role::kEngine, id}),
          link::ListenerOptions{.endpoints = {config::get_engine_endpoint(
                                    config, config::Transport::kSharedMemory, ReplicaId{id})},
                                .allowed_roles = {link::Role::kSubscriber}});
    }
    link::SocketAddress address = link::resolve_endpoint({"127.0.0.1", 0});
    socket_ = open_udp_socket(address);
    sockaddr_in bound{};
    EXPECT_EQ(::bind(socket_.get(), address.get_pointer(), address.length), 0);
    EXPECT_EQ(::getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&bound), &address.length),
              0);
    publisher_.emplace(PublisherOptions{.cluster_directory = config.directory,
                                        .stream = "feed",
                                        .is_durable = false,
                                        .destinations = {{"127.0.0.1", ntohs(bound.sin_port)}},
                                        .heartbeat_interval = std::chrono::milliseconds(1),
                                        .history_bytes = 0});
  }

  void send_chunk(Engine& engine, ByteSpan records) {
    engine.chunk.last_sequence = message_days_.size();
    engine.chunk.records = records;
    ByteVector response;
    ByteVector record;
    append_value(record, encode_message<OutputResponse>(engine.chunk, response));
    engine.link->send(record);
    engine.link->flush();
  }

  // Every chunk names day 1 as the current one.
  void poll_engine(Engine& engine) {
    if (!engine.link) engine.link = engine.listener->take_link();
    if (!engine.link) return;
    while (const auto record = engine.link->receive(read_buffer_)) {
      const OutputRequest request = decode_message<OutputRequest>(*record).value();
      if (const auto* open = std::get_if<OpenOutput>(&request)) {
        engine.chunk = {.stream_id = open->stream_id, .first_sequence = open->from_sequence};
        send_chunk(engine, {});
      }
    }
    for (std::uint64_t& sequence = engine.chunk.first_sequence;
         sequence != 0 && sequence <= message_days_.size(); ++sequence) {
      ByteVector records;
      append_value(records, OutputRecord{LogIndex{sequence}, std::array{std::byte{1}}});
      engine.chunk.day = message_days_[sequence - 1];
      send_chunk(engine, records);
    }
  }

  template <class Condition>
  void run_until(const Condition& condition) {
    ASSERT_TRUE(client::run_until(condition, [this] {
      for (Engine& engine : engines_) poll_engine(engine);
      publisher_->poll_stream();
      for (Header header; ::recv(socket_.get(), &header, sizeof(header), MSG_DONTWAIT) > 0;) {
        if (header.message_count == kEndOfSession) {
          ++end_counts_[header.sequence];
        } else if (header.message_count != kHeartbeat) {
          sent_sequences_.push_back(header.sequence);
        }
      }
    }));
  }

  client::MockCluster cluster_{config::Transport::kSharedMemory};
  std::array<Engine, 2> engines_;
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
  FileDescriptor socket_;
  std::optional<Publisher> publisher_;
  // The day of each message of the stream.
  std::vector<std::uint32_t> message_days_;
  // The first sequence of each packet with messages.
  std::vector<std::uint64_t> sent_sequences_;
  // By its sequence, how often an End of Session has arrived.
  std::map<std::uint64_t, int> end_counts_;
};

TEST_F(PublisherTest, OutdatedReportOfTheDayShiftsNoSequence) {
  message_days_ = {1, 1, 2, 2, 2, 2, 2};
  run_until([&] { return publisher_->is_ready(); });
  message_days_.push_back(2);
  run_until([&] { return !sent_sequences_.empty(); });
  EXPECT_THAT(sent_sequences_, testing::ElementsAre(6));
  EXPECT_THAT(end_counts_, testing::ElementsAre(testing::Key(3)));
}

TEST_F(PublisherTest, SecondCloseDoesNotCutTheRepeatsOfTheFirstEnd) {
  message_days_ = {1};
  run_until([&] { return publisher_->is_ready(); });
  message_days_ = {1, 2, 2, 3};
  run_until([&] { return end_counts_[3] == 16; });
  EXPECT_EQ(end_counts_[2], 16);
}

}  // namespace
}  // namespace slotlog::market_data
