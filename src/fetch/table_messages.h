#pragma once

#include <variant>

#include "protocol/certificates.h"

// A subscriber's bulk link to a replica, over which a standby fetches a session table. The standby
// sends a Fetcher's messages as they are.
namespace slotlog::fetch {

struct TableResponse {
  // Of a Server.
  ByteSpan message;
};

// The replica repeats the certificate of the table that it offers.
using TableLinkMessage = std::variant<protocol::CheckpointCertificate, TableResponse>;

}  // namespace slotlog::fetch
