#include "slotlog/market_client.h"

#include "c_api/client.h"

struct SlotlogMarketClient {
  slotlog::MarketClient client;
  // Indexed by partition.
  std::vector<SlotlogClient> views;
  // The results that the caller reads through pointers.
  std::vector<SlotlogMarketOutcome> outcomes;
  std::string explanation;
};

using namespace slotlog;
using namespace slotlog::c_api;

namespace {

template <class Handle>
auto& get_client(Handle* handle) {
  return dereference_argument(handle, "client").client;
}

std::string_view convert_key(const void* key, std::size_t key_size) {
  if (key == nullptr && key_size > 0) throw_null_argument("key");
  return {static_cast<const char*>(key), key_size};
}

SlotlogMarketOutcome convert_outcome(const MarketOutcome& outcome) {
  return {.sequence = outcome.sequence,
          .index = outcome.index,
          .user_data = outcome.user_data,
          .session = static_cast<SlotlogSession>(outcome.session),
          .partition = outcome.partition,
          .is_committed = outcome.is_committed};
}

}  // namespace

SlotlogResult slotlog_market_client_create(const char* cluster_directory, uint32_t flags,
                                           SlotlogMarketClient** client) {
  return run_guarded([&] {
    SlotlogMarketClient*& output = dereference_argument(client, "client");
    SlotlogMarketClient market{MarketClient(make_client_options(cluster_directory, flags))};
    for (std::uint32_t partition = 0; partition < market.client.get_partition_count();
         ++partition) {
      market.views.push_back({.client = &market.client.get_client(partition)});
    }
    output = new SlotlogMarketClient(std::move(market));
  });
}

void slotlog_market_client_destroy(SlotlogMarketClient* client) { delete client; }

SlotlogResult slotlog_market_client_open_session(SlotlogMarketClient* client, uint32_t firm,
                                                 uint32_t number, uint32_t flags,
                                                 SlotlogSession* session) {
  return run_guarded([&] {
    SlotlogSession& output = dereference_argument(session, "session");
    output = static_cast<SlotlogSession>(
        get_client(client).open_session(make_session_options(firm, number, flags)));
  });
}

SlotlogResult slotlog_market_client_close_session(SlotlogMarketClient* client,
                                                  SlotlogSession session) {
  return run_guarded([&] { get_client(client).close_session(SessionHandle{session}); });
}

SlotlogResult slotlog_market_client_release_session(SlotlogMarketClient* client,
                                                    SlotlogSession session) {
  return run_guarded([&] { get_client(client).release_session(SessionHandle{session}); });
}

SlotlogResult slotlog_market_client_submit(SlotlogMarketClient* client, SlotlogSession session,
                                           const void* key, size_t key_size, const void* payload,
                                           size_t payload_size, uint64_t user_data) {
  return run_guarded([&] {
    return report_status(
        get_client(client).submit(SessionHandle{session}, convert_key(key, key_size),
                                  convert_payload(payload, payload_size), user_data));
  });
}

SlotlogResult slotlog_market_client_flush(SlotlogMarketClient* client) {
  return run_guarded([&] { get_client(client).flush(); });
}

SlotlogResult slotlog_market_client_wait(SlotlogMarketClient* client, uint64_t timeout_ns,
                                         const SlotlogMarketOutcome** outcomes,
                                         size_t* outcome_count) {
  return run_guarded([&] {
    const ArrayOutput output(outcomes, outcome_count);
    if (timeout_ns == 0) {
      get_client(client).poll();
    } else {
      get_client(client).wait(convert_timeout(timeout_ns));
    }
    output.store_elements(client->client.get_outcomes(), client->outcomes, convert_outcome);
  });
}

SlotlogResult slotlog_market_client_wake(SlotlogMarketClient* client) {
  return run_guarded([&] { get_client(client).wake(); });
}

SlotlogResult slotlog_market_client_watch_descriptor(SlotlogMarketClient* client, int descriptor) {
  return run_guarded([&] { get_client(client).watch_descriptor(descriptor); });
}

SlotlogResult slotlog_market_client_find_partition(const SlotlogMarketClient* client,
                                                   const void* key, size_t key_size,
                                                   uint32_t* partition) {
  return run_guarded([&] {
    dereference_argument(partition, "partition") = get_client(client)
                                                       .find_partition(convert_key(key, key_size))
                                                       .value_or(SLOTLOG_UNKNOWN_PARTITION);
  });
}

SlotlogResult slotlog_market_client_explain_refusal(SlotlogMarketClient* client,
                                                    SlotlogSession session, const void* key,
                                                    size_t key_size, const char** explanation) {
  return run_guarded([&] {
    std::string text =
        get_client(client).explain_refusal(SessionHandle{session}, convert_key(key, key_size));
    client->explanation = std::move(text);
    dereference_argument(explanation, "explanation") = client->explanation.c_str();
  });
}

SlotlogResult slotlog_market_client_get_partition_count(const SlotlogMarketClient* client,
                                                        uint32_t* partition_count) {
  return run_guarded([&] {
    dereference_argument(partition_count, "partition_count") =
        get_client(client).get_partition_count();
  });
}

SlotlogResult slotlog_market_client_get_client(SlotlogMarketClient* client, uint32_t partition,
                                               SlotlogClient** view) {
  return run_guarded([&] {
    // Checks `partition`.
    static_cast<void>(get_client(client).get_client(partition));
    dereference_argument(view, "view") = &client->views[partition];
  });
}
