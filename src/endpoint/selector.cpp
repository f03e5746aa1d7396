#include "taketurns/selector.h"

#include <unordered_map>

#include "endpoint/stream_watch.h"

namespace taketurns {

using Access = SharedReactor::Access;

/// Its mutex is never held around a call of an endpoint, so an endpoint's callbacks may use a selector.
class Selector::Watches {
 public:
  void add(StreamHandle::State& stream, const StreamWatch::Call& call, Token token) {
    auto watch = std::make_shared<Watch>(stream, call, ready_, token);
    const std::lock_guard lock(mutex_);
    by_token_[token].swap(watch);
  }

  void remove(Token token) {
    decltype(by_token_)::node_type removed;
    const std::lock_guard lock(mutex_);
    removed = by_token_.extract(token);
  }

  std::vector<Token> wait(const Wait& wait) {
    const Time deadline = std::chrono::steady_clock::now() + std::clamp(wait.timeout, Duration(0), kForever);
    const bool may_wait = !Deliveries::in_callback() && !Access::is_held_here();
    while (true) {
      std::vector<Token> ready = still_ready(ready_.wait(may_wait ? deadline : Time(), wait.stop));
      if (!ready.empty()) return ready;
      if (!may_wait && wait.timeout > Duration(0))
        throw Error(ErrorCode::invalid_argument, "a callback cannot wait for a stream");
      if (wait.stop.stop_requested()) throw cut_short(wait, "the wait for a stream");
      if (std::chrono::steady_clock::now() >= deadline) return {};
    }
  }

  int descriptor() { return ready_.descriptor(); }

  const HomeProcess home;

 private:
  /// A StreamWatch that calls its endpoint to begin and to end.
  struct Watch {
    Watch(StreamHandle::State& watched, const StreamWatch::Call& call, ReadyList& list, Token token)
        : stream(watched.shared_from_this()) {
      // Other watches set timers, or tell the stream that it is being flushed.
      stream->reactor->change(std::holds_alternative<StreamWatch::Receive>(call) ? Access::read : Access::change,
                              [&](Access&) { watch.emplace(watched, call, list, token); });
    }
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch() {
      stream->reactor->use(Access::read, [this](Access&) { watch.reset(); });
    }

    const std::shared_ptr<StreamHandle::State> stream;
    std::optional<StreamWatch> watch;
  };

  // The application's own calls do not update the watches, so one may have ceased to be ready since it was listed.
  std::vector<Token> still_ready(const std::vector<Token>& listed) {
    std::vector<std::pair<Token, std::shared_ptr<Watch>>> watches;
    {
      const std::lock_guard lock(mutex_);
      for (const Token token : listed) {
        if (const auto found = by_token_.find(token); found != by_token_.end()) watches.emplace_back(*found);
      }
    }
    std::vector<Token> ready;
    for (auto next = watches.begin(); next != watches.end();) {
      SharedReactor& endpoint = *next->second->stream->reactor;
      endpoint.use(Access::read, [&](Access&) {
        for (; next != watches.end() && next->second->stream->reactor.get() == &endpoint; ++next) {
          if (next->second->watch->update()) ready.push_back(next->first);
        }
      });
    }
    return ready;
  }

  ReadyList ready_;
  std::mutex mutex_;
  std::unordered_map<Token, std::shared_ptr<Watch>> by_token_;
};

Selector::Selector() : watches_(make_shared_in_this_process<Watches>()) {}
Selector& Selector::operator=(Selector&& other) noexcept = default;
Selector::~Selector() = default;

Selector::Watches& Selector::watches() const {
  if (!watches_) throw Error(ErrorCode::invalid_argument, "this selector was moved from");
  watches_->home.require_current();
  return *watches_;
}

void Selector::watch_receive(const Receiver& receiver, Token token) {
  watches().add(receiver.state(), StreamWatch::Receive{}, token);
}

void Selector::watch_send(const Sender& sender, Bytes size, Token token) {
  if (size < Bytes(0)) throw Error(ErrorCode::invalid_argument, "a message's size cannot be negative");
  watches().add(sender.state(), StreamWatch::Send{std::min(size, kMaxMessageSize)}, token);
}

void Selector::watch_acknowledged(const StreamHandle& stream, const Cursor& place, Token token) {
  watches().add(stream.state(), StreamWatch::Acknowledgement{place}, token);
}

void Selector::unwatch(Token token) { watches().remove(token); }
std::vector<Selector::Token> Selector::wait(const Wait& wait) { return watches().wait(wait); }
int Selector::descriptor() { return watches().descriptor(); }

}  // namespace taketurns
