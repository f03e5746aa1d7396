// What the sending and the receiving end of a transfer share.
#pragma once

#include <atomic>
#include <optional>
#include <tuple>

#include "transfer/disk_watchdog.h"
#include "transfer/label.h"
#include "transfer/pieces.h"
#include "transfer/transfer.h"

namespace taketurns::transfer {

inline constexpr char kStreamName[] = "file";

class TransferEnd {
 public:
  enum class Role : uint8_t { sender, receiver };

  TransferEnd(const TransferOptions& options, Role role);

  EventLoop& loop() { return loop_; }
  Transport& transport() { return loop_.transport(); }
  void set_stream_options(StreamOptions& stream, std::function<void()> on_change) const;

  /// Calls `on_progress` if the count or the stream's state has changed.
  void report(const Stream& stream, uint64_t acknowledged, std::optional<uint64_t> size);
  /// Passes on the host's warnings a second after the first call.
  void warn_if_it_lasts();
  /// Says that an earlier run had ended the stream, so the peer may rely on that unless it is told of a failure.
  void note_earlier_end() { has_earlier_end_ = true; }
  /// Ends run(), once the peer has been told. Only the first call counts.
  void conclude(const Stream& stream, std::optional<Error> error = {});
  /// Concludes with a failure at this end, and tells the peer.
  void abort(Stream& stream, const Error& error);
  /// Ends run() with Error(system), and needs no memory for that. Any thread may call it.
  void stop_for_lack_of_memory();
  bool concluded() const { return concluded_; }
  /// Runs the loop until conclude(), and throws the error given to that. `stream` returns the open stream, which is
  /// told of the waits that `watchdog` measures.
  void run(const DiskWatchdog& watchdog, const std::function<Stream*()>& stream);

 private:
  void stop_once_told(const Stream& stream, Time since);
  void pass_on_disk_wait(const DiskWatchdog& watchdog, const std::function<Stream*()>& stream);

  EventLoop loop_;
  const TransferOptions& options_;
  const Role role_;
  const uint64_t label_;
  bool has_earlier_end_ = false;
  std::optional<std::tuple<uint64_t, StreamState, std::string>> reported_;
  bool will_warn_ = false;
  bool has_warned_of_telling_ = false;
  bool concluded_ = false;
  std::optional<Error> error_;
  const Error out_of_memory_{ErrorCode::system, "out of memory"};
  std::atomic<bool> lacks_memory_ = false;
};

}  // namespace taketurns::transfer
