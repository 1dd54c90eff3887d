#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "slotlog/errors.h"
#include "slotlog/process_owned.h"
#include "slotlog/types.h"

namespace slotlog {

struct OutputReaderOptions {
  // Holds cluster.toml and the key file of each firm whose output is read.
  std::filesystem::path cluster_directory;
  // Delivers a message, or reports a new day, only once two replicas' disks have its log entry. A
  // power loss on all replicas then makes neither void.
  bool is_durable = false;
};

struct OutputStreamOptions {
  std::uint32_t firm = 0;
  // A firm's messages have sequences 1, 2, 3, ..., over all of its sessions.
  std::uint64_t from_sequence = 1;
  // The get_cluster_generation() under which the caller read the message before `from_sequence`,
  // by default 1, and that message's index. `slotlog recover` renumbers the output, so after it
  // open_stream() throws RecoveryError unless these prove that the message is still valid.
  std::optional<std::uint64_t> from_generation;
  std::optional<std::uint64_t> previous_index;
  // The get_output_generation() that the caller stored with that message. After `slotlog
  // accept-build`, poll() throws RecoveryError unless this and `previous_index` prove it valid.
  std::uint32_t from_output_generation = 0;
  // Selects only what the engine has addressed to this session number of `firm`, with sequences of
  // its own.
  std::optional<std::uint32_t> session_number;
  // Selects the public stream with this name, in place of a firm's output.
  std::string public_stream;
  // The key that opens the stream, such as "reader-1". By default the firm's. For a public stream
  // it is the first reader whose key file the directory has, or else "subscriber-0". A subscriber's
  // key reads all output, and cannot trade. The key of any reader or firm, and "gateway-0", read
  // public streams.
  std::string key_name;
};

// The streams of one OutputReader are numbered from 0 in the order of the open_stream() calls.
enum class OutputStreamHandle : std::uint64_t {};

enum class OutputStreamStatus : std::uint8_t {
  // Fewer than two engines have sent the first message, or shown where the output ends before it.
  kOpening,
  kOpen,
  // Two engines no longer have the next message. The stream never skips one.
  kNotRetained,
  // Two engines rejected the firm, the stream's name, the key or the cluster generation, or the
  // previous message is void.
  kRejected,
};

// A message that two engines sent with the same sequence, index and bytes.
struct OutputMessage {
  OutputStreamHandle stream{};
  std::uint32_t firm = 0;
  std::uint64_t sequence = 0;
  // The log entry whose application produced the message.
  std::uint64_t index = 0;
  std::span<const std::byte> payload;
  // The OutputDay::number of that entry.
  std::uint32_t day = 1;
};

struct EngineStatistics {
  bool is_connected = false;
  // Messages that differed from what the other two engines sent. A copy that is more than 64 KiB
  // behind the reader's delivered messages may not be compared.
  std::uint64_t false_message_count = 0;
  RefusedRecords refused_records;
  // Why the latest attempt to connect failed; empty if it succeeded.
  std::string connect_error;
};

// Reads the engines' output for one or many firms, over one link per engine. Each stream delivers
// its firm's messages once, in sequence. It connects and reconnects inside poll() and wait(). Only
// wake() may be called from a second thread. An unknown or closed handle throws std::out_of_range.
class OutputReader {
 public:
  // Throws InputError for a missing or invalid cluster.toml.
  explicit OutputReader(const OutputReaderOptions& options);
  OutputReader(OutputReader&&) noexcept;
  OutputReader& operator=(OutputReader&&) noexcept;
  ~OutputReader();

  // Returns at once. Throws InputError for an unknown firm, a missing or wrong key, a
  // `from_sequence` of 0, or more than 16,384 open streams. Throws RecoveryError.
  OutputStreamHandle open_stream(const OutputStreamOptions& options);
  void close_stream(OutputStreamHandle stream);
  // Back pressure for one stream: while paused it delivers nothing, and it loses nothing.
  void set_stream_paused(OutputStreamHandle stream, bool is_paused);

  // Returns the next messages of all streams, possibly none, without blocking. They and their
  // payloads are valid until the next poll() or wait(). Both throw RecoveryError once for each
  // stream that `slotlog accept-build` has ended. The other streams continue and lose nothing.
  [[nodiscard]] std::span<const OutputMessage> poll();
  // Polls until there are messages, a stream's status or day or is_stalled() changes, `timeout`
  // expires or wake() is called. Spins or sleeps according to the cluster's idle mode.
  [[nodiscard]] std::span<const OutputMessage> wait(std::chrono::nanoseconds timeout);
  // Ends the current or next wait(). Thread-safe.
  void wake();

  [[nodiscard]] OutputStreamStatus get_status(OutputStreamHandle stream) const;
  // Why the status is not kOpen, as text for a user. Empty if it is.
  [[nodiscard]] std::string explain_status(OutputStreamHandle stream) const;
  // The sequence of the next message that the stream delivers.
  [[nodiscard]] std::uint64_t get_next_sequence(OutputStreamHandle stream) const;
  // The highest sequence that two engines have reported as produced; 0 for a firm without output,
  // and nothing while the stream is opening. It does not wait for `is_durable`. Beside a stale or
  // lying engine it is only a lower bound, unless the stream was opened beyond the end.
  [[nodiscard]] std::optional<std::uint64_t> get_last_sequence(OutputStreamHandle stream) const;
  // The generation in cluster.toml at construction.
  [[nodiscard]] std::uint64_t get_cluster_generation() const;
  // How often `slotlog accept-build` has made output void, as of the stream's delivered messages.
  [[nodiscard]] std::uint32_t get_output_generation(OutputStreamHandle stream) const;
  // The latest trading day that two engines have reported; nothing before that.
  [[nodiscard]] std::optional<OutputDay> get_day(OutputStreamHandle stream) const;
  // True while the reader has streams and, for a second or more, fewer than two engines have been
  // running: the others are down, behind the log, or differ. Orders may commit and get no answer.
  // With `is_durable`, also while a message has waited that long for a disk that makes no progress.
  [[nodiscard]] bool is_stalled() const;
  // Each engine's state, as text for a user. Empty unless is_stalled().
  [[nodiscard]] std::string explain_stall() const;
  // Indexed by replica id.
  [[nodiscard]] std::vector<EngineStatistics> get_statistics() const;

 private:
  class Implementation;
  detail::ProcessOwned<Implementation> implementation_;
};

}  // namespace slotlog
