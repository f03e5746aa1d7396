#include "sockets/resolver.h"

#include <algorithm>
#include <list>
#include <mutex>
#include <set>

#include "base/despite_exceptions.h"
#include "base/real_now.h"
#include "base/steady_condition.h"
#include "os/background_thread.h"
#include "taketurns/units.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

// Only this many lookups run at once, not counting those that have taken longer than a working name server does.
constexpr int kMaxPrompt = 8;
constexpr Duration kPromptTime = 50ms;
// Each lookup holds a thread and a socket. Names that were slow last time leave most of those to the others.
constexpr size_t kMaxRunning = 256;
constexpr size_t kMaxRunningForSlowNames = 32;
constexpr Duration kSlowTime = 1s;

}  // namespace

class Resolver::Work : public std::enable_shared_from_this<Work> {
 public:
  explicit Work(Resolve resolve) : resolve_(std::move(resolve)) {}

  std::future<std::vector<Address>> add(const std::string& name) {
    const std::lock_guard lock(mutex_);
    if (!has_dispatcher_) {
      start_background_thread("taketurns-names", [work = shared_from_this()] { work->dispatch(); }).detach();
      has_dispatcher_ = true;
    }
    changed_.notify_one();
    Lookup lookup{name, Task([this, name] { return resolve_(name); })};
    return (slow_names_.contains(name) ? waiting_slow_ : waiting_).emplace_back(std::move(lookup)).task.get_future();
  }

  void drop_waiting() {
    const std::lock_guard lock(mutex_);
    waiting_.clear();
    waiting_slow_.clear();
    changed_.notify_one();
  }

 private:
  using Task = std::packaged_task<std::vector<Address>()>;
  struct Lookup {
    std::string name;
    Task task;
    Time began{};
  };
  using Lookups = std::list<Lookup>;

  // The newest name goes first, because those that have waited are the likelier to share a silent server.
  void dispatch() {
    std::unique_lock lock(mutex_);
    while (!waiting_.empty() || !waiting_slow_.empty()) {
      const Time recent = real_now() - kPromptTime;
      const bool is_busy =
          std::ranges::count_if(running_, [&](const Lookup& lookup) { return lookup.began > recent; }) >= kMaxPrompt;
      if (!is_busy && !waiting_.empty() && running_.size() < kMaxRunning) {
        start(waiting_, std::prev(waiting_.end()), lock);
      } else if (!is_busy && !waiting_slow_.empty() && running_.size() < kMaxRunningForSlowNames) {
        start(waiting_slow_, waiting_slow_.begin(), lock);
      } else {
        changed_.wait_for(lock, kPromptTime);
      }
    }
    has_dispatcher_ = false;
  }

  void start(Lookups& queue, Lookups::iterator lookup, std::unique_lock<std::mutex>& lock) {
    running_.splice(running_.end(), queue, lookup);
    lookup->began = real_now();
    lock.unlock();
    try {
      start_background_thread("taketurns-names", [work = shared_from_this(), lookup] { work->run(lookup); }).detach();
    } catch (const std::exception&) {
      run(lookup);
    }
    lock.lock();
  }

  void run(Lookups::iterator lookup) {
    lookup->task();
    const std::lock_guard lock(mutex_);
    if (real_now() - lookup->began < kSlowTime) {
      slow_names_.erase(lookup->name);
    } else {
      despite_exceptions([&] { slow_names_.insert(lookup->name); });
    }
    running_.erase(lookup);
    changed_.notify_one();
  }

  const Resolve resolve_;
  std::mutex mutex_;
  SteadyCondition changed_;
  Lookups waiting_;
  Lookups waiting_slow_;
  Lookups running_;
  std::set<std::string> slow_names_;
  bool has_dispatcher_ = false;
};

Resolver::Resolver(Resolve resolve) : work_(std::make_shared<Work>(std::move(resolve))) {}

Resolver::~Resolver() { work_->drop_waiting(); }

std::future<std::vector<Address>> Resolver::look_up(const std::string& name) { return work_->add(name); }

}  // namespace taketurns
