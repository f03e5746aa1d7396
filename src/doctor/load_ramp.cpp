#include "doctor/load_ramp.h"

#include "sockets/socket_address.h"

namespace taketurns::doctor {
namespace {

using namespace std::chrono_literals;

constexpr Rate kFirstRate = Rate::bits_per_second(10e6);
constexpr Duration kShortSpell = 30ms;
constexpr Duration kLongSpell = 250ms;
constexpr Duration kMiddlingSpell = 100ms;
constexpr int kMaxLongSpells = 5;
constexpr int kMaxRepeats = 8;
// A gap in sending lowers the measured rate by twice its part of the spell.
constexpr Duration kMaxGap = kLongSpell / 12;
constexpr Duration kBatchTime = 250us;
constexpr Duration kMaxCatchUp = 10ms;
constexpr Duration kMarkInterval = 2ms;
constexpr Duration kDrainMargin = 5ms;
constexpr Duration kTcpStart = 500ms;
constexpr double kNearlyFull = 0.85;
constexpr double kLightLoad = 0.02;
constexpr double kKeptPace = 0.7;       // Of the intended rate. A sender below this is itself the limit.
constexpr double kNotableDrops = 0.02;  // Of what was sent. Fewer hardly change the measured rate.

class Ramp {
 public:
  Ramp(Conversation& conversation, LoadShape shape)
      : conversation_(conversation), link_(conversation.link()), shape_(std::move(shape)), mark_ports_(shape_.ports) {}

  // A late thread can make a short spell look like the limit, so only a long one ends the search.
  Load run() {
    int long_spells = 0;
    for (Rate rate = kFirstRate;; rate = rate * 2) {
      const Load trial = send_spell(rate, kShortSpell);
      if (!reached_limit(trial, rate)) continue;
      const Rate overload = std::clamp(trial.delivery_rate * 2, rate / 2, rate * 2);
      const Load load = send_unbroken_spell(overload, kLongSpell);
      if (reached_limit(load, overload) || ++long_spells == kMaxLongSpells) return load;
    }
  }

  Load in_half_size_packets(Rate path_rate) {
    const Bytes full = std::exchange(shape_.packet_size, shape_.packet_size * 0.5);
    const Load load = send_unbroken_spell(path_rate * kNearlyFull, kLongSpell);
    shape_.packet_size = full;
    return load;
  }

  // The load keeps most ports, so that it fills every ECMP path. Its batches are small, since a packet waits for one of
  // each port even where every port has its own queue.
  Load beside_idle_ports(Rate path_rate) {
    const LoadShape whole = shape_;
    const auto idle = shape_.ports.end() - std::max<ptrdiff_t>(1, std::ssize(shape_.ports) / 4);
    mark_ports_.assign(idle, shape_.ports.end());
    shape_.ports.erase(idle, shape_.ports.end());
    shape_.mark = mark_ports_.front().dscp;
    const Load load = send_unbroken_spell(path_rate * 2, kMiddlingSpell, kBatchTime / 4);
    mark_ports_ = (shape_ = whole).ports;
    return load;
  }

  // Plain packets show TCP's queue. That never empties, so delays count from those of a spell just before TCP starts.
  BesideTcp beside_tcp(Rate path_rate) {
    if (!conversation_.ask(TakeTcp{}).listens) return {};
    shape_.mark = 0;
    const Rate light = std::max(path_rate * kLightLoad, shape_.packet_size / (kLongSpell / 20));
    send_spell(light, kShortSpell);
    const Duration empty = from_wire(tally_.least_delay);
    const TcpSource source(local_address(link_.network().socket().descriptor()), shape_.port_range, link_.peer());
    conversation_.wait(now() + kTcpStart);
    if (!source.is_sending()) return {};

    BesideTcp result{.connected = true};
    const Load load = send_spell(light, kLongSpell);
    const Duration standing = std::max(from_wire(tally_.least_delay) - empty, Duration());
    if (load.marked_queue) result.plain_queue = *load.marked_queue + standing;
    if (tally_.has_plain) result.data_queue = load.queue + standing;
    result.data_rate = send_unbroken_spell(std::max(path_rate, light), kLongSpell).delivery_rate;
    return result;
  }

 private:
  static bool reached_limit(const Load& load, Rate intended) {
    return load.saturated() || load.sent / load.duration < intended * kKeptPace;
  }

  Load send_unbroken_spell(Rate rate, Duration span, Duration batch_time = kBatchTime) {
    Load load = send_spell(rate, span, batch_time);
    for (int repeats = 0; load.was_interrupted && repeats < kMaxRepeats; ++repeats)
      load = send_spell(rate, span, batch_time);
    return load;
  }

  Load send_spell(Rate rate, Duration span, Duration batch_time = kBatchTime) {
    ++spell_;
    const auto max_count = static_cast<int>(std::min(kMaxBatchDatagrams, kMaxBatchBytes / shape_.packet_size.count()));
    const int count =
        shape_.in_batches ? std::clamp(static_cast<int>(rate * batch_time / shape_.packet_size), 1, max_count) : 1;
    const Bytes batch = shape_.packet_size * count;
    Load load;
    const Time began = now();
    Time next_mark = began;
    Time last_sent = began;
    for (Time next = began; now() < began + span; next = std::max(next + batch / rate, now() - kMaxCatchUp)) {
      if (next > now()) conversation_.wait(next);
      load.was_interrupted |= now() - std::max(last_sent, next) > kMaxGap;
      last_sent = now();
      if (shape_.mark && now() >= next_mark) {
        next_mark = now() + kMarkInterval;
        send({.dscp = *shape_.mark}, /*is_mark=*/true);
      }
      send({.size = shape_.packet_size, .count = count}, /*is_mark=*/false);
      load.sent += batch;
    }
    load.was_interrupted |= now() - std::max(last_sent, began + span) > kMaxGap;
    load.duration = now() - began;
    for (const WorkingPort& port : shape_.ports)
      load.held_by_sender += link_.network().ports().find(port.index)->unsent();
    add_tally(load);
    return load;
  }

  void send(SendOptions options, bool is_mark) {
    const WorkingPort& port =
        is_mark ? mark_ports_[marks_++ % mark_ports_.size()] : shape_.ports[batches_++ % shape_.ports.size()];
    options.port = port.index;
    if (!is_mark) options.dscp = port.dscp;
    link_.send(Filler{spell_, to_wire(now().time_since_epoch() + port.least_delay), is_mark}, options);
  }

  // The first request waits behind one path's queue. The others' may be as long again.
  void add_tally(Load& load) {
    const Tally early = conversation_.ask(Tally{spell_});
    conversation_.wait(now() + std::min(from_wire(early.queue), kLongSpell) + kDrainMargin);
    const Tally& tally = tally_ = conversation_.ask(Tally{spell_});
    load.arrived = Bytes(tally.bytes);
    load.delivery_rate = Rate::bytes_per_second(static_cast<double>(tally.bytes_per_second));
    load.queue = from_wire(tally.queue);
    if (tally.has_marked) load.marked_queue = from_wire(tally.marked_queue);
    if (tally.has_gaps) load.drops_from = from_wire(tally.drops_from);
    const auto reads = static_cast<double>(std::max<uint64_t>(tally.reads, 1));
    load.datagrams_per_read = static_cast<double>(tally.datagrams) / reads;
    // A socket counts its drops in reads, not in datagrams.
    const uint32_t drops = tally.socket_drops - socket_drops_;
    socket_drops_ = tally.socket_drops;
    load.overran_receiver = load.arrived * (drops / reads) > load.sent * kNotableDrops;
  }

  Conversation& conversation_;
  Link& link_;
  LoadShape shape_;
  std::vector<WorkingPort> mark_ports_;
  Tally tally_;  // Of the last spell.
  uint32_t spell_ = 0;
  uint32_t socket_drops_ = 0;
  size_t batches_ = 0;
  size_t marks_ = 0;
};

}  // namespace

void measure_loads(Conversation& conversation, const LoadShape& shape, bool own_class, Direction& direction) {
  Ramp ramp(conversation, shape);
  const Load& load = direction.load.emplace(ramp.run());
  if (load.saturated() && !load.overran_receiver && load.delivery_rate > kFirstRate) {
    direction.half_size_load = ramp.in_half_size_packets(load.delivery_rate);
    if (shape.ports.size() > 1) direction.beside_idle_ports = ramp.beside_idle_ports(load.delivery_rate);
  }
  if (own_class) direction.beside_tcp = ramp.beside_tcp(load.delivery_rate);
}

}  // namespace taketurns::doctor
