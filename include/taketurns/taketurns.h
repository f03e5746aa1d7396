// The C interface. It mirrors endpoint.h and group.h, where each call's meaning is set out in full.
//
// Any call may be made from any thread, but nothing may be freed while a call uses it. Each *_free() accepts NULL.
// Times are in seconds, and addresses are "HOST:PORT" or "[IPV6]:PORT".
#ifndef TAKETURNS_TAKETURNS_H
#define TAKETURNS_TAKETURNS_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
// NOLINTBEGIN(modernize-use-using): this is C.

/// The errors are those of ErrorCode in error.h.
typedef enum taketurns_result {
  TAKETURNS_OK = 0,
  TAKETURNS_INVALID_ARGUMENT = 1,
  TAKETURNS_SYSTEM = 2,
  TAKETURNS_DEADLINE = 3,
  TAKETURNS_CANCELLED = 4,
  TAKETURNS_PEER_SILENT = 5,
  TAKETURNS_PEER_RESTARTED = 6,
  TAKETURNS_ABORTED = 7,
  TAKETURNS_FENCED = 8,
  TAKETURNS_HISTORY_LOST = 9,
  TAKETURNS_DIVERGED = 10,
  TAKETURNS_STORAGE = 11,
  TAKETURNS_INCOMPATIBLE = 12,
  TAKETURNS_MESSAGE_TOO_LARGE = 13,
  TAKETURNS_EXCLUDED = 14,
  TAKETURNS_NO_QUORUM = 15,
  /// A seekable stream's receiver is at another position, and the call did nothing. See
  /// taketurns_sender_seek_request().
  TAKETURNS_SEEK_REQUESTED = 256,
  /// A call with `try` in its name could not go through at once, and did nothing.
  TAKETURNS_WOULD_BLOCK = 257
} taketurns_result;

/// The cause of this thread's last result other than TAKETURNS_OK. Valid until its next one.
const char* taketurns_last_error(void);
/// For that result, the ranks of its group that were known to have died, restarted, frozen or been cut off. Writes the
/// first `capacity` of them in order, and returns how many there are.
size_t taketurns_last_failed_ranks(int* ranks, size_t capacity);

// Waiting

/// Once triggered, it ends every call that waits with it, now or later, with TAKETURNS_CANCELLED.
typedef struct taketurns_cancel taketurns_cancel;

taketurns_result taketurns_cancel_new(taketurns_cancel** cancel);
taketurns_result taketurns_cancel_trigger(taketurns_cancel* cancel);
void taketurns_cancel_free(taketurns_cancel* cancel);

/// How long a call may block. It then gives TAKETURNS_DEADLINE, and the stream lives on.
typedef struct taketurns_wait {
  double timeout;                  ///< May be zero, or INFINITY.
  const taketurns_cancel* cancel;  ///< May be NULL.
} taketurns_wait;

// Events: see events.h.

typedef enum taketurns_log_level {
  TAKETURNS_LOG_DEBUG = 1,
  TAKETURNS_LOG_INFO = 2,
  TAKETURNS_LOG_WARNING = 3
} taketurns_log_level;

typedef struct taketurns_event {
  uint64_t number;  ///< An endpoint counts its events from 1.
  double time;      ///< By CLOCK_MONOTONIC.
  taketurns_log_level level;
  const char* kind;  ///< The name of an EventKind, such as "loss".
  const char* peer;  ///< Empty if it is unknown.
  const char* message;
} taketurns_event;

/// The event and its texts are valid only during the call.
typedef void (*taketurns_event_handler)(const taketurns_event* event, void* context);

// Endpoints

typedef struct taketurns_key {
  uint8_t bytes[32];
} taketurns_key;

taketurns_result taketurns_key_generate(taketurns_key* key);
/// These read what `taketurns keygen` prints.
taketurns_result taketurns_key_from_text(const char* text, taketurns_key* key);
taketurns_result taketurns_key_from_file(const char* path, taketurns_key* key);
/// The user's key: from TAKETURNS_KEY_FILE, from TAKETURNS_KEY, or from a private file that is made at first use.
taketurns_result taketurns_key_of_user(taketurns_key* key);
/// The key for one purpose, such as one job. It reveals neither `key` nor that of any other label.
taketurns_result taketurns_key_derive(const taketurns_key* key, const char* label, taketurns_key* derived);

/// Here and in all other options, a field left zero or NULL takes its default. Only the key has none.
typedef struct taketurns_endpoint_options {
  const taketurns_key* key;
  const char* listen;        ///< By default, any free port.
  const char* state_folder;  ///< Needed for durable streams.
  const char* policy;        ///< "taketurns", "fair" or "mltcp".
  double nic_bits_per_second;
  uint32_t mtu;
  double queue_budget;
  int paths;            ///< How many source ports a flow may use. 1 turns multipath off.
  int ack_dscp;         ///< Of replies. -1 leaves them unmarked.
  const char* ports;    ///< "FIRST-LAST": the UDP ports that the endpoint may choose.
  int local_processes;  ///< How many of the job's processes share this machine's cores and that range.
  int no_gso;           ///< Not zero to hand the kernel one datagram at a time.
  int lanes;            ///< How many threads may seal, open and reduce at once.
  int shared_memory;    ///< With other endpoints on this host: 1 for on and -1 for off. By default, on only for groups.
  /// Called for each event, in order, on the endpoint's callback thread. A call that would wait is refused there.
  taketurns_event_handler log;
  void* log_context;
  int64_t log_level;       ///< The least taketurns_log_level that `log` hears of. By default, TAKETURNS_LOG_INFO.
  int dscp;                ///< Of data.
  int own_class;           ///< Not zero to state that the switches give `dscp` a class that only Taketurns uses.
  const char* interfaces;  ///< The NICs to use all at once, such as "eth0,eth1". By default, TAKETURNS_INTERFACE.
  int64_t shards;          ///< For a group's endpoint; see GroupEndpointOptions.
  const char* site;        ///< The same. By default, TAKETURNS_SITE.
} taketurns_endpoint_options;

/// Room for any address and its final zero.
#define TAKETURNS_ADDRESS_SIZE 64

typedef struct taketurns_endpoint taketurns_endpoint;

taketurns_result taketurns_endpoint_open_sized(size_t options_size, const taketurns_endpoint_options* options,
                                               taketurns_endpoint** endpoint);
taketurns_result taketurns_endpoint_address(const taketurns_endpoint* endpoint, char address[TAKETURNS_ADDRESS_SIZE]);
taketurns_result taketurns_endpoint_declare_burst(taketurns_endpoint* endpoint, uint64_t bytes);
/// Say true each time that you hand over data and go on computing, and false when you begin to wait for it.
taketurns_result taketurns_endpoint_set_computing(taketurns_endpoint* endpoint, bool is_computing);
/// Serves the endpoint for one pass on this thread, and never sleeps. The endpoint's own thread pauses until half a
/// millisecond passes without a call. `more`, which may be NULL, says whether more work is ready at once.
taketurns_result taketurns_endpoint_poll(taketurns_endpoint* endpoint, bool* more);
/// For poll() or epoll. It is readable whenever taketurns_endpoint_poll() has work. Do not read or close it.
taketurns_result taketurns_endpoint_descriptor(taketurns_endpoint* endpoint, int* descriptor);
/// Calls `handler`, on this thread and in order, with each event that is still kept and has a number above `after`.
taketurns_result taketurns_endpoint_events(const taketurns_endpoint* endpoint, uint64_t after,
                                           taketurns_event_handler handler, void* context);
/// Closes its streams too. They must still be freed, and calls on them give TAKETURNS_CANCELLED.
void taketurns_endpoint_free(taketurns_endpoint* endpoint);

// Streams

/// A place between two messages. Plain data, for an application to save beside its own state.
typedef struct taketurns_cursor {
  uint64_t messages;
  uint64_t bytes;
  uint64_t digest;
  bool ended;
  uint8_t issuer[7];  ///< Which opening of a receiver issued it. Save it with the rest, but do not compare it.
} taketurns_cursor;

/// A cursor's digest continued over `bytes`. It starts at zero.
taketurns_result taketurns_extend_digest(taketurns_endpoint* endpoint, const void* bytes, size_t size,
                                         uint64_t* digest);

/// See StreamOptions in stream.h.
typedef struct taketurns_stream_options {
  bool durable;
  bool seekable;
  double timeout;  ///< The stream fails once the peer has been silent for this long.
  const taketurns_cursor* resume_from;

  // For senders.
  bool urgent;
  uint64_t queue_limit;

  // For receivers.
  bool posted_only;  ///< A window of zero: the sender waits for buffers, so that nothing is ever copied into them.
  uint64_t window;
  uint64_t max_message;

  bool accepts_new_peer;
  uint64_t uncommitted_limit;  ///< For senders.
  uint32_t attempt;
  uint32_t peer_attempt;
  const char* source_version;  ///< For senders.
  bool checks_source;          ///< For senders.
  bool at_least_once;          ///< For receivers.
  const char* attempts_folder;
  const char* receiver_name;
  bool counts_attempts;  ///< `attempt` and `peer_attempt` are your launcher's, even if they are zero.
  bool no_rivals;
} taketurns_stream_options;

typedef struct taketurns_sender taketurns_sender;

/// `options` may be NULL.
taketurns_result taketurns_sender_open_sized(size_t options_size, taketurns_endpoint* endpoint, const char* peer,
                                             const char* name, const taketurns_stream_options* options,
                                             taketurns_sender** sender);
/// Queues a copy of the message.
taketurns_result taketurns_sender_send(taketurns_sender* sender, const void* bytes, size_t size, taketurns_wait wait);
/// Queues the message with no copy. It must not change until `release(context)`, which is called exactly once,
/// whatever the result, on any thread. A call that would wait is refused there. If `release` is NULL, the message must
/// not change until it is acknowledged, or the stream fails or is freed.
taketurns_result taketurns_sender_lend(taketurns_sender* sender, const void* bytes, size_t size,
                                       void (*release)(void* context), void* context, taketurns_wait wait);
/// Blocks until `place`, a value from taketurns_sender_queued(), is acknowledged.
taketurns_result taketurns_sender_wait_acknowledged(taketurns_sender* sender, taketurns_cursor place,
                                                    taketurns_wait wait);
/// Blocks until all that is queued now is acknowledged.
taketurns_result taketurns_sender_flush(taketurns_sender* sender, taketurns_wait wait);
/// Queues the stream's end, and blocks until it is acknowledged.
taketurns_result taketurns_sender_finish(taketurns_sender* sender, taketurns_wait wait);
/// These three never block, and give TAKETURNS_WOULD_BLOCK instead. After that result `release` is not called.
taketurns_result taketurns_sender_try_send(taketurns_sender* sender, const void* bytes, size_t size);
taketurns_result taketurns_sender_try_lend(taketurns_sender* sender, const void* bytes, size_t size,
                                           void (*release)(void* context), void* context);
taketurns_result taketurns_sender_try_wait_acknowledged(taketurns_sender* sender, taketurns_cursor place);
/// Queues the stream's end without blocking, and gives the place after it.
taketurns_result taketurns_sender_start_finish(taketurns_sender* sender, taketurns_cursor* end);
taketurns_result taketurns_sender_queued(const taketurns_sender* sender, taketurns_cursor* place);
taketurns_result taketurns_sender_acknowledged(const taketurns_sender* sender, taketurns_cursor* place);
/// Gives the receiver's position after TAKETURNS_SEEK_REQUESTED. Answer with the source's own cursor for that position.
taketurns_result taketurns_sender_seek_request(const taketurns_sender* sender, taketurns_cursor* place);
taketurns_result taketurns_sender_seek(taketurns_sender* sender, taketurns_cursor place);
/// A sender that resumes or seeks without a `source_version` must first be shown the earlier part of its source, in
/// order. `digest` starts at zero, and is continued over `bytes`. See SendStream::show_source() in stream.h.
taketurns_result taketurns_sender_show_source(taketurns_sender* sender, const void* bytes, size_t size,
                                              uint64_t* digest);
taketurns_result taketurns_sender_abort(taketurns_sender* sender, const char* reason);
void taketurns_sender_free(taketurns_sender* sender);

typedef struct taketurns_message {
  const void* bytes;
  size_t size;
  taketurns_cursor end;  ///< The place just after it. If `end.ended`, this is the stream's end and holds no bytes.
  void* owner;           ///< For taketurns_message_release().
} taketurns_message;

/// Frees the memory that the library found for a message's bytes, if any. Its `end` stays.
void taketurns_message_release(taketurns_message* message);

typedef struct taketurns_receiver taketurns_receiver;

taketurns_result taketurns_receiver_open_sized(size_t options_size, taketurns_endpoint* endpoint, const char* name,
                                               const taketurns_stream_options* options, taketurns_receiver** receiver);
/// The next message, which must be released. The stream's end comes as a message too, and is committed like any other.
taketurns_result taketurns_receiver_receive(taketurns_receiver* receiver, taketurns_wait wait,
                                            taketurns_message* message);
/// As above, but gives TAKETURNS_WOULD_BLOCK if the next message has not fully arrived.
taketurns_result taketurns_receiver_try_receive(taketurns_receiver* receiver, taketurns_message* message);
/// The next message, in `buffer`. One that does not fit fails the stream.
taketurns_result taketurns_receiver_receive_into(taketurns_receiver* receiver, void* buffer, size_t size,
                                                 taketurns_wait wait, taketurns_message* message);
/// Gives a later message's buffer. It must stay valid until that is received, or the stream fails or is freed.
taketurns_result taketurns_receiver_post(taketurns_receiver* receiver, void* buffer, size_t size);
/// Declares all up to `end` delivered, and blocks until both ends have saved that. A deadline does not undo it.
taketurns_result taketurns_receiver_commit(taketurns_receiver* receiver, taketurns_cursor end, taketurns_wait wait);
/// As above, but does not block.
taketurns_result taketurns_receiver_start_commit(taketurns_receiver* receiver, taketurns_cursor end);
/// The last commit that is safe on this end's disk. On opening, the place where the stream resumes.
taketurns_result taketurns_receiver_committed(const taketurns_receiver* receiver, taketurns_cursor* place);
taketurns_result taketurns_receiver_acknowledged(const taketurns_receiver* receiver, taketurns_cursor* place);
taketurns_result taketurns_receiver_abort(taketurns_receiver* receiver, const char* reason);
void taketurns_receiver_free(taketurns_receiver* receiver);

// Waiting on several streams: see selector.h.

/// A set of watches, on streams of any endpoints. Each stands for one blocking call, and is ready for as long as that
/// call would return at once, with or without an error. It replaces any watch that has the same token.
typedef struct taketurns_selector taketurns_selector;

taketurns_result taketurns_selector_new(taketurns_selector** selector);
taketurns_result taketurns_selector_watch_receive(taketurns_selector* selector, const taketurns_receiver* receiver,
                                                  uint64_t token);
taketurns_result taketurns_selector_watch_send(taketurns_selector* selector, const taketurns_sender* sender,
                                               size_t size, uint64_t token);
taketurns_result taketurns_selector_watch_acknowledged(taketurns_selector* selector, const taketurns_sender* sender,
                                                       taketurns_cursor place, uint64_t token);
taketurns_result taketurns_selector_watch_commit(taketurns_selector* selector, const taketurns_receiver* receiver,
                                                 taketurns_cursor end, uint64_t token);
taketurns_result taketurns_selector_unwatch(taketurns_selector* selector, uint64_t token);
/// Blocks until a watch is ready, and gives up to `capacity` tokens. If the timeout passes first, it succeeds with
/// none.
taketurns_result taketurns_selector_wait(taketurns_selector* selector, uint64_t* tokens, size_t capacity,
                                         taketurns_wait wait, size_t* count);
/// For poll() or epoll. It is readable whenever a watch is ready, and stays so until a wait finds none. Do not read or
/// close it.
taketurns_result taketurns_selector_descriptor(taketurns_selector* selector, int* descriptor);
void taketurns_selector_free(taketurns_selector* selector);

// Statistics: see statistics.h. The commonest have typed fields, and all of them can be had by name.

/// The name is the value's path in Python's statistics, such as "flows[0].paths" or "settings.policy".
typedef struct taketurns_statistic {
  const char* name;
  const char* text;  ///< NULL if the value is a number. Empty if there is no value.
  double number;
} taketurns_statistic;

typedef struct taketurns_flow_statistics {
  const char* peer;
  const char* activity;  ///< "idle", "sending", "yielding", "receiver_limited" or "stalled".
  double bits_per_second;
  double weight;
  double queueing_delay;
  double round_trip;
  uint64_t bytes_sent;
  uint64_t bytes_retransmitted;
} taketurns_flow_statistics;

typedef struct taketurns_stream_status {
  const char* name;
  const char* state;  ///< "opening", "flowing", "stalled", "finished" or "failed".
  const char* peer;   ///< Empty until a receiver has heard from its sender.
  taketurns_result error;
  const char* error_message;  ///< Empty unless it has failed.
} taketurns_stream_status;

typedef struct taketurns_statistics {
  const taketurns_flow_statistics* flows;
  size_t flow_count;
  const taketurns_stream_status* senders;
  size_t sender_count;
  const taketurns_stream_status* receivers;
  size_t receiver_count;
  uint64_t bursts_completed;
  uint64_t expected_burst_bytes;
  double last_burst_time;
  double last_burst_time_lost;
  double total_time_lost;
  double timer_lateness;
  uint64_t packets_rejected;
  const char* const* warnings;
  size_t warning_count;
  const taketurns_statistic* values;  ///< Every statistic, those above included.
  size_t value_count;
} taketurns_statistics;

taketurns_result taketurns_endpoint_statistics(const taketurns_endpoint* endpoint, taketurns_statistics** statistics);
/// The one of `values` that has this name, or NULL if there is none.
const taketurns_statistic* taketurns_statistics_find(const taketurns_statistics* statistics, const char* name);
/// Gives Prometheus's text format, to be freed with free(). `labels` is NULL, or alternating names and values, then
/// NULL.
taketurns_result taketurns_statistics_prometheus(const taketurns_statistics* statistics, const char* const* labels,
                                                 char** text);
void taketurns_statistics_free(taketurns_statistics* statistics);

// Collectives: see group.h.

typedef enum taketurns_data_type {
  TAKETURNS_BOOLEAN = 0,
  TAKETURNS_INT8 = 1,
  TAKETURNS_UINT8 = 2,
  TAKETURNS_INT16 = 3,
  TAKETURNS_UINT16 = 4,
  TAKETURNS_INT32 = 5,
  TAKETURNS_UINT32 = 6,
  TAKETURNS_INT64 = 7,
  TAKETURNS_UINT64 = 8,
  TAKETURNS_FLOAT16 = 9,
  TAKETURNS_BFLOAT16 = 10,
  TAKETURNS_FLOAT32 = 11,
  TAKETURNS_FLOAT64 = 12
} taketurns_data_type;

typedef enum taketurns_reduction {
  TAKETURNS_SUM = 0,
  TAKETURNS_PRODUCT = 1,
  TAKETURNS_MIN = 2,
  TAKETURNS_MAX = 3,
  TAKETURNS_AVERAGE = 4,
  TAKETURNS_BIT_AND = 5,
  TAKETURNS_BIT_OR = 6,
  TAKETURNS_BIT_XOR = 7
} taketurns_reduction;

/// A process's place on the network, which its groups share and keep alive.
typedef struct taketurns_group_endpoint taketurns_group_endpoint;

/// `lanes`, unless it is zero, takes the place of the option of that name.
taketurns_result taketurns_group_endpoint_open_sized(size_t options_size, const taketurns_endpoint_options* options,
                                                     int lanes, taketurns_group_endpoint** endpoint);
taketurns_result taketurns_group_endpoint_address(const taketurns_group_endpoint* endpoint,
                                                  char address[TAKETURNS_ADDRESS_SIZE]);
taketurns_result taketurns_group_endpoint_declare_burst(taketurns_group_endpoint* endpoint, uint64_t bytes);
taketurns_result taketurns_group_endpoint_set_computing(taketurns_group_endpoint* endpoint, bool is_computing);
taketurns_result taketurns_group_endpoint_statistics(const taketurns_group_endpoint* endpoint,
                                                     taketurns_statistics** statistics);
taketurns_result taketurns_group_endpoint_events(const taketurns_group_endpoint* endpoint, uint64_t after,
                                                 taketurns_event_handler handler, void* context);
void taketurns_group_endpoint_free(taketurns_group_endpoint* endpoint);

/// See GroupOptions.
typedef struct taketurns_group_options {
  int rank;
  int size;
  const char* const* members;  ///< Their endpoints' addresses, by rank.
  const char* name;
  double timeout;
  double silence;
  bool all_listening;
  bool ignore_closed_ports;    ///< Turns GroupOptions::trust_closed_ports off.
  const uint64_t* generation;  ///< NULL for none.
  double timeout_after_death;
  const int* anchor;  ///< NULL for none.
} taketurns_group_options;

typedef struct taketurns_group taketurns_group;

taketurns_result taketurns_group_open_sized(size_t options_size, taketurns_group_endpoint* endpoint,
                                            const taketurns_group_options* options, taketurns_group** group);
/// Fails the group on every rank, and so ends all its operations.
taketurns_result taketurns_group_abort(taketurns_group* group, const char* reason);
void taketurns_group_free(taketurns_group* group);

/// These three block, and make the next generation, as Group::shrink(), grow() and join() do. Free the last one too.
taketurns_result taketurns_group_shrink(taketurns_group* group, const int* excluded, size_t count,
                                        taketurns_group** next);
taketurns_result taketurns_group_grow(taketurns_group* group, int newcomers, double patience, taketurns_group** next);
/// The options list any of the group's members, of which one is enough.
taketurns_result taketurns_group_join_sized(size_t options_size, taketurns_group_endpoint* endpoint,
                                            const taketurns_group_options* options, taketurns_group** group);
taketurns_result taketurns_group_newcomers_waiting(const taketurns_group* group, int* count);

#define TAKETURNS_NEWCOMER (-1)

/// The last two are as in GroupChange.
typedef struct taketurns_group_info {
  int rank;
  int size;
  uint64_t generation;
  const int* previous_ranks;  ///< By rank, or NULL for a first generation. It lives as long as the group.
  uint64_t previous_collectives;
} taketurns_group_info;

taketurns_result taketurns_group_describe(const taketurns_group* group, taketurns_group_info* info);

/// An operation under way. Its buffers belong to the group until it is done, even if this handle is freed.
typedef struct taketurns_operation taketurns_operation;

/// Gives the operation's result, or TAKETURNS_DEADLINE if `timeout` passes first. It then lives on.
taketurns_result taketurns_operation_wait(const taketurns_operation* operation, double timeout);
/// Whether it has succeeded or failed. That tells the two meanings of TAKETURNS_DEADLINE apart, since a group's timeout
/// gives it too.
taketurns_result taketurns_operation_done(const taketurns_operation* operation, bool* done);
/// The rank whose message a successful receive took.
taketurns_result taketurns_operation_source(const taketurns_operation* operation, int* rank);
/// See Operation::took_effect().
taketurns_result taketurns_operation_took_effect(const taketurns_operation* operation, bool* took_effect);
void taketurns_operation_free(taketurns_operation* operation);

/// A buffer that holds one block for each rank, in order.
typedef struct taketurns_blocks {
  void* bytes;
  size_t size;
  const size_t* block_sizes;  ///< By rank, and adding up to `size`. NULL if the blocks are equal.
} taketurns_blocks;

#define TAKETURNS_ANY_SOURCE (-1)

// Sizes are in bytes. If `operation` is NULL, the call blocks until it is done, within the group's timeout.
taketurns_result taketurns_barrier(taketurns_group* group, taketurns_operation** operation);
taketurns_result taketurns_broadcast(taketurns_group* group, void* data, size_t size, int root,
                                     taketurns_operation** operation);
taketurns_result taketurns_all_reduce(taketurns_group* group, void* data, size_t size, taketurns_data_type type,
                                      taketurns_reduction reduction, taketurns_operation** operation);
taketurns_result taketurns_reduce(taketurns_group* group, void* data, size_t size, taketurns_data_type type,
                                  taketurns_reduction reduction, int root, taketurns_operation** operation);
taketurns_result taketurns_reduce_scatter(taketurns_group* group, taketurns_blocks inputs, void* output, size_t size,
                                          taketurns_data_type type, taketurns_reduction reduction,
                                          taketurns_operation** operation);
taketurns_result taketurns_all_gather(taketurns_group* group, const void* input, size_t size, taketurns_blocks outputs,
                                      taketurns_operation** operation);
taketurns_result taketurns_gather(taketurns_group* group, const void* input, size_t size, taketurns_blocks outputs,
                                  int root, taketurns_operation** operation);
taketurns_result taketurns_scatter(taketurns_group* group, taketurns_blocks inputs, void* output, size_t size, int root,
                                   taketurns_operation** operation);
taketurns_result taketurns_all_to_all(taketurns_group* group, taketurns_blocks inputs, taketurns_blocks outputs,
                                      taketurns_operation** operation);
taketurns_result taketurns_group_send(taketurns_group* group, const void* data, size_t size, int destination, int tag,
                                      taketurns_operation** operation);
taketurns_result taketurns_group_receive(taketurns_group* group, void* data, size_t size, int source, int tag,
                                         taketurns_operation** operation);

// Options grow from release to release, so the library must know the size of the caller's structure. It takes the
// fields that the caller lacks as zero, and refuses those that it does not know unless they are zero. The macros below
// pass the size. A foreign-function interface calls the functions behind them.
#define taketurns_endpoint_open(...) taketurns_endpoint_open_sized(sizeof(taketurns_endpoint_options), __VA_ARGS__)
#define taketurns_sender_open(...) taketurns_sender_open_sized(sizeof(taketurns_stream_options), __VA_ARGS__)
#define taketurns_receiver_open(...) taketurns_receiver_open_sized(sizeof(taketurns_stream_options), __VA_ARGS__)
#define taketurns_group_endpoint_open(...) \
  taketurns_group_endpoint_open_sized(sizeof(taketurns_endpoint_options), __VA_ARGS__)
#define taketurns_group_join(...) taketurns_group_join_sized(sizeof(taketurns_group_options), __VA_ARGS__)
#define taketurns_group_open(...) taketurns_group_open_sized(sizeof(taketurns_group_options), __VA_ARGS__)

// NOLINTEND(modernize-use-using)
#ifdef __cplusplus
}
#endif

#endif
