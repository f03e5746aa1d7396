#include "transfer/transfer_end.h"

#include <fmt/format.h>

#include <utility>

namespace taketurns::transfer {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTellingCheckInterval = 5ms;
constexpr Duration kBriefTelling = 1s;
/// After its last words, an end stays for this long. A sender that has missed them asks again a few times meanwhile.
constexpr Duration kSendersLinger = 20ms;
constexpr Duration kReceiversLinger = 150ms;
/// A finished end waits this long for a peer that was started with it, and may have lost its file. The whole timeout
/// would outlast the patience of the next transfer's peer.
constexpr Duration kFinishedEndsWait = 3s;

EventLoop open_loop(const EndpointOptions& options) {
  const DiskCall call("open", options.state_folder.native());
  return EventLoop(options);
}

}  // namespace

TransferEnd::TransferEnd(const SendOptions& sender) : TransferEnd(sender, Role::sender, sender.to) {}

TransferEnd::TransferEnd(const TransferOptions& receiver) : TransferEnd(receiver, Role::receiver, {}) {
  introduction_.listen();
}

TransferEnd::TransferEnd(const TransferOptions& options, Role role, std::string to)
    : loop_(open_loop(options.endpoint)),
      options_(options),
      role_(role),
      to_(std::move(to)),
      started_(transport().awake()),
      introduction_(transport(), options.name, [this](const OtherTransfer& other) { other_ = other; }) {}

void TransferEnd::set_stream_options(StreamOptions& stream, std::function<void()> on_change) const {
  stream.durable = true;
  stream.seekable = true;
  stream.timeout = options_.timeout;
  stream.on_change = std::move(on_change);
}

void TransferEnd::report(const Stream& stream, uint64_t acknowledged, std::optional<uint64_t> size) {
  StreamStatus status = stream.status();
  const std::tuple news(acknowledged, status.state, status.stall_cause);
  if (std::exchange(reported_, news) != news) options_.on_progress({acknowledged, size, std::move(status)});
}

void TransferEnd::warn_if_it_lasts() {
  if (std::exchange(will_warn_, true)) return;
  transport().call_at(transport().now() + std::chrono::seconds(1), [this] {
    for (const std::string& warning : transport().statistics().warnings) options_.on_warning(warning);
  });
}

void TransferEnd::set_past(Past past) {
  past_ = past;
  if (past == Past::finished) introduction_.note_finished();
}

void TransferEnd::conclude(const Stream& stream, const std::optional<Error>& error) {
  if (std::exchange(concluded_, true)) return;
  introduction_.note_finished();
  if (error) error_ = explained(*error, stream.peer_details().peer_heard);
  stop_once_told(stream, transport().now());
}

Error TransferEnd::explained(const Error& error, bool is_heard) const {
  if (error.code() != ErrorCode::peer_silent || (!other_ && (is_heard || options_.key_advice.empty()))) return error;
  if (!other_) return {error.code(), fmt::format("{}. The keys may differ. {}", error.what(), options_.key_advice)};
  const std::string peer = role_ == Role::sender ? "the receiver at " + to_ : "the sender that called";
  return {ErrorCode::diverged,
          fmt::format("this transfer is named {:?}, but {} belongs to another transfer, named {:?}", options_.name,
                      peer, other_->name)};
}

// Transfers use an address in turn, so an unfinished end of another one shows that this one's peer is not running.
// A finished one is no such sign, since its script may be about to start this transfer.
void TransferEnd::look_for_peer(const Stream& stream) {
  if (concluded_) return;
  const bool is_heard = stream.peer_details().peer_heard;
  if (stream.state() == StreamState::flowing) return other_.reset();
  role_ == Role::sender ? introduction_.offer(to_) : introduction_.listen();
  if (is_heard || !is_verified_) return;
  const bool has_waited = past_ == Past::finished && transport().awake() - started_ >= kFinishedEndsWait;
  if (has_waited || (past_ != Past::unfinished && other_ && other_->is_unfinished)) {
    concluded_ = true;
    loop_.stop();  // If this end lingered, a peer could attach to it in vain.
  }
}

// A peer that has never been heard will fail at its timeout in any case, unless it has an earlier end to rely on. A
// sender leaves without a word once it has been told, so a receiver cannot wait for proof of that.
void TransferEnd::stop_once_told(const Stream& stream, Time since) {
  const Time now = transport().now();
  const PeerDetails peer = stream.peer_details();
  const bool is_brief = now < since + kBriefTelling;
  const bool is_worth_waiting = peer.peer_heard ? role_ == Role::sender : has_earlier_end_;
  if (!peer.is_telling_peer || !(is_brief || is_worth_waiting)) {
    const Duration linger = role_ == Role::sender ? kSendersLinger : kReceiversLinger;
    return transport().call_at(now + linger, [this] { loop_.stop(); });
  }
  if (error_ && !is_brief && !std::exchange(has_warned_of_telling_, true)) {
    options_.on_warning(fmt::format("the transfer has failed, and this end waits up to {} to tell the other",
                                    to_string(options_.timeout)));
  }
  transport().call_at(now + kTellingCheckInterval, [this, &stream, since] { stop_once_told(stream, since); });
}

void TransferEnd::abort(Stream& stream, const Error& error) {
  if (concluded_) return;
  if (stream.state() != StreamState::failed && stream.state() != StreamState::finished) stream.abort(error.what());
  conclude(stream, error);
}

void TransferEnd::stop_for_lack_of_memory() {
  lacks_memory_ = true;
  loop_.stop();
}

void TransferEnd::tick(const DiskWatchdog& watchdog, const std::function<Stream*()>& stream) {
  if (Stream* open = stream()) {
    open->report_disk_wait(watchdog.longest_wait());
    look_for_peer(*open);
  }
  transport().call_at(transport().now() + DiskWatchdog::kInterval, [&] { tick(watchdog, stream); });
}

void TransferEnd::run(const DiskWatchdog& watchdog, const std::function<Stream*()>& stream) {
  tick(watchdog, stream);
  loop_.run();
  if (error_) throw Error(*error_);
  if (lacks_memory_) throw Error(out_of_memory_);
}

}  // namespace taketurns::transfer
