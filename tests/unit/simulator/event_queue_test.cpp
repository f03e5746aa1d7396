#include "sim/event_queue.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "base/random.h"

namespace taketurns::sim {
namespace {

using namespace std::chrono_literals;

/// Moves and cancels timers at random, from nanoseconds to many rounds of the wheel ahead, beside an ordered map.
class Shuffler {
 public:
  explicit Shuffler(Duration slot) : queue_(slot) {
    for (int count = 0; count < 200; ++count) move(alarms_.emplace_back(*this));
  }

  int run() {
    for (Time end; fired_ < kFirings; end += 1ms + random_.up_to(1s)) queue_.run_until(end);
    return fired_;
  }

 private:
  static constexpr int kFirings = 100'000;
  using Place = std::pair<Time, int>;

  struct Alarm : Timer {
    explicit Alarm(Shuffler& shuffler) : owner(shuffler) {}
    void fire() override { owner.ring(*this); }
    Shuffler& owner;
    Place place;
  };

  void move(Alarm& alarm) {
    expected_.erase(alarm.place);
    alarm.place = {queue_.now() + Duration(random_.below(uint64_t{1} << random_.below(32))), ++moves_};
    expected_[alarm.place] = &alarm;
    queue_.schedule(alarm, alarm.place.first);
  }

  void ring(Alarm& alarm) {
    EXPECT_EQ(&alarm, expected_.begin()->second);
    EXPECT_EQ(queue_.now(), alarm.place.first);
    Alarm& cancelled = alarms_[random_.below(alarms_.size())];
    expected_.erase(cancelled.place);
    queue_.cancel(cancelled);
    move(alarm);
    if (random_.chance(0.9)) move(alarms_[random_.below(alarms_.size())]);
    if (++fired_ == kFirings) queue_.stop();
  }

  EventQueue queue_;
  Random random_{1};
  std::deque<Alarm> alarms_;
  std::map<Place, Alarm*> expected_;
  int moves_ = 0;
  int fired_ = 0;
};

TEST(EventQueue, FiresInOrderOfTimeThenOfSchedulingWhateverTheSlot) {
  for (const Duration slot : {Duration(8), Duration(1000), Duration(1ms)}) EXPECT_EQ(Shuffler(slot).run(), 100'000);
}

TEST(EventQueue, RunsOnlyWhatIsDue) {
  EventQueue queue;
  std::string order;
  queue.at(Time(1h), [&] { order += 'c'; });
  queue.run_until(Time(1s));
  EXPECT_EQ(queue.now(), Time(1s));
  queue.after(1ns, [&] { order += 'b'; });
  queue.at(Time(), [&] { order += 'a'; });
  queue.run_until(Time(1h) - 1ns);
  EXPECT_EQ(order, "ab");
  queue.run_until(Time(1h));
  EXPECT_EQ(order, "abc");
}

}  // namespace
}  // namespace taketurns::sim
