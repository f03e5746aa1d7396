#include "context/nic.h"

namespace taketurns {

namespace {

constexpr int kBatchesPerPoll = 4;
// A fast flow may lead by this much even on a small queue budget, up to a quarter of its buffer.
constexpr Duration kMaxFastLead = std::chrono::microseconds(200);

void remove(Ring<Nic::Client*>& queue, const Nic::Client& client) {
  for (size_t left = queue.size(); left > 0; --left) {
    if (Nic::Client* other = queue.pop_front(); other != &client) queue.push_back(other);
  }
}

}  // namespace

Duration Nic::lead() const {
  const Duration wanted = std::max(4 * clock_.lateness(), busy_lead());
  if (buffer_ == Duration{}) return std::min(wanted, ahead_.blind_lead());
  return std::min({std::max(wanted, fast_lead_), buffer_ / 4, std::max(ahead_.blind_lead(), kMaxFastLead)});
}

Time Nic::ready_at() const {
  Time free_at = count_ == 1 ? free_at_[0] : kNever;
  for (size_t nic = 0; count_ > 1 && nic < count_; ++nic)
    free_at = wanted_[nic] ? std::min(free_at, free_at_[nic]) : free_at;
  return std::max(free_at - std::max(lead(), ahead_.lead()), ahead_.room_at());
}

// Among several NICs, one can fall behind while another lets flows send. That backlog is a queue like any other: it
// moves data to the other NICs, and makes a flow pay one price on all of them.
Duration Nic::on_sent(const Use& use, Bytes size, Time started) {
  Time& free_at = free_at_[index_of(use.nic)];
  const Duration backlog = std::max(free_at - clock_.now(), Duration{});
  const Duration occupied = size / use.rate;
  std::atomic<Time>& shared = shared_free_at_[index_of(use.nic)];
  Time booked = shared.load(std::memory_order_relaxed);
  do {
    free_at = std::max(booked, started) + occupied;
  } while (!shared.compare_exchange_weak(booked, free_at, std::memory_order_relaxed));
  if (count_ == 1) return backlog;
  return std::min(backlog, std::max(lead(), ahead_.lead()) + occupied) + occupied -
         size / std::max(use.fastest, use.rate);
}

void Nic::request_send(Client& client, bool urgent, NicSet nics) {
  wanted_ = has_clients() ? wanted_ | nics : nics;
  if (!std::exchange(urgent ? client.urgent_ : client.waiting_, true)) (urgent ? urgent_ : waiting_).push_back(&client);
}

void Nic::withdraw(Client& client) {
  if (std::exchange(client.urgent_, false)) remove(urgent_, client);
  if (std::exchange(client.waiting_, false)) remove(waiting_, client);
}

// A client is served again for as long as both it and the NIC are ready. An endpoint that is limited by its processor
// then sends each peer several batches together, and the peer wakes and replies once for all of them.
bool Nic::serve() {
  Client* last = nullptr;
  int batches = 0;
  for (; batches < kBatchesPerPoll && has_clients() && ready_at() <= clock_.now(); ++batches) {
    if (!urgent_.empty()) {
      Client& client = *urgent_.pop_front();
      client.urgent_ = false;
      client.on_can_send();
      continue;
    }
    last = waiting_.back() == last ? waiting_.pop_back() : waiting_.pop_front();
    last->waiting_ = false;
    last->on_can_send();
  }
  wake_.set(has_clients() ? ready_at() : kNever);
  return batches > 0;
}

}  // namespace taketurns
