#include "copier.h"

#include <ATen/core/LegacyTypeDispatch.h>
#include <ATen/core/Tensor.h>
#include <ATen/ops/from_blob.h>
#include <c10/core/DeviceGuard.h>
#include <c10/core/StreamGuard.h>
#include <sys/prctl.h>
#include <taketurns/units.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <thread>

#include "base/per_process.h"
#include "base/prepare_to_throw.h"

namespace taketurns::pytorch {
namespace {

/// In each direction. It lasts longer than a pause between two polls at 50 GB/s, and is all that a failure waits for.
constexpr size_t kMaxBytesInFlight = 8 << 20;
/// A copy counts as this large at least, since a full queue would block the thread.
constexpr size_t kLeastCopyBytes = 64 << 10;
/// A pause between polls is this part of the time since anything happened, within these limits.
constexpr int kPartForPause = 8;
constexpr Duration kShortestPause = std::chrono::microseconds(5);
constexpr Duration kLongestPause = std::chrono::microseconds(250);

struct Copiers {
  std::mutex mutex;
  std::unordered_map<c10::Device, std::unique_ptr<Copier>> by_device;
};

}  // namespace

Copier& Copier::of(c10::Device device) {
  auto& copiers = per_process<Copiers>();
  const std::lock_guard lock(copiers.mutex);
  std::unique_ptr<Copier>& copier = copiers.by_device[device];
  if (!copier) copier = std::make_unique<Copier>(device);
  return *copier;
}

Copier::Copier(c10::Device device)
    : device_(device), streams_{pooled_stream(device), pooled_stream(device)}, idle_stream_(pooled_stream(device)) {
  std::thread(&Copier::serve, this).detach();
}

void Copier::stop_all_at_exit() {
  [[maybe_unused]] static const int kOnce = std::atexit([] {
    auto& copiers = per_process<Copiers>();
    std::vector<Copier*> all;
    std::unique_lock lock(copiers.mutex);
    for (const auto& [device, copier] : copiers.by_device) all.push_back(copier.get());
    lock.unlock();
    for (Copier* const copier : all) copier->serving_.lock();
  });
}

c10::Stream Copier::idle_stream() {
  std::unique_lock lock(mutex_);
  c10::Stream stream = idle_stream_;
  lock.unlock();
  exchange_if_busy(stream);
  lock.lock();
  return idle_stream_ = stream;
}

void Copier::wake(Job& job) {
  const std::lock_guard lock(mutex_);
  if (woken_.try_emplace(job.number_, job.shared_from_this()).second) waking_.notify_one();
}

bool Copier::has_room(Direction direction, bool is_jobs_only) const {
  return in_flight_[direction] < (is_jobs_only ? 2 : 1) * kMaxBytesInFlight;
}

void Copier::launch(Direction direction, std::span<std::byte> host, std::byte* home, c10::Event& end) {
  const bool is_first = in_flight_[direction] == 0;
  in_flight_[direction] += std::max(host.size(), kLeastCopyBytes);
  if (is_first) exchange_if_busy(streams_[direction]);
  const c10::StreamGuard guard(streams_[direction]);
  const auto view = [size = std::ssize(host)](std::byte* bytes, c10::Device place) {
    return at::for_blob(bytes, {&size, 1})
        .options(at::dtype(at::kByte).device(place))
        .target_device(place)
        .make_tensor();
  };
  const at::Tensor here = view(host.data(), at::kCPU);
  const at::Tensor there = view(home, device());
  direction == kToHost ? here.copy_(there, /*non_blocking=*/true) : there.copy_(here, /*non_blocking=*/true);
  end.record(streams_[direction]);
}

void Copier::note_landed(Direction direction, size_t size) { in_flight_[direction] -= std::max(size, kLeastCopyBytes); }

void Copier::serve() {
  pthread_setname_np(pthread_self(), "taketurns-copy");
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, nullptr);
  prctl(PR_SET_TIMERSLACK, kShortestPause / std::chrono::nanoseconds(1));
  prepare_to_throw();
  // Otherwise a poll could make CUDA set up its first device.
  c10::impl::getDeviceGuardImpl(device().type())->uncheckedSetDevice(device());
  const BesideCaptures relaxed;
  const at::AutoDispatchBelowADInplaceOrView hidden;
  Jobs jobs;
  for (Time last_change = std::chrono::steady_clock::now();;) {
    const Duration pause = (std::chrono::steady_clock::now() - last_change) / kPartForPause;
    std::unique_lock lock(mutex_);
    const bool is_woken =
        waking_.wait_for(lock, jobs.empty() ? kForever : std::clamp(pause, kShortestPause, kLongestPause),
                         [this] { return !woken_.empty(); });
    Jobs woken = std::exchange(woken_, {});
    lock.unlock();
    const std::lock_guard serving(serving_);
    jobs.merge(woken);
    bool has_changed = is_woken;
    for (const auto& [number, job] : jobs) has_changed |= job->advance();
    std::erase_if(jobs, [](const auto& entry) { return !entry.second->is_busy(); });
    if (has_changed) last_change = std::chrono::steady_clock::now();
  }
}

}  // namespace taketurns::pytorch
