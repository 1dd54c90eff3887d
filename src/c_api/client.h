#pragma once

#include <string>

#include "c_api/boundary.h"
#include "slotlog/client.h"

struct SlotlogClient {
  // Null for the view of a SlotlogMarketClient's partition.
  std::unique_ptr<slotlog::Client> owned_client;
  const slotlog::Client* client = owned_client.get();
  // The results that the caller reads through pointers.
  std::vector<SlotlogOutcome> outcomes;
  std::vector<SlotlogCommittedOrder> history;
  std::string explanation;
};

// What SlotlogClient and SlotlogMarketClient share.
namespace slotlog::c_api {

// These throw InputError.
ClientOptions make_client_options(const char* cluster_directory, std::uint32_t flags);
SessionOptions make_session_options(std::uint32_t firm, std::uint32_t number, std::uint32_t flags);

SlotlogResult report_status(SubmitStatus status);

}  // namespace slotlog::c_api
