// Waiting on several streams.
#include "taketurns/selector.h"

#include "base/arguments.h"
#include "c/boundary.h"

using namespace taketurns;
using namespace taketurns::capi;

struct taketurns_selector {
  Selector selector;
  std::atomic<size_t> next = 0;  // Where to begin when more are ready than the caller has room for.
};

namespace {

Selector& selector_of(taketurns_selector* handle) { return required(handle, "selector")->selector; }

}  // namespace

taketurns_result taketurns_selector_new(taketurns_selector** selector) {
  return create(selector, [] { return new taketurns_selector; });
}

taketurns_result taketurns_selector_watch_receive(taketurns_selector* selector, const taketurns_receiver* receiver,
                                                  uint64_t token) {
  return guarded([&] { selector_of(selector).watch_receive(stream_of(receiver), token); });
}

taketurns_result taketurns_selector_watch_send(taketurns_selector* selector, const taketurns_sender* sender,
                                               size_t size, uint64_t token) {
  return guarded([&] { selector_of(selector).watch_send(stream_of(sender), bytes_argument(size), token); });
}

taketurns_result taketurns_selector_watch_acknowledged(taketurns_selector* selector, const taketurns_sender* sender,
                                                       taketurns_cursor place, uint64_t token) {
  return guarded([&] { selector_of(selector).watch_acknowledged(stream_of(sender), from_c(place), token); });
}

taketurns_result taketurns_selector_watch_commit(taketurns_selector* selector, const taketurns_receiver* receiver,
                                                 taketurns_cursor end, uint64_t token) {
  return guarded([&] { selector_of(selector).watch_acknowledged(stream_of(receiver), from_c(end), token); });
}

taketurns_result taketurns_selector_unwatch(taketurns_selector* selector, uint64_t token) {
  return guarded([&] { selector_of(selector).unwatch(token); });
}

taketurns_result taketurns_selector_wait(taketurns_selector* selector, uint64_t* tokens, size_t capacity,
                                         taketurns_wait wait, size_t* count) {
  return store(count, [&] {
    *count = 0;
    required(tokens, "tokens");
    if (capacity == 0) throw Error(ErrorCode::invalid_argument, "there must be room for at least one token");
    const std::vector<Selector::Token> ready = selector_of(selector).wait(from_c(wait));
    const size_t first = ready.size() > capacity ? selector->next.fetch_add(capacity) : 0;
    const size_t given = std::min(ready.size(), capacity);
    for (size_t index = 0; index < given; ++index) tokens[index] = ready[(first + index) % ready.size()];
    return given;
  });
}

taketurns_result taketurns_selector_descriptor(taketurns_selector* selector, int* descriptor) {
  return store(descriptor, [&] { return selector_of(selector).descriptor(); });
}

void taketurns_selector_free(taketurns_selector* selector) { delete selector; }
