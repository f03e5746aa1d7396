#include <fmt/format.h>

#include <algorithm>

#include "base/host_and_port.h"
#include "sockets/resolver.h"
#include "transfer/file_thread.h"
#include "transfer/name.h"
#include "transfer/source_file.h"
#include "transfer/transfer_end.h"
#include "transfer/unnamed_state.h"

namespace taketurns::transfer {
namespace {

constexpr Duration kWriterCheckInterval = std::chrono::milliseconds(50);
constexpr Duration kLookupStep = std::chrono::milliseconds(100);
constexpr Duration kLookupPatience = std::chrono::seconds(5);
constexpr int kMaxLookups = 16;

class FileSender final : private TransferEnd::Owner {
 public:
  FileSender(const SendOptions& options, SourceFile& source)
      : options_(options), source_(source), end_(*this, options) {
    open_stream({});
    const Cursor saved = stream_->queued();
    const DigestKind kind = digest_kind_of(*stream_);
    Cursor start = saved;
    if (saved.ended) {
      end_.note_earlier_end();
      // From the start, the stream cannot confirm the end to the receiver before the source has been checked.
      open_stream(start = {});
    }
    reader_.run([this, saved, kind] { source_.confirm(saved, kind); },
                [this, start, kind] { continue_from(start, kind); });
  }

  /// Returns the address of the receiver that has the file.
  std::optional<Address> run(const DiskWatchdog& watchdog) {
    watch_for_writer();
    end_.run(watchdog);
    return stream_->status().peer;
  }

 private:
  enum class Phase : uint8_t {
    verifying,  ///< The source file is being checked against the position to resume from, or the receiver's file.
    reading,
    end_queued,
  };

  Stream& stream() override { return *stream_; }
  uint64_t file_size() const override { return source_.size(); }

  void on_peers_file(const Contents& contents) override {
    if (std::exchange(phase_, Phase::verifying) == Phase::verifying) return;
    ++attempt_;
    reader_.run([this, contents] { confirm(contents.end(), DigestKind::fingerprint); }, [this] { end({}); });
  }

  // The stream would wait out its timeout to tell the receiver that the end is acknowledged.
  void on_peer_gone() override {
    if (phase_ == Phase::end_queued && stream_->acknowledged().ended) end({});
  }

  /// This runs on the file thread.
  void confirm(const Cursor& place, DigestKind kind) {
    source_.confirm(place, kind);
    if (place.ended) end_.save_receipt(source_.confirmed());
  }

  void open_stream(const std::optional<Cursor>& resume_from) {
    SenderOptions options;
    end_.set_stream_options(options, [this] { advance(); });
    options.resume_from = resume_from;
    options.checks_source = true;
    stream_.reset();
    stream_ = end_.transport().open_sender(options_.to, stream_name(options_.name), std::move(options));
  }

  /// Nothing is sent until the source has proved to hold what was delivered, so two versions are never spliced.
  void continue_from(const Cursor& place, DigestKind kind) {
    phase_ = Phase::verifying;
    ++attempt_;
    const bool sought = stream_->seek_request() == place;
    if (sought && place.bytes <= stream_->queued().bytes) unproven_place_ = place.bytes;
    reader_.run([this, place, kind] { confirm(place, kind); },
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
    if (end_.concluded() || phase_ == Phase::verifying) return;
    if (stream_->seek_request()) return continue_from(*stream_->seek_request(), DigestKind::fingerprint);
    if (state == StreamState::failed || state == StreamState::finished) return end(stream_->status().error);
    end_.report(acknowledged(), source_.size());
    if (state != StreamState::opening) read_ahead();
  }

  void end(const std::optional<Error>& error) {
    if (!error) end_.report(source_.size(), source_.size());
    end_.conclude(error);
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
    reader_.run(
        [this] {
          source_.confirm_end();
          end_.save_receipt(source_.confirmed());
        },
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
      return end_.abort(error);
    }
    end_.transport().call_at(end_.transport().now() + kWriterCheckInterval, [this] { watch_for_writer(); });
  }

  void wake_at(Time time) {
    end_.transport().call_at(time, [this] { advance(); });
  }

  const SendOptions& options_;
  SourceFile& source_;
  PiecePool pool_;
  uint64_t held_bytes_ = 0;  // Bytes that are queued and not yet committed.
  TransferEnd end_;
  std::unique_ptr<SendStream> stream_;
  FileThread reader_{end_.loop(), end_.failure_handlers()};

  uint64_t unproven_place_ = 0;  // The position of a receiver that fell behind, which it may not have synced yet.
  Phase phase_ = Phase::verifying;
  uint64_t attempt_ = 0;  // This grows with each seek, so that reads from before the seek are discarded.
  uint64_t next_read_ = 0;
  uint64_t burst_end_ = 0;
  Time next_burst_;
  bool declared_ = false;
};

SourceFile open_source(const SendOptions& options) try {
  return SourceFile(options.file, options.has_no_other_writers);
} catch (const Error&) {
  announce_early_failure(options, options.to);
  throw;
}

std::optional<Address> send_once(const SendOptions& options, const DiskWatchdog& watchdog) {
  SourceFile source = open_source(options);
  const std::optional<Address> receiver = FileSender(options, source).run(watchdog);
  source.require_unchanged();  // The receiver's last check takes as long as reading the file.
  return receiver;
}

// A name server that fails or is silent says nothing against the receiver. One may give only some addresses at a time.
bool has_moved(const SendOptions& options, const Address& receiver) {
  if (HostAndPort(options.to).address) return false;
  Resolver resolver;
  int lookups = 0;
  std::future<std::vector<Address>> lookup = resolver.look_up(options.to);
  // Waiting in steps keeps a freeze of this process from passing for the server's silence.
  for (Duration left = std::min(options.timeout, kLookupPatience); left > Duration{} && lookups < kMaxLookups;) {
    if (lookup.wait_for(kLookupStep) != std::future_status::ready) {
      left -= kLookupStep;
      continue;
    }
    try {
      if (std::ranges::count(lookup.get(), receiver) > 0) return false;
    } catch (const Error&) {
      break;
    }
    ++lookups;
    lookup = resolver.look_up(options.to);
  }
  return lookups > 0;
}

}  // namespace

void send_file(const SendOptions& options) {
  if (options.burst <= Bytes(0)) throw Error(ErrorCode::invalid_argument, "a burst must hold at least one byte");
  const DiskWatchdog watchdog(options.timeout, options.on_hung_disk);
  adopt_unnamed_sender(options);
  while (const std::optional<Address> receiver = send_once(options, watchdog)) {
    if (!has_moved(options, *receiver)) return;
    options.on_warning(fmt::format("the receiver at {} has the file, but {} no longer leads there, so it is sent again",
                                   to_string(*receiver), options.to));
  }
}

}  // namespace taketurns::transfer
