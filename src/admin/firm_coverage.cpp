#include "admin/firm_coverage.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/slot_bitmap.h"

namespace slotlog::admin {
namespace {

using namespace protocol;

constexpr std::size_t kMaxNamedFirms = 10;
constexpr Duration kCapacityTimeout = std::chrono::seconds(2);

SlotBitmap parse_bitmap(const Json& array) {
  SlotBitmap::Texts texts;
  for (std::size_t number = 0; number < std::min(array.size(), texts.size()); ++number) {
    if (array[number].is_string()) texts[number] = array[number].get<std::string>();
  }
  return SlotBitmap(texts);
}

std::vector<std::uint32_t> list_missing_firms(const SlotBitmap& replica,
                                              const SlotBitmap& first_peer,
                                              const SlotBitmap& second_peer) {
  std::vector<std::uint32_t> firms;
  const std::uint32_t firm_limit = first_peer.get_firm_limit();
  for (std::uint32_t firm = 0; firm < firm_limit; ++firm) {
    for (std::uint32_t number = 0; number < kSessionsPerFirm; ++number) {
      const SessionSlot slot = make_session_slot(FirmId{firm}, number);
      if (first_peer.has_slot(slot) && second_peer.has_slot(slot) && !replica.has_slot(slot)) {
        firms.push_back(firm);
        break;
      }
    }
  }
  return firms;
}

Json list_sessions(FirmId firm, std::span<const SlotBitmap> replicas) {
  Json sessions = Json::array();
  for (std::uint32_t number = 0; number < kSessionsPerFirm; ++number) {
    Json ids = Json::array();
    for (std::size_t id = 0; id < replicas.size(); ++id) {
      if (replicas[id].has_slot(make_session_slot(firm, number))) ids.push_back(id);
    }
    if (!ids.empty()) sessions.push_back({{"number", number}, {"replicas", std::move(ids)}});
  }
  return sessions;
}

}  // namespace

Json list_firms(OperatorClient& client) {
  std::vector<SlotBitmap> bitmaps;
  Json unseen_replicas = Json::array();
  for (const Json& replica : client.query_replicas()) {
    const Json texts = get_field(replica, "session_bitmaps");
    if (!texts.is_array()) unseen_replicas.push_back(replica.at("id"));
    bitmaps.push_back(texts.is_array() ? parse_bitmap(texts) : SlotBitmap());
  }
  Json firms = Json::array();
  // The log may have firms that this cluster.toml lacks.
  for (std::uint32_t firm = 0; firm < kMaxFirmCount; ++firm) {
    const RegistryAnswer answer = client.query_registry({KeyRole::kFirm, firm});
    const RegistryState& state = answer.state;
    client.restart_timeout();
    // A void addition leaves an unused id before later firms.
    if (state.key == crypto::PublicKey{}) {
      if (firm >= client.get_config().get_firm_count() &&
          !client.has_room_for_firm(answer, firm, kCapacityTimeout)) {
        break;
      }
      continue;
    }
    firms.push_back({{"id", firm},
                     {"status", get_status_name(state.firm.status)},
                     {"rate_limit", state.firm.rate_limit},
                     {"sessions", list_sessions(FirmId{firm}, bitmaps)}});
  }
  return {{"firms", std::move(firms)}, {"unseen_replicas", std::move(unseen_replicas)}};
}

void check_firm_coverage(const Json& status, std::vector<std::string>& messages) {
  std::vector<SlotBitmap> replicas;
  for (const Json& replica : status.at("replicas")) {
    if (!has_full_status(replica)) return;
    const Json bitmaps = get_field(replica, "session_bitmaps");
    if (!bitmaps.is_array()) {
      messages.push_back(
          fmt::format("replica-{} does not list its sessions", get_number(replica, "id")));
      return;
    }
    replicas.push_back(parse_bitmap(bitmaps));
  }
  for (std::size_t id = 0; id < replicas.size(); ++id) {
    std::vector<std::uint32_t> firms = list_missing_firms(
        replicas[id], replicas[(id + 1) % replicas.size()], replicas[(id + 2) % replicas.size()]);
    if (firms.empty()) continue;
    const std::size_t firm_count = firms.size();
    firms.resize(std::min(firm_count, kMaxNamedFirms));
    messages.push_back(fmt::format(
        "replica-{} lacks a session of firm {}{}", id, fmt::join(firms, ", "),
        firm_count > firms.size() ? fmt::format(" and {} more", firm_count - firms.size()) : ""));
  }
}

}  // namespace slotlog::admin
