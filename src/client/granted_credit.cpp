#include "client/granted_credit.h"

namespace slotlog::client {

void GrantedCredit::record_grant(protocol::ReplicaId replica, std::uint32_t credit) {
  grants_[replica] = std::clamp(credit, 1U, protocol::kMaxCredit);
  credit_ = get_quorum_value(grants_);
}

}  // namespace slotlog::client
