#include "simulation/model/simulated_checkpoints.h"

#include "simulation/model/violation.h"

namespace slotlog::simulation {

using namespace protocol;

namespace {

SessionTable decode_stored_table(ByteSpan bytes, std::uint32_t firm_count) {
  auto table = SessionTable::decode_table(bytes, firm_count);
  if (!table) throw Violation("store: a session table is malformed");
  return std::move(*table);
}

}  // namespace

SessionTable load_newest_table(const Disk& disk, std::uint32_t firm_count) {
  return disk.tables.empty() ? SessionTable(firm_count)
                             : decode_stored_table(disk.tables.rbegin()->second.bytes, firm_count);
}

fetch::ReadResult SimulatedTables::read_object(const fetch::ObjectName& name, std::uint64_t offset,
                                               MutableByteSpan output) {
  if (const auto stored = disk_->tables.find(name.last); stored != disk_->tables.end()) {
    open_tables_.try_emplace(name.last, stored->second.bytes);
  }
  const auto table = open_tables_.find(name.last);
  if (table == open_tables_.end()) return {};
  return fetch::read_from_memory(table->second, offset, output);
}

SimulatedCheckpoints::SimulatedCheckpoints(Disk& disk, const World& world, Observer& observer)
    : disk_(&disk), world_(&world), observer_(&observer) {
  for (const auto& [batch_number, table] : disk.tables) {
    index_.add_table(batch_number, table.last_index);
  }
  for (const CheckpointCertificate& certificate : disk.certificates) {
    index_.add_certificate(certificate);
  }
}

StoredCheckpoints SimulatedCheckpoints::load_checkpoints() const {
  return {load_newest_table(*disk_, world_->parameters.get_firm_count()), disk_->checkpoints,
          disk_->certificates};
}

LogIndex SimulatedCheckpoints::get_last_trimmable_index() const {
  LogIndex last_index = index_.get_last_trimmable_index();
  for (const auto& [batch_number, end_time] : holds_.values) {
    if (world_->scheduler.get_time() < end_time && batch_number > disk_->trimmed_batch_count &&
        batch_number <= disk_->log.size()) {
      const LogIndex held_index = disk_->log[batch_number - 1]->header.first_index;
      last_index = std::min(last_index, LogIndex{get_value(held_index) - 1});
    }
  }
  return last_index;
}

void SimulatedCheckpoints::install_checkpoint(const CertifiedTable& checkpoint) {
  const LogTip tip =
      decode_stored_table(checkpoint.table, world_->parameters.get_firm_count()).get_tip();
  disk_->trimmed_batch_count = tip.position.batch_number;
  disk_->log.assign(disk_->trimmed_batch_count, nullptr);
  disk_->tables = {{tip.position.batch_number, {get_last_index(tip), checkpoint.table}}};
  disk_->certificates.push_back(checkpoint.certificate);
  observer_->observe_checkpoint({tip.position, crypto::compute_digest({checkpoint.table})});
}

void SimulatedCheckpoints::save_checkpoint(const Checkpoint& checkpoint, LogIndex last_index,
                                           ByteVector table) {
  observer_->observe_checkpoint(checkpoint);
  disk_->checkpoints.push_back(checkpoint);
  disk_->tables[checkpoint.position.batch_number] = {last_index, std::move(table)};
  index_.add_table(checkpoint.position.batch_number, last_index);
  remove_obsolete_tables();
}

void SimulatedCheckpoints::save_certificate(const CheckpointCertificate& certificate) {
  observer_->observe_checkpoint(certificate.checkpoint);
  disk_->certificates.push_back(certificate);
  index_.add_certificate(certificate);
  remove_obsolete_tables();
}

void SimulatedCheckpoints::remove_obsolete_tables() {
  for (const std::uint64_t batch_number : index_.take_obsolete_tables()) {
    disk_->tables.erase(batch_number);
  }
}

std::optional<CheckpointCertificate> SimulatedCheckpoints::find_base_certificate() const {
  const auto certificate = index_.find_base_certificate();
  if (!certificate) return std::nullopt;
  const std::uint64_t batch_number = certificate->checkpoint.position.batch_number;
  if (batch_number < disk_->trimmed_batch_count) {
    throw Violation("store: the base at batch {} precedes the log", batch_number);
  }
  return certificate;
}

}  // namespace slotlog::simulation
