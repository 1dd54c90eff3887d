#include "engine/declaration.h"

#include <dlfcn.h>
#include <fmt/format.h>
#include <gnu/libc-version.h>
#include <link.h>

#include <algorithm>
#include <set>

#include "base/file_io.h"

namespace slotlog::engine {
namespace {

namespace fs = std::filesystem;

crypto::Digest hash_file(const fs::path& path) {
  const File file(path, O_RDONLY);
  crypto::DigestBuilder builder;
  ByteVector buffer(kMebibyte);
  for (std::uint64_t offset = 0;;) {
    const ByteSpan bytes = file.read_at(offset, buffer);
    if (bytes.empty()) return builder.finish_digest();
    builder.add_bytes(bytes);
    offset += bytes.size();
  }
}

// The object that contains `address`, as the dynamic linker names it.
std::string find_object_name(const void* address) {
  Dl_info info{};
  link_map* object = nullptr;
  const int result = ::dladdr1(address, &info, reinterpret_cast<void**>(&object), RTLD_DL_LINKMAP);
  return result == 0 ? "" : object->l_name;
}

// The executable has an empty name, and the kernel's vDSO one without a directory.
std::set<std::string> list_library_paths(const StateMachine& state_machine) {
  std::set<std::string> paths;
  ::dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t, void* argument) {
        static_cast<std::set<std::string>*>(argument)->insert(object->dlpi_name);
        return 0;
      },
      &paths);
  // A second site may have other patches of the libraries beside libc, and run the same build.
  const auto get_directory = [](const fs::path& path) {
    return fs::weakly_canonical(path).parent_path();
  };
  const fs::path system_directory = get_directory(find_object_name(::gnu_get_libc_version()));
  std::erase_if(paths, [&](const auto& path) { return get_directory(path) == system_directory; });
  paths.erase(find_object_name(reinterpret_cast<const void*>(&hash_file)));
  paths.insert(find_object_name(&typeid(state_machine)));
  std::erase_if(paths, [](const std::string& path) { return path.find('/') == path.npos; });
  return paths;
}

}  // namespace

protocol::EngineDeclaration make_declaration(const EngineOptions& options,
                                             const config::Settings& settings,
                                             const StateMachine& state_machine) {
  const RulesVersions rules = state_machine.get_rules_versions();
  if (rules.lowest > rules.highest) {
    throw InputError(
        fmt::format("get_rules_versions() returned {} to {}, expected a lowest version "
                    "that is at most the highest",
                    rules.lowest, rules.highest));
  }
  protocol::EngineDeclaration declaration{
      .lowest_rules_version = rules.lowest,
      .highest_rules_version = rules.highest,
      .state_version = state_machine.get_state_version(),
      .snapshot_interval = options.snapshot_interval,
      .snapshot_interval_bytes = options.snapshot_interval_bytes != 0
                                     ? options.snapshot_interval_bytes
                                     : settings.get_snapshot_interval_bytes(),
      .answers_halted_orders = state_machine.answers_halted_orders()};

  static const crypto::Digest kExecutableDigest = hash_file("/proc/self/exe");
  // Sorted, so that the libraries' directories do not matter.
  std::set<crypto::Digest> digests{kExecutableDigest};
  for (const std::string& path : list_library_paths(state_machine)) digests.insert(hash_file(path));
  ByteVector bytes;
  protocol::append_value(bytes, std::array{rules.lowest, rules.highest, declaration.state_version});
  protocol::append_value(bytes, ByteSpan(std::as_bytes(std::span(options.rules_configuration))));
  for (const crypto::Digest& digest : digests) protocol::append_value(bytes, digest);
  declaration.build_hash = crypto::compute_digest({bytes});
  return declaration;
}

}  // namespace slotlog::engine
