#pragma once

#include <functional>

#include "admin/market_client.h"

namespace slotlog::gateway {

// Adds the users of a CSV file with the columns name, firm and optionally session and allow, and
// skips those that the log has with the same values. Throws InputError, before any change, for an
// invalid line, another user of that name, or one on which the partitions disagree. It needs
// partition 0. `report_password(name, password)` precedes each user's entry, so an interruption
// loses no password, and the import can be repeated.
void import_user_table(
    admin::MarketClient& market, const std::filesystem::path& path,
    const std::function<void(const std::string&, const std::string&)>& report_password);

}  // namespace slotlog::gateway
