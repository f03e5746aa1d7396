// Senders and receivers.
#include "base/arguments.h"
#include "c/boundary.h"
#include "stream/stream_options.h"

using namespace taketurns;
using namespace taketurns::capi;

namespace {

using Owner = std::shared_ptr<const void>;

constexpr taketurns_stream_options kDefaultOptions{};

taketurns_cursor to_c(const Cursor& place) { return std::bit_cast<taketurns_cursor>(place); }

template <typename Options>
Options common_options(const char* name, const taketurns_stream_options& given) {
  Options options;
  options.durable = given.durable;
  options.seekable = given.seekable;
  options.accepts_new_peer = given.accepts_new_peer;
  options.no_rivals = given.no_rivals;
  if (given.counts_attempts || given.attempt != 0) options.attempt = given.attempt;
  if (given.counts_attempts || given.peer_attempt != 0) options.peer_attempt = given.peer_attempt;
  if (given.attempts_folder != nullptr) options.attempts_folder = given.attempts_folder;
  if (given.receiver_name != nullptr) options.receiver_name = given.receiver_name;
  if (given.timeout != 0) options.timeout = seconds_argument(given.timeout, "timeout");
  if (given.resume_from) options.resume_from = from_c(*given.resume_from);
  require_statement(required(name, "name"), options, "`attempt` and `peer_attempt`, with `counts_attempts`");
  return options;
}

template <typename Receive>
taketurns_result receive_with(taketurns_message* message, const Receive& receive) {
  return guarded([&] {
    *required(message, "the place for the result") = {};
    // Allocated first, since a message that has been taken cannot be put back.
    auto owner = std::make_unique<Owner>();
    std::optional<Message> received = receive();
    if (!received) return TAKETURNS_WOULD_BLOCK;
    *owner = std::move(received->payload.owner);
    const auto bytes = received->payload.bytes;
    *message = {bytes.data(), bytes.size(), to_c(received->end), *owner ? owner.release() : nullptr};
    return TAKETURNS_OK;
  });
}

taketurns_result to_c(SendResult result) {
  if (result == SendResult::queued) return TAKETURNS_OK;
  return result == SendResult::would_block ? TAKETURNS_WOULD_BLOCK : TAKETURNS_SEEK_REQUESTED;
}

/// Calls the caller's `release` when the last owner lets go. It is also the deleter if making the owner fails.
struct Release {
  void operator()(const void* /*unused*/) const {
    if (function != nullptr) function(context);
  }

  void (*function)(void* context);
  void* context;
};

Payload lent(const void* bytes, size_t size, Release release) {
  Payload payload;
  // The owner must be non-null even if the context is NULL, or the payload would count as having no owner.
  if (release.function != nullptr) payload.owner = Owner(&kDefaultOptions, release);
  payload.bytes = bytes_at(bytes, size);
  return payload;
}

}  // namespace

taketurns_result taketurns_sender_open_sized(size_t options_size, taketurns_endpoint* endpoint, const char* peer,
                                             const char* name, const taketurns_stream_options* options,
                                             taketurns_sender** sender) {
  return create(sender, [&] {
    const auto given = options ? read_options(options, options_size) : kDefaultOptions;
    auto chosen = common_options<SenderOptions>(name, given);
    chosen.urgent = given.urgent;
    chosen.checks_source = given.checks_source;
    if (given.source_version != nullptr) chosen.source_version = given.source_version;
    if (given.uncommitted_limit != 0) chosen.uncommitted_limit = bytes_argument(given.uncommitted_limit);
    const auto limit = given.queue_limit != 0 ? std::optional(bytes_argument(given.queue_limit)) : std::nullopt;
    const Peer address = required(peer, "peer");
    Endpoint& owner = required(endpoint, "endpoint")->endpoint;
    return new taketurns_sender{owner.open_sender(address, required(name, "name"), std::move(chosen), limit)};
  });
}

taketurns_result taketurns_sender_send(taketurns_sender* sender, const void* bytes, size_t size, taketurns_wait wait) {
  return guarded([&] { return stream_of(sender).send(bytes_at(bytes, size), from_c(wait)); });
}

taketurns_result taketurns_sender_lend(taketurns_sender* sender, const void* bytes, size_t size,
                                       void (*release)(void* context), void* context, taketurns_wait wait) {
  return guarded([&] {
    Payload payload = lent(bytes, size, {release, context});
    return stream_of(sender).send(std::move(payload), from_c(wait));
  });
}

taketurns_result taketurns_sender_try_send(taketurns_sender* sender, const void* bytes, size_t size) {
  return guarded([&] { return to_c(stream_of(sender).try_send(bytes_at(bytes, size))); });
}

taketurns_result taketurns_sender_try_lend(taketurns_sender* sender, const void* bytes, size_t size,
                                           void (*release)(void* context), void* context) {
  return guarded([&] {
    const Payload payload = lent(bytes, size, {release, context});
    const SendResult result = stream_of(sender).try_send(payload);
    if (result == SendResult::would_block && payload.owner)
      std::get_deleter<Release>(payload.owner)->function = nullptr;
    return to_c(result);
  });
}

taketurns_result taketurns_sender_try_wait_acknowledged(taketurns_sender* sender, taketurns_cursor place) {
  return guarded([&] {
    if (stream_of(sender).is_acknowledged(from_c(place))) return TAKETURNS_OK;
    return stream_of(sender).seek_request() ? TAKETURNS_SEEK_REQUESTED : TAKETURNS_WOULD_BLOCK;
  });
}

taketurns_result taketurns_sender_start_finish(taketurns_sender* sender, taketurns_cursor* end) {
  return guarded([&] {
    required(end, "the place for the result");
    const std::optional<Cursor> queued = stream_of(sender).start_finish();
    if (queued) *end = to_c(*queued);
    return queued.has_value();
  });
}

taketurns_result taketurns_sender_wait_acknowledged(taketurns_sender* sender, taketurns_cursor place,
                                                    taketurns_wait wait) {
  return guarded([&] { return stream_of(sender).wait_acknowledged(from_c(place), from_c(wait)); });
}

taketurns_result taketurns_sender_flush(taketurns_sender* sender, taketurns_wait wait) {
  return guarded([&] { return stream_of(sender).flush(from_c(wait)); });
}

taketurns_result taketurns_sender_finish(taketurns_sender* sender, taketurns_wait wait) {
  return guarded([&] { return stream_of(sender).finish(from_c(wait)); });
}

taketurns_result taketurns_sender_queued(const taketurns_sender* sender, taketurns_cursor* place) {
  return store(place, [&] { return to_c(stream_of(sender).queued()); });
}

taketurns_result taketurns_sender_acknowledged(const taketurns_sender* sender, taketurns_cursor* place) {
  return store(place, [&] { return to_c(stream_of(sender).acknowledged()); });
}

taketurns_result taketurns_sender_seek_request(const taketurns_sender* sender, taketurns_cursor* place) {
  return store(place, [&] {
    const auto request = stream_of(sender).seek_request();
    if (!request) throw Error(ErrorCode::invalid_argument, "no seek has been requested");
    return to_c(*request);
  });
}

taketurns_result taketurns_sender_seek(taketurns_sender* sender, taketurns_cursor place) {
  return guarded([&] { stream_of(sender).seek(from_c(place)); });
}

taketurns_result taketurns_sender_show_source(taketurns_sender* sender, const void* bytes, size_t size,
                                              uint64_t* digest) {
  return guarded([&] {
    required(digest, "digest");
    *digest = stream_of(sender).show_source(*digest, bytes_at(bytes, size));
  });
}

taketurns_result taketurns_sender_abort(taketurns_sender* sender, const char* reason) {
  return guarded([&] { stream_of(sender).abort(required(reason, "reason")); });
}

void taketurns_sender_free(taketurns_sender* sender) { delete sender; }

void taketurns_message_release(taketurns_message* message) {
  if (message == nullptr) return;
  delete static_cast<Owner*>(message->owner);
  *message = {.end = message->end};
}

taketurns_result taketurns_receiver_open_sized(size_t options_size, taketurns_endpoint* endpoint, const char* name,
                                               const taketurns_stream_options* options, taketurns_receiver** receiver) {
  return create(receiver, [&] {
    const auto given = options ? read_options(options, options_size) : kDefaultOptions;
    auto chosen = common_options<ReceiverOptions>(name, given);
    if (given.window != 0) chosen.window = bytes_argument(given.window);
    chosen.at_least_once = given.at_least_once;
    if (given.posted_only) chosen.window = Bytes(0);
    if (given.max_message != 0) chosen.max_message = bytes_argument(given.max_message);
    Endpoint& owner = required(endpoint, "endpoint")->endpoint;
    return new taketurns_receiver{owner.open_receiver(required(name, "name"), chosen)};
  });
}

taketurns_result taketurns_receiver_receive(taketurns_receiver* receiver, taketurns_wait wait,
                                            taketurns_message* message) {
  return receive_with(message, [&] { return stream_of(receiver).receive(from_c(wait)); });
}

taketurns_result taketurns_receiver_try_receive(taketurns_receiver* receiver, taketurns_message* message) {
  return receive_with(message, [&] { return stream_of(receiver).try_receive(); });
}

taketurns_result taketurns_receiver_receive_into(taketurns_receiver* receiver, void* buffer, size_t size,
                                                 taketurns_wait wait, taketurns_message* message) {
  return receive_with(message, [&] { return stream_of(receiver).receive_into(bytes_at(buffer, size), from_c(wait)); });
}

taketurns_result taketurns_receiver_post(taketurns_receiver* receiver, void* buffer, size_t size) {
  return guarded([&] { stream_of(receiver).post(bytes_at(buffer, size)); });
}

taketurns_result taketurns_receiver_commit(taketurns_receiver* receiver, taketurns_cursor end, taketurns_wait wait) {
  return guarded([&] { stream_of(receiver).commit(from_c(end), from_c(wait)); });
}

taketurns_result taketurns_receiver_start_commit(taketurns_receiver* receiver, taketurns_cursor end) {
  return guarded([&] { stream_of(receiver).start_commit(from_c(end)); });
}

taketurns_result taketurns_receiver_committed(const taketurns_receiver* receiver, taketurns_cursor* place) {
  return store(place, [&] { return to_c(stream_of(receiver).committed()); });
}

taketurns_result taketurns_receiver_acknowledged(const taketurns_receiver* receiver, taketurns_cursor* place) {
  return store(place, [&] { return to_c(stream_of(receiver).acknowledged()); });
}

taketurns_result taketurns_receiver_abort(taketurns_receiver* receiver, const char* reason) {
  return guarded([&] { stream_of(receiver).abort(required(reason, "reason")); });
}

void taketurns_receiver_free(taketurns_receiver* receiver) { delete receiver; }
