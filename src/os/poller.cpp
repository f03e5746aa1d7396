#include "os/poller.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

namespace taketurns {
namespace {

void control(const Descriptor& epoll, int operation, int descriptor, uint32_t events) {
  epoll_event event{.events = events};
  checked(epoll_ctl(epoll.get(), operation, descriptor, &event), "cannot watch a descriptor");
}

}  // namespace

Poller::Poller(int watched, int also_watched)
    : watched_(watched),
      also_watched_(also_watched),
      epoll_(checked(epoll_create1(EPOLL_CLOEXEC), "cannot create an epoll")),
      wake_event_(checked(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "cannot create an eventfd")),
      timer_(checked(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC), "cannot create a timer")) {
  control(epoll_, EPOLL_CTL_ADD, watched, EPOLLIN);
  if (also_watched >= 0) control(epoll_, EPOLL_CTL_ADD, also_watched, EPOLLIN);
  // These two are edge-triggered, so they never need to be read.
  control(epoll_, EPOLL_CTL_ADD, wake_event_.get(), EPOLLIN | EPOLLET);
  control(epoll_, EPOLL_CTL_ADD, timer_.get(), EPOLLIN | EPOLLET);
}

void Poller::add(int descriptor) { control(epoll_, EPOLL_CTL_ADD, descriptor, EPOLLIN); }

void Poller::renew() { control(epoll_, EPOLL_CTL_ADD, watched_, watching_ ? uint32_t{EPOLLIN} : 0); }

void Poller::wake() const { eventfd_write(wake_event_.get(), 1); }

void Poller::wake_by(Time time) {
  const Time now = std::chrono::steady_clock::now();
  if (time <= now) return wake();
  const bool will_do = timer_expiry_ <= time && timer_expiry_ - now > (time - now) / 3;
  if (time == kNever || will_do) return;
  timer_expiry_ = time;
  const int64_t nanoseconds = time.time_since_epoch().count();
  const itimerspec setting{.it_value = {nanoseconds / std::nano::den, nanoseconds % std::nano::den}};
  checked(timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr), "cannot set a timer");
}

void Poller::watch(bool first, bool second) {
  const auto set = [this](int descriptor, bool& watching, bool enabled) {
    if (descriptor < 0 || std::exchange(watching, enabled) == enabled) return;
    control(epoll_, EPOLL_CTL_MOD, descriptor, enabled ? uint32_t{EPOLLIN} : 0);
  };
  set(watched_, watching_, first);
  set(also_watched_, also_watching_, second);
}

void Poller::collect(int timeout_milliseconds) const {
  epoll_event events[5];
  const int count = epoll_wait(epoll_.get(), events, std::size(events), timeout_milliseconds);
  if (count < 0 && errno != EINTR) throw errno_error("cannot wait for the network");
}

}  // namespace taketurns
