#pragma once

#include <map>
#include <set>
#include <string_view>

#include "protocol/command.h"
#include "protocol/command_history.h"
#include "protocol/engine_ledger.h"
#include "protocol/gateway_users.h"
#include "protocol/membership.h"
#include "protocol/routes.h"
#include "protocol/time_correction.h"

namespace slotlog::protocol {

enum class FirmStatus : std::uint8_t { kActive, kSuspended, kRevoked };

constexpr bool is_valid(FirmStatus status) { return status <= FirmStatus::kRevoked; }

std::string_view get_status_name(FirmStatus status);

// The default value is that of a firm that no command has named.
struct FirmRecord {
  FirmStatus status = FirmStatus::kActive;
  // Orders per second; 0 for no limit.
  std::uint32_t rate_limit = 0;
  // The index of the firm's latest suspension, revocation or new key. It voids the sessions that
  // were opened, and the signatures that were accepted, before it.
  LogIndex revision{};

  bool operator==(const FirmRecord&) const = default;
};

enum class TradingState : std::uint8_t { kOpen, kHalting, kHalted };

constexpr bool is_valid(TradingState state) { return state <= TradingState::kHalted; }

std::string_view get_state_name(TradingState state);

struct TradingDay {
  // Counts from 1, and rises with each AdminAction::kCloseDay.
  std::uint64_t number = 1;
  // The index of the previous day's last entry; 0 on day 1.
  LogIndex previous_close_index{};
  // A close does not change the state.
  TradingState state = TradingState::kOpen;
  // The index of the command that set `state`; 0 if none has.
  LogIndex state_index{};

  bool operator==(const TradingDay&) const = default;
};

enum class KeyRole : std::uint8_t { kFirm, kSubscriber, kOperator, kGateway, kReader };

constexpr bool is_valid(KeyRole role) { return role <= KeyRole::kReader; }

struct KeyOwner {
  KeyRole role = KeyRole::kFirm;
  std::uint32_t id = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison.
  auto operator<=>(const KeyOwner&) const = default;
};

// Whose key `command` sets, if it sets one.
std::optional<KeyOwner> find_key_owner(const AdminCommand& command);

// Why `command` does not apply to a firm in the state `record`; empty if it does, or names no firm.
std::string_view find_firm_conflict(const AdminCommand& command, const FirmRecord& record);

// Whether only a checked `command` may follow. See make_checked_command() and
// Registry::is_routing_unsettled().
constexpr bool requires_market_check(const AdminCommand& command, TradingState state,
                                     bool is_routing_unsettled) {
  return is_routing_unsettled &&
         (command.action == AdminAction::kCloseDay ||
          (command.action == AdminAction::kResume && state != TradingState::kOpen));
}

// What the commands of a log prefix have changed. It depends on no configuration: an owner without
// a key here has the one in cluster.toml. The ordering thread copies it at each command, so copies
// share the large tables.
class Registry {
 public:
  static std::optional<Registry> decode_registry(ByteSpan bytes);
  [[nodiscard]] ByteVector encode_registry() const;

  // `command` is the committed successor of get_last_command().
  // Without its `message`, a change of the membership or of a reader's grant, or a move of keys,
  // has no effect.
  void apply_command(const SignedCommand& command, LogIndex index, ByteSpan message = {});
  // `entry` is the next committed entry of kCommandSession.
  void apply_entry(const Order& entry, LogIndex index);

  [[nodiscard]] std::uint64_t get_command_count() const { return last_command_.number; }
  // The commands and the ticks.
  [[nodiscard]] std::uint64_t get_entry_count() const { return get_command_count() + tick_count_; }
  [[nodiscard]] const TradingDay& get_day() const { return day_; }
  [[nodiscard]] bool is_halted() const { return day_.state == TradingState::kHalted; }
  // Whether the replicas refuse orders.
  [[nodiscard]] bool refuses_orders() const { return is_halted() && refuses_new_orders(); }
  // Whether clients do, which begins earlier.
  [[nodiscard]] bool refuses_new_orders() const {
    return day_.state != TradingState::kOpen &&
           (!engine_ledger_.answers_halted_orders() ||
            get_successor_generation(last_command_.command) != 0);
  }
  // `halted_generation` is that of cluster.toml. A recovery may have dropped a close at which keys
  // moved, so that generation of a market's partition refuses orders until a checked kResume.
  [[nodiscard]] bool awaits_market_check(std::uint64_t halted_generation) const {
    return halted_generation != 0 && halted_generation != checked_generation_;
  }
  // The day as firms and operators see it.
  [[nodiscard]] TradingDay get_effective_day(std::uint64_t halted_generation) const;
  // Whether another partition may route a key differently, now or after the next close.
  [[nodiscard]] bool is_routing_unsettled(std::uint64_t halted_generation) const {
    return awaits_market_check(halted_generation) || !routes_.pending.empty();
  }
  [[nodiscard]] const EngineLedger& get_engine_ledger() const { return engine_ledger_; }
  // By the index of each AdminAction::kAcceptBuild, the first index whose output it made void.
  [[nodiscard]] const std::map<LogIndex, LogIndex>& get_void_output() const { return void_output_; }
  // Only apply_entry() changes them.
  [[nodiscard]] const GatewayUsers& get_gateway_users() const { return gateway_users_; }
  // Those of the drop-copy users that name a reader.
  [[nodiscard]] ReaderGrants list_reader_grants() const;
  // Of the membership. The log keeps only those of the latest generation that has any.
  [[nodiscard]] std::uint64_t count_changes(std::uint64_t generation) const {
    return !changes_.empty() && changes_.begin()->second.generation == generation ? changes_.size()
                                                                                  : 0;
  }
  // `number` is from 1 to that count.
  [[nodiscard]] const MembershipChange& get_change(std::uint64_t number) const {
    return changes_.at(number);
  }
  [[nodiscard]] const TimeCorrection& get_time_correction() const { return time_correction_; }
  [[nodiscard]] const Routes& get_routes() const { return routes_; }
  [[nodiscard]] const AddedPartition& get_added_partition() const { return added_partition_; }
  // The market has at least this many partitions, and at least those of `init`.
  [[nodiscard]] std::uint32_t count_partitions() const {
    return std::max(added_partition_.number + 1, routes_.count_partitions());
  }
  [[nodiscard]] const CommandHistory& get_history() const { return history_; }
  // Whether an AdminAction::kResume follows the latest close. After a close of an earlier release,
  // any change of the trading state counts instead.
  [[nodiscard]] bool is_day_resumed() const;
  [[nodiscard]] const SignedCommand& get_last_command() const { return last_command_; }
  [[nodiscard]] LogIndex get_last_index() const { return last_index_; }
  [[nodiscard]] FirmRecord get_firm(FirmId firm) const;
  [[nodiscard]] const SharedMap<FirmId, FirmRecord>& get_firms() const { return firms_; }
  [[nodiscard]] const crypto::PublicKey* find_key(const KeyOwner& owner) const;
  [[nodiscard]] bool is_retired(const crypto::PublicKey& node_key) const {
    return retired_keys_.contains(node_key);
  }

  bool operator==(const Registry&) const = default;

 private:
  // Calls `visitor` with the stored tag and the value of each section of `registry`.
  template <class Self, class Visitor>
  static void visit_sections(Self& registry, const Visitor& visitor);

  void apply_change(const MembershipChange& change, bool discards_declaration);
  void update_reader_grant(AdminAction action, const GatewayUserChange& change);

  SignedCommand last_command_;
  LogIndex last_index_{};
  TradingDay day_;
  std::uint64_t tick_count_ = 0;
  SharedMap<FirmId, FirmRecord> firms_;
  SharedMap<KeyOwner, crypto::PublicKey> keys_;
  std::set<crypto::PublicKey> retired_keys_;
  EngineLedger engine_ledger_;
  CommandHistory history_;
  GatewayUsers gateway_users_;
  // Apart from `gateway_users_`, which an engine's registry lacks.
  SharedMap<GatewayUserName, ReaderGrant> reader_grants_;
  TimeCorrection time_correction_;
  Routes routes_;
  AddedPartition added_partition_;
  // Of the latest checked AdminAction::kResume.
  std::uint64_t checked_generation_ = 0;
  std::map<LogIndex, LogIndex> void_output_;
  // Of one generation, by number.
  SharedMap<std::uint64_t, MembershipChange> changes_;
};

}  // namespace slotlog::protocol
