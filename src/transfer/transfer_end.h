// What the sending and the receiving end of a transfer share.
#pragma once

#include <atomic>
#include <optional>
#include <tuple>

#include "transfer/disk_watchdog.h"
#include "transfer/introduction.h"
#include "transfer/pieces.h"
#include "transfer/transfer.h"

namespace taketurns::transfer {

class TransferEnd {
 public:
  /// What the state folder says of this transfer.
  enum class Past : uint8_t {
    unfinished,
    unconfirmed,  ///< The receiver has the whole file, but its sender may not know that.
    finished,
  };

  explicit TransferEnd(const SendOptions& sender);
  explicit TransferEnd(const TransferOptions& receiver);

  EventLoop& loop() { return loop_; }
  Transport& transport() { return loop_.transport(); }
  void set_stream_options(StreamOptions& stream, std::function<void()> on_change) const;

  /// Calls `on_progress` if the count or the stream's state has changed.
  void report(const Stream& stream, uint64_t acknowledged, std::optional<uint64_t> size);
  /// Passes on the host's warnings a second after the first call.
  void warn_if_it_lasts();
  /// Says that an earlier run had ended the stream, so the peer may rely on that unless it is told of a failure.
  void note_earlier_end() { has_earlier_end_ = true; }
  void set_past(Past past);
  Past past() const { return past_; }
  /// Says that this end's file is as its state describes it. A finished end may then leave without its peer.
  void note_verified() { is_verified_ = true; }
  /// Ends run(), once the peer has been told. Only the first call counts.
  void conclude(const Stream& stream, const std::optional<Error>& error = {});
  /// Concludes with a failure at this end, and tells the peer.
  void abort(Stream& stream, const Error& error);
  /// Ends run() with Error(system), and needs no memory for that. Any thread may call it.
  void stop_for_lack_of_memory();
  bool concluded() const { return concluded_; }
  /// Runs the loop until conclude(), and throws the error given to that. `stream` returns the open stream, which is
  /// told of the waits that `watchdog` measures.
  void run(const DiskWatchdog& watchdog, const std::function<Stream*()>& stream);

 private:
  enum class Role : uint8_t { sender, receiver };

  TransferEnd(const TransferOptions& options, Role role, std::string to);

  void look_for_peer(const Stream& stream);
  Error explained(const Error& error, bool is_heard) const;
  void stop_once_told(const Stream& stream, Time since);
  void tick(const DiskWatchdog& watchdog, const std::function<Stream*()>& stream);

  EventLoop loop_;
  const TransferOptions& options_;
  const Role role_;
  const std::string to_;
  const Time started_;
  Introduction introduction_;
  std::optional<OtherTransfer> other_;  // The last that was heard since this transfer's own peer.
  Past past_ = Past::unfinished;
  bool is_verified_ = false;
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
