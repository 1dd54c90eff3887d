#include "matching_engine/exchange.h"

#include <algorithm>
#include <bit>
#include <random>
#include <string_view>

#include "matching_engine/state_codec.h"

namespace exchange {
namespace {

using ouch::CancelReason;
using ouch::RejectReason;
using slotlog::EntryKind;

constexpr std::uint64_t kNanosecondsPerMillisecond = 1'000'000;
constexpr std::uint64_t kMillisecondsPerSecond = 1'000;
constexpr std::uint64_t kNanosecondsPerDay = 86'400'000'000'000;

// In the first byte of the state.
constexpr std::uint8_t kHaltedFlag = 1;
constexpr std::uint8_t kCurrentRulesFlag = 2;

const std::size_t kHashSeed = std::random_device()();

std::uint64_t get_book_key(const OrderState& order) {
  return std::bit_cast<std::uint64_t>(order.stock);
}

std::optional<Side> parse_side(char side) {
  if (side == 'B') return Side::kBuy;
  return side == 'S' || side == 'T' || side == 'E' ? std::optional(Side::kSell) : std::nullopt;
}

// The open shares beyond `new_size`, which includes the executed shares.
std::uint32_t count_excess_shares(const OrderState& order, std::uint32_t new_size) {
  const std::uint32_t size = order.executed_shares + order.open_shares;
  return size - std::clamp(new_size, order.executed_shares, size);
}

std::optional<RejectReason> find_defect(const ouch::EnterOrder& request) {
  const ouch::OrderTerms& terms = request.terms;
  if (!parse_side(terms.side)) return RejectReason::kOther;
  if (terms.shares == 0 || terms.shares > ouch::kMaxShares) return RejectReason::kShares;
  if (terms.stock[0] < 'A' || terms.stock[0] > 'Z') return RejectReason::kStock;
  if (terms.price == 0 || terms.price > ouch::kMaxPrice) return RejectReason::kPrice;
  if (terms.display != 'Y' && terms.display != 'A') return RejectReason::kDisplay;
  if (request.conditions.minimum_quantity != 0) return RejectReason::kMinimumQuantity;
  if (request.conditions.cross_type != 'N') return RejectReason::kCross;
  return std::nullopt;
}

bool is_printable(char character) { return character >= ' ' && character <= '~'; }

// OUCH text is left-justified and padded with spaces.
bool is_padded_word(std::span<const char> field) {
  const auto end = std::ranges::find(field, ' ');
  return std::all_of(field.begin(), end, is_printable) &&
         std::all_of(end, field.end(), [](char character) { return character == ' '; });
}

// The checks that releases before 0.4 omitted.
std::optional<RejectReason> find_format_defect(const ouch::EnterOrder& request) {
  const ouch::OrderTerms& terms = request.terms;
  const auto is_one_of = [](char value, std::string_view values) {
    return values.find(value) != std::string_view::npos;
  };
  const auto is_lower_case = [](char character) { return character >= 'a' && character <= 'z'; };
  if (!is_padded_word(terms.stock)) return RejectReason::kStock;
  if (!is_padded_word(terms.firm) || std::ranges::any_of(terms.firm, is_lower_case)) {
    return RejectReason::kFirm;
  }
  if (!std::ranges::all_of(terms.token, is_printable) || terms.time_in_force > ouch::kSystemHours ||
      !is_one_of(request.conditions.intermarket_sweep, "YNy") ||
      !is_one_of(request.customer_type, "RN ")) {
    return RejectReason::kOther;
  }
  return std::nullopt;
}

// An order from before the format checks may have any padding.
ouch::Stock normalize_padding(ouch::Stock stock) {
  const auto is_padding = [](char character) {
    return character == ' ' || !is_printable(character);
  };
  std::fill(std::ranges::find_if(stock, is_padding), stock.end(), ' ');
  return stock;
}

OrderState make_order(const slotlog::Entry& entry, const ouch::OrderTerms& terms) {
  const bool has_timer = terms.time_in_force < ouch::kMarketHours;
  const std::uint64_t expiry_ms = entry.timestamp_ns / kNanosecondsPerMillisecond +
                                  terms.time_in_force * kMillisecondsPerSecond;
  return {.reference_number = entry.index,
          .expiry_ms = has_timer ? expiry_ms : 0,
          .stock = terms.stock,
          .firm = entry.session.firm,
          .price = terms.price,
          .open_shares = terms.shares,
          .token = terms.token,
          .session_number = static_cast<std::uint8_t>(entry.session.number),
          .side = terms.side == 'B' ? Side::kBuy : Side::kSell};
}

}  // namespace

template <class Message>
void Exchange::send_message(const OrderState& order, Message message) {
  message.timestamp = time_of_day_ns_;
  if (!has_current_rules_) return output_->send_message(order.firm, ouch::get_bytes(message));
  output_->send_session_message({order.firm, order.session_number}, ouch::get_bytes(message));
}

void Exchange::apply_entry(const slotlog::Entry& entry, slotlog::OutputWriter& output) {
  output_ = &output;
  time_of_day_ns_ = entry.timestamp_ns % kNanosecondsPerDay;
  feed_.start_entry(has_current_rules_ ? output_ : nullptr, time_of_day_ns_);
  if (!has_current_rules_ && !entry.is_before_0_4) start_current_rules();
  // Timers run first, so an expired order never trades.
  while (Order* order = timers_.find_first(entry.timestamp_ns / kNanosecondsPerMillisecond)) {
    cancel_shares(*order, order->open_shares, CancelReason::kTimeout);
  }
  switch (entry.kind) {
    case EntryKind::kOrder:
    case EntryKind::kHaltedOrder:
      return handle_order(entry);
    case EntryKind::kSessionOpen:
    case EntryKind::kSessionClose:
    case EntryKind::kSessionDisconnect:
      return cancel_session_orders(entry.session);
    case EntryKind::kAdministration:
      return handle_command(entry);
    case EntryKind::kTick:
      return;
  }
}

void Exchange::start_current_rules() {
  has_current_rules_ = true;
  feed_.start_entry(output_, time_of_day_ns_);
  for (Order* order : list_orders()) feed_.add_order(*order);
  if (is_halted_) feed_.change_trading_state(true);
}

std::vector<Order*> Exchange::list_orders() const {
  std::vector<Order*> orders;
  for (const auto& [key, order] : orders_) orders.push_back(order);
  std::ranges::sort(orders, {}, &Order::reference_number);
  return orders;
}

std::optional<std::uint64_t> Exchange::get_timer_ns() const {
  if (timers_.is_empty()) return std::nullopt;
  return timers_.get_first_key() * kNanosecondsPerMillisecond;
}

void Exchange::handle_command(const slotlog::Entry& entry) {
  using enum slotlog::AdminAction;
  const slotlog::AdminAction action =
      decode_command(entry).value_or(slotlog::AdminCommand{}).action;
  if (action == (is_halted_ ? kResume : kHalt)) {
    is_halted_ = !is_halted_;
    feed_.change_trading_state(is_halted_);
  }
  if (action == kSendMessage) handle_operator_message(get_operator_message(entry));
  // Orders and tokens are valid for one day.
  if (action == kCloseDay) {
    cancel_resting_orders(std::nullopt, CancelReason::kTimeout);
    for (Firm& firm : firms_) firm.used_tokens = {};
    feed_.close_day();
  }
}

void Exchange::handle_operator_message(std::span<const std::byte> message) {
  constexpr std::string_view kCancelPrefix = "cancel ";
  const std::string_view text(reinterpret_cast<const char*>(message.data()), message.size());
  ouch::Stock stock;
  if (!text.starts_with(kCancelPrefix) || text.size() > kCancelPrefix.size() + stock.size()) {
    ++statistics_.ignored_count;
    return;
  }
  stock.fill(' ');
  text.substr(kCancelPrefix.size()).copy(stock.data(), stock.size());
  cancel_resting_orders(stock, CancelReason::kSupervisory);
}

void Exchange::cancel_resting_orders(const std::optional<ouch::Stock>& stock, CancelReason reason) {
  for (Firm& firm : firms_) {
    for (auto& orders : firm.session_orders) {
      for (auto next = orders.begin(); next != orders.end();) {
        Order& order = *next++;
        if (!stock || order.stock == *stock ||
            (has_current_rules_ && normalize_padding(order.stock) == *stock)) {
          cancel_shares(order, order.open_shares, reason);
        }
      }
    }
  }
}

void Exchange::save_state(std::vector<std::byte>& bytes) const {
  append_value<std::uint8_t>(
      bytes, (is_halted_ ? kHaltedFlag : 0) | (has_current_rules_ ? kCurrentRulesFlag : 0));
  append_value(bytes, statistics_);
  append_value<std::uint64_t>(bytes, firms_.size());
  for (const Firm& firm : firms_) firm.used_tokens.save_state(bytes);
  pool_.save_state(bytes);
  feed_.save_state(bytes);
}

void Exchange::restore_state(std::span<const std::byte> bytes) {
  upgrade_state(get_state_version(), bytes);
}

// Version 0 lacks the flags, and version 1 the feed and the last fields of each order.
bool Exchange::upgrade_state(std::uint32_t version, std::span<const std::byte> bytes) {
  *this = Exchange();
  const std::uint8_t flags = version == 0 ? 0 : read_value<std::uint8_t>(bytes);
  is_halted_ = (flags & kHaltedFlag) != 0;
  has_current_rules_ = (flags & kCurrentRulesFlag) != 0;
  statistics_ = read_value<Statistics>(bytes);
  firms_.resize(read_value<std::uint64_t>(bytes));
  for (Firm& firm : firms_) firm.used_tokens.restore_state(bytes);
  const std::vector<Order*> orders = pool_.restore_state(bytes, version);
  orders_.reserve(orders.size());
  for (Order* order : orders) link_order(*order);
  if (version >= 2) feed_.restore_state(bytes);
  return true;
}

Exchange::OrderKey Exchange::make_order_key(std::uint32_t firm, std::uint32_t session_number,
                                            const ouch::Token& token) {
  OrderKey key{.account = firm * kSessionsPerFirm + session_number};
  std::memcpy(key.token_words.data(), token.data(), token.size());
  return key;
}

// The table takes the group from the high bits, and the tag from the low byte. The seed is random,
// so a firm cannot choose tokens that collide.
std::size_t Exchange::OrderKeyHash::operator()(const OrderKey& key) const {
  constexpr unsigned kLastCharacterShift = 40;
  constexpr std::uint64_t kNeighborMask = std::uint64_t{7} << kLastCharacterShift;
  std::size_t hash = kHashSeed;
  boost::hash_combine(hash, key.account);
  boost::hash_combine(hash, key.token_words[0]);
  boost::hash_combine(hash, key.token_words[1] & ~kNeighborMask);
  return hash ^ ((key.token_words[1] & kNeighborMask) >> kLastCharacterShift);
}

void Exchange::handle_order(const slotlog::Entry& entry) {
  if (const auto enter = ouch::decode_message<ouch::EnterOrder>(entry.payload)) {
    enter_order(entry, *enter);
  } else if (const auto cancel = ouch::decode_message<ouch::CancelOrder>(entry.payload)) {
    cancel_order(entry, *cancel);
  } else if (const auto replace = ouch::decode_message<ouch::ReplaceOrder>(entry.payload);
             replace && has_current_rules_) {
    replace_order(entry, *replace);
  } else if (const auto modify = ouch::decode_message<ouch::ModifyOrder>(entry.payload);
             modify && has_current_rules_) {
    modify_order(entry, *modify);
  } else {
    ++statistics_.ignored_count;
  }
}

void Exchange::enter_order(const slotlog::Entry& entry, const ouch::EnterOrder& request) {
  OrderState order = make_order(entry, request.terms);
  Firm& firm = get_firm(order.firm);
  const TokenSet::Result token_result = firm.used_tokens.add_token(
      order.token, entry.is_legacy ? std::nullopt : std::optional(order.session_number));
  // A firm resends what it is unsure about, so a repetition gets no answer.
  if (token_result == TokenSet::Result::kRepeated) {
    ++statistics_.repeated_token_count;
    return;
  }
  const bool is_over_limit =
      token_result == TokenSet::Result::kFull || firm.open_order_count >= kMaxOpenOrdersPerFirm;
  std::optional<RejectReason> reason = is_over_limit ? RejectReason::kOther : find_defect(request);
  if (!reason && has_current_rules_) reason = find_format_defect(request);
  if (!reason && !output_->owns_key(ouch::get_routing_key(order.stock)))
    reason = RejectReason::kStock;
  if (is_halted_ || entry.kind == EntryKind::kHaltedOrder) reason = RejectReason::kHalted;
  if (reason) {
    ++statistics_.rejected_count;
    return send_message(order, ouch::Rejected{.token = order.token, .reason = *reason});
  }
  ++statistics_.accepted_count;
  ouch::OrderConditions conditions = request.conditions;
  if (has_current_rules_ &&
      std::string_view("APR").find(conditions.capacity) == std::string_view::npos) {
    conditions.capacity = ouch::kOtherCapacity;
  }
  send_message(order, ouch::Accepted{.terms = request.terms,
                                     .reference_number = order.reference_number,
                                     .conditions = conditions});
  if (has_current_rules_) {
    order.ouch_side = request.terms.side;
    order.capacity = conditions.capacity;
    order.firm_name = request.terms.firm;
  }
  process_order(order, request.terms.time_in_force);
}

// As OUCH requires, a request for no open order or with a used token gets no answer, and one with
// invalid terms cancels the order. Neither uses up the replacement token.
void Exchange::replace_order(const slotlog::Entry& entry, const ouch::ReplaceOrder& request) {
  Order* existing = find_order(entry, request.existing_token);
  if (existing == nullptr) return;
  const char book_side = existing->side == Side::kBuy ? 'B' : 'S';
  ouch::EnterOrder replacement{
      .terms = {request.replacement_token,
                existing->ouch_side != 0 ? existing->ouch_side : book_side, request.shares,
                existing->stock, request.price, request.time_in_force, existing->firm_name,
                request.display},
      .conditions = {existing->capacity, request.intermarket_sweep, request.minimum_quantity}};
  if (is_halted_ || entry.kind == EntryKind::kHaltedOrder) return enter_order(entry, replacement);
  TokenSet& used_tokens = get_firm(existing->firm).used_tokens;
  if (used_tokens.has_token(request.replacement_token, existing->session_number)) {
    ++statistics_.repeated_token_count;
    return;
  }
  if (find_defect(replacement) || find_format_defect(replacement) ||
      used_tokens.add_token(request.replacement_token, existing->session_number) !=
          TokenSet::Result::kAdded) {
    return cancel_shares(*existing, existing->open_shares, CancelReason::kUser);
  }
  OrderState order = *existing;
  order.reference_number = entry.index;
  order.expiry_ms = make_order(entry, replacement.terms).expiry_ms;
  order.price = request.price;
  order.token = request.replacement_token;
  order.open_shares =
      request.shares - std::min<std::uint32_t>(request.shares, order.executed_shares);
  replacement.terms.shares = order.open_shares;
  send_message(order, ouch::Replaced{.terms = replacement.terms,
                                     .reference_number = order.reference_number,
                                     .conditions = replacement.conditions,
                                     .order_state = order.open_shares == 0 ? 'D' : 'L',
                                     .previous_token = existing->token});
  // The feed shows only what rests in the book.
  if (order.open_shares != 0 && request.time_in_force != ouch::kImmediateOrCancel &&
      find_match(order) == nullptr) {
    feed_.replace_order(*existing, order);
    remove_order(*existing);
    return link_order(pool_.create_order(order));
  }
  feed_.cancel_shares(*existing, existing->open_shares);
  remove_order(*existing);
  process_order(order, request.time_in_force);
}

void Exchange::process_order(OrderState& order, std::uint32_t time_in_force) {
  match_order(order);
  if (order.open_shares == 0) return;
  if (time_in_force != ouch::kImmediateOrCancel) {
    feed_.add_order(order);
    return link_order(pool_.create_order(order));
  }
  send_message(order, ouch::Canceled{.token = order.token,
                                     .decrement_shares = order.open_shares,
                                     .reason = CancelReason::kImmediate});
}

Order* Exchange::find_order(const slotlog::Entry& entry, const ouch::Token& token) const {
  const std::uint32_t first_number = entry.is_legacy ? 0 : entry.session.number;
  const std::size_t end_number = entry.is_legacy ? kSessionsPerFirm : first_number + 1;
  for (std::uint32_t number = first_number; number < end_number; ++number) {
    const auto found = orders_.find(make_order_key(entry.session.firm, number, token));
    if (found != orders_.end()) return found->second;
  }
  return nullptr;
}

// A request that would cancel nothing gets no answer.
void Exchange::cancel_order(const slotlog::Entry& entry, const ouch::CancelOrder& request) {
  Order* found = find_order(entry, request.token);
  if (found == nullptr) return;
  const std::uint32_t decrement_shares = count_excess_shares(*found, request.shares);
  if (decrement_shares > 0) cancel_shares(*found, decrement_shares, CancelReason::kUser);
}

// It never increases an order. OUCH has no answer for a request that would change the book's side.
void Exchange::modify_order(const slotlog::Entry& entry, const ouch::ModifyOrder& request) {
  Order* order = find_order(entry, request.token);
  if (order == nullptr || parse_side(request.side) != order->side) return;
  const std::uint32_t decrement_shares = count_excess_shares(*order, request.shares);
  feed_.cancel_shares(*order, decrement_shares);
  order->open_shares -= decrement_shares;
  order->ouch_side = request.side;
  send_message(*order,
               ouch::Modified{
                   .token = order->token, .side = request.side, .open_shares = order->open_shares});
  if (order->open_shares == 0) remove_order(*order);
}

void Exchange::cancel_session_orders(const slotlog::SessionIdentity& session) {
  auto& orders = get_firm(session.firm).session_orders.at(session.number);
  while (!orders.empty()) {
    cancel_shares(orders.front(), orders.front().open_shares, CancelReason::kSystem);
  }
}

Order* Exchange::find_match(const OrderState& incoming) {
  const auto book = books_.find(get_book_key(incoming));
  return book == books_.end() ? nullptr : book->second.find_match(incoming);
}

void Exchange::match_order(OrderState& incoming) {
  while (incoming.open_shares > 0) {
    Order* resting = find_match(incoming);
    if (resting == nullptr) return;
    ouch::Executed message{.shares = std::min(incoming.open_shares, resting->open_shares),
                           .price = resting->price,
                           .liquidity = ouch::Liquidity::kAdded,
                           .match_number = ++statistics_.fill_count};
    statistics_.filled_shares += message.shares;
    feed_.execute_shares(*resting, message.shares, message.match_number);
    execute_shares(*resting, message);
    message.liquidity = ouch::Liquidity::kRemoved;
    execute_shares(incoming, message);
    if (resting->open_shares == 0) remove_order(*resting);
  }
}

void Exchange::execute_shares(OrderState& order, ouch::Executed message) {
  order.open_shares -= message.shares;
  order.executed_shares += message.shares;
  message.token = order.token;
  send_message(order, message);
}

void Exchange::cancel_shares(Order& order, std::uint32_t shares, CancelReason reason) {
  send_message(order,
               ouch::Canceled{.token = order.token, .decrement_shares = shares, .reason = reason});
  feed_.cancel_shares(order, shares);
  order.open_shares -= shares;
  if (order.open_shares == 0) remove_order(order);
}

void Exchange::link_order(Order& order) {
  orders_.emplace(make_order_key(order.firm, order.session_number, order.token), &order);
  books_[get_book_key(order)].add_order(order);
  Firm& firm = get_firm(order.firm);
  firm.session_orders.at(order.session_number).push_back(order);
  ++firm.open_order_count;
  if (order.expiry_ms != 0) timers_.add_order(order.expiry_ms, order);
}

void Exchange::remove_order(Order& order) {
  const auto book = books_.find(get_book_key(order));
  book->second.remove_order(order);
  if (book->second.is_empty()) books_.erase(book);
  --firms_[order.firm].open_order_count;
  order.session_hook.unlink();
  if (order.expiry_ms != 0) timers_.remove_order(order.expiry_ms, order);
  orders_.erase(make_order_key(order.firm, order.session_number, order.token));
  pool_.destroy_order(order);
}

Exchange::Firm& Exchange::get_firm(std::uint32_t firm) {
  if (firm >= firms_.size()) firms_.resize(firm + 1);
  return firms_[firm];
}

}  // namespace exchange
