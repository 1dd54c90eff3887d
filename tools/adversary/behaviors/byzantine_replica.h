#pragma once

#include <atomic>
#include <mutex>

#include "adversary/behaviors/interceptor.h"
#include "consensus/core.h"
#include "consensus/lane/lane.h"

// An honest core and honest lanes, each behind an Interceptor of its own.
namespace slotlog::adversary {

// What the core and the lanes of one replica share. They may run on different threads.
class Plan {
 public:
  // The replica is correct until `is_triggered` returns true.
  Plan(Options options, std::function<bool()> is_triggered)
      : options_(std::move(options)), is_triggered_(std::move(is_triggered)) {}

  [[nodiscard]] const Options& get_options() const { return options_; }
  [[nodiscard]] bool is_triggered() const { return is_triggered_(); }
  void set_status(const consensus::Status& status) {
    const std::scoped_lock lock(mutex_);
    status_ = status;
    ++status_version_;
  }
  // Lets a lane avoid the mutex, which would slow each pass of each thread.
  [[nodiscard]] std::uint64_t get_status_version() const { return status_version_; }
  [[nodiscard]] consensus::Status get_status() const {
    const std::scoped_lock lock(mutex_);
    return status_;
  }

 private:
  Options options_;
  std::function<bool()> is_triggered_;
  mutable std::mutex mutex_;
  consensus::Status status_;
  std::atomic<std::uint64_t> status_version_ = 0;
};

class InterceptedEnvironment : public consensus::Environment, private Outputs {
 public:
  InterceptedEnvironment(Options options, protocol::ReplicaId id,
                         const protocol::Authenticator& authenticator, Environment& target)
      : target_(target), interceptor_(std::move(options), id, authenticator, *this) {}

  void send_to_replica(protocol::ReplicaId replica, ByteSpan message) override {
    interceptor_.send_to_replica(replica, message);
  }
  [[nodiscard]] bool has_send_backlog(protocol::ReplicaId replica) const override {
    return target_.has_send_backlog(replica);
  }
  void send_to_memnode(protocol::MemnodeId node, ByteSpan message) override {
    interceptor_.send_to_memnode(node, message);
  }
  void flush_messages() override { target_.flush_messages(); }
  void send_to_lane(protocol::LaneId lane, ByteSpan message) override {
    target_.send_to_lane(lane, message);
  }
  [[nodiscard]] bool has_lane_backlog() const override { return target_.has_lane_backlog(); }
  void request_signature_job(const consensus::SignatureJob& job) override {
    target_.request_signature_job(job);
  }
  void forward_to_log_service(protocol::ReplicaId source, ByteSpan message) override {
    target_.forward_to_log_service(source, message);
  }
  void publish_registry(const protocol::Registry& registry) override {
    target_.publish_registry(registry);
  }
  void publish_engine_ledger(const protocol::EngineLedger& ledger) override {
    target_.publish_engine_ledger(ledger);
  }
  void report_event(std::string_view text) override { target_.report_event(text); }

 protected:
  Environment& target_;
  Interceptor interceptor_;

 private:
  [[nodiscard]] bool is_lane() const final { return false; }
  void write_to_replica(protocol::ReplicaId replica, ByteSpan message) override {
    target_.send_to_replica(replica, message);
  }
  void write_to_memnode(protocol::MemnodeId node, ByteSpan message) override {
    target_.send_to_memnode(node, message);
  }
};

class InterceptedLaneEnvironment : public consensus::LaneEnvironment, private Outputs {
 public:
  InterceptedLaneEnvironment(Options options, protocol::ReplicaId id,
                             const protocol::Authenticator& authenticator, LaneEnvironment& target)
      : target_(target), interceptor_(std::move(options), id, authenticator, *this) {}

  void send_to_replica(protocol::ReplicaId replica, ByteSpan message) override {
    interceptor_.send_to_replica(replica, message);
  }
  [[nodiscard]] bool has_send_backlog(protocol::ReplicaId replica) const override {
    return target_.has_send_backlog(replica);
  }
  [[nodiscard]] bool has_peer_link(protocol::ReplicaId replica) const override {
    return target_.has_peer_link(replica);
  }
  void send_to_core(ByteSpan report) override {
    if (interceptor_.filter_lane_report(report)) target_.send_to_core(report);
  }
  [[nodiscard]] bool reserve_core_hashing(std::size_t byte_count) override {
    return target_.reserve_core_hashing(byte_count);
  }
  void send_acknowledgment(const protocol::Acknowledgment& acknowledgment) override {
    interceptor_.send_acknowledgment(acknowledgment);
  }
  bool send_batch_acknowledgment(const consensus::BatchSource& source,
                                 const protocol::BatchAcknowledgment& acknowledgment) override {
    protocol::BatchAcknowledgment result = acknowledgment;
    return !interceptor_.filter_batch_acknowledgment(result) ||
           target_.send_batch_acknowledgment(source, result);
  }
  void send_prepared_acknowledgment(
      const protocol::PreparedAcknowledgment& acknowledgment) override {
    interceptor_.send_prepared_acknowledgment(acknowledgment);
  }
  void send_committed_through(consensus::Recipient recipient,
                              const protocol::CommittedThrough& committed,
                              protocol::LogIndex required_index) override {
    protocol::CommittedThrough result = committed;
    if (interceptor_.filter_committed_through(result)) {
      target_.send_committed_through(recipient, result, required_index);
    }
  }
  void send_session_state(const protocol::SessionState& state) override {
    protocol::SessionState result = state;
    if (interceptor_.filter_session_state(result)) target_.send_session_state(result);
  }
  [[nodiscard]] bool allows_prepared_acknowledgments() const override {
    return target_.allows_prepared_acknowledgments();
  }
  [[nodiscard]] Duration get_confirmation_delay() const override {
    return target_.get_confirmation_delay();
  }
  [[nodiscard]] bool has_link(protocol::SessionSlot slot) const override {
    return target_.has_link(slot);
  }
  [[nodiscard]] Duration get_queue_delay(protocol::SessionSlot slot) const override {
    return target_.get_queue_delay(slot);
  }
  bool request_orders(protocol::SessionSlot slot) override { return target_.request_orders(slot); }
  void request_verification(consensus::VerificationId id,
                            const protocol::SignedOrders& orders) override {
    target_.request_verification(id, orders);
  }

 protected:
  LaneEnvironment& target_;
  Interceptor interceptor_;

 private:
  [[nodiscard]] bool is_lane() const final { return true; }
  void write_to_replica(protocol::ReplicaId replica, ByteSpan message) override {
    target_.send_to_replica(replica, message);
  }
  void write_acknowledgment(const protocol::Acknowledgment& acknowledgment) override {
    target_.send_acknowledgment(acknowledgment);
  }
  void write_prepared_acknowledgment(
      const protocol::PreparedAcknowledgment& acknowledgment) override {
    target_.send_prepared_acknowledgment(acknowledgment);
  }
  void write_batch_acknowledgment(const consensus::BatchSource& source,
                                  const protocol::BatchAcknowledgment& acknowledgment) override {
    static_cast<void>(target_.send_batch_acknowledgment(source, acknowledgment));
  }
};

class ByzantineCore : public InterceptedEnvironment, public consensus::Core {
 public:
  // The references must outlive this object.
  ByzantineCore(Plan& plan, const consensus::Settings& settings,
                const protocol::Authenticator& authenticator, protocol::Store& store,
                const protocol::StoredState& stored_state, Environment& environment);

  void set_time(MonotonicTime now, WallTime wall_time) override;
  void handle_peer_message(protocol::ReplicaId source, ByteSpan message) override;
  void handle_memnode_message(protocol::MemnodeId source, ByteSpan message) override;
  void finish_pass() override;
  [[nodiscard]] MonotonicTime get_next_deadline() const override;
  [[nodiscard]] consensus::Status get_status() const override;

 private:
  Plan& plan_;
  // When the plan last got the status, and its view and path.
  MonotonicTime publish_time_;
  std::pair<protocol::View, consensus::Path> published_state_;
};

class ByzantineLane : public InterceptedLaneEnvironment, public consensus::Lane {
 public:
  // The references must outlive this object.
  ByzantineLane(const Plan& plan, const consensus::Settings& settings, protocol::LaneId id,
                const protocol::Authenticator& authenticator, protocol::BlockStore& store,
                const protocol::SessionTable& table, LaneEnvironment& environment);

  void set_time(MonotonicTime now) override;
  void handle_order(const protocol::Order& order, const protocol::Digest& digest) override;
  void handle_batch(const consensus::ReceivedBatch& batch) override;
  void handle_signed_orders(const protocol::SignedOrders& orders) override;
  void handle_peer_message(protocol::ReplicaId source, ByteSpan message) override;
  void finish_pass() override;
  [[nodiscard]] MonotonicTime get_next_deadline() const override;

 private:
  const Plan& plan_;
  protocol::ReplicaId peer_;
  consensus::Status core_status_;
  std::uint64_t status_version_ = 0;
};

}  // namespace slotlog::adversary
