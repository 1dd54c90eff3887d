#include "protocol/membership.h"

#include "protocol/domain.h"
#include "slotlog/administration.h"

namespace slotlog::protocol {

static_assert(get_encoded_size(MembershipChange{}) <= kMaxOperatorMessageSize);

std::string_view get_kind_name(ChangeKind kind) {
  constexpr std::array<std::string_view, 8> kNames{
      "begin_replica", "finish_replica", "replace_memnode",   "set_engine_key",
      "add_spare",     "remove_spare",   "begin_maintenance", "end_maintenance"};
  return kNames.at(get_value(kind));
}

bool can_follow(const MembershipChange& change, const MembershipChange* previous) {
  const bool is_finish = change.kind == ChangeKind::kFinishReplica;
  if (previous == nullptr) return change.number == 1 && !is_finish;
  return change.generation == previous->generation && change.number == previous->number + 1 &&
         is_finish == (previous->kind == ChangeKind::kBeginReplica) &&
         (!is_finish || change.id == previous->id);
}

ByteVector encode_change(const MembershipChange& change) {
  ByteVector bytes;
  append_value(bytes, change);
  return bytes;
}

ByteVector make_change_statement(const ClusterId& cluster, const MembershipChange& change) {
  ByteVector statement;
  append_value(statement, Domain::kMembershipChange);
  append_value(statement, cluster);
  append_value(statement, change);
  return statement;
}

}  // namespace slotlog::protocol
