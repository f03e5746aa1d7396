#include "dealing/dealt_sender.h"

#include <algorithm>
#include <cassert>

namespace taketurns {
namespace {

// Each report wakes the home. So one waits for up to this long while it would cover under a quarter of what is queued.
constexpr Duration kMaxReportDelay = std::chrono::milliseconds(1);
constexpr uint64_t kReportsPerQueue = 4;
// After a cut or a pause of the whole peer, the stripes get this long to follow the first stream.
constexpr Duration kTimeToRecover = std::chrono::milliseconds(300);
// Stripes can open over a path that then drops their data, and each such attempt costs a stall.
constexpr Duration kPauseAfterRecall = std::chrono::seconds(30);

}  // namespace

DealtSender::DealtSender(Dealer& dealer, const Address& peer, std::string name, SenderOptions options)
    : dealer_(dealer),
      peer_(peer),
      on_change_(std::exchange(options.on_change, nullptr)),
      options_(options),
      attempts_(name) {
  options.on_change = [this] { on_first_change(); };
  first_ = dealer.home_.open_sender(peer, std::move(name), std::move(options));
}

// A peer that leaves aborts every stripe behind its last commit there, and those commits must still count.
StreamState DealtSender::state() const {
  if (!is_dealing()) return first_->state();
  const StreamState worst = std::max(first_->state(), worst_stripe()->state);
  const auto awaits_commits = [](const Stripe& stripe) {
    return stripe.known.status.state == StreamState::flowing && stripe.known.acknowledged < stripe.sent;
  };
  const bool is_aborted = worst == StreamState::failed && status().error->code() == ErrorCode::aborted;
  return is_aborted && std::ranges::any_of(stripes_, awaits_commits) ? StreamState::flowing : worst;
}

StreamStatus DealtSender::status() const {
  const bool is_a_stripes = is_dealing() && worst_stripe()->state > first_->state();
  return is_a_stripes ? *worst_stripe()->trouble : first_->status();
}

const StripeStatus* DealtSender::worst_stripe() const {
  const auto state_of = [](const Stripe& stripe) { return stripe.known.status.state; };
  return &std::ranges::max_element(stripes_, {}, state_of)->known.status;
}

Cursor DealtSender::acknowledged() const {
  const Cursor first = translate(first_->acknowledged());
  return is_dealing() && first.messages >= *first_dealt_ ? Cursor{*first_dealt_ + dealt_ - unacknowledged_.size()}
                                                         : first;
}

void DealtSender::abort(std::string_view reason) {
  first_->abort(reason);
  if (offer_) offer_->abort(reason);
  for (Stripe& stripe : stripes_) {
    stripe.end.call([&](End& end) {
      if (end.stream) end.stream->abort(reason);
    });
  }
}

void DealtSender::set_split(FlowSplit split) { first_->set_split(split_ = split); }

// The empty message goes only ahead of a real one, so that the receiver is sure to post a buffer for it.
void DealtSender::send(Payload message) {
  assert(!message.bytes.empty());
  if (!is_dealing()) {
    if (!stripes_are_open()) return first_->send(std::move(message));
    first_->send({});
    first_dealt_ = queued().messages - 1;
  }
  Stripe& stripe = stripes_[rotation_.stripe_for(message.bytes.size(), stripes_.size())];
  unacknowledged_.push_back({&stripe, stripe.sent++, {message.bytes, std::move(message.owner)}});
  ++dealt_;
  stripe.end.post([bytes = message.bytes, split = split_](auto& there, Transport&) {
    SendStream& stream = *there.value.stream;
    if (stream.state() == StreamState::failed) return;
    stream.set_split(split);
    stream.send({bytes});
  });
}

void DealtSender::on_first_change() {
  is_dealing() ? follow_stall() : follow_attempt();
  if (const auto callback = on_change_) callback();  // It may destroy this.
}

bool DealtSender::has_stalled_stripe() const {
  return worst_stripe()->state == StreamState::stalled && first_->state() != StreamState::failed;
}

void DealtSender::follow_stall() {
  if (home_path_ == HomePath::untested && has_stalled_stripe()) {
    first_->send({});
    home_path_ = HomePath::in_test;
  } else if (home_path_ == HomePath::in_test && first_->acknowledged().messages == first_->queued().messages) {
    home_path_ = HomePath::works;
    patience_.emplace(dealer_.home_, [this] {
      home_path_ = HomePath::untested;
      if (!has_stalled_stripe()) return;
      recall();
      on_first_change();
    });
    patience_->fire_by(dealer_.home_.awake() + kTimeToRecover);
  }
}

// The receiver has acknowledged the test, so it has no buffer posted on the first stream that these could land in.
void DealtSender::recall() {
  const uint64_t from = acknowledged().messages;
  give_up_attempt();
  first_dealt_.reset();
  dealt_ = 0;
  rotation_ = {};
  attempts_from_ = dealer_.home_.now() + kPauseAfterRecall;
  recall_ = {from, first_->queued().messages + 1};
  first_->send(Recall::write(from));
  for (Unacknowledged& each : std::exchange(unacknowledged_, {})) first_->send(std::move(each.message));
}

void DealtSender::follow_attempt() {
  if (is_dealing()) return;
  const bool is_due = attempts_.is_due(first_->acknowledged().bytes);
  if (offer_ && offer_->state() == StreamState::failed) give_up_attempt();
  if (offer_ && offer_->state() != StreamState::opening) {
    const std::optional<Message> offer = stripes_.empty() ? offer_->receive() : std::nullopt;
    if (!offer) return;
    offer_->commit(offer->end);
    return open_stripes(read_offer(offer->payload.bytes));
  }
  if (!is_due) return;
  give_up_attempt();
  attempts_.begin();
  if (!dealer_.shards_.is_fast() || dealer_.home_.now() < attempts_from_) return;
  ReceiverOptions options{options_};
  options.on_change = [this] { follow_attempt(); };
  options.max_message = Bytes(kMaxStripes * sizeof(uint16_t));
  offer_ = dealer_.home_.open_receiver(attempts_.name_of_offer(), options);
  patience_.emplace(dealer_.home_, [this] {
    if (!is_dealing() && !stripes_are_open()) give_up_attempt();
  });
  patience_->fire_by(dealer_.home_.awake() + Attempts::kPatience);
}

void DealtSender::open_stripes(const std::vector<uint16_t>& ports) {
  ShardSet& shards = dealer_.shards_;
  if (ports.empty()) return give_up_attempt();
  open_stripe(ShardSet::kHome, peer_);
  for (const uint16_t port : ports) {
    const int shard = dealer_.shard_for_stripe();
    if (!shards.start(shard)) return give_up_attempt();
    open_stripe(shard, shards.address_of(peer_, port));
  }
}

void DealtSender::open_stripe(int shard, const Peer& peer) {
  const std::string name = attempts_.name_of_stripe(stripes_.size());
  Stripe* const stripe = &stripes_.emplace_back(dealer_.posts_, shard);
  stripe->end.post([this, stripe, peer, name, options = options_](auto& there, Transport& transport) mutable {
    const auto report = [this, stripe, &there] {
      Report& latest = there.value.reported;
      latest.acknowledged = there.value.stream->acknowledged().messages;
      there.tell_home([this, stripe, latest] { on_report(*stripe, latest); });
    };
    there.value.report_later = std::make_unique<DeadlineTimer>(dynamic_cast<Core&>(transport), report);
    options.on_change = [report, &end = there.value, &transport] {
      const uint64_t news = end.stream->acknowledged().messages - end.reported.acknowledged;
      const uint64_t queued = end.stream->queued().messages - end.reported.acknowledged;
      if (end.reported.status.follow(*end.stream) || (news > 0 && news * kReportsPerQueue >= queued)) return report();
      if (news > 0) end.report_later->fire_by(transport.awake() + kMaxReportDelay);
    };
    there.value.stream = transport.open_sender(peer, name, options);
  });
}

void DealtSender::on_report(Stripe& stripe, const Report& report) {
  stripe.known = report;
  if (!is_dealing()) return;
  const auto is_acknowledged = [](const Unacknowledged& each) { return each.number < each.stripe->known.acknowledged; };
  while (!unacknowledged_.empty() && is_acknowledged(unacknowledged_.front())) unacknowledged_.pop_front();
  follow_stall();
  if (const auto callback = on_change_) callback();
}

bool DealtSender::stripes_are_open() const {
  const auto flows = [](const Stripe& stripe) { return stripe.known.status.state == StreamState::flowing; };
  return !stripes_.empty() && std::ranges::all_of(stripes_, flows);
}

void DealtSender::give_up_attempt() {
  stripes_.clear();
  patience_.reset();
  offer_.reset();
}

}  // namespace taketurns
