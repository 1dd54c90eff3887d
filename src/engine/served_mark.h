#pragma once

#include <optional>

#include "base/file_io.h"
#include "base/mapping.h"
#include "config/cluster_config.h"
#include "protocol/engine_messages.h"

namespace slotlog::engine {

// The checksum of all output that this engine may have served. It is in shared memory, so it
// outlives a killed process but not a power loss, and a clean stop moves it to the disk. The caller
// holds the lock of the engine's directory.
class ServedMark {
 public:
  // Throws std::runtime_error.
  ServedMark(const config::ClusterConfig& config, protocol::ReplicaId replica);
  ServedMark(const ServedMark&) = delete;
  ServedMark& operator=(const ServedMark&) = delete;
  ~ServedMark();

  // Nothing if it is unknown. The checksum may cover only a part of the output of its index.
  [[nodiscard]] const std::optional<protocol::OutputMark>& get_mark() const { return mark_; }
  // Call it before the output is served. It makes no system call.
  void store_mark(const std::optional<protocol::OutputMark>& mark);

 private:
  // Adopts the newest intact record in `bytes`.
  void load_records(ByteSpan bytes);

  std::uint64_t cluster_generation_;
  std::filesystem::path saved_path_;
  File file_;
  Mapping mapping_;
  std::uint64_t record_number_ = 0;
  std::optional<protocol::OutputMark> mark_;
};

}  // namespace slotlog::engine
