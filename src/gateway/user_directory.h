#pragma once

#include <mutex>

#include "admin/operator_links.h"
#include "gateway/disconnection.h"
#include "gateway/soupbintcp.h"
#include "slotlog/output_reader.h"

namespace slotlog::gateway {

// The session of the log in which a user's orders commit.
struct SessionSlot {
  std::uint32_t firm = 0;
  std::uint32_t number = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): a false positive of clang-tidy 14.
  auto operator<=>(const SessionSlot&) const = default;
};

// What an authenticated user may do.
struct Account {
  // In upper case.
  std::string username;
  // Nothing for a user that cannot trade.
  std::optional<SessionSlot> slot;
  // The stream that the user reads. Its login sets the sequence and the generations.
  OutputStreamOptions output;
  // The trading day at some time after the login's arrival.
  std::uint32_t day_number = 1;
  // The lookup reflected the commands through this index.
  protocol::LogIndex lookup_index{};
};

struct LoginAttempt {
  LoginRequest request;
  protocol::IpAddress source_address{};
  MonotonicTime arrival_time;
};

// The user's account, or why its login is rejected.
using Authentication = std::variant<Account, Disconnection>;

// Looks up the logged users at two current replicas. It keeps no copy, so a change applies to the
// next login. Thread-safe: lookups take turns on one set of links, and hashing is concurrent.
class UserDirectory {
 public:
  explicit UserDirectory(config::ClusterConfig config);

  // The result reflects every command that had committed at the attempt's arrival. It hashes the
  // password whether or not the user exists. Returns nothing if two replicas have not answered
  // within `timeout`. Throws if the gateway's key is unusable, or the user's file awaits its
  // import.
  [[nodiscard]] std::optional<Authentication> authenticate_user(const LoginAttempt& attempt,
                                                                Duration timeout);
  // The same for the first disconnection after `index`, which may be outdated. Only queries poll
  // the links, so call it regularly.
  [[nodiscard]] std::optional<protocol::GatewayDisconnection> find_disconnection(
      protocol::LogIndex index, Duration timeout);
  // May be lost. The latest report also precedes the queries on each new link, so the replicas that
  // answer for a login know the gateway.
  void send_report(const protocol::GatewayReport& report);

 private:
  std::optional<protocol::RegistryState> run_query(protocol::GatewayUserQuery query,
                                                   MonotonicTime arrival_time, Duration timeout);

  const config::ClusterConfig config_;
  // Those of the directory at the start, and those that find_disconnection() has reported since.
  std::size_t partition_count_;
  std::mutex mutex_;
  crypto::PublicKey link_key_{};
  std::optional<admin::OperatorLinks> links_;
  std::optional<protocol::GatewayReport> report_;
  // See GatewayUserQuery::round. The logins that arrived before it began share a round.
  std::uint64_t round_ = 0;
  MonotonicTime round_time_{};
};

}  // namespace slotlog::gateway
