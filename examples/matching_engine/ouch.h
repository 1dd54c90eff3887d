#pragma once

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string_view>

// The core messages of Nasdaq OUCH 4.2. Integers are big-endian, text is padded with spaces on the
// right, prices have four decimal places, and timestamps are nanoseconds since midnight.
namespace exchange::ouch {

using Integer = boost::endian::big_uint32_t;
using LongInteger = boost::endian::big_uint64_t;
using Token = std::array<char, 14>;
using Stock = std::array<char, 8>;

// The stock without its padding, which selects its partition.
inline std::string_view get_routing_key(const Stock& stock) {
  const std::string_view text(stock.data(), stock.size());
  return text.substr(0, text.find(' '));
}

inline constexpr std::uint32_t kMaxShares = 999'999;
inline constexpr std::uint32_t kMaxPrice = 1'999'999'900;
// Other values of the time in force are seconds.
inline constexpr std::uint32_t kImmediateOrCancel = 0;
inline constexpr std::uint32_t kMarketHours = 99'998;
inline constexpr std::uint32_t kSystemHours = 99'999;
// Replaces any capacity but 'A', 'P' and 'R'.
inline constexpr char kOtherCapacity = 'O';

enum class CancelReason : char {
  kUser = 'U',
  kImmediate = 'I',
  kTimeout = 'T',
  kSupervisory = 'S',
  kSystem = 'Z'
};
enum class RejectReason : char {
  kHalted = 'H',
  kShares = 'Z',
  kStock = 'S',
  kDisplay = 'D',
  kFirm = 'L',
  kCross = 'R',
  kPrice = 'X',
  kMinimumQuantity = 'N',
  kOther = 'O',
};
enum class Liquidity : char { kAdded = 'A', kRemoved = 'R' };

// The fields that Accepted repeats from EnterOrder, before and after its reference number.
struct OrderTerms {
  Token token{};
  // 'B' buys. 'S', 'T' and 'E' sell.
  char side = 'B';
  Integer shares = 0;
  Stock stock{};
  Integer price = 0;
  Integer time_in_force = kMarketHours;
  std::array<char, 4> firm{' ', ' ', ' ', ' '};
  char display = 'Y';
};

struct OrderConditions {
  char capacity = 'A';
  char intermarket_sweep = 'N';
  Integer minimum_quantity = 0;
  char cross_type = 'N';
};

struct EnterOrder {
  // The last field is optional.
  static constexpr std::size_t kMinSize = 48;

  char type = 'O';
  OrderTerms terms;
  OrderConditions conditions;
  char customer_type = ' ';
};

struct CancelOrder {
  char type = 'X';
  Token token{};
  // The new size of the order, executed shares included. 0 cancels all that is open.
  Integer shares = 0;
};

struct ReplaceOrder {
  char type = 'U';
  Token existing_token{};
  Token replacement_token{};
  // As in CancelOrder, so it includes the executed shares of all replaced orders.
  Integer shares = 0;
  Integer price = 0;
  Integer time_in_force = kMarketHours;
  char display = 'Y';
  char intermarket_sweep = 'N';
  Integer minimum_quantity = 0;
};

struct ModifyOrder {
  char type = 'M';
  Token token{};
  char side = 'B';
  // As in CancelOrder.
  Integer shares = 0;
};

struct Accepted {
  char type = 'A';
  LongInteger timestamp = 0;
  OrderTerms terms;
  LongInteger reference_number = 0;
  OrderConditions conditions;
  char order_state = 'L';
  char bbo_weight = ' ';
};

struct Replaced {
  char type = 'U';
  LongInteger timestamp = 0;
  // With the replacement token, and the shares that are open.
  OrderTerms terms;
  LongInteger reference_number = 0;
  OrderConditions conditions;
  // 'D' if no share is open.
  char order_state = 'L';
  Token previous_token{};
  char bbo_weight = ' ';
};

struct Executed {
  char type = 'E';
  LongInteger timestamp = 0;
  Token token{};
  Integer shares = 0;
  Integer price = 0;
  Liquidity liquidity{};
  LongInteger match_number = 0;
};

struct Canceled {
  char type = 'C';
  LongInteger timestamp = 0;
  Token token{};
  Integer decrement_shares = 0;
  CancelReason reason{};
};

struct Modified {
  char type = 'M';
  LongInteger timestamp = 0;
  Token token{};
  char side = 'B';
  Integer open_shares = 0;
};

struct Rejected {
  char type = 'J';
  LongInteger timestamp = 0;
  Token token{};
  RejectReason reason{};
};

static_assert(sizeof(EnterOrder) == 49 && sizeof(CancelOrder) == 19 && sizeof(ReplaceOrder) == 47 &&
              sizeof(Accepted) == 66 && sizeof(Executed) == 40 && sizeof(Canceled) == 28 &&
              sizeof(Rejected) == 24 && sizeof(ModifyOrder) == 20 && sizeof(Modified) == 28 &&
              sizeof(Replaced) == 80);

template <class Message>
std::span<const std::byte> get_bytes(const Message& message) {
  return std::as_bytes(std::span(&message, 1));
}

// Returns nothing unless `bytes` has the type and the size of `Message`.
template <class Message>
std::optional<Message> decode_message(std::span<const std::byte> bytes) {
  Message message;
  std::size_t min_size = sizeof(Message);
  if constexpr (requires { Message::kMinSize; }) min_size = Message::kMinSize;
  if (bytes.size() < min_size || bytes.size() > sizeof(Message) ||
      static_cast<char>(bytes[0]) != message.type) {
    return std::nullopt;
  }
  std::memcpy(static_cast<void*>(&message), bytes.data(), bytes.size());
  return message;
}

}  // namespace exchange::ouch
