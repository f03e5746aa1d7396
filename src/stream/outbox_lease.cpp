// The part of a durable Outbox that keeps it from going on with a receiver when either may have been replaced.
#include "stream/outbox.h"
#include "stream/stream_flow.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

// How long a lease that has lapsed waits for the name server. Data must move within 250 ms of a cut's repair.
constexpr Duration kPatienceAfterAFreeze = 1s;
constexpr Duration kPatienceAfterACut = 100ms;

}  // namespace

// Only a name can show that the receiver has moved, so a sender that has none needs no lease.
bool Outbox::holds_lease() const {
  return !durability_ || !flow_.destination().has_name() || durability_->lease.holds(liveness_.rest_length());
}

bool Outbox::holds_receiver_back() const {
  return (fence_.awaits_expiry() || !holds_lease()) && !answer_.committed.ended && !is_over() && !is_closing_;
}

// A name server that is late or fails changes nothing for now, but is asked until it has answered.
bool Outbox::renew_lease(const Status& status) {
  if (!durability_ || !flow_.destination().has_name()) return true;
  Durability& own = *durability_;
  Destination& destination = flow_.destination();
  const Duration now = own.lease.stamp();
  if (!holds_lease()) {
    if (status.silence >= kStallAfter) return false;  // The way there is still cut, and a lookup may be cut too.
    if (!own.asked_name_at || now - *own.asked_name_at >= kLease) {
      own.asked_name_at = now;
      own.doubts_name = true;
      destination.doubt(context_.disk.uptime());
    }
  }
  const Destination::Listing listing = own.doubts_name ? destination.listing() : Destination::Listing::listed;
  if (listing == Destination::Listing::moved) {
    own.asked_name_at.reset();
    rebind();
    request_soon();
    return false;
  }
  own.doubts_name = listing != Destination::Listing::listed;
  if (own.asked_name_at) {
    const bool was_frozen = own.lease.time_away() - own.away_at_renewal >= kStallAfter;
    const Duration patience = was_frozen ? kPatienceAfterAFreeze : kPatienceAfterACut;
    if (listing == Destination::Listing::awaited && now - *own.asked_name_at < patience) return false;
    own.asked_name_at.reset();
    request_soon();
  }
  own.lease.renew(now - status.silence);
  own.away_at_renewal = own.lease.time_away();
  return true;
}

bool Outbox::is_latest(const Answer& answer) {
  const std::optional<Standing> standing = standing_of(answer.credentials);
  if (standing == Standing::replaced) refuse_receiver(reset_for_replaced(binding_));
  if (standing == Standing::absent) rebind();
  return standing == Standing::latest;
}

// With a shared folder, a receiver that has been frozen takes nothing more, so what it reports then was taken before.
void Outbox::note_hand_over(const Status& status, uint64_t handed_over) {
  if (!durability_) return;
  durability_->last_hand_over.on_status(answer_.credentials.incarnation, status.stamp, handed_over,
                                        durability_->lease.stamp(), folder() ? kHeartbeat * 5 / 4 : kForever);
}

// The application read its cursor before the opening.
bool Outbox::repeats_predecessors_messages(const Answer& answer) const {
  const Credentials& receiver = answer.credentials;
  if (!durability_ || !answer.minds_repeats || fence_.judge(receiver) != Fence::Verdict::admitted) return false;
  return receiver.origin.lock != fence_.credentials().peer_origin.lock &&
         durability_->last_hand_over.shows_rival_of(receiver.incarnation, durability_->lease.stamp() - answer.stamp,
                                                    answer.handed_over, ledger().wanted().cursor.messages);
}

void Outbox::refuse_receiver(const Reset& reset) {
  has_refused_receiver_ = true;
  send_reset(reset);
  rebind();
}

// A receiver whose file is absent would otherwise be asked again after every look.
void Outbox::on_looked() {
  if (!has_answer() && !refusal_) request_soon();
}

void Outbox::on_peer_replaced() {
  if (!has_answer()) return;
  rebind();
  request_soon();
}

}  // namespace taketurns
