#include "endpoint/stream_watch.h"

#include <sys/eventfd.h>

namespace taketurns {
namespace {

// A queue limit can grow, and a receive can time out, with no change to the stream. So those watches are polled.
constexpr Duration kClockCheckInterval = std::chrono::milliseconds(200);

uint64_t seeks_of(const StreamHandle::State& stream) {
  const auto* calls = std::get_if<SendCalls>(&stream.calls);
  return calls != nullptr ? calls->seeks() : 0;
}

}  // namespace

ReadyList::Entry::iterator ReadyList::add(Entry& entry) noexcept {
  const std::lock_guard lock(mutex_);
  if (tokens_.empty()) {
    if (event_) eventfd_write(event_.get(), 1);
    filled_.notify_all();
  }
  tokens_.splice(tokens_.end(), entry);
  return std::prev(tokens_.end());
}

void ReadyList::remove(Entry::iterator place, Entry& entry) noexcept {
  const std::lock_guard lock(mutex_);
  entry.splice(entry.end(), tokens_, place);
  eventfd_t count = 0;
  if (tokens_.empty() && event_) eventfd_read(event_.get(), &count);
}

std::vector<ReadyList::Token> ReadyList::wait(Time deadline, const std::stop_token& stop) {
  const auto interrupt = filled_.wake_on(stop, mutex_);
  std::unique_lock lock(mutex_);
  // Even a wait whose deadline has passed would sleep for the timer's slack.
  if (std::chrono::steady_clock::now() < deadline) {
    filled_.wait_until(lock, deadline, [&] { return !tokens_.empty() || stop.stop_requested(); });
  }
  return {tokens_.begin(), tokens_.end()};
}

int ReadyList::descriptor() {
  const std::lock_guard lock(mutex_);
  if (!event_) {
    event_ =
        Descriptor(checked(eventfd(tokens_.empty() ? 0 : 1, EFD_CLOEXEC | EFD_NONBLOCK), "cannot make an eventfd"));
  }
  return event_.get();
}

StreamWatch::StreamWatch(StreamHandle::State& stream, const Call& call, ReadyList& list, Selector::Token token)
    : stream_(stream), call_(call), seeks_(seeks_of(stream)), list_(list), entry_{token} {
  stream.watches.push_back(this);
  update();
}

StreamWatch::~StreamWatch() {
  if (entry_.empty()) list_.remove(place_, entry_);
  set_waiting(false);
  std::erase(stream_.watches, this);
}

bool StreamWatch::is_flush() const {
  return std::holds_alternative<Acknowledgement>(call_) && stream_.is_open() &&
         std::holds_alternative<SendCalls>(stream_.calls);
}

void StreamWatch::set_waiting(bool waiting) {
  if (!stream_.is_open() || std::exchange(is_waiting_, waiting) == waiting) return;
  if (is_flush()) waiting ? stream_.sending().begin_flush() : stream_.sending().end_flush();
  if (is_flush() || !std::holds_alternative<Acknowledgement>(call_)) stream_.stream->set_blocked(waiting);
}

// An application that has taken its message is busy with it until it asks the selector again.
void StreamWatch::follow_stream() noexcept {
  if (!entry_.empty() || !std::holds_alternative<Receive>(call_)) update();
}

bool StreamWatch::update() noexcept {
  bool ready = true;
  try {
    ready = is_ready();
    if (!ready) update_later();
  } catch (const std::exception&) {
    ready = true;  // The call would throw at once.
  }
  set_waiting(!ready);
  if (ready && !entry_.empty()) place_ = list_.add(entry_);
  if (!ready && entry_.empty()) list_.remove(place_, entry_);
  return ready;
}

bool StreamWatch::is_ready() const {
  if (!stream_.is_open() || stream_.stream->state() == StreamState::failed) return true;
  if (const auto* send = std::get_if<Send>(&call_)) return stream_.sending().is_ready_for(send->size);
  if (const auto* acknowledgement = std::get_if<Acknowledgement>(&call_)) {
    return is_flush() ? stream_.sending().acknowledgement_of(acknowledgement->place, seeks_).has_value()
                      : stream_.receiving().holds(acknowledgement->place);
  }
  return stream_.receiving().is_ready();
}

void StreamWatch::update_later() {
  const bool depends_on_clock = std::holds_alternative<Send>(call_) ||
                                (std::holds_alternative<Receive>(call_) && stream_.receiving().lacks_any_room());
  if (!depends_on_clock || stream_.update_is_due) return;
  Transport& transport =
      *stream_.reactor->use(SharedReactor::Access::read, [](auto& access) { return &access.transport(); });
  transport.call_at(transport.now() + kClockCheckInterval, [weak = stream_.weak_from_this()] {
    if (const std::shared_ptr<StreamHandle::State> stream = weak.lock()) {
      stream->update_is_due = false;
      update_watches(*stream);
    }
  });
  stream_.update_is_due = true;
}

void update_watches(const StreamHandle::State& stream) noexcept {
  for (StreamWatch* watch : stream.watches) watch->follow_stream();
}

}  // namespace taketurns
