#include "protocol/registry.h"

namespace slotlog::protocol {
namespace {

template <class Container>
concept IsMap = requires {
  typename Container::mapped_type;
};

template <IsMap Map>
struct EncodedItem {
  typename Map::key_type key{};
  typename Map::mapped_type value{};
};

struct EncodedRegistry {
  SignedCommand last_command;
  LogIndex last_index{};
  ByteSpan firms;
  ByteSpan keys;
  ByteSpan retired_keys;
};

// Follows EncodedRegistry unless it has the default value and no section follows. Certificates and
// snapshots cover a registry's bytes, so a log without these entries must keep its encoding.
struct EncodedExtension {
  TradingDay day;
  std::uint64_t tick_count = 0;

  bool operator==(const EncodedExtension&) const = default;
};

// One follows EncodedExtension for each section that does not have its default value.
struct EncodedSection {
  std::uint8_t tag = 0;
  ByteSpan bytes;
};

template <class Value>
ByteVector encode_part(const Value& value) {
  ByteVector bytes;
  append_value(bytes, value);
  return bytes;
}

template <IsMap Map>
ByteVector encode_part(const Map& map) {
  ByteVector bytes;
  for (const auto& [key, value] : map) append_value(bytes, EncodedItem<Map>{key, value});
  return bytes;
}

template <class Key>
ByteVector encode_part(const std::set<Key>& set) {
  ByteVector bytes;
  for (const Key& key : set) append_value(bytes, key);
  return bytes;
}

template <class Value>
bool decode_part(ByteSpan bytes, Value& value) {
  return read_value(bytes, value) && bytes.empty();
}

template <IsMap Map>
bool decode_part(ByteSpan bytes, Map& map) {
  return visit_list<EncodedItem<Map>>(bytes,
                                      [&](const auto& item) { map.emplace(item.key, item.value); });
}

template <class Key, class Value>
bool decode_part(ByteSpan bytes, SharedMap<Key, Value>& map) {
  std::map<Key, Value> elements(map.begin(), map.end());
  const bool is_decoded = decode_part(bytes, elements);
  map = SharedMap(elements);
  return is_decoded;
}

template <class Key>
bool decode_part(ByteSpan bytes, std::set<Key>& set) {
  return visit_list<Key>(bytes, [&](const Key& key) { set.insert(key); });
}

void update_firm(FirmRecord& record, const AdminCommand& command, LogIndex index) {
  switch (command.action) {
    case AdminAction::kSetRateLimit:
      record.rate_limit = command.rate_limit;
      return;
    case AdminAction::kResumeFirm:
      record.status = FirmStatus::kActive;
      return;
    case AdminAction::kAddFirm:
      record.rate_limit = command.rate_limit;
      break;
    case AdminAction::kSuspendFirm:
      record.status = FirmStatus::kSuspended;
      break;
    case AdminAction::kRevokeFirm:
      record.status = FirmStatus::kRevoked;
      break;
    default:
      break;
  }
  record.revision = index;
}

void update_day(TradingDay& day, AdminAction action, LogIndex index) {
  TradingState state = day.state;
  if (action == AdminAction::kBeginHalt) state = std::max(state, TradingState::kHalting);
  if (action == AdminAction::kHalt) state = TradingState::kHalted;
  if (action == AdminAction::kResume) state = TradingState::kOpen;
  if (std::exchange(day.state, state) != state) day.state_index = index;
  if (action == AdminAction::kCloseDay) {
    ++day.number;
    day.previous_close_index = index;
  }
}

}  // namespace

std::string_view get_state_name(TradingState state) {
  constexpr std::array<std::string_view, 3> kNames{"open", "halting", "halted"};
  return kNames.at(get_value(state));
}

std::string_view get_status_name(FirmStatus status) {
  constexpr std::array<std::string_view, 3> kNames{"active", "suspended", "revoked"};
  return kNames.at(get_value(status));
}

std::optional<KeyOwner> find_key_owner(const AdminCommand& command) {
  switch (command.action) {
    case AdminAction::kAddFirm:
    case AdminAction::kRotateFirmKey:
      return KeyOwner{KeyRole::kFirm, command.subject};
    case AdminAction::kRotateSubscriberKey:
      return KeyOwner{KeyRole::kSubscriber, command.subject};
    case AdminAction::kRotateOperatorKey:
      return KeyOwner{KeyRole::kOperator, command.subject};
    case AdminAction::kSetGatewayKey:
      return KeyOwner{KeyRole::kGateway, 0};
    case AdminAction::kSetReaderKey:
      return KeyOwner{KeyRole::kReader, command.subject};
    default:
      return std::nullopt;
  }
}

std::string_view find_firm_conflict(const AdminCommand& command, const FirmRecord& record) {
  if (!has_firm_subject(command.action)) return {};
  if (record.status == FirmStatus::kRevoked) return "the firm is revoked, which is permanent";
  if (command.action == AdminAction::kAddFirm && record != FirmRecord{}) return "the firm exists";
  return {};
}

// A section is a fixed-size value, or a map or set of them.
template <class Self, class Visitor>
void Registry::visit_sections(Self& registry, const Visitor& visitor) {
  visitor(1, registry.engine_ledger_);
  visitor(3, registry.history_.closes);
  visitor(4, registry.history_.messages);
  visitor(5, registry.time_correction_);
  visitor(6, registry.gateway_users_.users);
  visitor(7, registry.gateway_users_.sessions);
  visitor(8, registry.void_output_);
  visitor(20, registry.gateway_users_.disconnections);
  visitor(12, registry.changes_);
  visitor(21, registry.routes_.current);
  visitor(22, registry.routes_.pending);
  visitor(30, registry.reader_grants_);
  visitor(23, registry.added_partition_);
  visitor(24, registry.checked_generation_);
}

std::optional<Registry> Registry::decode_registry(ByteSpan bytes) {
  EncodedRegistry encoded;
  EncodedExtension extension;
  if (!read_value(bytes, encoded) || (!bytes.empty() && !read_value(bytes, extension))) return {};
  Registry registry;
  registry.day_ = extension.day;
  registry.tick_count_ = extension.tick_count;
  registry.last_command_ = encoded.last_command;
  registry.last_index_ = encoded.last_index;
  bool is_decoded = decode_part(encoded.firms, registry.firms_) &&
                    decode_part(encoded.keys, registry.keys_) &&
                    decode_part(encoded.retired_keys, registry.retired_keys_);
  for (EncodedSection section; is_decoded && !bytes.empty();) {
    if (!read_value(bytes, section)) return std::nullopt;
    is_decoded = false;
    visit_sections(registry, [&](std::uint8_t tag, auto& value) {
      if (tag == section.tag) is_decoded = decode_part(section.bytes, value);
    });
  }
  return is_decoded ? std::optional(std::move(registry)) : std::nullopt;
}

ByteVector Registry::encode_registry() const {
  ByteVector sections;
  visit_sections(*this, [&]<class Value>(std::uint8_t tag, const Value& value) {
    if (value != Value{}) append_value(sections, EncodedSection{tag, encode_part(value)});
  });
  ByteVector bytes;
  append_value(bytes, EncodedRegistry{last_command_, last_index_, encode_part(firms_),
                                      encode_part(keys_), encode_part(retired_keys_)});
  const EncodedExtension extension{day_, tick_count_};
  if (extension != EncodedExtension{} || !sections.empty()) append_value(bytes, extension);
  bytes.insert(bytes.end(), sections.begin(), sections.end());
  return bytes;
}

void Registry::apply_command(const SignedCommand& signed_command, LogIndex index,
                             ByteSpan message) {
  last_command_ = signed_command;
  last_index_ = index;
  const AdminCommand& command = signed_command.command;
  if (has_firm_subject(command.action)) {
    FirmRecord record = get_firm(FirmId{command.subject});
    update_firm(record, command, index);
    firms_.insert_or_assign(FirmId{command.subject}, record);
  }
  if (const auto owner = find_key_owner(command)) {
    const bool keeps_logged_key =
        owner->role == KeyRole::kGateway && command.subject == kFirstGatewayKey;
    if (!keeps_logged_key || !keys_.contains(*owner)) keys_.insert_or_assign(*owner, command.key);
  }
  if (command.action == AdminAction::kRetireReplicaKey) {
    retired_keys_.insert(command.key);
    engine_ledger_.retire_engine(static_cast<ReplicaId>(command.subject));
  }
  if (command.action == AdminAction::kChangeMembership) {
    if (const auto change = decode_value<MembershipChange>(message))
      apply_change(*change, command.subject == kDiscardsEngineRecords);
  }
  if (changes_gateway_user(command.action)) {
    if (const auto change = decode_value<GatewayUserChange>(message))
      update_reader_grant(command.action, *change);
  }
  if (command.action == AdminAction::kSetRules) engine_ledger_.rules_version = command.subject;
  if (command.action == AdminAction::kAcceptBuild) {
    engine_ledger_.accepted_build_hash = command.key;
    engine_ledger_.acceptance_index = index;
    void_output_[index] = LogIndex{get_value(engine_ledger_.certificates[0].digest.index) + 1};
    if (command.subject == kDiscardsEngineRecords) engine_ledger_.discard_digests();
  }
  if (command.action == AdminAction::kCorrectTime)
    time_correction_ = decode_correction(command, index);
  if (command.action == AdminAction::kMoveKeys) routes_.add_moves(message);
  if (command.action == AdminAction::kCloseDay) routes_.apply_close();
  if (command.action == AdminAction::kResume)
    checked_generation_ = std::max(checked_generation_, get_checked_generation(command));
  if (command.action == AdminAction::kAddPartition && command.subject > added_partition_.number)
    added_partition_ = {command.subject, command.key};
  history_.apply_command(command, index, day_.number);
  update_day(day_, command.action, index);
}

// Of two changes with one number, the second has no effect.
void Registry::apply_change(const MembershipChange& change, bool discards_declaration) {
  const MembershipChange* previous = changes_.empty() ? nullptr : &changes_.back().second;
  if (previous != nullptr && previous->generation < change.generation) previous = nullptr;
  if (!can_follow(change, previous)) return;
  if (previous == nullptr) changes_ = {};
  changes_.insert_or_assign(change.number, change);
  for (const crypto::PublicKey& key : change.retired_keys) {
    if (key != crypto::PublicKey{}) retired_keys_.insert(key);
  }
  if (change.kind == ChangeKind::kBeginReplica || change.kind == ChangeKind::kSetEngineKey) {
    const auto engine = static_cast<ReplicaId>(change.id);
    engine_ledger_.retire_engine(engine);
    if (discards_declaration)
      engine_ledger_.engines[engine].declaration.answers_halted_orders = false;
  }
}

// A change to an account that trades ends the grant even if its session number is taken.
void Registry::update_reader_grant(AdminAction action, const GatewayUserChange& change) {
  const bool sets_user = action == AdminAction::kSetGatewayUser;
  if (change.is_import || (sets_user && !change.sets_account)) return;
  if (const auto reader_id = find_reader_id(change.access); sets_user && reader_id) {
    reader_grants_.insert_or_assign(change.name, {*reader_id, change.firm});
  } else {
    reader_grants_.erase(change.name);
  }
}

ReaderGrants Registry::list_reader_grants() const {
  ReaderGrants grants;
  for (const auto& [name, grant] : reader_grants_) grants.insert(grant);
  return grants;
}

TradingDay Registry::get_effective_day(std::uint64_t halted_generation) const {
  TradingDay day = day_;
  if (awaits_market_check(halted_generation)) day.state = TradingState::kHalted;
  return day;
}

bool Registry::is_day_resumed() const {
  const auto close = history_.closes.find(day_.number - 1);
  return close != history_.closes.end() ? close->second.is_resumed
                                        : day_.state_index > day_.previous_close_index;
}

void Registry::apply_entry(const Order& entry, LogIndex index) {
  if (entry.type == EntryType::kTick) {
    ++tick_count_;
    if (const auto record = decode_record_payload(entry.payload)) {
      engine_ledger_.apply_record(*record, index);
    }
  } else if (const auto request = decode_command_payload(entry.payload)) {
    apply_command(request->signed_command, index, request->message);
    if (const AdminAction action = request->signed_command.command.action;
        changes_gateway_user(action)) {
      gateway_users_.apply_change(action, decode_value<GatewayUserChange>(request->message).value(),
                                  index);
    }
  }
}

FirmRecord Registry::get_firm(FirmId firm) const {
  const auto found = firms_.find(firm);
  return found == firms_.end() ? FirmRecord{} : found->second;
}

const crypto::PublicKey* Registry::find_key(const KeyOwner& owner) const {
  const auto found = keys_.find(owner);
  return found == keys_.end() ? nullptr : &found->second;
}

}  // namespace slotlog::protocol
