#include "order_flow.h"

#include <algorithm>

namespace slotlog::driver {
namespace {

// A token is these letters, which name the session, and a decimal counter.
constexpr std::size_t kPrefixLength = 4;
constexpr std::uint32_t kLetterCount = 26;
constexpr std::uint32_t kStockCount = 100;
constexpr std::uint32_t kTick = 100;
constexpr std::uint32_t kLowestPrice = 1'000'000;

}  // namespace

FlowCounts& FlowCounts::operator+=(const FlowCounts& other) {
  entered += other.entered;
  accepted += other.accepted;
  fills += other.fills;
  added_shares += other.added_shares;
  removed_shares += other.removed_shares;
  cancellations += other.cancellations;
  unexpected += other.unexpected;
  return *this;
}

std::vector<ouch::Stock> list_stocks(const RoutingMap& map, std::uint64_t partition) {
  std::vector<ouch::Stock> stocks;
  for (std::uint32_t number = 0; number < kStockCount; ++number) {
    const ouch::Stock stock{'X',
                            static_cast<char>('A' + number / kLetterCount),
                            static_cast<char>('A' + number % kLetterCount),
                            ' ',
                            ' ',
                            ' ',
                            ' ',
                            ' '};
    if (map.find_partition(ouch::get_routing_key(stock)) == partition) stocks.push_back(stock);
  }
  return stocks;
}

OrderFlow::OrderFlow(const SessionIdentity& session, std::uint64_t seed,
                     std::vector<ouch::Stock> stocks)
    : stocks_(std::move(stocks)), random_(std::mt19937_64(seed + session.firm)()) {
  first_token_.fill('0');
  std::uint64_t name = session.generation * 8 + session.number;
  for (std::size_t index = 0; index < kPrefixLength; ++index, name /= kLetterCount) {
    first_token_[index] = static_cast<char>('A' + name % kLetterCount);
  }
  prepare_message();
}

ByteSpan OrderFlow::get_message() const {
  return cancel_ ? ouch::get_bytes(*cancel_) : ouch::get_bytes(enter_);
}

void OrderFlow::confirm_message(Duration scheduled_offset) {
  if (!cancel_) {
    ++counts_.entered;
    scheduled_offsets_.push_back(scheduled_offset);
  }
  prepare_message();
}

std::optional<OrderFlow::Acceptance> OrderFlow::handle_output(ByteSpan payload) {
  if (const auto accepted = ouch::decode_message<ouch::Accepted>(payload)) {
    if (!is_own_token(accepted->terms.token)) return std::nullopt;
    if (!scheduled_offsets_.empty() && accepted->terms.token == make_token(counts_.accepted)) {
      ++counts_.accepted;
      open_shares_ += accepted->terms.shares;
      const Acceptance acceptance{scheduled_offsets_.front(), accepted->timestamp};
      scheduled_offsets_.pop_front();
      return acceptance;
    }
    ++counts_.unexpected;
  } else if (const auto executed = ouch::decode_message<ouch::Executed>(payload)) {
    if (!is_own_token(executed->token)) return std::nullopt;
    const bool is_added = executed->liquidity == ouch::Liquidity::kAdded;
    counts_.fills += is_added ? 0 : 1;
    (is_added ? counts_.added_shares : counts_.removed_shares) += executed->shares;
    close_shares(executed->shares);
  } else if (const auto canceled = ouch::decode_message<ouch::Canceled>(payload)) {
    if (!is_own_token(canceled->token)) return std::nullopt;
    ++counts_.cancellations;
    close_shares(canceled->decrement_shares);
  } else {
    ++counts_.unexpected;
  }
  return std::nullopt;
}

void OrderFlow::prepare_message() {
  const auto draw = [this](std::uint32_t count) {
    return static_cast<std::uint32_t>(random_() % count);
  };
  cancel_.reset();
  if (counts_.entered > 0 && draw(5) == 0) {
    const std::uint64_t age = std::min<std::uint64_t>(1 + draw(4), counts_.entered);
    cancel_ = {.token = make_token(counts_.entered - age)};
    return;
  }
  const ouch::Stock& stock = stocks_[random_() % stocks_.size()];
  enter_.terms = {.token = make_token(counts_.entered),
                  .side = draw(2) == 0 ? 'B' : 'S',
                  .shares = 100 * (1 + draw(5)),
                  .stock = stock,
                  .price = kLowestPrice + kTick * draw(10),
                  .time_in_force = draw(4) == 0 ? ouch::kImmediateOrCancel : 1 + draw(2)};
}

ouch::Token OrderFlow::make_token(std::uint64_t number) const {
  ouch::Token token = first_token_;
  for (std::size_t index = token.size() - 1; number > 0 && index >= kPrefixLength;
       --index, number /= 10) {
    token[index] = static_cast<char>('0' + number % 10);
  }
  return token;
}

bool OrderFlow::is_own_token(const ouch::Token& token) const {
  return std::equal(token.begin(), token.begin() + kPrefixLength, first_token_.begin());
}

void OrderFlow::close_shares(std::uint32_t shares) {
  if (shares > open_shares_) ++counts_.unexpected;
  open_shares_ -= std::min<std::uint64_t>(shares, open_shares_);
}

}  // namespace slotlog::driver
