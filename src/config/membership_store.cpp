#include "config/membership_store.h"

#include <fmt/format.h>
#include <unistd.h>

#include <map>

#include "base/hex.h"
#include "base/whole_file.h"
#include "config/membership.h"
#include "link/os/background_thread.h"

namespace slotlog::config {
namespace {

namespace fs = std::filesystem;
using protocol::CertifiedChange;

struct UnstoredChanges {
  std::mutex mutex;
  // By the path that is not written, or not yet.
  std::map<fs::path, CertifiedChange> changes;
};

fs::path get_change_path(const fs::path& directory, std::uint64_t generation,
                         std::uint64_t number) {
  return directory / "membership" / fmt::format("{}-{}.change", generation, number);
}

std::optional<CertifiedChange> find_next_change(const ClusterConfig& config,
                                                const fs::path& directory) {
  const fs::path path =
      get_change_path(directory, config.generation, config.membership_changes.size() + 1);
  auto& unstored = link::get_process_service<UnstoredChanges>();
  {
    const std::lock_guard lock(unstored.mutex);
    const auto found = unstored.changes.find(path);
    if (found != unstored.changes.end() && verify_change(config, found->second)) {
      return found->second;
    }
  }
  // A client that may not read the file fetches the change.
  if (::access(path.c_str(), R_OK) != 0) return std::nullopt;
  const auto certified =
      protocol::decode_value<CertifiedChange>(read_checksummed_file(path).value_or(ByteVector{}));
  return certified && verify_change(config, *certified) ? certified : std::nullopt;
}

// Writers share no temporary file and no lock, so a frozen process blocks no other.
void write_change_file(const fs::path& path, const CertifiedChange& certified) {
  std::array<std::byte, 8> nonce{};
  crypto::fill_random(nonce);
  const fs::path temporary_path = fmt::format("{}.{}", path.string(), encode_hex(nonce));
  ByteVector bytes;
  protocol::append_value(bytes, certified);
  create_directories_durably(path.parent_path());
  replace_file_durably(temporary_path, bytes);
  fs::rename(temporary_path, path);
  sync_path(path.parent_path());
}

}  // namespace

bool apply_stored_changes(ClusterConfig& config, const fs::path& directory) {
  const std::size_t previous_count = config.membership_changes.size();
  while (const auto certified = find_next_change(config, directory)) {
    apply_change(config, *certified);
  }
  return config.membership_changes.size() != previous_count;
}

void hold_change(const ClusterConfig& config, const CertifiedChange& certified) {
  auto& unstored = link::get_process_service<UnstoredChanges>();
  const std::lock_guard lock(unstored.mutex);
  unstored.changes[get_change_path(config.directory, config.generation, certified.change.number)] =
      certified;
}

bool store_change(const ClusterConfig& config, const CertifiedChange& certified) {
  try {
    write_change_file(get_change_path(config.directory, config.generation, certified.change.number),
                      certified);
    return true;
  } catch (const std::system_error&) {
    hold_change(config, certified);
    return false;
  }
}

}  // namespace slotlog::config
