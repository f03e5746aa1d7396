#include "streams.h"

#include <c10/core/DeviceGuard.h>
#include <dlfcn.h>

#include <algorithm>
#include <thread>

namespace taketurns::pytorch {
namespace {

constexpr int kStreamsInAPool = 32;
constexpr int kRelaxedCaptureMode = 2;
constexpr Duration kLongestStreamCheck = std::chrono::microseconds(200);

using ModeExchange = int (*)(int*);

/// Null unless the process has loaded CUDA's driver, or HIP.
ModeExchange find_mode_exchange() {
  void* const cuda = dlopen("libcuda.so.1", RTLD_LAZY | RTLD_NOLOAD);
  return reinterpret_cast<ModeExchange>(cuda != nullptr ? dlsym(cuda, "cuThreadExchangeStreamCaptureMode")
                                                        : dlsym(RTLD_DEFAULT, "hipThreadExchangeStreamCaptureMode"));
}

bool says_it_is_capturing(const auto& stream) {
  if constexpr (requires { stream.is_capturing(); }) return stream.is_capturing();
  return false;
}

}  // namespace

c10::Stream current_stream(c10::Device device) {
  return c10::impl::getDeviceGuardImpl(device.type())->getStream(device);
}

c10::Event end_of(const c10::Stream& stream) {
  const c10::DeviceGuard guard(stream.device());
  c10::Event end(stream.device_type());
  end.record(stream);
  return end;
}

bool await_stream(const c10::Stream& stream, const std::function<bool(Duration)>& gives_up) {
  const BesideCaptures relaxed;
  const c10::DeviceGuard guard(stream.device());
  const c10::Event end = end_of(stream);
  for (const Time start = std::chrono::steady_clock::now(); !end.query();) {
    const Duration waited = std::chrono::steady_clock::now() - start;
    if (gives_up(waited)) return false;
    std::this_thread::sleep_for(std::min(waited, kLongestStreamCheck));
  }
  return true;
}

bool is_capturing(const c10::Stream& stream) { return says_it_is_capturing(stream); }

c10::Stream pooled_stream(c10::Device device, int priority) {
  return c10::impl::getDeviceGuardImpl(device.type())->getNewStream(device, priority);
}

void exchange_if_busy(c10::Stream& stream, int priority) {
  const BesideCaptures relaxed;
  for (int tries = 0; tries < kStreamsInAPool && (is_capturing(stream) || !stream.query()); ++tries)
    stream = pooled_stream(stream.device(), priority);
}

BesideCaptures::BesideCaptures() : mode_(kRelaxedCaptureMode) {
  static const ModeExchange kExchange = find_mode_exchange();  // A device is in use, so its driver has been loaded.
  exchange_mode_ = kExchange;
  if (exchange_mode_ != nullptr) exchange_mode_(&mode_);
}

BesideCaptures::~BesideCaptures() {
  if (exchange_mode_ != nullptr) exchange_mode_(&mode_);
}

}  // namespace taketurns::pytorch
