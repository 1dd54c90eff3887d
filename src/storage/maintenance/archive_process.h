#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>

#include "base/file_io.h"
#include "protocol/ids.h"

namespace slotlog::storage {

// One run of archive_command. The destructor kills its process group if it still runs, and a
// watchdog process in that group does so if the replica dies.
class ArchiveProcess {
 public:
  // Runs `command` in /bin/sh with `segment_path` as $1 and `replica` as $2. The command inherits
  // `lock`, so a process that leaves the group and outlives the replica keeps it locked. Throws
  // std::system_error.
  ArchiveProcess(const std::string& command, const std::filesystem::path& segment_path,
                 protocol::ReplicaId replica, File lock);
  ArchiveProcess(ArchiveProcess&&) = delete;
  ~ArchiveProcess();

  // Nothing while it runs; then, once, its exit status, or 128 plus the signal that ended it.
  std::optional<int> poll_exit_status();

 private:
  void stop_watchdog() const;

  File lock_;
  // The watchdog waits for the end of this pipe.
  FileDescriptor watchdog_pipe_;
  // Also the id of the process group.
  pid_t watchdog_pid_ = 0;
  // 0 once the command has ended.
  pid_t pid_ = 0;
};

}  // namespace slotlog::storage
