/* The C ABI of slotlog::Client, MarketClient, Subscriber and OutputReader, in libslotlog_c.so.1.
 * The C++ headers give each operation's full contract.
 *
 * Within one soname, structures keep their layout, functions keep their signatures, and
 * enumerations only gain values. One thread at a time may use an object, except for the wake
 * functions. Unless stated otherwise, a function that fails leaves its output parameters unchanged.
 */
#ifndef SLOTLOG_SLOTLOG_H
#define SLOTLOG_SLOTLOG_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN(modernize-use-using) */

#define SLOTLOG_MAX_ORDER_SIZE 4096

typedef enum SlotlogResult {
  SLOTLOG_OK = 0,

  /* Results of slotlog_client_submit(): the order was not sent and will never commit. */
  SLOTLOG_BACK_PRESSURE = 1, /* Flow control: wait, then submit the order again. */
  SLOTLOG_UNAVAILABLE = 2,
  SLOTLOG_SESSION_ENDED = 3,
  SLOTLOG_EMPTY_ORDER = 4,
  SLOTLOG_OVERSIZED_ORDER = 5,
  SLOTLOG_HALTED = 6,

  /* Errors are negative. */
  SLOTLOG_INPUT_ERROR = -1, /* An invalid argument, cluster.toml or key file. */
  SLOTLOG_NO_FREE_SESSION = -2,
  SLOTLOG_SUBSCRIPTION_ERROR = -3, /* The subscription cannot continue without a gap. */
  SLOTLOG_INDEX_NOT_RETAINED = -4, /* The same, because the log no longer has the next index. */
  SLOTLOG_SYSTEM_ERROR = -5,
  SLOTLOG_RECOVERY_ERROR = -6 /* See slotlog_get_error_recovery(). */
} SlotlogResult;

/* The library's version, such as "0.2.0". */
const char* slotlog_get_version(void);

/* Describes the latest result other than SLOTLOG_OK on the calling thread. Never null. The text is
 * valid until that thread's next call into the library. */
const char* slotlog_get_error_message(void);

/* What `slotlog recover` has done to the log of an earlier cluster generation. */
typedef struct SlotlogRecovery {
  /* The current cluster generation; 0 if cluster.toml does not have it yet. */
  uint64_t cluster_generation;
  /* Every entry below it is unchanged. 0 if there was no recovery. */
  uint64_t first_void_index;
  /* No entry from `first_void_index` on was kept. If false, only the log shows which were. */
  bool is_exact;
} SlotlogRecovery;

/* Describes the latest SLOTLOG_RECOVERY_ERROR on the calling thread. That result means that the
 * caller resumes from state that a recovery has, or may have, made void. */
SlotlogResult slotlog_get_error_recovery(SlotlogRecovery* recovery);

typedef struct SlotlogSessionIdentity {
  uint32_t firm;
  uint32_t number;
  uint64_t generation;
} SlotlogSessionIdentity;

/* ---- Submitting orders ---- */

typedef struct SlotlogClient SlotlogClient;
typedef uint32_t SlotlogSession;

/* A flag of slotlog_client_create(). */
#define SLOTLOG_CONNECTION_PER_SESSION 1U
/* A flag of slotlog_client_open_session(). */
#define SLOTLOG_FETCH_HISTORY 1U
/* Selects the lowest session number that no other client uses. It can rise until the session has
 * opened. */
#define SLOTLOG_ANY_SESSION_NUMBER UINT32_MAX

typedef enum SlotlogSessionStatus {
  SLOTLOG_SESSION_OPENING = 0,
  SLOTLOG_SESSION_OPEN = 1,
  SLOTLOG_SESSION_CLOSING = 2,
  SLOTLOG_SESSION_CLOSED = 3,
  SLOTLOG_SESSION_SUPERSEDED = 4,
  SLOTLOG_SESSION_REJECTED = 5
} SlotlogSessionStatus;

typedef struct SlotlogSessionState {
  SlotlogSessionIdentity identity;
  /* The log index of the session's latest disconnect entry; 0 if it has none. */
  uint64_t disconnect_index;
  uint32_t outstanding_count;
  SlotlogSessionStatus status;
} SlotlogSessionState;

typedef struct SlotlogOutcome {
  uint64_t sequence;
  uint64_t index;
  uint64_t user_data;
  SlotlogSession session;
  /* False means unknown: the session ended before the order was resolved. */
  bool is_committed;
} SlotlogOutcome;

typedef struct SlotlogCommittedOrder {
  uint64_t generation;
  uint64_t sequence;
  uint64_t index;
} SlotlogCommittedOrder;

typedef enum SlotlogOrderState {
  SLOTLOG_ORDER_UNKNOWN = 0, /* The history cannot answer. Only the log can. */
  SLOTLOG_ORDER_COMMITTED = 1,
  SLOTLOG_ORDER_NOT_COMMITTED = 2
} SlotlogOrderState;

typedef struct SlotlogOrderResolution {
  /* The log index, if the order is committed and among the last 256. Otherwise 0. */
  uint64_t index;
  SlotlogOrderState state;
} SlotlogOrderResolution;

SlotlogResult slotlog_client_create(const char* cluster_directory, uint32_t flags,
                                    SlotlogClient** client);
/* Accepts null. Outstanding orders may still commit. */
void slotlog_client_destroy(SlotlogClient* client);

SlotlogResult slotlog_client_open_session(SlotlogClient* client, uint32_t firm, uint32_t number,
                                          uint32_t flags, SlotlogSession* session);
SlotlogResult slotlog_client_close_session(SlotlogClient* client, SlotlogSession session);
SlotlogResult slotlog_client_release_session(SlotlogClient* client, SlotlogSession session);

/* Copies the payload. Never blocks. */
SlotlogResult slotlog_client_submit(SlotlogClient* client, SlotlogSession session,
                                    const void* payload, size_t payload_size, uint64_t user_data);
/* Submits orders until one is not accepted, and returns that order's result. For languages in which
 * a call into C is slow. `payloads` holds the orders back to back. Order N has the user data
 * `first_user_data` + N. Sets `accepted_count` after a refusal too. */
SlotlogResult slotlog_client_submit_batch(SlotlogClient* client, SlotlogSession session,
                                          const void* payloads, const uint32_t* payload_sizes,
                                          size_t order_count, uint64_t first_user_data,
                                          size_t* accepted_count);
SlotlogResult slotlog_client_flush(SlotlogClient* client);

/* Polls until there is an outcome, a status changes or the timeout expires; once if `timeout_ns`
 * is 0, which on a busy link may leave the latest orders for a later wait or flush. The outcomes
 * are valid until the next call of this function. */
SlotlogResult slotlog_client_wait(SlotlogClient* client, uint64_t timeout_ns,
                                  const SlotlogOutcome** outcomes, size_t* outcome_count);
/* Ends the current or next slotlog_client_wait(). Thread-safe. */
SlotlogResult slotlog_client_wake(SlotlogClient* client);
/* From now on, slotlog_client_wait() also ends while `descriptor` is readable. */
SlotlogResult slotlog_client_watch_descriptor(SlotlogClient* client, int descriptor);

SlotlogResult slotlog_client_is_available(const SlotlogClient* client, bool* is_available);
SlotlogResult slotlog_client_get_session_state(const SlotlogClient* client, SlotlogSession session,
                                               SlotlogSessionState* state);
/* Why the session accepts no orders now; empty if it does. The text is valid until the next call of
 * this function. */
SlotlogResult slotlog_client_explain_refusal(SlotlogClient* client, SlotlogSession session,
                                             const char** explanation);
/* Whether an order of an earlier session committed. Requires SLOTLOG_FETCH_HISTORY and an opened
 * session. */
SlotlogResult slotlog_client_resolve_order(const SlotlogClient* client, SlotlogSession session,
                                           uint64_t cluster_generation, uint64_t generation,
                                           uint64_t sequence, SlotlogOrderResolution* resolution);
/* Requires the same. An order that is not listed may have committed. The orders are valid until the
 * next call of either function. `from_generation` is the cluster generation of the caller's stored
 * orders; 0, and the shorter function, select 1. */
SlotlogResult slotlog_client_get_history_from(SlotlogClient* client, SlotlogSession session,
                                              uint64_t from_generation,
                                              const SlotlogCommittedOrder** orders,
                                              size_t* order_count);
SlotlogResult slotlog_client_get_history(SlotlogClient* client, SlotlogSession session,
                                         const SlotlogCommittedOrder** orders, size_t* order_count);

/* The highest index that two replicas last reported on disk. */
SlotlogResult slotlog_client_get_durable_index(const SlotlogClient* client, uint64_t* index);
SlotlogResult slotlog_client_get_cluster_generation(const SlotlogClient* client,
                                                    uint64_t* generation);
/* Reads cluster.toml again. All fields are 0 unless a recovery followed `from_generation`. */
SlotlogResult slotlog_client_find_recovery(const SlotlogClient* client, uint64_t from_generation,
                                           SlotlogRecovery* recovery);

/* ---- Submitting orders to a market ----
 *
 * A function without a comment is that of SlotlogClient, applied to every partition. */

typedef struct SlotlogMarketClient SlotlogMarketClient;

#define SLOTLOG_UNKNOWN_PARTITION UINT32_MAX

/* As SlotlogOutcome. `sequence` and `index` count within `partition`. */
typedef struct SlotlogMarketOutcome {
  uint64_t sequence;
  uint64_t index;
  uint64_t user_data;
  SlotlogSession session;
  uint32_t partition;
  bool is_committed;
} SlotlogMarketOutcome;

SlotlogResult slotlog_market_client_create(const char* cluster_directory, uint32_t flags,
                                           SlotlogMarketClient** client);
void slotlog_market_client_destroy(SlotlogMarketClient* client);

SlotlogResult slotlog_market_client_open_session(SlotlogMarketClient* client, uint32_t firm,
                                                 uint32_t number, uint32_t flags,
                                                 SlotlogSession* session);
SlotlogResult slotlog_market_client_close_session(SlotlogMarketClient* client,
                                                  SlotlogSession session);
SlotlogResult slotlog_market_client_release_session(SlotlogMarketClient* client,
                                                    SlotlogSession session);

/* Submits to the partition of the routing key `key`. A refusal concerns only that partition. */
SlotlogResult slotlog_market_client_submit(SlotlogMarketClient* client, SlotlogSession session,
                                           const void* key, size_t key_size, const void* payload,
                                           size_t payload_size, uint64_t user_data);
SlotlogResult slotlog_market_client_flush(SlotlogMarketClient* client);
SlotlogResult slotlog_market_client_wait(SlotlogMarketClient* client, uint64_t timeout_ns,
                                         const SlotlogMarketOutcome** outcomes,
                                         size_t* outcome_count);
SlotlogResult slotlog_market_client_wake(SlotlogMarketClient* client);
SlotlogResult slotlog_market_client_watch_descriptor(SlotlogMarketClient* client, int descriptor);

/* SLOTLOG_UNKNOWN_PARTITION until the first map has arrived, which needs a session. */
SlotlogResult slotlog_market_client_find_partition(const SlotlogMarketClient* client,
                                                   const void* key, size_t key_size,
                                                   uint32_t* partition);
/* For the partition of `key`. */
SlotlogResult slotlog_market_client_explain_refusal(SlotlogMarketClient* client,
                                                    SlotlogSession session, const void* key,
                                                    size_t key_size, const char** explanation);
SlotlogResult slotlog_market_client_get_partition_count(const SlotlogMarketClient* client,
                                                        uint32_t* partition_count);
/* A view of one partition, which is part of `client`. It answers the queries of SlotlogClient, such
 * as slotlog_client_get_session_state(). Any other function fails with SLOTLOG_INPUT_ERROR. */
SlotlogResult slotlog_market_client_get_client(SlotlogMarketClient* client, uint32_t partition,
                                               SlotlogClient** view);

/* ---- Reading the log ---- */

typedef struct SlotlogSubscriber SlotlogSubscriber;

/* In place of a replica id: reads all three, and delivers only entries that two of them sent. */
#define SLOTLOG_TWO_REPLICAS UINT32_MAX
/* The same, and only once both have the entry on their disks: SubscriberOptions::is_durable. */
#define SLOTLOG_TWO_DISKS (UINT32_MAX - 1)

/* Skip the entries of a kind that you do not know. */
typedef enum SlotlogEntryKind {
  SLOTLOG_ENTRY_ORDER = 0,
  SLOTLOG_ENTRY_SESSION_OPEN = 1,
  SLOTLOG_ENTRY_SESSION_CLOSE = 2,
  SLOTLOG_ENTRY_SESSION_DISCONNECT = 3,
  SLOTLOG_ENTRY_ADMINISTRATION = 4,
  SLOTLOG_ENTRY_TICK = 5,
  SLOTLOG_ENTRY_HALTED_ORDER = 6
} SlotlogEntryKind;

typedef struct SlotlogEntry {
  uint64_t index;
  uint64_t timestamp_ns;
  SlotlogSessionIdentity session;
  uint64_t sequence;
  /* The order, or an administration entry's signed command. */
  const void* payload;
  uint32_t payload_size;
  SlotlogEntryKind kind;
} SlotlogEntry;

/* See slotlog/administration.h. */
typedef struct SlotlogAdminCommand {
  /* Such as "suspend_firm". */
  char action[32];
  uint32_t subject;
  uint32_t rate_limit;
  uint8_t key[32];
} SlotlogAdminCommand;

typedef struct SlotlogSubscriberState {
  uint64_t next_index;
  /* The replica's committed index, if `has_committed_index`. */
  uint64_t committed_index;
  /* After SLOTLOG_INDEX_NOT_RETAINED, the log's first index. Otherwise 0. */
  uint64_t first_retained_index;
  bool has_committed_index;
  bool is_connected;
} SlotlogSubscriberState;

SlotlogResult slotlog_subscriber_create(const char* cluster_directory, uint32_t replica,
                                        uint64_t from_index, uint32_t subscriber_id,
                                        SlotlogSubscriber** subscriber);
/* The same for a caller that read the entries before `from_index` in the cluster generation
 * `from_generation`. 0, and slotlog_subscriber_create(), select 1. */
SlotlogResult slotlog_subscriber_resume(const char* cluster_directory, uint32_t replica,
                                        uint64_t from_index, uint64_t from_generation,
                                        uint32_t subscriber_id, SlotlogSubscriber** subscriber);
/* Accepts null. */
void slotlog_subscriber_destroy(SlotlogSubscriber* subscriber);

/* Polls until there are entries, the committed index changes or the timeout expires; once if
 * `timeout_ns` is 0. The entries and payloads are valid until the next call of this function. */
SlotlogResult slotlog_subscriber_wait(SlotlogSubscriber* subscriber, uint64_t timeout_ns,
                                      const SlotlogEntry** entries, size_t* entry_count);
SlotlogResult slotlog_subscriber_get_state(const SlotlogSubscriber* subscriber,
                                           SlotlogSubscriberState* state);
SlotlogResult slotlog_subscriber_get_cluster_generation(const SlotlogSubscriber* subscriber,
                                                        uint64_t* generation);

/* Decodes the payload of a SLOTLOG_ENTRY_ADMINISTRATION. */
SlotlogResult slotlog_decode_command(const void* payload, size_t payload_size,
                                     SlotlogAdminCommand* command);

/* ---- Reading the engines' output ---- */

typedef struct SlotlogOutputReader SlotlogOutputReader;
typedef uint64_t SlotlogStream;

typedef enum SlotlogStreamStatus {
  SLOTLOG_STREAM_OPENING = 0,
  SLOTLOG_STREAM_OPEN = 1,
  SLOTLOG_STREAM_NOT_RETAINED = 2,
  SLOTLOG_STREAM_REJECTED = 3
} SlotlogStreamStatus;

typedef struct SlotlogStreamState {
  uint64_t next_sequence;
  /* The highest sequence that two engines have produced; 0 while the stream is opening. */
  uint64_t last_sequence;
  SlotlogStreamStatus status;
} SlotlogStreamState;

/* See slotlog/types.h. */
typedef struct SlotlogOutputDay {
  uint64_t first_sequence;
  uint64_t previous_first_sequence;
  uint32_t number;
} SlotlogOutputDay;

/* As slotlog::OutputStreamOptions. Zero or null selects the default of each field. */
typedef struct SlotlogStreamOptions {
  const char* public_stream;
  const char* key_name;
  uint64_t from_sequence;
  uint64_t from_generation;
  uint64_t previous_index;
  uint32_t from_output_generation;
  uint32_t firm;
  uint32_t session_number;
  bool has_session_number;
} SlotlogStreamOptions;

typedef struct SlotlogOutputMessage {
  SlotlogStream stream;
  uint64_t sequence;
  /* The log entry that produced the message. */
  uint64_t index;
  const void* payload;
  uint32_t payload_size;
  uint32_t firm;
} SlotlogOutputMessage;

SlotlogResult slotlog_output_reader_create(const char* cluster_directory,
                                           SlotlogOutputReader** reader);
/* The same with OutputReaderOptions::is_durable: a message waits until two disks have its entry. */
SlotlogResult slotlog_output_reader_create_durable(const char* cluster_directory,
                                                   SlotlogOutputReader** reader);
/* Accepts null. */
void slotlog_output_reader_destroy(SlotlogOutputReader* reader);

SlotlogResult slotlog_output_reader_open_stream(SlotlogOutputReader* reader, uint32_t firm,
                                                uint64_t from_sequence, SlotlogStream* stream);
/* The same, with the cluster generation and the index of the message before `from_sequence`. After
 * a recovery they must prove that it is still valid. 0 stands for a value that is not known. */
SlotlogResult slotlog_output_reader_resume_stream(SlotlogOutputReader* reader, uint32_t firm,
                                                  uint64_t from_sequence, uint64_t from_generation,
                                                  uint64_t previous_index, SlotlogStream* stream);
/* The same, with that message's output generation too. After `slotlog accept-build`,
 * slotlog_output_reader_wait() fails once with SLOTLOG_RECOVERY_ERROR for a stream whose previous
 * message may be void. */
SlotlogResult slotlog_output_reader_continue_stream(
    SlotlogOutputReader* reader, uint32_t firm, uint64_t from_sequence, uint64_t from_generation,
    uint64_t previous_index, uint32_t from_output_generation, SlotlogStream* stream);
/* Opens any stream: a firm's output, that of one of its session numbers, or a public stream. */
SlotlogResult slotlog_output_reader_select_stream(SlotlogOutputReader* reader,
                                                  const SlotlogStreamOptions* options,
                                                  SlotlogStream* stream);
SlotlogResult slotlog_output_reader_close_stream(SlotlogOutputReader* reader, SlotlogStream stream);
SlotlogResult slotlog_output_reader_set_stream_paused(SlotlogOutputReader* reader,
                                                      SlotlogStream stream, bool is_paused);

/* Polls until there are messages, a stream's status changes or the timeout expires; once if
 * `timeout_ns` is 0. The messages and payloads are valid until the next call of this function. */
SlotlogResult slotlog_output_reader_wait(SlotlogOutputReader* reader, uint64_t timeout_ns,
                                         const SlotlogOutputMessage** messages,
                                         size_t* message_count);
/* Ends the current or next slotlog_output_reader_wait(). Thread-safe. */
SlotlogResult slotlog_output_reader_wake(SlotlogOutputReader* reader);

SlotlogResult slotlog_output_reader_get_stream_state(const SlotlogOutputReader* reader,
                                                     SlotlogStream stream,
                                                     SlotlogStreamState* state);
SlotlogResult slotlog_output_reader_get_cluster_generation(const SlotlogOutputReader* reader,
                                                           uint64_t* generation);
/* How often `slotlog accept-build` has made output void, as of the stream's delivered messages. */
SlotlogResult slotlog_output_reader_get_output_generation(const SlotlogOutputReader* reader,
                                                          SlotlogStream stream,
                                                          uint32_t* generation);
/* Why the stream is not open; empty if it is. The text is valid until the next call of this
 * function. */
SlotlogResult slotlog_output_reader_explain_status(SlotlogOutputReader* reader,
                                                   SlotlogStream stream, const char** explanation);
/* Why the output has stalled; empty unless it has. The text is valid until the next call of this
 * function or of slotlog_output_reader_explain_status(). */
SlotlogResult slotlog_output_reader_explain_stall(SlotlogOutputReader* reader,
                                                  const char** explanation);
/* The latest trading day that two engines have reported; all zero before that. */
SlotlogResult slotlog_output_reader_get_day(const SlotlogOutputReader* reader, SlotlogStream stream,
                                            SlotlogOutputDay* day);

/* NOLINTEND(modernize-use-using) */

#ifdef __cplusplus
}
#endif

#endif
