#include "control/departures.h"

#include <algorithm>
#include <cmath>

namespace taketurns {

void Departures::restart() {
  paced_.clear();
  paced_.push_back({});
  lost_ = 0;
}

void Departures::on_pace(double now, double pace) {
  const Point last = paced_.back();
  if (now > last.time || paced_.size() == 1) paced_.push_back({now, last.bytes + pace * (now - last.time)});
}

// Samples overtake each other by less than a round trip.
Departures::Point Departures::departure(double sent, double queue, double trip) {
  while (paced_.size() > 2 && paced_[1].time < sent - trip) paced_.pop_front();
  const size_t later = paced_.partition_point([&](const Point& each) { return each.time <= sent; });
  const size_t next = std::clamp<size_t>(later, 1, paced_.size() - 1);
  const Point &from = paced_[next - 1], &to = paced_[next];
  const double part = std::clamp((sent - from.time) / (to.time - from.time + 1e-12), 0.0, 1.0);
  latest_ = sent + queue;
  return {latest_, std::lerp(from.bytes, to.bytes, part) - lost_};
}

void Departures::begin(double sent, double queue, double trip, double share, double lag) {
  departed_ = departure(sent, queue, trip);
  earlier_ = {departed_.time - lag, departed_.bytes - share * lag};
}

void Departures::add(double sent, double queue, double trip, double gain) {
  earlier_.follow(departed_, gain);
  departed_.follow(departure(sent, queue, trip), gain);
}

double Departures::share(double lag) const {
  return (departed_.bytes - earlier_.bytes) / std::max(departed_.time - earlier_.time, lag / 4);
}

double Departures::predicted_queue(double share) const {
  return departed_.time + (paced_.back().bytes - lost_ - departed_.bytes) / share - paced_.back().time;
}

}  // namespace taketurns
