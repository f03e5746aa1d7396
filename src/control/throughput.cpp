#include "control/throughput.h"

#include <utility>

#include "control/drain.h"

namespace taketurns {
namespace {

constexpr double kMostInATrip = 0.25;
constexpr double kTripsOfLoss = 12;
constexpr double kTripsOfLastingLoss = 200;
constexpr int kFewestPackets = 6;  // One loss among fewer says little.

}  // namespace

void Throughput::on_resume(Time now, Seconds period, bool forgets) {
  if (forgets) mean_ = mean_ * faded(1, (now - timed_) / period);
  timed_ = now;
  has_paused_ = !forgets;
  in_trip_ = lost_in_trip_ = {};
}

void Throughput::on_timing(const LawView& law, bool is_draining) {
  const double trips = law.elapsed / law.trip;
  in_trip_ = in_trip_ * std::exp(-trips);
  trip_loss_ = faded(trip_loss_, trips);
  loss_ = faded(loss_, trips / kTripsOfLoss);
  lasting_loss_ = faded(lasting_loss_, trips / kTripsOfLastingLoss) +
                  lost_in_trip_ / (lost_in_trip_ + in_trip_ + Bytes(1)) * trips / kTripsOfLastingLoss;
  lost_in_trip_ = lost_in_trip_ * std::exp(-trips);
  fresh_ = std::exchange(pending_, {});
  const Seconds time = std::max<Seconds>(law.now - std::exchange(timed_, law.now), Seconds(1e-9));
  if (std::exchange(has_paused_, false) || is_draining) return;
  const Seconds period = Drain::period(law);
  const double gain = 1 - std::exp(-time / period);
  const Rate rate = fresh_ / time;
  const bool is_clear = law.least < law.high() * law.trunks * (loss_ > 0.001 ? 1 : std::min(law.slowness(), 2.5));
  mean_ = mean_ * (1 - gain) + rate * gain;
  clear_mean_ = clear_mean_ * (1 - gain) + (is_clear ? rate : Rate::bits_per_second(1)) * gain;
  unhindered_ = std::max(unhindered_, clear_mean_);
}

void Throughput::on_delivered(Bytes size) {
  in_trip_ += size;
  pending_ += size;
}

double Throughput::on_lost(Bytes size, Bytes window, Bytes packet) {
  const Bytes fewest = std::max(packet * kFewestPackets, size);
  const double part = std::min(size / std::max({in_trip_, window, fewest}), kMostInATrip - trip_loss_);
  trip_loss_ += part;
  loss_ += part / kTripsOfLoss;
  lost_in_trip_ += size;
  return part;
}

}  // namespace taketurns
