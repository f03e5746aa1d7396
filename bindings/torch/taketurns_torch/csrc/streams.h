// The streams of a device of any kind.
#pragma once

#include <c10/core/Event.h>
#include <c10/core/Stream.h>
#include <taketurns/units.h>

#include <functional>

namespace taketurns::pytorch {

/// A stream that has not done its part for a failed call after this long is taken to hang.
constexpr Duration kPatienceWithStreams = std::chrono::seconds(10);
/// Futures take CUDA's streams of priority 0 for their callbacks, FSDP those of -1, and Gloo and NCCL those of -3.
constexpr int kRarePriority = -2;

c10::Stream current_stream(c10::Device device);
/// An event behind all that the stream has been given. Free it on the Copier's thread, if that can be: CUDA sets up the
/// current device of any thread that does.
c10::Event end_of(const c10::Stream& stream);
/// Waits until the stream has run all that it has been given. Returns false instead once `gives_up` says so, which is
/// told the time since the start.
bool await_stream(const c10::Stream& stream, const std::function<bool(Duration)>& gives_up);
/// Whether a graph is being captured on it. Early versions of PyTorch cannot tell.
bool is_capturing(const c10::Stream& stream);

/// PyTorch hands out each stream of its pools again and again, so another user may have given it a kernel that hangs.
c10::Stream pooled_stream(c10::Device device, int priority = kRarePriority);
/// Replaces a stream from pooled_stream() that is busy by one that is not, if there is any.
void exchange_if_busy(c10::Stream& stream, int priority = kRarePriority);

/// While any thread captures a graph, CUDA lets no other query an event or allocate, and spoils the capture if one
/// does. This exempts the thread for as long as it lives. Make one only once a device is in use.
class BesideCaptures {
 public:
  BesideCaptures();
  BesideCaptures(const BesideCaptures&) = delete;
  ~BesideCaptures();

 private:
  int (*exchange_mode_)(int*);
  int mode_;
};

}  // namespace taketurns::pytorch
