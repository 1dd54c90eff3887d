#include "storage/checkpoints/installation.h"

#include <fmt/format.h>

#include "base/file_io.h"
#include "base/whole_file.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/format/state_files.h"
#include "storage/segments/log_start.h"

namespace slotlog::storage {
namespace {

constexpr const char* kIncomingExtension = ".incoming";

std::filesystem::path get_incoming_path(const std::filesystem::path& data_directory,
                                        const protocol::LogTip& tip) {
  return get_table_path(data_directory, tip.position.batch_number)
      .replace_extension(kIncomingExtension);
}

}  // namespace

void install_checkpoint(const Options& options, const protocol::CertifiedTable& checkpoint) {
  const auto table =
      protocol::SessionTable::decode_trusted_table(checkpoint.table, options.firm_count);
  if (!table) throw std::runtime_error("the certified session table is of a later release");
  const std::filesystem::path& directory = options.data_directory;
  const JournalEntry entry{options.owner.cluster, true, checkpoint.certificate};
  std::optional<std::uint64_t> journal_size;
  append_to_checkpoint_journal(directory, {&entry, 1}, journal_size);
  write_table_file(options, get_incoming_path(directory, table->get_tip()), checkpoint.table);
  clear_original_log(directory);
  // This write decides between the two logs.
  write_log_start(directory, table->get_tip());
  finish_installation(directory);
  options.report_event(fmt::format("installed a peer's checkpoint; the log now starts at index {}",
                                   get_value(table->get_tip().next_index)));
}

void finish_installation(const std::filesystem::path& data_directory) {
  const std::filesystem::path directory = get_checkpoint_directory(data_directory);
  if (!std::filesystem::exists(directory)) return;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory)) {
    if (path.extension() != kIncomingExtension) continue;
    const protocol::LogTip start = read_log_start(data_directory);
    if (path == get_incoming_path(data_directory, start)) {
      std::filesystem::rename(path, get_table_path(data_directory, start.position.batch_number));
      sync_path(directory);
    } else {
      std::filesystem::remove(path);
    }
  }
}

}  // namespace slotlog::storage
