#pragma once

#include <fmt/format.h>

#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "matching_engine/exchange.h"
#include "protocol/command.h"

namespace exchange {

template <class Text>
Text pad_text(std::string_view text) {
  Text padded;
  padded.fill(' ');
  text.copy(padded.data(), padded.size());
  return padded;
}

inline ouch::EnterOrder make_enter(std::string_view token, char side, std::uint32_t shares,
                                   std::uint32_t price,
                                   std::uint32_t time_in_force = ouch::kMarketHours) {
  return {.terms = {pad_text<ouch::Token>(token), side, shares, pad_text<ouch::Stock>("ACME"),
                    price, time_in_force}};
}

inline ouch::CancelOrder make_cancel(std::string_view token, std::uint32_t shares = 0) {
  return {.token = pad_text<ouch::Token>(token), .shares = shares};
}

// Drives an Exchange, and describes each of its messages as "FIRM TYPE TOKEN DETAILS".
class TestExchange final : private slotlog::OutputWriter {
 public:
  using Lines = std::vector<std::string>;

  template <class Message>
  Lines apply_order(slotlog::SessionIdentity session, const Message& message) {
    return apply_entry({.session = session, .payload = ouch::get_bytes(message)});
  }

  Lines apply_entry(slotlog::Entry entry) {
    entry.index = ++index;
    entry.timestamp_ns = timestamp_ns;
    entry.is_before_0_4 = !is_upgraded_;
    messages.clear();
    exchange.apply_entry(entry, *this);
    return std::exchange(lines_, {});
  }

  Lines apply_command(slotlog::AdminAction action, std::string_view text = {}) {
    const slotlog::ByteSpan message = std::as_bytes(std::span(text));
    const slotlog::ByteVector payload = slotlog::protocol::encode_command_payload(
        {{.number = 1,
          .command = {.action = action, .key = slotlog::crypto::compute_digest({message})}},
         message});
    return apply_entry({.kind = slotlog::EntryKind::kAdministration, .signed_command = payload});
  }

  // The entries before this call are those of an earlier release.
  void start_current_rules() {
    is_upgraded_ = true;
    apply_entry({.kind = slotlog::EntryKind::kTick});
  }

  [[nodiscard]] slotlog::ByteVector save_state() const {
    slotlog::ByteVector bytes;
    exchange.save_state(bytes);
    return bytes;
  }

  Exchange exchange;
  std::uint64_t index = 0;
  std::uint64_t timestamp_ns = 0;
  // Of the latest entry.
  std::vector<slotlog::ByteVector> messages;
  // The public stream so far.
  std::vector<std::string> feed;

 private:
  static std::string trim_token(const ouch::Token& token) {
    const std::string text(token.begin(), token.end());
    return text.substr(0, text.find(' '));
  }

  static std::string describe_message(slotlog::ByteSpan payload) {
    if (const auto message = ouch::decode_message<ouch::Accepted>(payload)) {
      return "accepted " + trim_token(message->terms.token);
    }
    if (const auto message = ouch::decode_message<ouch::Executed>(payload)) {
      return fmt::format("executed {} {}@{} {}", trim_token(message->token),
                         message->shares.value(), message->price.value(),
                         static_cast<char>(message->liquidity));
    }
    if (const auto message = ouch::decode_message<ouch::Canceled>(payload)) {
      return fmt::format("canceled {} {} {}", trim_token(message->token),
                         message->decrement_shares.value(), static_cast<char>(message->reason));
    }
    if (const auto message = ouch::decode_message<ouch::Modified>(payload)) {
      return fmt::format("modified {} {} {}", trim_token(message->token), message->side,
                         message->open_shares.value());
    }
    if (const auto message = ouch::decode_message<ouch::Replaced>(payload)) {
      return fmt::format("replaced {} {} {} {}", trim_token(message->previous_token),
                         trim_token(message->terms.token), message->terms.shares.value(),
                         message->order_state);
    }
    const auto message = ouch::decode_message<ouch::Rejected>(payload).value();
    return fmt::format("rejected {} {}", trim_token(message.token),
                       static_cast<char>(message.reason));
  }

  void send_message(std::uint32_t firm, slotlog::ByteSpan payload) override {
    messages.emplace_back(payload.begin(), payload.end());
    lines_.push_back(fmt::format("{} {}", firm, describe_message(payload)));
  }

  void publish_message(std::string_view /*stream*/, slotlog::ByteSpan payload) override {
    feed.emplace_back(reinterpret_cast<const char*>(payload.data()), payload.size());
  }

  Lines lines_;
  bool is_upgraded_ = false;
};

}  // namespace exchange
