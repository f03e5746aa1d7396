#include "telemetry/reporter.h"

#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <list>
#include <mutex>
#include <optional>

#include "base/diagnostics.h"
#include "base/per_process.h"
#include "base/steady_condition.h"
#include "base/variables.h"
#include "os/background_thread.h"
#include "telemetry/identity.h"
#include "telemetry/isolated_thread.h"
#include "telemetry/nic_load.h"
#include "telemetry/status_files.h"
#include "telemetry/waits.h"

namespace taketurns::telemetry {
namespace {

using namespace std::chrono_literals;
using SteadyClock = std::chrono::steady_clock;

// An endpoint that has not answered by then is written as it was last seen.
constexpr Duration kTimeToAnswer = 250ms;
// Endpoints that come and go quickly cause no more writes than this allows.
constexpr Duration kMinInterval = 200ms;
constexpr int kMaxHurriedInARow = 2;
constexpr Duration kMaxWaitAtExit = 100ms;
constexpr Duration kSweepAfter = 10s;
constexpr size_t kMaxClosedListed = 8;

class Reporter {
 public:
  struct Source {
    std::function<void()> ask;  // It is empty once the core has closed.
    bool is_asked = false;
    std::shared_ptr<const EndpointActivity> latest;
  };
  using Entry = std::list<Source>::iterator;

  Entry add(std::string_view folder, std::function<void()> ask) {
    const std::lock_guard lock(mutex_);
    if (phase_ == Phase::unstarted) start(folder);
    has_news_ = true;
    changed_.notify_all();
    return sources_.insert(sources_.end(), {std::move(ask)});
  }

  void deliver(Entry source, EndpointActivity activity) {
    activity.sampled_unix = unix_time();
    auto latest = std::make_shared<const EndpointActivity>(std::move(activity));
    {
      const std::lock_guard lock(mutex_);
      source->latest.swap(latest);
      source->is_asked = false;
    }
    answered_.notify_all();
  }

  void hurry() {
    const std::lock_guard lock(mutex_);
    has_news_ = is_hurried_ = true;
    changed_.notify_all();
  }

  void close(Entry source) {
    const std::lock_guard lock(mutex_);
    source->ask = nullptr;
    source->is_asked = false;
    const auto is_closed = [](const Source& each) { return !each.ask; };
    if (++closed_ > kMaxClosedListed) {
      const auto oldest = std::ranges::find_if(sources_, is_closed);
      if (oldest->latest) add_counters(retired_, *oldest->latest);
      sources_.erase(oldest);
      --closed_;
    }
    has_news_ |= closed_ == sources_.size();
    changed_.notify_all();
    answered_.notify_all();
  }

  /// Gives the thread a moment to record the exit, unless the disk has already held it up for longer.
  void on_exit(int code) {
    std::unique_lock lock(mutex_);
    if (phase_ != Phase::running) return;
    phase_ = Phase::exiting;
    exit_code_ = code & 0xff;
    changed_.notify_all();
    answered_.notify_all();
    changed_.wait_until(lock, writing_since_.value_or(SteadyClock::now()) + kMaxWaitAtExit,
                        [this] { return phase_ == Phase::finished; });
  }

 private:
  enum class Phase : uint8_t { unstarted, running, exiting, finished };

  void start(std::string_view folder) {
    Snapshot blank{.process = identify_process(), .started = unix_time()};
    StatusFiles files(std::filesystem::absolute(folder), blank.process);
    writer_.emplace("taketurns-file");
    start_background_thread("taketurns-stat", [this, files = std::move(files), blank = std::move(blank)] {
      run(files, blank);
    }).detach();
    phase_ = Phase::running;
    // A forked child inherits the handler, which finds the child's own reporter.
    static constinit std::atomic<bool> has_handler = false;
    if (!has_handler.exchange(true))
      ::on_exit([](int code, void*) { despite_exceptions([code] { per_process<Reporter>().on_exit(code); }); },
                nullptr);
  }

  void run(const StatusFiles& files, const Snapshot& blank) {
    int hurried_in_a_row = 0;
    Time sweep_at = SteadyClock::now() + kSweepAfter;
    std::unique_lock lock(mutex_);
    while (phase_ != Phase::finished) {
      const Time began = SteadyClock::now();
      hurried_in_a_row = std::exchange(is_hurried_, false) ? hurried_in_a_row + 1 : 0;
      ask_all(lock);
      const bool is_last = phase_ == Phase::exiting;
      const bool has_ended = is_last || closed_ == sources_.size();
      has_news_ = is_hurried_;  // The samples may be from before that news.
      writing_since_ = SteadyClock::now();
      bool is_written = false;
      despite_exceptions([&] {
        Snapshot snapshot = take_snapshot(blank, lock);
        snapshot.has_ended = has_ended;
        is_written = write(files, snapshot);
        if (began > sweep_at && !has_ended) {
          sweep_at = kNever;
          writer_->run([&] { files.sweep(rank_of(snapshot) <= 0); });
        }
      });
      if (!lock) lock.lock();
      writing_since_.reset();
      const auto is_exiting = [this] { return phase_ == Phase::exiting; };
      const Duration interval = has_ended && is_written ? kForever : is_idle_ ? kIdleInterval : kInterval;
      changed_.wait_until(lock, began + interval, [&] { return has_news_ || is_exiting(); });
      if (closed_ < sources_.size())
        changed_.wait_until(lock, began + kMinInterval,
                            [&] { return (is_hurried_ && hurried_in_a_row < kMaxHurriedInARow) || is_exiting(); });
      if (is_last) phase_ = Phase::finished;
    }
    changed_.notify_all();
  }

  void ask_all(std::unique_lock<std::mutex>& lock) {
    for (Source& source : sources_) {
      if (source.ask && !source.is_asked) source.is_asked = despite_exceptions(source.ask);
    }
    const auto have_answered = [this] { return std::ranges::none_of(sources_, &Source::is_asked); };
    answered_.wait_for(lock, kTimeToAnswer, [&] { return have_answered() || phase_ == Phase::exiting; });
    answered_.wait_for(lock, kMaxWaitAtExit / 4, have_answered);
  }

  /// Releases the lock, for which an endpoint may be waiting, before it copies the samples.
  Snapshot take_snapshot(Snapshot snapshot, std::unique_lock<std::mutex>& lock) {
    std::vector<std::shared_ptr<const EndpointActivity>> samples;
    for (const Source& source : sources_) {
      if (source.latest) samples.push_back(source.latest);
    }
    snapshot.retired = retired_;
    snapshot.exit_code = exit_code_;
    lock.unlock();
    snapshot.outside_waits = outside_waits();
    EndpointActivity sum;
    for (const auto& sample : samples) add_counters(sum, snapshot.endpoints.emplace_back(*sample));
    const Bytes moved = sum.total.delivered + sum.received;
    is_idle_ = std::exchange(moved_, moved) == moved;
    if (!is_idle_) last_moved_ = SteadyClock::now();
    snapshot.without_traffic = SteadyClock::now() - last_moved_;
    snapshot.process.rank = rank_of(snapshot);
    return snapshot;
  }

  bool write(const StatusFiles& files, Snapshot& snapshot) {
    try {
      writer_->run([&] {
        snapshot.nic_load = nic_load_.read(snapshot, SteadyClock::now());
        files.write(snapshot);
      });
      return true;
    } catch (const Error& error) {
      // Through stdio, a log on the same disk could hold the lock that the application needs for its own output.
      const std::string warning = fmt::format(
          "taketurns: warning: the job goes on without its files in TAKETURNS_STATUS_DIR until they can be written: "
          "{:?}\n",
          std::string_view(error.what()));
      if (!std::exchange(has_warned_, true)) std::ignore = ::write(STDERR_FILENO, warning.data(), warning.size());
      return false;
    }
  }

  // Only the thread uses these.
  std::optional<IsolatedThread> writer_;
  NicLoadMeter nic_load_;
  std::optional<Bytes> moved_;
  Time last_moved_;
  bool is_idle_ = false;
  bool has_warned_ = false;

  std::mutex mutex_;  // It guards the rest, and is never held while the disk is used.
  SteadyCondition changed_;
  SteadyCondition answered_;
  Phase phase_ = Phase::unstarted;
  std::list<Source> sources_;
  size_t closed_ = 0;
  int exit_code_ = -1;
  EndpointActivity retired_;
  bool has_news_ = false;
  bool is_hurried_ = false;
  std::optional<Time> writing_since_;
};

class Listed final : public Registration {
 public:
  Listed(std::string_view folder, std::function<void()> ask) : entry_(reporter_.add(folder, std::move(ask))) {}
  ~Listed() override { reporter_.close(entry_); }

  void deliver(EndpointActivity activity) override { reporter_.deliver(entry_, std::move(activity)); }
  void hurry() override { reporter_.hurry(); }

 private:
  Reporter& reporter_ = per_process<Reporter>();
  const Reporter::Entry entry_;
};

}  // namespace

std::unique_ptr<Registration> Registration::open(std::function<void()> ask) {
  const std::string_view folder = variable("TAKETURNS_STATUS_DIR");
  try {
    return folder.empty() ? nullptr : std::make_unique<Listed>(folder, std::move(ask));
  } catch (const std::exception& error) {
    print_diagnostic("taketurns: warning: the job goes on without status files: {}\n", error.what());
    return nullptr;
  }
}

}  // namespace taketurns::telemetry
