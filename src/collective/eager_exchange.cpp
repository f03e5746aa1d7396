#include "collective/eager_exchange.h"

#include <fmt/format.h>

#include <algorithm>
#include <cassert>
#include <set>
#include <utility>

#include "membership/control_message.h"
#include "membership/farewell.h"

namespace taketurns::collective {
namespace {

/// This exceeds the neighbours of a join, who must all be able to compare their lists at once.
constexpr size_t kMaxOpening = 32;

}  // namespace

EagerExchange::EagerExchange(Membership& membership, std::function<void(int peer)> on_change)
    : rank_(membership.roster().rank),
      size_(membership.roster().size()),
      join_pattern_(BarrierPattern::for_join(rank_, size_)),
      membership_(membership),
      channels_(membership.roster(),
                {.kind = "eager", .urgent = true, .on_change = std::move(on_change), .max_opening = kMaxOpening}) {}

void EagerExchange::set_topology(const Topology& topology) {
  pattern_ = BarrierPattern::for_calls(topology);
  ring_neighbours_ = {topology.ahead(1), topology.ahead(-1)};
}

void EagerExchange::open(Call& call, uint64_t sequence, const Plan& plan) {
  assert(sequence >= opened_);
  opened_ = sequence + 1;
  call.sequence_ = sequence;
  call.plan_ = &plan;
  calls_.emplace(sequence, &call);
  call.barrier_.emplace(sequence == 0 ? join_pattern_ : pattern_);
  if (size_ == 1) return;

  const auto link_to = [&](int peer) -> Call::Link& {
    return call.links_.try_emplace(peer, Call::Link{plan.call}).first->second;
  };
  if (plan.call.kind == CallKind::join) {
    // The ring's order is not agreed yet, and only these ranks' seats are known.
    for (const int peer : first_neighbours(rank_, size_)) link_to(peer);
  } else {
    for (const int peer : ring_neighbours_) link_to(peer);
  }
  plan.for_each_step([&](const Step& step) {
    if (step.kind == Step::Kind::send) link_to(step.peer).signature.sent += step.size;
    if (step.is_inbound()) link_to(step.peer).signature.expected += step.size;
  });
  for (const Step& step : plan.eager) {
    if (step.is_inbound()) link_to(step.peer).missing += step.size;
  }
  call.unverified_ = call.links_.size();
  // Streams open a few at a time. Those that every call has come first, and each rank begins the rest with its next.
  if (sequence == 1) {
    for (const int peer : ring_neighbours_) channels_.open(peer);
    for (const int peer : pattern_.sources) channels_.open(peer);
    for (const auto& recipient : pattern_.recipients) channels_.open(recipient.rank);
  }
  auto link = call.links_.upper_bound(rank_);
  for (size_t left = call.links_.size(); left > 0; --left, ++link) {
    if (link == call.links_.end()) link = call.links_.begin();
    channels_.open(link->first);
    queue(call, link->first, bytes_of(link->second.signature));
  }
  while (!early_.empty() && early_.begin()->first == sequence) {
    auto [peer, message] = std::move(early_.extract(early_.begin()).mapped());
    deliver(peer, std::move(message));
  }
}

void EagerExchange::read(int peer) {
  bool is_awaited = false;
  while (std::optional<Message> message = channels_.receive(peer)) {
    Input bytes = message->payload.bytes;
    const auto [sequence, is_token] = take_header<Header>(bytes);
    is_awaited |= is_token != 0;
    if (sequence < opened_) {
      deliver(peer, std::move(message->payload));
    } else {
      early_.emplace(sequence, std::pair(peer, std::move(message->payload)));
    }
  }
  channels_.commit(peer, is_awaited);
}

void EagerExchange::deliver(int peer, Payload message) {
  const Header header = take_header<Header>(message.bytes);
  const uint64_t sequence = header.sequence;
  const auto self = [this] { return membership_.name(rank_); };
  const auto entry = calls_.find(sequence);
  // All ranks agreed on a call that has finished. Only a barrier finishes without its signatures, and this is one of
  // them.
  if (entry == calls_.end()) return;
  Call& call = *entry->second;
  const auto mismatch = [&](const Signature& own, const Signature& other) {
    return mismatch_in(sequence, describe_mismatch(own, other, self(), membership_.name(peer)));
  };
  if (header.is_token != 0) {
    const auto token = take_header<ClosingBarrier::Token>(message.bytes);
    if (!message.bytes.empty()) {
      if (const auto other = take_header<Signature>(message.bytes); !agree(call.plan_->call, other))
        throw mismatch(call.plan_->call, other);
    }
    if (!call.barrier_->take(peer, token))
      throw mismatch_in(sequence, fmt::format("{} and {} are not in the same group", self(), membership_.name(peer)));
    return;
  }
  const auto found = call.links_.find(peer);
  const size_t size = message.bytes.size();
  if (found == call.links_.end() || !found->second.is_verified) {
    const Signature& own = found == call.links_.end() ? call.plan_->call : found->second.signature;
    const auto other = take_header<Signature>(message.bytes);
    // The call stays unverified, and fails for whatever has ended the group.
    if (own.route == Signature::kNoRoute || other.route == Signature::kNoRoute) return;
    if (found == call.links_.end() || !agree(own, other)) throw mismatch(own, other);
    found->second.is_verified = true;
    --call.unverified_;
  }
  Call::Link& link = found->second;
  if (size > link.missing) throw Error(ErrorCode::incompatible, "a peer sent more data than the operation takes");
  link.missing -= size;
  if (!message.bytes.empty()) link.inbound.push_back(std::move(message));
}

void EagerExchange::run_steps(Call& call) {
  const Steps& steps = call.plan_->eager;
  while (call.next_step_ < steps.size() && run_step(call, steps[call.next_step_])) ++call.next_step_;
}

bool EagerExchange::run_step(Call& call, const Step& step) {
  if (step.size == 0) return true;
  if (step.kind == Step::Kind::send) {
    queue(call, step.peer, {step.from, step.size});
  } else if (!step.is_inbound()) {
    apply(step, call.plan_->kernel, {step.from, step.size});
  } else {
    std::vector<Payload>& inbound = call.links_.at(step.peer).inbound;
    if (inbound.empty()) return false;
    Input& bytes = inbound.front().bytes;
    if (bytes.size() < step.size) throw Error(ErrorCode::incompatible, "a peer sent a truncated message");
    apply(step, call.plan_->kernel, bytes.first(step.size));
    bytes = bytes.subspan(step.size);
    if (bytes.empty()) inbound.erase(inbound.begin());
  }
  return true;
}

void EagerExchange::queue(Call& call, int peer, Input bytes) {
  std::vector<std::byte>& outbound = call.links_.at(peer).outbound;
  const auto append = [&](Input more) { outbound.insert(outbound.end(), more.begin(), more.end()); };
  if (outbound.empty()) {
    call.unflushed_.push_back(peer);
    append(bytes_of(Header{call.sequence_}));
  }
  append(bytes);
}

void EagerExchange::flush(Call& call) {
  for (const int peer : call.unflushed_) {
    Call::Link& link = call.links_.at(peer);
    channels_.send(peer, owning_payload(std::exchange(link.outbound, {})));
  }
  call.unflushed_.clear();
}

// A barrier closes without waiting for its signatures, so each of its tokens carries one.
bool EagerExchange::pass_barrier(Call& call) {
  assert(call.unflushed_.empty());
  while (const std::optional<int> peer = call.barrier_->next_to_tell()) {
    const TokenMessage message{{call.sequence_, 1}, call.barrier_->known()};
    const Signature& own = call.plan_->call;
    channels_.send(*peer, encode_message(message, own.kind == CallKind::barrier ? bytes_of(own) : Input()));
    call.tokens_sent_.emplace_back(*peer, channels_.messages_sent(*peer));
  }
  return call.barrier_->is_passed();
}

bool EagerExchange::has_delivered_tokens(const Call& call) const {
  assert(call.barrier_->is_passed());
  return std::ranges::all_of(call.tokens_sent_,
                             [this](const auto& token) { return channels_.is_done_with(token.first, token.second); });
}

void EagerExchange::remind(const Call& call) {
  constexpr size_t kMaxAtOnce = 16;
  std::set<int> awaited;
  for (const int peer : pattern_.sources) {
    if (call.barrier_->awaits(peer)) awaited.insert(peer);
  }
  for (const int peer : awaited) membership_.keep_in_sight(peer);
  for (const auto& [peer, link] : call.links_) {
    if (link.missing > 0 || (link.signature.expected > 0 && call.tokens_sent_.empty())) awaited.insert(peer);
  }
  for (size_t left = std::min(awaited.size(), kMaxAtOnce); left > 0; --left) {
    const auto next = awaited.upper_bound(last_reminded_);
    channels_.remind(last_reminded_ = *(next != awaited.end() ? next : awaited.begin()));
  }
}

}  // namespace taketurns::collective
