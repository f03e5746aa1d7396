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

void Nic::request_send(Client& client, bool urgent) {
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
