#pragma once

#include <set>
#include <string_view>
#include <vector>

#include "crypto/signature.h"

// src/migrate cannot rewrite cluster.toml: every client has a copy, which may be read-only. So the
// parser accepts what earlier releases wrote, and the next command that saves the file converts it.
namespace slotlog::config {

// The firms that `text` marks as added by a comment after their key, in place of `added_firms`.
std::set<std::uint32_t> find_commented_firms(std::string_view text,
                                             const std::vector<crypto::PublicKey>& firm_keys);

}  // namespace slotlog::config
