#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <random>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "matching_engine/ouch.h"
#include "slotlog/routing_map.h"
#include "slotlog/types.h"

namespace slotlog::driver {

namespace ouch = exchange::ouch;

struct FlowCounts {
  std::uint64_t entered = 0;
  std::uint64_t accepted = 0;
  // Each fill is two executions: one adds liquidity, and one removes it.
  std::uint64_t fills = 0;
  std::uint64_t added_shares = 0;
  std::uint64_t removed_shares = 0;
  std::uint64_t cancellations = 0;
  // Messages that the orders sent cannot have caused.
  std::uint64_t unexpected = 0;

  FlowCounts& operator+=(const FlowCounts& other);
};

// Those of 100 fixed stocks that `map` assigns to `partition`.
[[nodiscard]] std::vector<ouch::Stock> list_stocks(const RoutingMap& map = RoutingMap(),
                                                   std::uint64_t partition = 0);

// One session's orders, and the check of the engine's answers. A fifth of the messages cancel a
// recent order. The others are limit orders near one price, of which about half cross; a quarter
// are immediate-or-cancel and the rest expire after one or two seconds.
class OrderFlow {
 public:
  struct Acceptance {
    Duration scheduled_offset{};
    std::uint64_t time_of_day_ns = 0;
  };

  // `stocks` is not empty.
  OrderFlow(const SessionIdentity& session, std::uint64_t seed,
            std::vector<ouch::Stock> stocks = list_stocks());

  // The same message until it is confirmed.
  [[nodiscard]] ByteSpan get_message() const;
  void confirm_message(Duration scheduled_offset);
  // Ignores the messages about other sessions' orders.
  std::optional<Acceptance> handle_output(ByteSpan payload);

  // Whether every order was accepted and each of its shares executed or canceled.
  [[nodiscard]] bool is_settled() const { return scheduled_offsets_.empty() && open_shares_ == 0; }
  [[nodiscard]] const FlowCounts& get_counts() const { return counts_; }

 private:
  void prepare_message();
  [[nodiscard]] ouch::Token make_token(std::uint64_t number) const;
  [[nodiscard]] bool is_own_token(const ouch::Token& token) const;
  void close_shares(std::uint32_t shares);

  std::vector<ouch::Stock> stocks_;
  ouch::Token first_token_{};
  std::minstd_rand random_;
  ouch::EnterOrder enter_;
  std::optional<ouch::CancelOrder> cancel_;
  // Of the orders that have not been accepted yet.
  std::deque<Duration> scheduled_offsets_;
  std::uint64_t open_shares_ = 0;
  FlowCounts counts_;
};

}  // namespace slotlog::driver
