#include "dealing/dealt_receiver.h"

#include <algorithm>

#include "base/ensure.h"

namespace taketurns {
namespace {

// Each report wakes the home. So one waits for the next message if that is arriving, and enough buffers remain.
constexpr size_t kMaxUntold = 8;
constexpr size_t kBuffersLeftPerUntold = 3;

}  // namespace

bool DealtReceiver::End::follow() {
  for (; arrived < posted && stream->state() != StreamState::failed; ++arrived) {
    const std::optional<Message> message = stream->receive();
    if (!message) break;
    uncommitted.push_back(message->end);
    untold.push_back(message->payload.bytes.size());
  }
  if (status.follow(*stream)) return true;
  if (untold.empty()) return false;
  return untold.size() >= std::min<size_t>(kMaxUntold, (posted - arrived) / kBuffersLeftPerUntold) ||
         stream->arrived() == Bytes();
}

void DealtReceiver::End::commit(uint64_t messages) {
  for (; !uncommitted.empty() && uncommitted.front().messages <= messages; uncommitted.pop_front()) {
    if (stream->state() != StreamState::failed) stream->commit(uncommitted.front());
  }
}

DealtReceiver::DealtReceiver(Dealer& dealer, std::function<std::optional<Address>()> sender, std::string name,
                             ReceiverOptions options)
    : dealer_(dealer),
      sender_(std::move(sender)),
      on_change_(std::exchange(options.on_change, nullptr)),
      options_(options),
      attempts_(name) {
  options.on_change = [this] {
    follow_first();
    if (const auto callback = on_change_) callback();  // It may destroy this.
  };
  first_ = dealer.home_.open_receiver(std::move(name), std::move(options));
}

StreamState DealtReceiver::state() const {
  return is_dealing() ? std::max(first_->state(), worst_stripe()->state) : first_->state();
}

StreamStatus DealtReceiver::status() const {
  return state() > first_->state() ? *worst_stripe()->trouble : first_->status();
}

const StripeStatus* DealtReceiver::worst_stripe() const {
  return &std::ranges::max_element(stripes_, {}, [](const Stripe& stripe) { return stripe.status.state; })->status;
}

Cursor DealtReceiver::committed() const {
  if (is_dealing()) return {*first_dealt_ + committed_};
  return recall_ ? Cursor{committed_since_recall_} : first_->committed();
}

void DealtReceiver::abort(std::string_view reason) {
  first_->abort(reason);
  if (offer_) offer_->abort(reason);
  for (Stripe& stripe : stripes_) {
    stripe.end.call([&](End& end) {
      if (end.stream) end.stream->abort(reason);
    });
  }
}

void DealtReceiver::post(std::span<std::byte> buffer) {
  if (is_dealing()) {
    post_to_stripe(buffer);
  } else if (repeats_ == 0) {
    first_->post(buffer);
  }
  buffers_.push_back(buffer);
}

void DealtReceiver::post_to_stripe(std::span<std::byte> buffer) {
  uncommitted_.push_back(&stripes_[rotation_.stripe_for(buffer.size(), stripes_.size())]);
  uncommitted_.back()->end.post([buffer](auto& there, Transport&) {
    End& end = there.value;
    if (end.stream->state() == StreamState::failed) return;
    end.stream->post(buffer);
    ++end.posted;
    end.on_change();
  });
}

bool DealtReceiver::has_message() const {
  if (!is_dealing()) return repeats_ == 0 && first_->has_message();
  return !buffers_.empty() && !uncommitted_[received_ - committed_]->arrived.empty();
}

void DealtReceiver::follow_first() {
  while ((is_dealing() || repeats_ > 0) && first_->state() != StreamState::failed && first_->has_message()) {
    if (is_dealing()) {
      const Message message = first_->receive().value();
      first_->commit(message.end);
      if (!message.payload.bytes.empty()) on_recall(message);
    } else {
      receive_first();
      commit_first(committed_since_recall_);
      --repeats_;
    }
    if (is_dealing() || repeats_ > 0 || first_->state() == StreamState::failed) continue;
    for (const std::span<std::byte> buffer : buffers_) first_->post(buffer);
  }
}

void DealtReceiver::on_recall(const Message& message) {
  const std::optional<Recall> recall = Recall::read(message);
  if (!recall || recall->from > committed().messages) return first_->abort("the sender's recall is malformed");
  recall_ = recall;
  committed_since_recall_ = committed().messages;
  repeats_ = *first_dealt_ + received_ - recall->from;
  first_dealt_.reset();
  --dealer_.dealing_receivers_;
  received_ = committed_ = 0;
  rotation_ = {};
  uncommitted_.clear();
  give_up_attempt();
}

std::optional<Message> DealtReceiver::receive_first() {
  std::optional<Message> message = first_->receive();
  if (!message) return message;
  if (message->payload.bytes.empty()) {
    start_dealing(message->end);
    return std::nullopt;
  }
  delivered_by_first_ = message->end.bytes;
  if (recall_) message->end = recall_->translate(uncommitted_of_first_.emplace_back(message->end));
  follow_attempt();
  return message;
}

void DealtReceiver::commit_first(uint64_t messages) {
  committed_since_recall_ = std::max(committed_since_recall_, messages);
  std::deque<Cursor>& ends = uncommitted_of_first_;
  for (; !ends.empty() && recall_->translate(ends.front()).messages <= messages; ends.pop_front())
    first_->commit(ends.front());
}

std::optional<Message> DealtReceiver::receive() {
  if (!is_dealing()) {
    std::optional<Message> message = repeats_ == 0 ? receive_first() : std::nullopt;
    ensure(!message || !buffers_.empty(), "each message has a posted buffer");
    if (message) buffers_.pop_front();
    return message;
  }
  if (!has_message()) return std::nullopt;
  std::deque<size_t>& arrived = uncommitted_[received_++ - committed_]->arrived;
  Message message{{buffers_.front().first(arrived.front())}, {*first_dealt_ + received_}};
  arrived.pop_front();
  buffers_.pop_front();
  return message;
}

// A caller that expects nothing more may end its process, so the last commits must have been sent when this returns.
void DealtReceiver::commit(const Cursor& end) {
  if (!is_dealing() || end.messages <= *first_dealt_) return recall_ ? commit_first(end.messages) : first_->commit(end);
  for (; *first_dealt_ + committed_ < end.messages; ++committed_, uncommitted_.pop_front()) {
    Stripe& stripe = *uncommitted_.front();
    stripe.may_owe_commit = true;
    ++stripe.committed;
    if (!buffers_.empty())
      stripe.end.post([messages = stripe.committed](auto& there, Transport&) { there.value.commit(messages); });
  }
  if (!buffers_.empty()) return;
  for (Stripe& stripe : stripes_) {
    if (std::exchange(stripe.may_owe_commit, false))
      stripe.end.call([&](End& there) { there.commit(stripe.committed); });
  }
}

void DealtReceiver::follow_attempt() {
  if (is_dealing()) return;
  const bool is_due = attempts_.is_due(delivered_by_first_);
  if (offer_ && offer_->state() == StreamState::failed) give_up_attempt();
  if (offer_ && offer_->state() != StreamState::opening) return stripes_.empty() ? offer_stripes() : void();
  if (!is_due) return;
  give_up_attempt();
  attempts_.begin();
  const std::optional<Address> sender = sender_();
  if (!sender) return;
  SenderOptions options{options_, true};
  options.on_change = [this] { follow_attempt(); };
  offer_ = dealer_.home_.open_sender(*sender, attempts_.name_of_offer(), options);
  patience_.emplace(dealer_.home_, [this] {
    if (stripes_.empty()) give_up_attempt();  // Otherwise only the sender knows whether it will use them.
  });
  patience_->fire_by(dealer_.home_.awake() + Attempts::kPatience);
}

void DealtReceiver::offer_stripes() {
  std::vector<uint16_t> ports;
  open_stripe(ShardSet::kHome);
  for (int shard = 1; shard < dealer_.shards_.count(); ++shard) {
    const std::optional<uint16_t> port = dealer_.shards_.start(shard);
    if (!port) return give_up_attempt();
    ports.push_back(*port);
    open_stripe(shard);
  }
  offer_->send(write_offer(ports));
}

void DealtReceiver::open_stripe(int shard) {
  const std::string name = attempts_.name_of_stripe(stripes_.size());
  Stripe* const stripe = &stripes_.emplace_back(dealer_.posts_, shard);
  stripe->end.post([this, stripe, name, options = options_](auto& there, Transport& transport) mutable {
    there.value.on_change = options.on_change = [this, stripe, &there] {
      End& end = there.value;
      if (!end.follow()) return;
      there.tell_home([this, stripe, status = end.status, sizes = std::exchange(end.untold, {})] {
        // A sender also closes its stripes for a recall. If it aborts, the first stream says so.
        if (status.state != StreamState::failed || status.trouble->error->code() != ErrorCode::aborted)
          stripe->status = status;
        stripe->arrived.insert(stripe->arrived.end(), sizes.begin(), sizes.end());
        if (const auto callback = on_change_; callback && is_dealing()) callback();  // It may destroy this.
      });
    };
    there.value.stream = transport.open_receiver(name, options);
  });
}

void DealtReceiver::give_up_attempt() {
  stripes_.clear();
  patience_.reset();
  offer_.reset();
}

// The empty message has written nothing into the buffer that it took, and only empty ones follow it.
void DealtReceiver::start_dealing(const Cursor& end_of_first) {
  if (stripes_.empty()) return first_->abort("the sender has moved to stripes that the receiver does not have");
  first_->withdraw();
  first_->commit(end_of_first);
  uncommitted_of_first_.clear();
  first_dealt_ = (recall_ ? recall_->translate(end_of_first) : end_of_first).messages - 1;
  ++dealer_.dealing_receivers_;
  for (const std::span<std::byte> buffer : buffers_) post_to_stripe(buffer);
  follow_first();
}

}  // namespace taketurns
