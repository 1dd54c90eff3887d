#include "storage/format/ownership.h"

#include <fmt/format.h>

#include <array>

#include "base/errors.h"
#include "base/hex.h"
#include "storage/format/manifest.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kRemedy = "no file was changed; check which volume is mounted there";

// They identify a directory that has no manifest yet.
constexpr std::array<std::pair<std::string_view, OwnerRole>, 4> kRoleFiles{
    {{"state", OwnerRole::kReplica},
     {"segments", OwnerRole::kReplica},
     {"shutdown-record", OwnerRole::kMemnode},
     {"snapshots", OwnerRole::kEngine}}};

std::string_view get_role_name(OwnerRole role) {
  constexpr std::array<std::string_view, 3> kNames{"replica", "memnode", "engine"};
  return kNames.at(static_cast<std::size_t>(role));
}

}  // namespace

std::string format_directory_owner(const DirectoryOwner& owner) {
  return fmt::format("{}-{}.{}", get_role_name(owner.role), owner.id, encode_hex(owner.cluster));
}

void check_owner_name(const fs::path& directory, std::string_view stored,
                      const DirectoryOwner& expected) {
  const std::string expected_name = format_directory_owner(expected);
  if (stored == expected_name) return;
  throw InputError(
      fmt::format("{} belongs to {}{}, expected {}; {}", directory.string(),
                  stored.ends_with(encode_hex(expected.cluster)) ? "" : "another cluster: ", stored,
                  expected_name, kRemedy));
}

DirectoryOwner make_directory_owner(const Owner& owner) {
  return {owner.cluster.name, OwnerRole::kReplica, get_value(owner.replica)};
}

void check_directory_owner(const fs::path& directory, const DirectoryOwner& owner) {
  if (const auto name = read_manifest_section(directory, ManifestSection::kOwner)) {
    check_owner_name(directory, {reinterpret_cast<const char*>(name->data()), name->size()}, owner);
  }
  for (const auto& [name, role] : kRoleFiles) {
    if (role == owner.role || !fs::exists(directory / name)) continue;
    throw InputError(fmt::format("{} belongs to the role {}, expected {}; {}",
                                 (directory / name).string(), get_role_name(role),
                                 get_role_name(owner.role), kRemedy));
  }
}

void record_directory_owner(const fs::path& directory, const DirectoryOwner& owner) {
  const std::string name = format_directory_owner(owner);
  write_manifest_section(directory, ManifestSection::kOwner, std::as_bytes(std::span(name)));
}

void check_cluster_name(const protocol::ClusterName& stored, const protocol::ClusterName& expected,
                        std::string_view subject) {
  if (stored == expected) return;
  throw InputError(fmt::format("{} belongs to another cluster: its cluster_id is {}, expected {}",
                               subject, encode_hex(stored), encode_hex(expected)));
}

void check_cluster(const protocol::ClusterId& stored, const protocol::ClusterId& expected,
                   std::string_view subject) {
  check_cluster_name(stored.name, expected.name, subject);
  if (stored.generation <= expected.generation) return;
  throw InputError(fmt::format(
      "{} is of generation {}, but cluster.toml has generation {}; install the cluster.toml that "
      "`slotlog recover` wrote, or run it again if it was interrupted",
      subject, stored.generation, expected.generation));
}

void check_node_id(OwnerRole role, std::uint32_t stored, std::uint32_t expected,
                   std::string_view subject) {
  if (stored == expected) return;
  throw InputError(fmt::format("{0} belongs to {1}-{2}, expected {1}-{3}; {4}", subject,
                               get_role_name(role), stored, expected, kRemedy));
}

void check_owner(const Owner& stored, const Owner& expected, std::string_view subject) {
  check_cluster(stored.cluster, expected.cluster, subject);
  check_node_id(OwnerRole::kReplica, get_value(stored.replica), get_value(expected.replica),
                subject);
}

}  // namespace slotlog::storage
