// Applications that use one end of a stream in a randomly chosen way, and tell the checkers all that they see.
#pragma once

#include "faults/search/delivery_checker.h"
#include "faults/search/failure_checker.h"
#include "platform/platform.h"
#include "taketurns/transport.h"

namespace taketurns::faults {

struct CheckedStream {
  CheckedStream(StreamCase plan, Findings& findings)
      : facts(std::move(plan)), delivery(facts, findings), failure(facts, findings) {}

  StreamCase facts;
  DeliveryChecker delivery;
  FailureChecker failure;
};

struct ApplicationSetup {
  Transport& transport;
  const sim::EventQueue& queue;
  Findings& findings;
  CheckedStream& stream;
  Address peer;
  Address absent_peer;   ///< Nobody answers there.
  Cursor& saved_cursor;  ///< Part of the application's own durable state.
  uint32_t attempt;
  const uint32_t& peer_attempt;  ///< The latest.
  const bool& is_superseded;
  const bool& faults_are_on;           ///< While true, it may reopen a failed stream.
  std::function<void()> on_milestone;  ///< A good moment for a fault.
  Random random;
};

class Application {
 public:
  virtual ~Application() { close(); }

  const Incarnation& incarnation() const { return *incarnation_; }
  CheckedStream& stream() { return setup_.stream; }
  void note_clock_jump(Duration step) {
    if (incarnation_->first_flowed == kNever) incarnation_->clock_jumps += step;
    incarnation_->time_away += step;
  }
  /// Call it once the host is paused. The timer then runs at its waking.
  void note_pause() {
    if (std::exchange(paused_since_, std::min(paused_since_, setup_.queue.now())) != kNever) return;
    setup_.transport.call_at(setup_.transport.now(), [this] { count_pause(); });
  }
  void mark_superseded() { incarnation_->superseded = true; }
  /// Destroys the stream, if it is open, and opens it again.
  void open();
  void abort();

 protected:
  Application(ApplicationSetup setup, Role role) : setup_(std::move(setup)), role_(role) {}

  /// Returns where the stream resumes.
  virtual Cursor open_stream(const StreamOptions& options) = 0;
  virtual Stream& open_end() = 0;
  virtual void destroy_stream() = 0;
  virtual void work() = 0;
  virtual void on_over() = 0;

  StreamCase& facts() { return setup_.stream.facts; }
  /// True if it should work now. If not, it has arranged to be called again after a while.
  bool is_ready();
  void wake_after(Duration delay);

  ApplicationSetup setup_;
  Incarnation* incarnation_ = nullptr;

 private:
  void close();
  void step();
  void count_pause();
  void observe();
  void reopen_if_latest();

  Role role_;
  Duration longest_think_{};
  int delays_left_ = 0;
  Time paused_since_ = kNever;
  bool was_fenced_ = false;
  Time thinking_until_{};
};

std::unique_ptr<Application> start_application(ApplicationSetup setup, Role role);

}  // namespace taketurns::faults
