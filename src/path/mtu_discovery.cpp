#include "path/mtu_discovery.h"

#include <algorithm>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Bytes kEthernet{1500};
constexpr Bytes kIpv6Minimum{1280};
constexpr Bytes kIpv4Minimum{576};
constexpr Bytes kMinRouteMtu{552};  // Linux ignores ICMP reports of a smaller MTU.
constexpr Bytes kMaxPacket{kMaxBatchBytes + 28};

constexpr int kSuspiciousRounds = 4;
constexpr int kSuspiciousRoundsOnOnePort = 3;
constexpr int kMaxProbes = 4;
// The search ends once it could gain less than this part of the size.
constexpr double kSearchPrecision = 0.01;
// Congestion can look like a black hole, so an abandoned size or offload is first retried soon.
constexpr Duration kFirstRetry = 1s;
constexpr Duration kMaxRetry = 30s;

bool is_acked(const Ack& ack, PacketNumber number) {
  PacketNumber edge = ack.next;
  for (size_t run = 0; run < ack.run_count && number < edge; ++run) {
    edge -= std::min<uint64_t>(ack.runs[run], edge);
    if (number >= edge) return run % 2 == 0;
  }
  return false;
}

}  // namespace

MtuDiscovery::MtuDiscovery(Context& context, const Rail& peer, Prober& prober)
    : context_(context),
      peer_(peer),
      prober_(prober),
      max_size_(query_max_size()),
      current_(max_size_),
      uses_gso_(context.settings.gso),
      probe_overdue_(context.clock, [this] { on_probe_overdue(); }),
      retry_interval_(kFirstRetry),
      next_retry_(context.clock.now() + kMaxRetry) {}

Bytes MtuDiscovery::max_size_toward(Context& context, const Rail& peer, bool follows_route) {
  const bool is_stated = context.settings.mtu > Bytes();
  const Bytes most = is_stated ? std::min(context.settings.mtu, kMaxPacket) : kMaxPacket;
  return is_stated && !follows_route ? most : std::clamp(context.platform.network.mtu_toward(peer), kMinRouteMtu, most);
}

Bytes MtuDiscovery::safe_size() const {
  return current_ > kIpv6Minimum ? kIpv6Minimum : std::min(current_, kIpv4Minimum);
}

void MtuDiscovery::on_sent() {
  if (context_.platform.network.exceeded_mtu()) {
    follows_route_ = true;
    max_size_ = query_max_size();
    if (max_size_ < current_) {
      current_ = max_size_;
      stop_probing();
    }
  } else if (probing_.goal == Goal::none && context_.clock.now() >= next_retry_) {
    max_size_ = query_max_size();
    retry_interval_ = std::min(2 * retry_interval_, kMaxRetry);
    batch_probe_is_next_ = context_.settings.gso && !uses_gso_;
    current_ < max_size_ ? start_probing(Goal::raise_size, max_size_) : stop_probing();
  }
}

void MtuDiscovery::on_received(const SentPacket& packets) {
  large_losses_.end_if_matched(packets.datagram_size);
  if (packets.port < large_losses_by_port_.size()) {
    large_losses_by_port_[packets.port].end_if_matched(packets.datagram_size);
  }
  if (packets.segmented && packets.batch_size >= shortest_lost_batch_) batch_losses_ = {};
}

void MtuDiscovery::on_lost(const SentPacket& packet) {
  const uint32_t size = packet.datagram_size;
  // Every path carries a packet this small, but not always a batch of them.
  if (Bytes(size) <= kIpv4Minimum && !(packet.segmented && current_ <= kIpv4Minimum)) return;
  const Time now = context_.clock.now();
  large_losses_by_port_.resize(std::max<size_t>(large_losses_by_port_.size(), packet.port + 1));
  const bool on_all = large_losses_.add(size, packet.sent, now) >= kSuspiciousRounds;
  const bool on_one = large_losses_by_port_[packet.port].add(size, packet.sent, now) >= kSuspiciousRoundsOnOnePort;
  if (packet.segmented && (batch_losses_.rounds == 0 || packet.batch_size < shortest_lost_batch_)) {
    shortest_lost_batch_ = packet.batch_size;
  }
  const bool of_batches =
      packet.segmented && batch_losses_.add(packet.batch_size, packet.sent, now) >= kSuspiciousRounds;
  if (!(on_all || on_one || of_batches) || probing_.goal != Goal::none) return;
  probed_port_ = packet.port;
  large_losses_ = large_losses_by_port_[probed_port_] = {};
  if (of_batches) probed_batch_ = std::exchange(batch_losses_, {}).largest;
  batch_probe_is_next_ = of_batches;
  start_probing(Goal::confirm_size, current_);
}

void MtuDiscovery::confirm(PortIndex port) {
  if (probing_.goal == Goal::confirm_size || current_ <= kIpv4Minimum) return;
  probed_port_ = port;
  start_probing(Goal::confirm_size, current_);
}

void MtuDiscovery::retry_soon() {
  stop_probing();
  next_retry_ = context_.clock.now();
}

// The probe is sent from the timer, because the caller may be iterating over the records of sent packets.
void MtuDiscovery::start_probing(Goal goal, Bytes size) {
  probing_ = {.goal = goal, .size = size};
  probe_overdue_.set(context_.clock.now());
}

int MtuDiscovery::packets_in_probe() const {
  if (probing_.goal != Goal::confirm_gso) return 1;
  const auto size = static_cast<size_t>(probing_.size.count());
  const size_t most = std::min(kMaxBatchDatagrams, kMaxBatchBytes / (size - network_overhead(peer_)));
  return static_cast<int>(std::min(std::max<size_t>((probed_batch_ + size - 1) / size, 2), most));
}

void MtuDiscovery::send_probe() {
  probing_.companion = prober_.send_size_probe(probed_port_, probing_.size, packets_in_probe());
  probing_.companion_arrived = false;
  probe_overdue_.set(context_.clock.now() + prober_.reply_time() + kMaxAckDelay);
}

void MtuDiscovery::on_ack(const Ack& ack) {
  if (probing_.companion == 0) return;
  // A full queue drops a part of a batch, and a driver drops all of it.
  for (int back = packets_in_probe(); back > 0; --back) {
    if (is_acked(ack, probing_.companion - back)) return on_result(true);
  }
  probing_.companion_arrived |= is_acked(ack, probing_.companion);
}

void MtuDiscovery::on_probe_overdue() {
  if (probing_.companion != 0) ++(probing_.companion_arrived ? probing_.lost : probing_.unanswered);
  if (probing_.lost == kMaxProbes) return on_result(false);
  if (probing_.unanswered < kMaxProbes) return send_probe();
  // The probed path is dead, so the result is unknown. A search for a larger size continues on a working port.
  const bool moves = std::exchange(probed_port_, prober_.live_port()) != prober_.live_port();
  moves&& probing_.goal != Goal::confirm_size ? start_probing(probing_.goal, probing_.size) : stop_probing();
}

void MtuDiscovery::on_result(bool passed) {
  if (probing_.goal == Goal::confirm_gso) {
    uses_gso_ = passed;
    return stop_probing();
  }
  if (probing_.goal == Goal::confirm_size) {
    if (passed) return stop_probing();
    batch_probe_is_next_ = false;
    current_ = safe_size();
  }
  (passed ? current_ : too_large_) = probing_.size;
  current_ == max_size_ ? stop_probing() : search_upward();
}

void MtuDiscovery::search_upward() {
  if (current_ < kEthernet && kEthernet < too_large_) return start_probing(Goal::raise_size, kEthernet);
  if (too_large_ - current_ <= current_ * kSearchPrecision) return stop_probing();
  start_probing(Goal::raise_size, Bytes((current_ + too_large_).count() / 2));
}

void MtuDiscovery::stop_probing() {
  if (std::exchange(batch_probe_is_next_, false) && current_ * 2 <= Bytes(kMaxBatchBytes)) {
    return start_probing(Goal::confirm_gso, current_);
  }
  const bool is_whole = current_ >= max_size_ && uses_gso_ == context_.settings.gso;
  const Time now = context_.clock.now();
  const Time retry = now + (is_whole ? kMaxRetry : retry_interval_);
  next_retry_ = next_retry_ > now ? std::min(next_retry_, retry) : retry;
  probing_ = {};
  probe_overdue_.cancel();
}

}  // namespace taketurns
