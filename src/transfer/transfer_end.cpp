#include "transfer/transfer_end.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/despite_exceptions.h"
#include "base/stream_plumbing.h"
#include "transfer/name.h"
#include "transfer/optional_calls.h"

namespace taketurns::transfer {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTellingCheckInterval = 5ms;
constexpr Duration kBriefTelling = 1s;
/// After its last words, an end stays for this long, unless its peer says that it is leaving too. A sender that has
/// missed them asks again a few times meanwhile.
constexpr Duration kLinger = 150ms;
/// How often a sender speaks to the receiver of another transfer. Each finished file of a batch takes a few rounds.
constexpr Duration kIntroductionInterval = 20ms;

EventLoop open_loop(const EndpointOptions& options) {
  const DiskCall call("open", options.state_folder.native());
  return EventLoop(options);
}

}  // namespace

TransferEnd::TransferEnd(Owner& owner, const SendOptions& sender)
    : TransferEnd(owner, sender, Role::sender, sender.to) {}

TransferEnd::TransferEnd(Owner& owner, const TransferOptions& receiver)
    : TransferEnd(owner, receiver, Role::receiver, {}) {
  introduction_->listen();
}

TransferEnd::TransferEnd(Owner& owner, const TransferOptions& options, Role role, std::string to)
    : loop_(open_loop(options.endpoint)),
      owner_(owner),
      options_(options),
      role_(role),
      to_(std::move(to)),
      id_(transfer_id(options.name)),
      run_(random_id()),
      receipts_(options.endpoint.state_folder, role == Role::sender ? "sent" : "received"),
      finished_(id_, receipts_, loop_, failure_handlers()) {
  introduction_.emplace(
      transport(), [this] { return own_statement(); }, [this](const Statement& other) { hear(other); });
}

FileThread::Handlers TransferEnd::failure_handlers() {
  return {.on_error = [this](const Error& error) { abort(error); },
          .on_lack_of_memory =
              [this] {
                lacks_memory_ = true;
                loop_.stop();
              }};
}

void TransferEnd::set_stream_options(StreamOptions& stream, std::function<void()> on_change) const {
  stream.durable = true;
  stream.seekable = true;
  // The name and the compared bytes show whose file it holds, so a rival could bring only the same bytes.
  stream.no_rivals = stream.accepts_new_peer = true;
  stream.timeout = options_.timeout;
  stream.on_change = std::move(on_change);
}

void TransferEnd::report(uint64_t acknowledged, std::optional<uint64_t> size) {
  StreamStatus status = owner_.stream().status();
  const std::tuple news(acknowledged, status.state, status.stall_cause);
  if (std::exchange(reported_, news) != news) options_.on_progress({acknowledged, size, std::move(status)});
}

void TransferEnd::warn_if_it_lasts() {
  if (std::exchange(will_warn_, true)) return;
  transport().call_at(transport().now() + std::chrono::seconds(1), [this] {
    for (const std::string& warning : transport().statistics().warnings) options_.on_warning(warning);
  });
}

void TransferEnd::conclude(const std::optional<Error>& error) {
  if (std::exchange(concluded_, true)) return;
  if (error) {
    error_ = explained(*error);
    announce_failure(transport().now() + kLinger);
  } else if (owner_.stream().state() != StreamState::finished) {
    return loop_.stop();  // If this end stayed, a peer could attach to it in vain.
  } else if (role_ == Role::sender) {
    introduction_->offer(to_);
  }
  stop_once_told(transport().now());
}

// An end that has answered for this one would otherwise wait for as long as this one's loop is retried.
void TransferEnd::announce_failure(Time until) {
  if (transport().now() >= until || owner_.stream().peer_details().peer_heard) return introduction_.reset();
  if (role_ == Role::sender) introduction_->offer(to_);
  transport().call_at(transport().now() + kIntroductionInterval, [this, until] { announce_failure(until); });
}

void announce_early_failure(const TransferOptions& options, const std::string& to) noexcept {
  despite_exceptions([&] {
    EndpointOptions endpoint = options.endpoint;
    endpoint.state_folder.clear();
    EventLoop loop(endpoint);
    const Statement failure{transfer_id(options.name), random_id(), 0, {.kind = Answer::Kind::failed}, options.name};
    Introduction introduction(
        loop.transport(), [&] { return Statement(failure); }, [](const Statement&) {});
    to.empty() ? introduction.listen() : introduction.offer(to);
    loop.transport().call_at(loop.transport().now() + kLinger, [&] { loop.stop(); });
    loop.run();
  });
}

Error TransferEnd::explained(const Error& error) const {
  if (error.code() != ErrorCode::peer_silent) return error;
  const std::string_view remedy = has_earlier_end_ ? ". To confirm the file, run both ends again" : "";
  if (!other_ || finished_.helps(*other_)) {
    const bool doubts_key = !other_ && !owner_.stream().peer_details().peer_heard && !options_.key_advice.empty();
    const std::string advice = doubts_key ? ". The keys may differ. " + options_.key_advice : "";
    return {error.code(), fmt::format("{}{}{}", error.what(), remedy, advice)};
  }
  const std::string peer = role_ == Role::sender ? "the receiver at " + to_ : "the sender that called";
  const bool has_changed = other_->answer.run == run_ && other_->answer.kind == Answer::Kind::changed;
  return {
      ErrorCode::diverged,
      fmt::format("this transfer is named {:?}, but {} belongs to another transfer, named {:?}{}{}{}", options_.name,
                  peer, other_->name, has_changed ? ". Its file of this one is missing or has changed" : "",
                  has_earlier_end_ ? ". An earlier run had finished this one" : "", remedy)};
}

Statement TransferEnd::own_statement() const {
  if (concluded_) return {id_, run_, 0, {.kind = error_ ? Answer::Kind::failed : Answer::Kind::leaving}, options_.name};
  return {id_, run_, owner_.file_size(), other_ ? finished_.answer_for(*other_) : Answer{}, options_.name};
}

void TransferEnd::hear(const Statement& other) {
  // Both leave at once, since an end that is killed after its peer has left cannot finish when it is run again.
  const bool is_leaving = other.answer.kind == Answer::Kind::leaving;
  if (concluded_ && is_leaving && other.transfer == id_) loop_.stop();
  if (concluded_ || is_leaving) return;
  if (other.answer.kind == Answer::Kind::failed) return finished_.note_failed_asker();
  if (other.transfer == id_) return other_.reset();
  other_ = other;
  finished_.consider(other);
  Stream& stream = owner_.stream();
  if (stream.state() != StreamState::opening && stream.state() != StreamState::stalled) return;
  const Answer answer = other.answer.run == run_ ? other.answer : Answer{};
  const Answer own_answer = finished_.answer_for(other);
  if (answer.is_progress() || finished_.helps(other)) StreamPlumbing::of(stream).restart_timeout();
  if (answer.kind == Answer::Kind::intact) owner_.on_peers_file({owner_.file_size(), answer.digest});
  if (answer.kind == Answer::Kind::unknown && own_answer.kind == Answer::Kind::unknown) owner_.on_peer_gone();
}

void TransferEnd::look_for_peer() {
  if (concluded_) return;
  if (owner_.stream().state() == StreamState::flowing) return other_.reset();
  if (role_ == Role::sender) introduction_->offer(to_);
}

// A peer that has never been heard will fail at its timeout in any case, but after an earlier end it should learn why.
// A sender leaves without a word once it has been told, so a receiver cannot wait for proof of that.
void TransferEnd::stop_once_told(Time since) {
  const Time now = transport().now();
  const PeerDetails peer = owner_.stream().peer_details();
  const bool is_brief = now < since + kBriefTelling;
  const bool is_worth_waiting = peer.peer_heard ? role_ == Role::sender : has_earlier_end_;
  if (!peer.is_telling_peer || !(is_brief || is_worth_waiting)) {
    return transport().call_at(now + kLinger, [this] { loop_.stop(); });
  }
  if (error_ && !is_brief && !std::exchange(has_warned_of_telling_, true)) {
    options_.on_warning(fmt::format("the transfer has failed, and this end waits up to {} to tell the other",
                                    to_string(options_.timeout)));
  }
  transport().call_at(now + kTellingCheckInterval, [this, since] { stop_once_told(since); });
}

void TransferEnd::abort(const Error& error) {
  if (concluded_) return;
  Stream& stream = owner_.stream();
  if (stream.state() != StreamState::failed && stream.state() != StreamState::finished) stream.abort(error.what());
  conclude(error);
}

void TransferEnd::tick(const DiskWatchdog& watchdog) {
  StreamPlumbing::of(owner_.stream()).report_disk_wait(watchdog.longest_wait());
  std::ranges::for_each(take_warnings_about_calls(), options_.on_warning);
  look_for_peer();
  const Duration interval = other_ ? kIntroductionInterval : DiskWatchdog::kInterval;
  transport().call_at(transport().now() + interval, [&] { tick(watchdog); });
}

void TransferEnd::run(const DiskWatchdog& watchdog) {
  tick(watchdog);
  loop_.run();
  std::ranges::for_each(take_warnings_about_calls(), options_.on_warning);
  if (error_) throw Error(*error_);
  if (lacks_memory_) throw Error(out_of_memory_);
}

}  // namespace taketurns::transfer
