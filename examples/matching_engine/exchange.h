#pragma once

#include <slotlog/engine.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "matching_engine/market_feed.h"
#include "matching_engine/order_book.h"
#include "matching_engine/order_pool.h"
#include "matching_engine/token_set.h"

namespace exchange {

// Part of the state, so the counts start at index 1.
struct Statistics {
  std::uint64_t accepted_count = 0;
  std::uint64_t rejected_count = 0;
  std::uint64_t repeated_token_count = 0;
  // Payloads that are not an order, a cancel or a replacement, and unknown operator messages.
  std::uint64_t ignored_count = 0;
  std::uint64_t fill_count = 0;
  std::uint64_t filled_shares = 0;
};

// A continuous auction of limit orders for the stocks of its partition. Each order of the log is
// one OUCH message, and so is each message of the output. An OUCH account is one session number of
// a firm, or the whole firm for an entry that `is_legacy`. The public stream "itch" has each change
// of the books.
class Exchange final : public slotlog::StateMachine {
 public:
  static constexpr std::size_t kMaxOpenOrdersPerFirm = 1'000'000;

  void apply_entry(const slotlog::Entry& entry, slotlog::OutputWriter& output) override;
  void save_state(std::vector<std::byte>& bytes) const override;
  void restore_state(std::span<const std::byte> bytes) override;
  [[nodiscard]] std::optional<std::uint64_t> get_timer_ns() const override;
  [[nodiscard]] std::uint32_t get_state_version() const override { return 2; }
  bool upgrade_state(std::uint32_t version, std::span<const std::byte> bytes) override;
  [[nodiscard]] bool answers_halted_orders() const override { return true; }
  [[nodiscard]] bool checks_routing_keys() const override { return true; }
  [[nodiscard]] std::vector<std::string> list_public_streams() const override {
    return {std::string(MarketFeed::kStreamName)};
  }

  [[nodiscard]] const Statistics& get_statistics() const { return statistics_; }
  [[nodiscard]] std::size_t get_open_order_count() const { return orders_.size(); }
  // Oldest first.
  [[nodiscard]] std::vector<Order*> list_orders() const;

 private:
  static constexpr std::size_t kSessionsPerFirm = 8;

  struct Firm {
    TokenSet used_tokens;
    std::size_t open_order_count = 0;
    // By session number, oldest first.
    std::array<OrderList<&Order::session_hook>, kSessionsPerFirm> session_orders;
  };
  struct OrderKey {
    std::array<std::uint64_t, 2> token_words{};
    // Unique among all firms.
    std::uint64_t account = 0;

    bool operator==(const OrderKey&) const = default;
  };
  // Consecutive tokens of an account share a group of the table, and thus cache lines.
  struct OrderKeyHash {
    using is_avalanching = void;
    std::size_t operator()(const OrderKey& key) const;
  };
  using OrderTable =
      boost::unordered_flat_map<OrderKey, Order*, OrderKeyHash, std::equal_to<>,
                                slotlog::HugePageAllocator<std::pair<const OrderKey, Order*>>>;

  static OrderKey make_order_key(std::uint32_t firm, std::uint32_t session_number,
                                 const ouch::Token& token);

  void start_current_rules();
  void handle_command(const slotlog::Entry& entry);
  void handle_operator_message(std::span<const std::byte> message);
  // Of all stocks if `stock` is empty.
  void cancel_resting_orders(const std::optional<ouch::Stock>& stock, ouch::CancelReason reason);
  void handle_order(const slotlog::Entry& entry);
  void enter_order(const slotlog::Entry& entry, const ouch::EnterOrder& request);
  void replace_order(const slotlog::Entry& entry, const ouch::ReplaceOrder& request);
  // Matches an accepted order. The rest of it enters the book or is canceled.
  void process_order(OrderState& order, std::uint32_t time_in_force);
  void cancel_order(const slotlog::Entry& entry, const ouch::CancelOrder& request);
  void modify_order(const slotlog::Entry& entry, const ouch::ModifyOrder& request);
  // The open order with `token` in the account of `entry`, or null.
  [[nodiscard]] Order* find_order(const slotlog::Entry& entry, const ouch::Token& token) const;
  void cancel_session_orders(const slotlog::SessionIdentity& session);
  [[nodiscard]] Order* find_match(const OrderState& incoming);
  void match_order(OrderState& incoming);
  void execute_shares(OrderState& order, ouch::Executed message);
  void cancel_shares(Order& order, std::uint32_t shares, ouch::CancelReason reason);
  void link_order(Order& order);
  void remove_order(Order& order);
  Firm& get_firm(std::uint32_t firm);
  template <class Message>
  void send_message(const OrderState& order, Message message);

  bool is_halted_ = false;
  // Releases before 0.4 accepted malformed fields, ignored Replace and Modify Order, and wrote only
  // to firms. A replay must repeat their output, so their rules last until the first entry of a
  // later release.
  bool has_current_rules_ = false;
  Statistics statistics_;
  MarketFeed feed_;
  OrderPool pool_;
  // Indexed by firm id.
  std::deque<Firm> firms_;
  // The order of the hash tables differs between engines, and must not reach state or output.
  OrderTable orders_;
  boost::unordered_flat_map<std::uint64_t, OrderBook> books_;
  // By expiry_ms.
  OrderQueue<&Order::timer_hook> timers_;
  // Of the entry that is being applied.
  std::uint64_t time_of_day_ns_ = 0;
  slotlog::OutputWriter* output_ = nullptr;
};

}  // namespace exchange
