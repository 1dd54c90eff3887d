#include "storage/format/format_version.h"

#include <fmt/format.h>

#include "base/errors.h"

namespace slotlog::storage {

void check_format_version(std::uint32_t version, std::string_view subject,
                          std::uint32_t oldest_version) {
  if (version >= oldest_version && version <= kFormatVersion) return;
  throw InputError(fmt::format(
      "{} has format version {}, and this program reads versions {} to {}; run the release that "
      "wrote it",
      subject, version, oldest_version, kFormatVersion));
}

}  // namespace slotlog::storage
