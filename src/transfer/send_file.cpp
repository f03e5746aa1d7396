#include <algorithm>

#include "transfer/file_thread.h"
#include "transfer/name.h"
#include "transfer/receiver_list.h"
#include "transfer/source_file.h"
#include "transfer/transfer_end.h"
#include "transfer/unnamed_state.h"

namespace taketurns::transfer {
namespace {

constexpr Duration kWriterCheckInterval = std::chrono::milliseconds(50);

class FileSender {
 public:
  explicit FileSender(const SendOptions& options)
      : options_(options),
        source_(options.file),
        end_(options),
        receivers_(state_path(options, ReceiverList::kSuffix)) {
    open_stream({});
    const Cursor saved = stream_->queued();
    const DigestKind kind = digest_kind_of(*stream_);
    Cursor start = saved;
    if (saved.ended) {
      const bool is_last_receiver = stream_->acknowledged().ended && stream_->peer_details().knows_receiver;
      // A CRC cannot show that the source is still the file that was delivered, so the receiver must.
      if (kind == DigestKind::fingerprint && (is_last_receiver || receivers_.has(options.to)))
        end_.set_past(TransferEnd::Past::finished);
      end_.note_earlier_end();
      // From the start, the stream cannot confirm the end to the receiver before the source has been checked.
      open_stream(start = {});
    } else {
      receivers_.clear();
    }
    reader_.run([this, saved, kind] { source_.confirm(saved, kind); },
                [this, start, kind] {
                  end_.note_verified();
                  continue_from(start, kind);
                });
  }

  Outcome run(const DiskWatchdog& watchdog) {
    watch_for_writer();
    end_.run(watchdog, [this] { return stream_.get(); });
    source_.require_unchanged();  // The receiver's last check takes as long as reading the file.
    if (stream_->state() == StreamState::finished) return Outcome::peer_heard;
    end_.report(*stream_, source_.size(), source_.size());
    return Outcome::no_peer_heard;
  }

 private:
  enum class Phase : uint8_t {
    verifying,  ///< The source file is being checked against the position to resume from.
    reading,
    end_queued,
    ending,  ///< The stream is over, and the list of receivers is being saved.
  };

  void open_stream(const std::optional<Cursor>& resume_from) {
    SenderOptions options;
    end_.set_stream_options(options, [this] { advance(); });
    options.resume_from = resume_from;
    options.checks_source = true;
    options.awaits_confirmation = false;
    stream_.reset();
    stream_ = end_.transport().open_sender(options_.to, stream_name(options_.name), std::move(options));
  }

  /// Nothing is sent until the source has proved to hold what was delivered, so two versions are never spliced.
  void continue_from(const Cursor& place, DigestKind kind) {
    phase_ = Phase::verifying;
    ++attempt_;
    const bool sought = stream_->seek_request() == place;
    if (sought && place.bytes <= stream_->queued().bytes) unproven_place_ = place.bytes;
    reader_.run([this, place, kind] { source_.confirm(place, kind); },
                [this, place] {
                  phase_ = place.ended ? Phase::end_queued : Phase::reading;
                  if (stream_->seek_request() == place) stream_->seek(place);
                  next_read_ = burst_end_ = place.bytes;
                  declared_ = false;
                  advance();
                });
  }

  void advance() {
    const StreamState state = stream_->state();
    if (end_.concluded() || phase_ == Phase::ending) return;
    const bool is_heard = stream_->peer_details().peer_heard;
    if (is_heard && !std::exchange(is_unlisted_, true)) lister_.run([this] { receivers_.remove(options_.to); }, [] {});
    if (phase_ == Phase::verifying) return;
    if (stream_->seek_request()) return continue_from(*stream_->seek_request(), DigestKind::fingerprint);
    if (state == StreamState::failed || state == StreamState::finished) return end(stream_->status().error, is_heard);
    end_.report(*stream_, acknowledged(), source_.size());
    if (state != StreamState::opening) read_ahead();
  }

  /// What an earlier run delivered counts only if nobody has answered.
  void end(std::optional<Error> error, bool is_heard) {
    phase_ = Phase::ending;
    if (error && error->code() == ErrorCode::peer_silent && end_.past() == TransferEnd::Past::finished && !is_heard)
      error.reset();
    if (!error) end_.report(*stream_, source_.size(), source_.size());
    lister_.run([this, error] { error ? receivers_.remove(options_.to) : receivers_.add(options_.to); },
                [this, error] { end_.conclude(*stream_, error); });
  }

  /// Returns the bytes to report as acknowledged. It excludes what the receiver has or may have lost, until that is
  /// resent.
  uint64_t acknowledged() const {
    if (stream_->state() == StreamState::opening) return 0;
    const uint64_t released = stream_->queued().bytes - held_bytes_;
    return released == unproven_place_ ? 0 : std::min(stream_->acknowledged().bytes, released);
  }

  void read_ahead() {
    while (next_read_ < source_.size() && pool_.in_use() < kMaxUnacknowledgedPieces) {
      if (next_read_ == burst_end_ && !begin_burst()) return;
      read_piece(std::min<uint64_t>(kPieceSize, burst_end_ - next_read_));
    }
    if (next_read_ < source_.size() || phase_ == Phase::end_queued) return;
    phase_ = Phase::end_queued;
    reader_.run([this] { source_.confirm_end(); },
                [this, attempt = attempt_] {
                  if (still_wanted(attempt)) stream_->finish();
                });
  }

  bool begin_burst() {
    const Time now = end_.transport().now();
    if (now < next_burst_) return false;
    const uint64_t rest = source_.size() - next_read_;
    const uint64_t size = std::min<uint64_t>(rest, options_.burst.count());
    burst_end_ = next_read_ + size;
    if (options_.every > Duration::zero()) {
      // A late timer does not shift the schedule, but bursts that were missed in a stall are not made up for.
      next_burst_ = (now < next_burst_ + options_.every ? next_burst_ : now) + options_.every;
      wake_at(next_burst_);
      end_.transport().declare_burst(Bytes(size));
    } else if (!std::exchange(declared_, true)) {
      end_.transport().declare_burst(Bytes(rest));  // With no gaps, the network sees one burst.
    }
    return true;
  }

  void read_piece(size_t size) {
    PiecePool::Piece& piece = pool_.take();
    const std::span bytes(piece.data(), size);
    reader_.run([this, bytes] { source_.read(bytes); },
                [this, bytes, &piece, attempt = attempt_] {
                  held_bytes_ += bytes.size();
                  const std::shared_ptr<const void> owner(&piece, [this, bytes, &piece](auto) {
                    held_bytes_ -= bytes.size();
                    pool_.give_back(piece);
                  });
                  if (still_wanted(attempt)) stream_->send({bytes, owner});
                });
    next_read_ += size;
  }

  bool still_wanted(uint64_t attempt) const {
    return attempt == attempt_ && stream_->state() != StreamState::failed && !stream_->seek_request();
  }

  void watch_for_writer() {
    try {
      source_.require_no_writer();
    } catch (const Error& error) {
      return end_.abort(*stream_, error);
    }
    end_.transport().call_at(end_.transport().now() + kWriterCheckInterval, [this] { watch_for_writer(); });
  }

  void wake_at(Time time) {
    end_.transport().call_at(time, [this] { advance(); });
  }

  const SendOptions& options_;
  SourceFile source_;
  PiecePool pool_;
  uint64_t held_bytes_ = 0;  // Bytes that are queued and not yet committed.
  TransferEnd end_;
  ReceiverList receivers_;
  std::unique_ptr<SendStream> stream_;
  FileThread reader_{end_, [this](const Error& error) { end_.abort(*stream_, error); }};
  FileThread lister_{end_, [this](const Error& error) { end_.abort(*stream_, error); }};

  bool is_unlisted_ = false;
  uint64_t unproven_place_ = 0;  // The position of a receiver that fell behind, which it may not have synced yet.
  Phase phase_ = Phase::verifying;
  uint64_t attempt_ = 0;  // This grows with each seek, so that reads from before the seek are discarded.
  uint64_t next_read_ = 0;
  uint64_t burst_end_ = 0;
  Time next_burst_;
  bool declared_ = false;
};

}  // namespace

Outcome send_file(const SendOptions& options) {
  if (options.burst <= Bytes(0)) throw Error(ErrorCode::invalid_argument, "a burst must hold at least one byte");
  const DiskWatchdog watchdog(options.timeout, options.on_hung_disk);
  adopt_unnamed_sender(options);
  return FileSender(options).run(watchdog);
}

}  // namespace taketurns::transfer
