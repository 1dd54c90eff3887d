#include "simulation/model/message_format.h"

#include <fmt/format.h>

#include <boost/core/demangle.hpp>

#include "base/hex.h"
#include "memnode/node_state.h"
#include "protocol/batch_record.h"
#include "protocol/peer_messages.h"
#include "protocol/view.h"

namespace slotlog::simulation {
namespace {

using namespace protocol;

std::string format_prefix(ByteSpan bytes) { return encode_hex(bytes.first(2)); }

// Formats a struct as its fields in declaration order, unless an overload labels them.
struct Formatter {
  template <class Value>
  static std::string format_value(const Value& value) {
    if constexpr (std::is_integral_v<Value>) {
      return fmt::format("{}", value);
    } else if constexpr (std::is_enum_v<Value>) {
      return fmt::format("{}", get_value(value));
    } else {
      std::vector<std::string> fields;
      detail::visit_fields(value,
                           [&](const auto& field) { fields.push_back(format_value(field)); });
      return fmt::format("{{{}}}", fmt::join(fields, " "));
    }
  }

  template <class Id, class Value>
  static std::string format_value(const PerNode<Id, Value>& per_node) {
    return format_value(per_node.values);
  }
  template <std::size_t Size>
  static std::string format_value(const std::array<std::byte, Size>& bytes) {
    return format_prefix(bytes);
  }
  static std::string format_value(ByteSpan bytes) { return fmt::format("{}B", bytes.size()); }
  static std::string format_value(View view) { return format_view(view); }
  static std::string format_value(Epoch epoch) { return fmt::format("e{}", get_value(epoch)); }
  static std::string format_value(SessionId session) { return format_session(session); }
  static std::string format_value(const Position& position) { return format_position(position); }
  static std::string format_value(const RankedPosition& ranked) {
    return format_view(ranked.view) + "@" + format_position(ranked.position);
  }
  static std::string format_value(const RequestId& id) {
    return fmt::format("#{}.{}", format_prefix(id.nonce), id.counter);
  }
  static std::string format_value(const SealCertificate& seal) {
    return "{seal " + format_view(seal.view) + "}";
  }
  static std::string format_value(const PositionCertificate& certificate) {
    return "{certificate " + format_value(certificate.subject) + "}";
  }
  static std::string format_value(const Heartbeat& state) {
    return fmt::format("{} committed={}{}{}{}", format_view(state.view),
                       format_position(state.committed), state.is_working ? " working" : "",
                       state.is_recovering ? " recovering" : "",
                       state.is_keeping_up ? " keeping_up" : "");
  }
  static std::string format_value(const Echo& echo) {
    return fmt::format("{{{}{}{}}}", format_view(echo.view), echo.names_batches ? " batches" : "",
                       format_descriptors(echo.descriptors));
  }
  static std::string format_value(const ProposeBlock& block) {
    std::string slots;
    visit_list<SessionSlot>(block.slots, [&](SessionSlot slot) {
      slots += slot == kDescribedEntry
                   ? " *"
                   : fmt::format(" f{}.{}", get_value(get_firm(slot)), get_session_number(slot));
    });
    return fmt::format("{{{} a{} #{}{}{}{}}}", format_view(block.view), block.attempt, block.number,
                       block.is_direct ? " direct" : "", slots,
                       format_descriptors(block.descriptors));
  }
  static std::string format_value(const Propose& propose) {
    std::string ranges;
    visit_list<BlockRange>(propose.ranges, [&](const BlockRange& range) {
      ranges += fmt::format(" #{}+{}", range.first_number, range.count);
    });
    return fmt::format("{{{} a{} parent={}{}}}", format_view(propose.view), propose.attempt,
                       format_position(propose.parent), ranges);
  }
  static std::string format_value(const ViewState& state) {
    return fmt::format("{{{} {} committed={} prepared={} unread_node={} matched={}}}",
                       format_view(state.view), format_value(state.certificate),
                       format_position(state.committed), format_value(state.prepared),
                       get_value(state.unread_node), format_value(state.matched));
  }
  static std::string format_value(const FetchResponse& response) {
    std::string text = fmt::format("{{{} is_committed={} is_last={}", response.request_id,
                                   response.is_committed, response.is_last);
    ByteSpan records = response.records;
    while (const auto record = read_batch_record(records)) {
      text += " " + format_position(record->header.position);
    }
    return text + "}";
  }

  static std::string format_descriptors(ByteSpan descriptors) {
    std::string text;
    visit_list<OrderDescriptor>(descriptors, [&](const OrderDescriptor& order) {
      text += fmt::format(" {}/{}/{}", format_session(order.session), order.sequence,
                          format_prefix(order.digest));
    });
    return text;
  }
};

template <class Variant>
std::string format_as(ByteSpan message) {
  std::string text;
  const bool is_decoded = dispatch_message<Variant>(message, [&](const auto& decoded) {
    const std::string name = boost::core::demangle(typeid(decoded).name());
    text = name.substr(name.rfind(':') + 1) + Formatter::format_value(decoded);
  });
  return is_decoded ? text : fmt::format("malformed message of {} bytes", message.size());
}

}  // namespace

std::string format_view(View view) {
  const ReplicaId leader = get_leader(view);
  std::string members = std::to_string(get_value(leader));
  for (const ReplicaId replica : kReplicaIds) {
    if (replica != leader && is_member(view, replica)) {
      members += std::to_string(get_value(replica));
    }
  }
  return fmt::format("v{}({})", get_value(view), members);
}

std::string format_position(const Position& position) {
  return fmt::format("{}:{}", position.batch_number, format_prefix(position.digest));
}

std::string format_session(SessionId session) {
  return fmt::format("f{}.{}g{}", get_value(get_firm(session)),
                     get_session_number(get_slot(session)), get_generation(session));
}

std::string format_status(const consensus::Status& status) {
  constexpr std::array kMemberships{"member", "non_member", "recovering"};
  constexpr std::array kPaths{"fast", "fast_pair", "signed", "view_change", "none"};
  return fmt::format("{} {} {} committed={} {}", format_view(status.view),
                     kMemberships.at(get_value(status.membership)),
                     kPaths.at(get_value(status.path)), format_position(status.committed.position),
                     status.is_live ? "live" : status.unavailable_reason);
}

std::string format_message(Address source, Address destination, ByteSpan message) {
  if (source.role == Role::kClient) return format_as<ClientRequest>(message);
  if (destination.role == Role::kClient) return format_as<ClientResponse>(message);
  if (source.is_replica()) {
    return destination.is_replica() ? format_as<PeerMessage>(message)
                                    : format_as<MemnodeRequest>(message);
  }
  return destination.is_replica() ? format_as<MemnodeResponse>(message)
                                  : format_as<memnode::NodeMessage>(message);
}

}  // namespace slotlog::simulation
