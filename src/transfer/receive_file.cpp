#include <deque>

#include "transfer/file_thread.h"
#include "transfer/output_file.h"
#include "transfer/transfer_end.h"

namespace taketurns::transfer {
namespace {

constexpr size_t kPostedPieces = 48;
/// A receiver that had already finished in an earlier run waits this long, in case its sender has not finished.
constexpr Duration kWaitForSender = std::chrono::seconds(1);

class FileReceiver {
 public:
  explicit FileReceiver(const TransferOptions& options)
      : end_(options), output_(options.file, options.endpoint.state_folder, options.on_warning) {
    open_stream({});
    if (output_.size() < stream_->committed().bytes) {
      // The sender will send everything again, and what remains of the file is compared with that.
      output_.disown();
      open_stream(Cursor{});
    }
    stored_ = stream_->committed();
    if (stream_->state() == StreamState::finished) {
      // A finished stream cannot be aborted, so no sender may hear of it until the output has proved to be the file.
      output_.resume_at(stored_, digest_kind());
      begin(Phase::already_finished);
    } else {
      writer_.run([this, place = stored_, kind = digest_kind()] { output_.resume_at(place, kind); },
                  [this] { begin(Phase::receiving); });
    }
  }

  Outcome run(const DiskWatchdog& watchdog) {
    end_.run(watchdog, [this] { return stream_.get(); });
    return stream_->status().peer ? Outcome::peer_heard : Outcome::no_peer_heard;
  }

 private:
  enum class Phase : uint8_t {
    verifying,  ///< The output file is being checked against the saved cursor.
    receiving,
    already_finished,  ///< An earlier run finished the transfer, and this one only answers a late sender.
  };

  enum class Sync : uint8_t {
    idle,
    running,
    running_behind,  ///< More has been stored since the sync began, so another must follow.
  };

  void open_stream(const std::optional<Cursor>& resume_from) {
    ReceiverOptions options;
    end_.set_stream_options(options, [this] { advance(); });
    options.resume_from = resume_from;
    options.window = Bytes(0);
    stream_.reset();
    stream_ = end_.transport().open_receiver(kStreamName, std::move(options));
  }

  void begin(Phase phase) {
    phase_ = phase;
    if (phase_ == Phase::already_finished) {
      end_.transport().call_at(end_.transport().now() + kWaitForSender, [this] { end_.conclude(); });
    }
    for (size_t i = 0; i < kPostedPieces; ++i) post(pool_.take());
    advance();
  }

  void post(PiecePool::Piece& piece) {
    if (!live()) return;
    posted_.push_back(&piece);
    stream_->post(piece);
  }

  void advance() {
    if (phase_ == Phase::verifying || end_.concluded()) return;
    const Cursor committed = stream_->committed();
    end_.report(*stream_, committed.bytes, committed.ended ? std::optional(committed.bytes) : std::nullopt);
    if (phase_ == Phase::already_finished) return;
    if (stream_->state() == StreamState::finished) return end_.conclude();
    if (stream_->state() == StreamState::failed) {
      const std::optional<Error> error = stream_->status().error;
      return end_.conclude(committed.ended && error->code() == ErrorCode::peer_silent ? std::nullopt : error);
    }
    while (std::optional<Message> message = stream_->receive()) store(*message);
  }

  void store(const Message& message) {
    end_.warn_if_it_lasts();
    PiecePool::Piece* piece = nullptr;
    if (!message.end.ended) {
      piece = posted_.front();
      posted_.pop_front();
    }
    writer_.run([this, message, kind = digest_kind()] { output_.store(message, kind); },
                [this, piece, end = message.end] {
                  if (piece != nullptr) post(*piece);
                  stored_ = end;
                  sync();
                });
  }

  /// One sync covers all that was stored before it began, and writing goes on beside it.
  void sync() {
    if (sync_ != Sync::idle) {
      sync_ = Sync::running_behind;
      return;
    }
    sync_ = Sync::running;
    syncer_.run(
        [this, is_last = stored_.ended] {
          output_.sync();
          if (is_last) output_.require_in_place();
        },
        [this, place = stored_] {
          const bool is_behind = std::exchange(sync_, Sync::idle) == Sync::running_behind;
          if (live()) stream_->commit(place);
          if (is_behind) sync();
        });
  }

  DigestKind digest_kind() const { return stream_->peer_details().digest_kind; }
  bool live() const { return stream_->state() != StreamState::failed && stream_->state() != StreamState::finished; }

  PiecePool pool_;
  TransferEnd end_;
  OutputFile output_;
  std::unique_ptr<ReceiveStream> stream_;
  FileThread writer_{end_.loop(), [this](const Error& error) { end_.abort(*stream_, error); }};
  FileThread syncer_{end_.loop(), [this](const Error& error) { end_.abort(*stream_, error); }};

  Phase phase_ = Phase::verifying;
  std::deque<PiecePool::Piece*> posted_;
  Cursor stored_;
  Sync sync_ = Sync::idle;
};

}  // namespace

Outcome receive_file(const TransferOptions& options) {
  const DiskWatchdog watchdog(options.timeout, options.on_hung_disk);
  return FileReceiver(options).run(watchdog);
}

}  // namespace taketurns::transfer
