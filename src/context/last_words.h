// What a closed stream still has to tell its peer: that it failed, or that its end was acknowledged.
#pragma once

#include <map>

#include "platform/timer.h"
#include "wire/frames.h"

namespace taketurns {

/// A closed stream is remembered for its timeout, but no longer than this.
inline constexpr Duration kMaxLastWordsTime = std::chrono::seconds(60);

/// Repeats the last requests of one flow's closed senders until the receiving endpoint replies. Each keeps its slot
/// until then.
class ClosedSenders {
 public:
  struct Hooks {
    std::function<void(const FrameWriter&)> send;
    std::function<bool()> is_answered;
    std::function<Duration()> patience;
    std::function<void(uint16_t slot)> free_slot;
  };

  ClosedSenders(Clock& clock, Hooks hooks)
      : clock_(clock), hooks_(std::move(hooks)), timer_(clock, [this] { repeat(); }) {}

  /// `until` is measured by Clock::awake(). Words that are `addressed` can affect only the receiver that they are for.
  /// A name keeps its latest words of each kind, so an attempt that met no receiver hides none.
  void add(const std::string& name, const Binding& binding, const FrameWriter& request, Time until, bool addressed);
  void on_reply(const Binding& binding);
  /// Gives up on this stream, if it is here, so that its words do not reach a later stream of the same name.
  void forget(std::string_view name, bool keeps_addressed = false);
  /// Repeats this stream's addressed words, if it has any. Opening its name again has dropped the others.
  void repeat(std::string_view name);
  /// Gives up on one stream, if there is any.
  void forget_one();
  void repeat_soon();

 private:
  struct Sender {
    std::string name;
    Binding binding;
    FrameWriter request;
    Time until;
    bool is_addressed;
  };
  using Senders = std::map<uint16_t, Sender>;
  using Slots = std::map<std::string, uint16_t, std::less<>>;  // By name.

  void forget_in(const Slots& slots, std::string_view name);
  void repeat();
  Senders::iterator remove(Senders::iterator sender);

  Clock& clock_;
  Hooks hooks_;
  Senders senders_;  // By slot.
  Slots addressed_;
  Slots unaddressed_;
  uint16_t next_slot_ = 0;  // A round begins here.
  Timer timer_;
};

/// The failures of an endpoint's closed receivers, for senders that have not heard of them.
class ClosedReceivers {
 public:
  struct Failure {
    uint8_t code = 0;
    std::string reason;
    uint64_t sender = 0;  ///< The incarnation that was attached. With none, any that was open at the time is told.
    Time closed;
    Time until;
  };

  /// A name keeps its latest failure that has a sender, and its latest that has none.
  void add(const std::string& name, Failure failure, Time now);
  /// Forgets the name's failures, and returns the one that has a sender, if any.
  std::unique_ptr<Failure> take(const std::string& name);
  std::optional<Reset> reply_to(const Offer& offer, Time now) const;

 private:
  using Failures = std::map<std::string, Failure, std::less<>>;

  static const Failure* lasting(const Failures& failures, std::string_view name, Time now);

  Failures with_sender_;
  Failures without_sender_;
  size_t size_after_sweep_ = 0;
};

}  // namespace taketurns
