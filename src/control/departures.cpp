#include "control/departures.h"

#include <algorithm>
#include <cmath>

namespace taketurns {

void Departures::restart() {
  paced_.clear();
  paced_.push_back({});
  last_ = {};
  early_ = size_ = lost_ = 0;
}

void Departures::on_pace(double now, double pace) {
  const Point last = paced_.back();
  if (now > last.time || paced_.size() == 1) paced_.push_back({now, last.bytes + pace * (now - last.time)});
}

double Departures::paced_until(double time) const {
  const size_t later = paced_.partition_point([&](const Point& each) { return each.time <= time; });
  const size_t next = std::clamp<size_t>(later, 1, paced_.size() - 1);
  const Point &from = paced_[next - 1], &to = paced_[next];
  return std::lerp(from.bytes, to.bytes, std::clamp((time - from.time) / (to.time - from.time + 1e-12), 0.0, 1.0));
}

// A batch that went early met more queue, and a queue fell while the flow sent nothing. Neither changed its share.
double Departures::on_batch(const Batch& batch, double share, double slack) {
  const double paced = paced_until(batch.sent);
  if (batch.sent < last_.sent) return paced;
  const bool follows = size_ > 0 && batch.sent - last_.sent < batch.since_last + 1e-7;
  if (!follows) used_ = paced;
  const double unused = paced - used_;
  if (unused > size_ + slack) {
    const double counted = paced - paced_until(last_.sent) - early_;
    const double at_share = share * (batch.sent + batch.queue - last_.sent - last_.queue);
    lost_ += std::clamp(std::min(counted - at_share, counted), 0.0, unused);
  }
  last_ = batch;
  early_ = batch.size > 0 ? std::clamp(-unused, 0.0, 2 * std::max(size_, slack)) : 0;
  if (batch.size > 0) {
    size_ = batch.size;
    used_ = paced + early_ + size_;
  }
  return paced + early_;
}

// Samples overtake each other by less than a round trip.
Departures::Point Departures::departure(double sent, double queue, double trip) {
  while (paced_.size() > 2 && paced_[1].time < std::min(sent, last_.sent) - trip) paced_.pop_front();
  latest_ = sent + queue;
  const double early = sent == last_.sent ? early_ : 0;
  return {latest_, paced_until(sent) + early - lost_, early};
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
  const double waiting = paced_.back().bytes + departed_.early - lost_ - departed_.bytes;
  return departed_.time + waiting / share - paced_.back().time;
}

}  // namespace taketurns
