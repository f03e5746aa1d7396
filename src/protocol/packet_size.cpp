#include "protocol/packet_size.h"

#include <algorithm>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Bytes kEthernet{1500};
constexpr Bytes kIpv6Minimum{1280};
constexpr Bytes kIpv4Minimum{576};
constexpr Bytes kLeastRouteMtu{552};  // Linux believes no smaller report.
constexpr Bytes kLargestPacket{kMaxBatchBytes + 28};

constexpr int kSuspiciousRounds = 4;
constexpr int kSuspiciousRoundsOnOnePort = 3;
constexpr int kProbesOfProof = 4;
// The search ends once it could gain less than this part of the size.
constexpr double kSearchPrecision = 0.01;
// Congestion can pass for a black hole, so the first retry of what was given up comes soon.
constexpr Duration kFirstRetry = 1s;
constexpr Duration kLongestRetry = 30s;

bool names_as_received(const Ack& ack, PacketNumber number) {
  PacketNumber edge = ack.next;
  for (size_t run = 0; run < ack.run_count && number < edge; ++run) {
    edge -= std::min<uint64_t>(ack.runs[run], edge);
    if (number >= edge) return run % 2 == 0;
  }
  return false;
}

}  // namespace

int PacketSize::LossRun::add(uint32_t size, Time sent, Time now) {
  if (sent < round_began) {
    largest = std::max(largest, size);
    return 0;
  }
  largest = size;
  round_began = now;
  return ++rounds;
}

PacketSize::PacketSize(Context& context, const Address& peer, Prober& prober)
    : context_(context),
      peer_(peer),
      prober_(prober),
      follows_route_(context.settings.mtu == Bytes()),
      ceiling_(ask_ceiling()),
      current_(ceiling_),
      uses_gso_(context.settings.gso),
      probe_overdue_(context.clock, [this] { on_probe_overdue(); }),
      retry_interval_(kFirstRetry),
      next_retry_(context.clock.now() + kLongestRetry) {}

Bytes PacketSize::ask_ceiling() {
  const Bytes stated =
      context_.settings.mtu > Bytes() ? std::min(context_.settings.mtu, kLargestPacket) : kLargestPacket;
  return follows_route_ ? std::clamp(context_.platform.network.mtu_toward(peer_), kLeastRouteMtu, stated) : stated;
}

Bytes PacketSize::safe_size() const {
  return current_ > kIpv6Minimum ? kIpv6Minimum : std::min(current_, kIpv4Minimum);
}

void PacketSize::on_sent() {
  if (context_.platform.network.exceeded_mtu()) {
    follows_route_ = true;
    ceiling_ = ask_ceiling();
    if (ceiling_ < current_) {
      current_ = ceiling_;
      rest();
    }
  } else if (trial_.question == Question::none && context_.clock.now() >= next_retry_) {
    ceiling_ = ask_ceiling();
    retry_interval_ = std::min(2 * retry_interval_, kLongestRetry);
    batch_probe_is_next_ = context_.settings.gso && !uses_gso_;
    current_ < ceiling_ ? ask(Question::larger_passes, ceiling_) : rest();
  }
}

void PacketSize::on_received(const SentPacket& packets) {
  large_losses_.end_if_matched(packets.datagram_size);
  if (packets.port < large_losses_by_port_.size()) {
    large_losses_by_port_[packets.port].end_if_matched(packets.datagram_size);
  }
  if (packets.segmented) batch_losses_ = {};
}

void PacketSize::on_lost(const SentPacket& packet) {
  const uint32_t size = packet.datagram_size;
  if (Bytes(size) <= kIpv4Minimum) return;
  const Time now = context_.clock.now();
  large_losses_by_port_.resize(std::max<size_t>(large_losses_by_port_.size(), packet.port + 1));
  const bool on_all = large_losses_.add(size, packet.sent, now) >= kSuspiciousRounds;
  const bool on_one = large_losses_by_port_[packet.port].add(size, packet.sent, now) >= kSuspiciousRoundsOnOnePort;
  const bool of_batches = packet.segmented && batch_losses_.add(0, packet.sent, now) >= kSuspiciousRounds;
  if (!(on_all || on_one || of_batches) || trial_.question != Question::none) return;
  suspect_ = packet.port;
  large_losses_ = large_losses_by_port_[suspect_] = {};
  if (of_batches) batch_losses_ = {};
  batch_probe_is_next_ = of_batches;
  ask(Question::size_passes, current_);
}

// The timer sends the probe, since the caller may be in the midst of the records of sent packets.
void PacketSize::ask(Question question, Bytes size) {
  trial_ = {.question = question, .size = size};
  probe_overdue_.set(context_.clock.now());
}

void PacketSize::send_probe() {
  trial_.witness = prober_.send_size_probe(suspect_, trial_.size, trial_.question == Question::batches_pass ? 2 : 1);
  trial_.witness_arrived = false;
  probe_overdue_.set(context_.clock.now() + prober_.reply_time() + kLazyReply);
}

void PacketSize::on_ack(const Ack& ack) {
  if (trial_.witness == 0) return;
  if (names_as_received(ack, trial_.witness - 1)) return conclude(true);
  trial_.witness_arrived |= names_as_received(ack, trial_.witness);
}

void PacketSize::on_probe_overdue() {
  if (trial_.witness != 0) ++(trial_.witness_arrived ? trial_.lost : trial_.unanswered);
  if (trial_.lost == kProbesOfProof) return conclude(false);
  if (trial_.unanswered < kProbesOfProof) return send_probe();
  // That path is dead, and shows nothing. A search goes on where there is life.
  const bool moves = std::exchange(suspect_, prober_.live_port()) != prober_.live_port();
  moves&& trial_.question != Question::size_passes ? ask(trial_.question, trial_.size) : rest();
}

void PacketSize::conclude(bool passed) {
  if (trial_.question == Question::batches_pass) {
    uses_gso_ = passed;
    return rest();
  }
  if (trial_.question == Question::size_passes) {
    if (passed) return rest();
    batch_probe_is_next_ = false;
    current_ = safe_size();
  }
  (passed ? current_ : too_large_) = trial_.size;
  current_ == ceiling_ ? rest() : search_upward();
}

void PacketSize::search_upward() {
  if (current_ < kEthernet && kEthernet < too_large_) return ask(Question::larger_passes, kEthernet);
  if (too_large_ - current_ <= current_ * kSearchPrecision) return rest();
  ask(Question::larger_passes, Bytes((current_ + too_large_).count() / 2));
}

void PacketSize::rest() {
  if (std::exchange(batch_probe_is_next_, false) && current_ * 2 <= Bytes(kMaxBatchBytes)) {
    return ask(Question::batches_pass, current_);
  }
  const bool is_whole = current_ >= ceiling_ && uses_gso_ == context_.settings.gso;
  const Time now = context_.clock.now();
  const Time retry = now + (is_whole ? kLongestRetry : retry_interval_);
  next_retry_ = next_retry_ > now ? std::min(next_retry_, retry) : retry;
  trial_ = {};
  probe_overdue_.cancel();
}

}  // namespace taketurns
