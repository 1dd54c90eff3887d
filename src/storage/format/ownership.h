#pragma once

#include <filesystem>
#include <string_view>

#include "storage/format/options.h"

// Keeps a process from using, and so from overwriting, the files of another one. Every check throws
// InputError and changes nothing.
namespace slotlog::storage {

enum class OwnerRole { kReplica, kMemnode, kEngine };

// A directory records it in its manifest.
struct DirectoryOwner {
  protocol::ClusterName cluster{};
  OwnerRole role{};
  std::uint32_t id = 0;
};

DirectoryOwner make_directory_owner(const Owner& owner);

// "replica-0.<cluster id>"
std::string format_directory_owner(const DirectoryOwner& owner);
// Refuses `directory` unless `stored`, a result of format_directory_owner(), names `expected`.
void check_owner_name(const std::filesystem::path& directory, std::string_view stored,
                      const DirectoryOwner& expected);

// Refuses a directory that records another owner, or that holds the files of another role.
void check_directory_owner(const std::filesystem::path& directory, const DirectoryOwner& owner);
// Durable. Call it once the directory's contents have passed their own checks.
void record_directory_owner(const std::filesystem::path& directory, const DirectoryOwner& owner);

// `subject` names the undamaged data that states `stored`. An earlier generation passes.
void check_cluster_name(const protocol::ClusterName& stored, const protocol::ClusterName& expected,
                        std::string_view subject);
void check_cluster(const protocol::ClusterId& stored, const protocol::ClusterId& expected,
                   std::string_view subject);
void check_node_id(OwnerRole role, std::uint32_t stored, std::uint32_t expected,
                   std::string_view subject);
void check_owner(const Owner& stored, const Owner& expected, std::string_view subject);

}  // namespace slotlog::storage
