// What the sending and the receiving end of a transfer share.
#pragma once

#include <atomic>
#include <optional>
#include <tuple>

#include "transfer/disk_watchdog.h"
#include "transfer/finished_transfers.h"
#include "transfer/introduction.h"
#include "transfer/pieces.h"
#include "transfer/transfer.h"

namespace taketurns::transfer {

class TransferEnd {
 public:
  /// The sender or the receiver. It is called on the loop's thread, within run().
  class Owner {
   public:
    virtual Stream& stream() = 0;
    virtual uint64_t file_size() const = 0;
    /// The peer has gone on to another transfer, and has just found its file of this one to be so.
    /// The call is repeated for as long as that peer is heard.
    virtual void on_peers_file(const Contents& contents) = 0;
    /// An end of another transfer is heard in place of the peer, and cannot answer for it.
    virtual void on_peer_gone() {}

   protected:
    ~Owner() = default;
  };

  TransferEnd(Owner& owner, const SendOptions& sender);
  TransferEnd(Owner& owner, const TransferOptions& receiver);

  EventLoop& loop() { return loop_; }
  Transport& transport() { return loop_.transport(); }
  void set_stream_options(StreamOptions& stream, std::function<void()> on_change) const;
  /// With these, a failure on a file thread fails the transfer.
  FileThread::Handlers failure_handlers();

  /// Calls `on_progress` if the count or the stream's state has changed.
  void report(uint64_t acknowledged, std::optional<uint64_t> size);
  /// Passes on the host's warnings a second after the first call.
  void warn_if_it_lasts();
  /// Says that an earlier run had ended the stream.
  void note_earlier_end() { has_earlier_end_ = true; }
  /// Records that this end has the whole file, so that later transfers can answer for it. Call it on a file thread.
  void save_receipt(const Contents& contents) const { receipts_.save(id_, options_.file, contents); }
  /// Ends run(), once the peer has been told. Only the first call counts.
  void conclude(const std::optional<Error>& error = {});
  /// Concludes with a failure at this end, and tells the peer.
  void abort(const Error& error);
  bool concluded() const { return concluded_; }
  /// Runs the loop until conclude(), and throws the error given to that. The stream is told of the waits that
  /// `watchdog` measures.
  void run(const DiskWatchdog& watchdog);

 private:
  enum class Role : uint8_t { sender, receiver };

  TransferEnd(Owner& owner, const TransferOptions& options, Role role, std::string to);

  Statement own_statement() const;
  void hear(const Statement& other);
  void look_for_peer();
  void announce_failure(Time until);
  Error explained(const Error& error) const;
  void stop_once_told(Time since);
  void tick(const DiskWatchdog& watchdog);

  EventLoop loop_;
  Owner& owner_;
  const TransferOptions& options_;
  const Role role_;
  const std::string to_;
  const uint64_t id_;
  const uint64_t run_;
  const Receipts receipts_;
  const Error out_of_memory_{ErrorCode::system, "out of memory"};
  std::atomic<bool> lacks_memory_ = false;
  FinishedTransfers finished_;
  std::optional<Introduction> introduction_;  // Until this end has failed and said so.
  std::optional<Statement> other_;            // Of the last other transfer that was heard since this one's own peer.
  bool has_earlier_end_ = false;
  std::optional<std::tuple<uint64_t, StreamState, std::string>> reported_;
  bool will_warn_ = false;
  bool has_warned_of_telling_ = false;
  bool concluded_ = false;
  std::optional<Error> error_;
};

/// Tells a waiting peer that this end has failed before it could run, as when its file cannot be opened. A receiver has
/// no `to`.
void announce_early_failure(const TransferOptions& options, const std::string& to = {}) noexcept;

}  // namespace taketurns::transfer
