// One worker of a simulated training job.
#pragma once

#include <array>
#include <deque>

#include "base/random.h"
#include "core/core.h"
#include "training/job.h"

namespace taketurns::training {

/// How much longer or shorter than planned a rank computes.
struct Jitter {
  double step = 0.03;    ///< The mean of an exponential draw that lengthens each Compute, on each rank by itself.
  double iteration = 0;  ///< The deviation of a normal draw that scales an iteration's Computes on all ranks alike.
};

struct Iteration {
  Duration time{};
  Duration blocked{};     ///< The part of that time for which the rank did not compute.
  Duration first_wait{};  ///< The part of that up to the end of its first Wait.
};

/// Runs a program again and again, and tells the transport no more about it than the PyTorch backend would.
class Rank {
 public:
  struct Setup {
    const Job& job;
    size_t index;
    std::array<Address, 2> neighbours;  ///< By Neighbour.
    Jitter jitter;
    Random own_random;
    Random job_random;
  };

  Rank(Transport& transport, const Setup& setup)
      : transport_(transport),
        setup_(setup),
        ring_(open("ring", Neighbour::next)),
        stages_{open("forward", Neighbour::next), open("backward", Neighbour::previous)} {
    transport.call_at(transport.now() + std::chrono::milliseconds(100), [this] {
      begin_iteration();
      resume();
    });
  }

  const std::vector<Iteration>& iterations() const { return iterations_; }

 private:
  static constexpr Bytes kChunk{256'000};

  /// Carries data in one direction around the ring.
  struct Channel {
    std::unique_ptr<SendStream> sender;
    std::unique_ptr<ReceiveStream> receiver;
  };

  Channel open(const std::string& name, Neighbour to) {
    const StreamOptions options{.on_change = [this] { advance(); }};
    ReceiverOptions prompt{options};
    prompt.prompt_commits = true;
    return {transport_.open_sender(setup_.neighbours[static_cast<size_t>(to)], name, {options}),
            transport_.open_receiver(name, prompt)};
  }

  void begin_iteration() {
    began_ = transport_.now();
    computed_ = {};
    first_wait_.reset();
    next_step_ = 0;
    speed_ = std::max(0.0, 1 + setup_.jitter.iteration * setup_.job_random.gaussian());
  }

  void resume() {
    is_computing_ = false;
    advance();
  }

  void advance() {
    const Program& program = setup_.job.ranks[setup_.index];
    for (;; ++next_step_) {
      while (!collectives_.empty() && advance_ring(collectives_.front())) {
        collectives_.pop_front();
        sent_ = received_ = 0;
      }
      if (is_computing_) return;
      if (next_step_ == program.size()) {
        const Duration time = transport_.now() - began_;
        iterations_.push_back({time, time - computed_, first_wait_.value_or(Duration{})});
        begin_iteration();
      }
      if (!std::visit([this](const auto& step) { return run(step); }, program[next_step_])) return;
    }
  }

  // Each returns false if the step has to wait.
  bool run(const Compute& step) {
    const Duration usual = from_seconds(to_seconds(step.time) * speed_);
    return compute(usual + setup_.own_random.exponential(from_seconds(to_seconds(usual) * setup_.jitter.step)));
  }

  bool run(const Beat& step) { return compute(step.period - transport_.now().time_since_epoch() % step.period); }

  bool compute(Duration time) {
    computed_ += time;
    is_computing_ = true;
    transport_.call_at(transport_.now() + time, [this] { resume(); });
    return true;
  }

  bool run(const Collective& step) {
    collectives_.push_back(step);
    return true;
  }

  bool run(const Hint& step) {
    transport_.set_computing(step.is_computing);
    return true;
  }

  bool run(const Wait& step) {
    if (step.is_said) transport_.set_computing(false);
    if (collectives_.size() > step.pending) return false;
    if (!first_wait_) first_wait_ = transport_.now() - began_ - computed_;
    return true;
  }

  bool run(const Send& step) {
    dynamic_cast<Core&>(transport_).suggest_burst(step.size);
    stages_[static_cast<size_t>(step.to)].sender->send(zeros(step.size));
    return true;
  }

  bool run(const Receive& step) {
    ReceiveStream& receiver = *stages_[step.from == Neighbour::previous ? 0 : 1].receiver;
    const std::optional<Message> message = receiver.receive();
    if (message) receiver.commit(message->end);
    return message.has_value();
  }

  /// Runs a pipelined ring, as Group does. Returns whether the collective is done.
  bool advance_ring(const Collective& collective) {
    const int64_t ranks = std::ssize(setup_.job.ranks);
    const int64_t block = collective.size.count() / ranks;
    const int64_t per_hop = (block + kChunk.count() - 1) / kChunk.count();
    const int64_t all = per_hop * collective.passes * (ranks - 1);
    const Bytes chunk(block / per_hop);
    for (std::optional<Message> message; received_ < all && (message = ring_.receiver->receive()); ++received_) {
      if (received_ + 1 == all || setup_.job.max_queued < collective.size * 2) ring_.receiver->commit(message->end);
    }
    const auto unacknowledged = [&] {
      return static_cast<double>(ring_.sender->queued().messages - ring_.sender->acknowledged().messages);
    };
    for (; sent_ < std::min(all, received_ + per_hop) && chunk * unacknowledged() < setup_.job.max_queued; ++sent_)
      ring_.sender->send(zeros(chunk));
    return received_ == all && sent_ == all && unacknowledged() == 0;
  }

  static Payload zeros(Bytes size) {
    static const std::vector<std::byte> all(16'000'000);
    return {std::span(all).first(size.count())};
  }

  Transport& transport_;
  Setup setup_;
  Channel ring_;
  std::array<Channel, 2> stages_;  // By the Neighbour that they send to.

  size_t next_step_ = 0;
  bool is_computing_ = true;
  std::deque<Collective> collectives_;
  int64_t sent_ = 0;  // Chunks of the first of those.
  int64_t received_ = 0;

  Time began_;
  Duration computed_{};
  std::optional<Duration> first_wait_;
  double speed_ = 1;
  std::vector<Iteration> iterations_;
};

}  // namespace taketurns::training
