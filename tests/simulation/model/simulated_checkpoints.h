#pragma once

#include "fetch/object_store.h"
#include "protocol/checkpoint_store.h"
#include "protocol/transfer_store.h"
#include "simulation/model/machine_image.h"
#include "simulation/model/world.h"
#include "storage/checkpoints/table_index.h"

namespace slotlog::simulation {

// The newest table of `disk`, or that of the empty log.
protocol::SessionTable load_newest_table(const Disk& disk, std::uint32_t firm_count);

// Serves the tables of a Disk to one peer. Like an open file, a table outlives its removal.
class SimulatedTables final : public fetch::ObjectStore {
 public:
  explicit SimulatedTables(const Disk& disk) : disk_(&disk) {}

  fetch::ReadResult read_object(const fetch::ObjectName& name, std::uint64_t offset,
                                MutableByteSpan output) override;

 private:
  const Disk* disk_;
  std::map<std::uint64_t, ByteVector> open_tables_;
};

// One incarnation's view of the checkpoints on a Disk. The real TableIndex chooses which tables
// stay and how far the log may be trimmed.
class SimulatedCheckpoints final : public protocol::CheckpointStore,
                                   public protocol::TransferStore {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;

    virtual void observe_checkpoint(const protocol::Checkpoint& checkpoint) = 0;
    virtual void request_installation(protocol::CertifiedTable checkpoint) = 0;
  };

  // The references must outlive this object.
  SimulatedCheckpoints(Disk& disk, const World& world, Observer& observer);

  [[nodiscard]] protocol::StoredCheckpoints load_checkpoints() const;
  // The last entry that neither the checkpoints nor a peer's hold require.
  [[nodiscard]] protocol::LogIndex get_last_trimmable_index() const;
  // Replaces the log. The process must end next.
  void install_checkpoint(const protocol::CertifiedTable& checkpoint);

  void save_checkpoint(const protocol::Checkpoint& checkpoint, protocol::LogIndex last_index,
                       ByteVector table) override;
  void save_certificate(const protocol::CheckpointCertificate& certificate) override;

  [[nodiscard]] std::uint64_t get_first_batch_number() const override {
    return disk_->trimmed_batch_count + 1;
  }
  [[nodiscard]] std::optional<protocol::CheckpointCertificate> find_newest_certificate()
      const override {
    return index_.find_newest_certificate();
  }
  [[nodiscard]] std::optional<protocol::CheckpointCertificate> find_base_certificate()
      const override;
  void hold_batches(protocol::ReplicaId peer, std::uint64_t batch_number) override {
    holds_[peer] = {batch_number, world_->scheduler.get_time() + world_->parameters.hold_duration};
  }
  void request_installation(protocol::CertifiedTable checkpoint) override {
    observer_->request_installation(std::move(checkpoint));
  }

 private:
  struct Hold {
    std::uint64_t batch_number = 0;
    MonotonicTime end_time;
  };

  void remove_obsolete_tables();

  Disk* disk_;
  const World* world_;
  Observer* observer_;
  protocol::PerReplica<Hold> holds_;
  storage::TableIndex index_;
};

}  // namespace slotlog::simulation
