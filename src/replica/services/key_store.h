#pragma once

#include "config/node_keyring.h"
#include "protocol/service_messages.h"
#include "replica/runtime/catch_up_monitor.h"
#include "replica/runtime/shared_registry.h"

namespace slotlog::replica {

// The keys that a replica accepts now. Nodes have those of the current membership. Firms,
// subscribers and operators have those of the log, or else of cluster.toml at the start.
class KeyStore final : public config::NodeKeyring {
 public:
  // The references must outlive this object.
  KeyStore(const crypto::SecretKey& own_key, std::shared_ptr<config::LiveConfig> config,
           const SharedRegistry& shared_registry, const CatchUpMonitor& catch_up);

  [[nodiscard]] bool verify_firm(protocol::FirmId signer, ByteSpan statement,
                                 const crypto::Signature& signature) const override;
  [[nodiscard]] bool verify_operator(std::uint32_t signer, ByteSpan statement,
                                     const crypto::Signature& signature) const override;

  [[nodiscard]] bool is_derived(const AdminCommand& command) const override;
  void set_derived_command(const std::optional<AdminCommand>& command);
  // Returns whether the nodes' keys are those after at least `count` changes of the membership.
  bool load_changes(std::size_t count);

  // The result refers to this object.
  [[nodiscard]] link::Credentials make_credentials(protocol::ReplicaId id) const;
  [[nodiscard]] protocol::RegistryAnswer answer_query(const protocol::RegistryQuery& query) const;
  [[nodiscard]] std::optional<protocol::RegistryAnswer> answer_query(
      const protocol::CommandQuery& query) const;
  [[nodiscard]] protocol::RegistryAnswer answer_query(const protocol::RetiredKeyQuery& query) const;
  [[nodiscard]] protocol::RegistryAnswer answer_query(
      const protocol::GatewayUserQuery& query) const;
  [[nodiscard]] protocol::RegistryAnswer answer_query(
      const protocol::NextGatewayUserQuery& query) const;
  [[nodiscard]] protocol::RegistryAnswer answer_query(const protocol::DayQuery& query) const;

 private:
  [[nodiscard]] protocol::RegistryAnswer make_answer(const protocol::RegistryQuery& query,
                                                     const protocol::Registry& registry) const;
  [[nodiscard]] std::optional<crypto::PublicKey> find_valid_key(
      const link::PeerIdentity& identity) const;
  [[nodiscard]] bool verify_signer(const link::PeerIdentity& signer, ByteSpan statement,
                                   const crypto::Signature& signature) const;

  const SharedRegistry* shared_registry_;
  const CatchUpMonitor* catch_up_;
  mutable std::mutex derived_mutex_;
  std::optional<AdminCommand> derived_command_;
};

}  // namespace slotlog::replica
