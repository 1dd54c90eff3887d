#pragma once

#include <string>
#include <utility>

#include "base/prefetch.h"
#include "client/client_context.h"
#include "client/session.h"
#include "client/session_number_lock.h"
#include "link/identity.h"

namespace slotlog::client {

class LinkGroup;

// Connects one Session to the links of its group and to the Client's outcome list.
class alignas(64) LinkedSession final : private SessionEnvironment {
 public:
  // `credentials` are those of the session's firm. `context` and `group` must outlive this object.
  LinkedSession(ClientContext& context, LinkGroup& group, SessionHandle handle,
                const link::Credentials& credentials, SessionNumberLock number_lock,
                const SessionOptions& options);
  LinkedSession(const LinkedSession&) = delete;
  LinkedSession& operator=(const LinkedSession&) = delete;

  [[nodiscard]] Session& get_session() { return session_; }
  [[nodiscard]] const Session& get_session() const { return session_; }
  [[nodiscard]] LinkGroup& get_group() const { return *group_; }
  // Among the group's sessions.
  [[nodiscard]] std::size_t get_group_index() const { return group_index_; }
  void set_group_index(std::size_t index) { group_index_ = static_cast<std::uint32_t>(index); }
  [[nodiscard]] protocol::SessionSlot get_slot() const { return slot_; }

  // `other` is a session of the same firm and group. leave_firm() must precede the destruction of
  // a session that others outlive.
  void join_firm(LinkedSession& other) { next_of_firm_ = std::exchange(other.next_of_firm_, this); }
  void leave_firm();
  // This session, and those that it has joined which have outstanding orders.
  [[nodiscard]] std::size_t count_busy_sessions_of_firm() const;

  // Starts loading the members that an order touches.
  void prefetch_members() const {
    for (std::size_t offset = 0; offset < kHotBytes; offset += alignof(LinkedSession)) {
      prefetch_for_write(reinterpret_cast<const std::byte*>(this) + offset);
    }
  }

  // Call after anything that may have changed the session's status or deadline.
  void publish_status();
  // Ends the session as kRejected, unless it has ended.
  void reject_session(const std::string& reason);
  // Why the session was rejected. Empty for an unknown firm or a wrong key.
  [[nodiscard]] std::string describe_rejection() const;
  [[nodiscard]] const link::Credentials& get_credentials() const { return *credentials_; }
  [[nodiscard]] const SessionOptions& get_options() const { return options_; }

 private:
  static constexpr std::size_t kHotBytes = 320;

  void send_request(protocol::ReplicaId replica, ByteSpan request) override;
  void send_order(ReplicaSet recipients, ByteSpan order) override;
  [[nodiscard]] link::SendProgress get_send_progress(protocol::ReplicaId replica) const override;
  void report_commit(MonotonicTime now, MonotonicTime send_time) override;
  void report_resend(MonotonicTime now) override;
  [[nodiscard]] bool is_order_queued(MonotonicTime send_time, MonotonicTime now) const override;
  void send_attach(protocol::ReplicaId replica) override;
  void send_key_proof(protocol::ReplicaId replica) override;
  void report_slot_in_use() override;
  void report_status() override { publish_status(); }
  void report_result(const OrderResult& result) override;
  void count_false_acknowledgment(protocol::ReplicaId replica) override;
  [[nodiscard]] bool needs_key_proof(protocol::ReplicaId replica) const;
  void send_attach_message(protocol::ReplicaId replica, bool is_probe);

  ClientContext* context_;
  LinkGroup* group_;
  SessionHandle handle_;
  protocol::SessionSlot slot_;
  std::uint32_t group_index_ = 0;
  SessionStatus published_status_ = SessionStatus::kOpening;
  std::uint32_t published_notice_count_ = 0;
  SessionNumberLock number_lock_;
  // Allocated separately to keep the rarely used keys out of this object's cache lines.
  std::unique_ptr<const link::Credentials> credentials_;
  std::unique_ptr<protocol::Keyring> keyring_;
  std::unique_ptr<const protocol::Authenticator> authenticator_;
  Session session_;
  std::string rejection_;
  SessionOptions options_;
  // A circular list.
  LinkedSession* next_of_firm_ = this;
};

}  // namespace slotlog::client
