// A thread that copies between one device and the host. It uses only PyTorch's streams and events, so it serves any
// kind of device, and links to none.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <span>

#include "base/steady_condition.h"
#include "streams.h"

namespace taketurns::pytorch {

/// It makes its streams wait for no other. So a caller's stream that is late holds up only its own calls, and a call
/// that fails is soon rid of its copies. Events call nobody back, so the thread polls them.
class Copier {
 public:
  enum Direction : uint8_t { kToHost, kToDevice };

  /// The thread serves the oldest first.
  class Job : public std::enable_shared_from_this<Job> {
   public:
    virtual ~Job() = default;

   private:
    friend class Copier;

    /// Returns whether anything has happened.
    virtual bool advance() = 0;
    /// If not, the job is left alone until it is woken.
    virtual bool is_busy() const = 0;

    static inline std::atomic<uint64_t> jobs_made_ = 0;
    const uint64_t number_ = ++jobs_made_;
  };

  /// It lives as long as the process.
  static Copier& of(c10::Device device);
  explicit Copier(c10::Device device);
  /// Makes exit() stop all threads, before it runs what was registered earlier and unloads PyTorch's kernels.
  static void stop_all_at_exit();

  c10::Device device() const { return device_; }
  c10::Stream idle_stream();
  void wake(Job& job);

  /// The rest are for Job::advance(). Each launch must be noted as landed, even if it throws.
  const c10::Stream& stream(Direction direction) const { return streams_[direction]; }
  /// There is more for a job's only copy, so that a small call does not wait for all of another group's.
  bool has_room(Direction direction, bool is_jobs_only) const;
  void launch(Direction direction, std::span<std::byte> host, std::byte* home, c10::Event& end);
  void note_landed(Direction direction, size_t size);

 private:
  using Jobs = std::map<uint64_t, std::shared_ptr<Job>>;

  void serve();

  const c10::Device device_;
  std::array<c10::Stream, 2> streams_;  // Each changes only while nothing is in flight on it.
  std::array<size_t, 2> in_flight_{};

  std::mutex serving_;  // The thread holds it while it uses the device.
  std::mutex mutex_;
  SteadyCondition waking_;
  Jobs woken_;
  c10::Stream idle_stream_;
};

}  // namespace taketurns::pytorch
