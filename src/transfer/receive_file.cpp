#include <deque>

#include "transfer/file_thread.h"
#include "transfer/name.h"
#include "transfer/output_file.h"
#include "transfer/transfer_end.h"
#include "transfer/unnamed_state.h"

namespace taketurns::transfer {
namespace {

constexpr size_t kPostedPieces = 48;

class FileReceiver final : private TransferEnd::Owner {
 public:
  explicit FileReceiver(const TransferOptions& options)
      : stream_name_(stream_name(options.name)), end_(*this, options), output_(options) {
    open_stream({});
    if (output_.size() < stream_->committed().bytes) {
      // The sender will send everything again, and what remains of the file is compared with that.
      output_.disown();
      open_stream(Cursor{});
    } else if (stream_->committed().ended) {
      end_.note_earlier_end();
    }
    stored_ = stream_->committed();
    writer_.run([this, place = stored_, kind = digest_kind()] { resume_at(place, kind); },
                [this] { stored_.bytes > 0 && digest_kind() == DigestKind::crc64 ? replace_crc() : begin(); });
  }

  void run(const DiskWatchdog& watchdog) { end_.run(watchdog); }

 private:
  enum class Phase : uint8_t {
    verifying,  ///< The output is being checked against the position to resume from, or the sender's file.
    receiving,
    end_received,  ///< In this run.
  };

  enum class Sync : uint8_t {
    idle,
    running,
    running_behind,  ///< More has been stored since the sync began, so another must follow.
  };

  Stream& stream() override { return *stream_; }
  uint64_t file_size() const override { return output_.size(); }

  void on_peers_file(const Contents& contents) override {
    if (std::exchange(phase_, Phase::verifying) == Phase::verifying) return;
    const auto conclude = [this, contents] {
      writer_.run([this, contents] { note_whole(contents.end(), DigestKind::fingerprint); },
                  [this] { end_.conclude(); });
    };
    writer_.run([this, contents] { output_.confirm(contents); },
                [this, conclude] { syncer_.run([this] { output_.sync(); }, conclude); });
  }

  /// These two run on the file thread.
  void resume_at(const Cursor& place, DigestKind kind) {
    output_.resume_at(place, kind);
    if (place.ended) note_whole(place, kind);
  }
  /// The output has been checked and synced.
  void note_whole(const Cursor& end, DigestKind kind) {
    output_.release();
    if (kind == DigestKind::fingerprint) end_.save_receipt({end.bytes, end.digest});
    output_.require_in_place();
  }

  void open_stream(const std::optional<Cursor>& resume_from) {
    ReceiverOptions options;
    end_.set_stream_options(options, [this] { advance(); });
    options.resume_from = resume_from;
    options.checks_position = true;
    options.window = Bytes(0);
    stream_.reset();
    stream_ = end_.transport().open_receiver(stream_name_, std::move(options));
  }

  /// An earlier release's cursor gets the output's fingerprint, so that checksums in the file cannot hide a change.
  /// Nobody has compared that fingerprint yet, so the transfer has not ended until a sender has.
  void replace_crc() {
    const auto place = std::make_shared<Cursor>(stored_);
    if (std::exchange(place->ended, false)) --place->messages;
    writer_.run([this, place] { place->digest = output_.fingerprint(place->bytes); },
                [this, place] {
                  if (live()) open_stream(stored_ = *place);
                  begin();
                });
  }

  /// The output has proved to hold what the stream's cursor says.
  void begin() {
    phase_ = Phase::receiving;
    if (live()) stream_->confirm_position();
    for (size_t i = 0; i < kPostedPieces; ++i) post(pool_.take());
    advance();
  }

  void post(PiecePool::Piece& piece) {
    if (!live()) return;
    posted_.push_back(&piece);
    stream_->post(piece);
  }

  void advance() {
    if (end_.concluded()) return;
    notice_old_state();
    if (phase_ == Phase::verifying) return;
    const Cursor committed = stream_->committed();
    end_.report(committed.bytes, committed.ended ? std::optional(committed.bytes) : std::nullopt);
    if (stream_->state() == StreamState::finished) return end_.conclude();
    if (stream_->state() == StreamState::failed) {
      const std::optional<Error> error = stream_->status().error;
      // The sender's last confirmation can always be lost, but the end was its word too.
      const bool has_all = phase_ == Phase::end_received && committed.ended;
      return end_.conclude(has_all && error->code() == ErrorCode::peer_silent ? std::nullopt : error);
    }
    while (std::optional<Message> message = stream_->receive()) store(*message);
  }

  void notice_old_state() {
    const uint64_t acknowledged = stream_->peer_details().sender_acknowledged;
    if (acknowledged <= std::max(noted_acknowledged_, stream_->committed().bytes)) return;
    noted_acknowledged_ = acknowledged;
    writer_.run([this, acknowledged] { output_.note_acknowledged(acknowledged); }, [] {});
  }

  void store(const Message& message) {
    end_.warn_if_it_lasts();
    PiecePool::Piece* piece = nullptr;
    if (message.end.ended) {
      phase_ = Phase::end_received;
    } else {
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
    syncer_.run([this] { output_.sync(); },
                [this, place = stored_] {
                  const bool is_behind = std::exchange(sync_, Sync::idle) == Sync::running_behind;
                  place.ended ? commit_end(place) : commit(place);
                  if (is_behind) sync();
                });
  }

  void commit(const Cursor& place) {
    if (live()) stream_->commit(place);
  }

  void commit_end(const Cursor& end) {
    writer_.run([this, end, kind = digest_kind()] { note_whole(end, kind); }, [this, end] { commit(end); });
  }

  DigestKind digest_kind() const { return digest_kind_of(*stream_); }
  bool live() const { return stream_->state() != StreamState::failed && stream_->state() != StreamState::finished; }

  const std::string stream_name_;
  PiecePool pool_;
  TransferEnd end_;
  OutputFile output_;
  std::unique_ptr<ReceiveStream> stream_;
  FileThread writer_{end_.loop(), end_.failure_handlers()};
  FileThread syncer_{end_.loop(), end_.failure_handlers()};

  Phase phase_ = Phase::verifying;
  uint64_t noted_acknowledged_ = 0;
  std::deque<PiecePool::Piece*> posted_;
  Cursor stored_;
  Sync sync_ = Sync::idle;
};

FileReceiver open_receiver(const TransferOptions& options) try { return FileReceiver(options); } catch (const Error&) {
  announce_early_failure(options);
  throw;
}

}  // namespace

void receive_file(const TransferOptions& options) {
  const DiskWatchdog watchdog(options.timeout, options.on_hung_disk);
  adopt_unnamed_receiver(options);
  open_receiver(options).run(watchdog);
}

}  // namespace taketurns::transfer
