#include "endpoint/blocked_calls.h"

#include <unistd.h>

#include <atomic>

#include "engine/shared_reactor.h"
#include "stream/stream_end.h"

namespace taketurns {
namespace {

// Each blocked stream has its own watch. All of them together may take a tenth of the time, and save up for a second.
constexpr int kLookShare = 10;
constexpr Duration kLookSavings = std::chrono::seconds(1);
constinit std::atomic<Time> next_look_of_any{};

}  // namespace

bool OtherThreads::are_idle(pid_t own) {
  const Time now = std::chrono::steady_clock::now();
  if (now < next_look_) return are_idle_;
  const Time allowed = next_look_of_any;
  if (now < allowed) return false;
  are_idle_ = watch_.look({&own, 1}) == ThreadActivity::idle;
  // A look at hundreds of threads takes milliseconds, for which the endpoint is held up.
  const Duration cost = std::chrono::steady_clock::now() - now;
  next_look_ = now + std::max(StreamEnd::kHeartbeat / 2, 50 * cost);
  next_look_of_any = std::max(allowed, now - kLookSavings) + kLookShare * cost;
  return are_idle_;
}

void BlockedCalls::enter(const SharedReactor& endpoint, Stream& stream, Time deadline) {
  thread_local const pid_t thread = ::gettid();
  if (!std::exchange(is_probed_, true))
    dynamic_cast<StreamEnd&>(stream).set_wait_probe(
        [this, &endpoint] { return endpoint.may_have_other_callbacks() ? Duration{} : stuck_for(); });
  only_thread_ = count_++ == 0 ? thread : 0;
  deadline_ = deadline;
  stream.set_blocked(true);
}

void BlockedCalls::leave(Stream* stream) {
  --count_;
  only_thread_ = 0;
  if (stream != nullptr) stream->set_blocked(false);
}

Duration BlockedCalls::stuck_for() {
  const Time now = std::chrono::steady_clock::now();
  if (only_thread_ == 0 || now >= deadline_ || !other_threads_.are_idle(only_thread_)) return {};
  if (deadline_ - now < WaitToken::kUntilASignal) return deadline_ - now;
  return has_signal_handler() ? WaitToken::kUntilASignal : kForever;
}

}  // namespace taketurns
