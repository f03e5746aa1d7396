// Notes are small datagrams within an endpoint's sessions. They belong to no stream, and may be lost or repeated.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "platform/platform.h"
#include "platform/timer.h"

namespace taketurns {

/// A note of this size fills a control packet.
inline constexpr size_t kMaxNoteSize = 480;

/// The first byte of the notes about a job's progress. The failure detector's begin with less.
inline constexpr uint8_t kProgressNoteMark = 0x7f;

struct NoteHandlers {
  /// Returns the reply, or no bytes for none. It goes back within the asker's session, and so passes NAT.
  std::function<std::vector<std::byte>(const Address& from, ByteSpan note)> on_request;
  /// `asked` is the address that the request was sent to.
  std::function<void(const Address& asked, ByteSpan note)> on_reply;
};

/// Keeps the notes that arrive until callbacks may run.
class NoteQueue {
 public:
  class Replier {
   public:
    virtual void reply_with_note(ByteSpan note) = 0;

   protected:
    ~Replier() = default;
  };

  explicit NoteQueue(Clock& clock) : timer_(clock, [this] { deliver(); }) {}

  void set_handlers(NoteHandlers handlers) { handlers_ = std::move(handlers); }
  void set_progress_handlers(NoteHandlers handlers) { progress_handlers_ = std::move(handlers); }

  void on_request(Replier& replier, const Address& from, ByteSpan note) { add(&replier, from, note); }
  void on_reply(const Address& asked, ByteSpan note) { add(nullptr, asked, note); }
  /// Its requests are still delivered, since a peer may end its session just after its last words.
  void forget(const Replier& replier) {
    for (Arrival& arrival : arrivals_) {
      if (arrival.replier == &replier) arrival.replier = nullptr;
    }
  }

 private:
  struct Arrival {
    bool is_reply;
    Replier* replier;
    Address peer;
    std::vector<std::byte> note;
  };

  const NoteHandlers& handlers_of(ByteSpan note) const {
    return !note.empty() && note[0] == std::byte{kProgressNoteMark} ? progress_handlers_ : handlers_;
  }

  void add(Replier* replier, const Address& peer, ByteSpan note) {
    if (!handlers_of(note).on_request) return;
    arrivals_.push_back({replier == nullptr, replier, peer, {note.begin(), note.end()}});
    timer_.set_now();
  }

  void deliver() {
    while (!arrivals_.empty()) {
      const Arrival arrival = std::move(arrivals_.front());
      arrivals_.pop_front();
      const NoteHandlers& handlers = handlers_of(arrival.note);
      if (arrival.is_reply) {
        handlers.on_reply(arrival.peer, arrival.note);
      } else if (const auto reply = handlers.on_request(arrival.peer, arrival.note); !reply.empty()) {
        if (arrival.replier != nullptr) arrival.replier->reply_with_note(reply);
      }
    }
  }

  NoteHandlers handlers_;
  NoteHandlers progress_handlers_;
  std::deque<Arrival> arrivals_;
  Timer timer_;
};

}  // namespace taketurns
