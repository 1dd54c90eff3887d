#include "engine/served_mark.h"

#include "base/node_file.h"
#include "base/whole_file.h"
#include "config/layout.h"
#include "storage/format/envelope.h"

namespace slotlog::engine {
namespace {

using storage::EnvelopeType;

struct Record {
  std::uint64_t number = 0;
  // 0 if the mark is unknown.
  std::uint64_t cluster_generation = 0;
  protocol::OutputMark mark;
};

constexpr std::size_t kRecordSize = storage::get_envelope_size(Record{});
// Two records are written in turn, so a kill leaves the previous one intact.
constexpr std::size_t kFileSize = 2 * kRecordSize;

// A write-back to a disk could stall the applying thread, or be lost without a reboot.
File open_shared_file(config::ClusterConfig config, protocol::ReplicaId replica) {
  config.settings.durability = config::Durability::kMemory;
  File file(config::get_live_state_path(config, {link::Role::kEngine, get_value(replica)}),
            O_RDWR | O_CREAT | O_NOFOLLOW);
  check_file_owner(file, config::get_engine_directory(config, replica));
  // Unlike a store to the mapping, a write reports a full file system as an error.
  if (file.get_size() < kFileSize) file.write_at(0, ByteVector(kFileSize));
  return file;
}

}  // namespace

ServedMark::ServedMark(const config::ClusterConfig& config, protocol::ReplicaId replica)
    : cluster_generation_(config.generation),
      saved_path_(config::get_engine_directory(config, replica) / "served-mark"),
      file_(open_shared_file(config, replica)),
      mapping_(file_.get_descriptor(), kFileSize) {
  load_records(mapping_.get_bytes());
  if (const std::optional<ByteVector> saved = read_checksummed_file(saved_path_)) {
    load_records(*saved);
    store_mark(mark_);
    remove_file_durably(saved_path_);
  }
}

ServedMark::~ServedMark() {
  try {
    if (mark_) replace_file_durably(saved_path_, mapping_.get_bytes());
    std::filesystem::remove(file_.get_path());
  } catch (const std::system_error&) {
    return;  // The next start finds it in shared memory, as after a kill.
  }
}

// Operator recovery renumbers the log, so a mark of another generation is unknown.
void ServedMark::load_records(ByteSpan bytes) {
  for (; bytes.size() >= kRecordSize; bytes = bytes.subspan(kRecordSize)) {
    const auto record = storage::decode_leading_envelope<Record>(EnvelopeType::kServedMark, bytes);
    if (!record || record->number < record_number_) continue;
    record_number_ = record->number;
    mark_.reset();
    if (record->cluster_generation == cluster_generation_) mark_ = record->mark;
  }
}

void ServedMark::store_mark(const std::optional<protocol::OutputMark>& mark) {
  const Record record{++record_number_, mark ? cluster_generation_ : 0,
                      mark.value_or(protocol::OutputMark{})};
  storage::write_envelope(EnvelopeType::kServedMark, record,
                          mapping_.get_bytes().subspan(record.number % 2 * kRecordSize));
  mark_ = mark;
}

}  // namespace slotlog::engine
