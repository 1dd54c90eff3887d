#include "consensus/catch_up/log_service.h"

#include <gtest/gtest.h>

#include <boost/mp11/algorithm.hpp>

namespace slotlog::consensus {
namespace {

using namespace protocol;

class EmptyLog final : public CommittedLog {
 public:
  ByteSpan read_batches(std::uint64_t /*first_batch_number*/, std::uint64_t /*last_batch_number*/,
                        std::size_t /*max_bytes*/) override {
    return {};
  }
};

// A replica drops these from the queue of a closed link.
TEST(LogServiceTest, LogRequestsAreExactlyTheServedMessages) {
  LogService service;
  EmptyLog log;
  int served_count = 0;
  boost::mp11::mp_for_each<PeerMessage>([&](const auto& message) {
    ByteVector buffer;
    const ByteSpan bytes = encode_message<PeerMessage>(message, buffer);
    const bool is_served = service.serve_request(bytes, log, [](ByteSpan /*response*/) {});
    EXPECT_EQ(LogService::is_log_request(bytes), is_served) << static_cast<int>(bytes.front());
    if (is_served) ++served_count;
  });
  EXPECT_GE(served_count, 2);
}

}  // namespace
}  // namespace slotlog::consensus
