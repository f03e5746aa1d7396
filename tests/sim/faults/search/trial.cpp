#include "faults/search/trial.h"

#include <algorithm>

#include "faults/search/node.h"
#include "faults/search/stranger.h"

namespace taketurns::faults {
namespace {

using namespace std::chrono_literals;

/// Draws how long faults are injected. In a long phase, outages outlast a session.
Duration draw_fault_phase(Random& random) { return 200ms + random.up_to(random.chance(0.95) ? 4s : 40s); }

class Trial {
 public:
  Trial(uint64_t seed, bool traced, NicFaults nic_faults)
      : random_(seed), fault_phase_(draw_fault_phase(random_)), world_(random_.branch("wire"), traced) {
    const size_t node_count = random_.chance(0.7) ? 2 : 3;
    for (size_t i = 0; i < node_count; ++i) world_.addresses.push_back(world_.wire.add_node());
    world_.unused_address = world_.wire.add_node();
    if (nic_faults != NicFaults::none) add_nics(node_count, nic_faults);
    for (size_t i = 0, count = 1 + random_.below(4); i < count; ++i) add_stream(fmt::format("s{}", i), node_count);
    for (size_t i = 0; i < node_count; ++i) nodes_.emplace_back(world_, i, random_.branch("node", i));
    // With only some kinds of fault in each trial, none is always masked by another.
    for (const Fault& fault : kFaults) {
      if (random_.chance(fault.share_of_trials)) faults_.push_back(&fault);
    }
    if (nic_faults != NicFaults::none && random_.chance(0.3)) faults_.clear();
    world_.on_milestone = [this, chance = random_.chance(0.5) ? 0.03 : 0.15](size_t node) {
      if (!world_.faults_are_on || !random_.chance(chance)) return;
      inject_after(random_.up_to(random_.chance(0.7) ? 1ms : 20ms), random_.chance(0.5) ? node : any_node());
    };
  }

  TrialResult run() {
    // One end may wait out its timeout only after the other has waited out its own.
    const Duration recovery = 3 * long_timeout();
    for (Node& node : nodes_) during_faults(random_.up_to(50ms), [&node] { node.start(); });
    for (uint64_t left = random_.below(10); left > 0; --left) inject_after(random_.up_to(fault_phase_), any_node());
    if (restores_job_) restore_job(random_.branch("restore"));
    run_for(fault_phase_);

    world_.findings.trace("the faults end");
    world_.faults_are_on = false;
    world_.wire.repair_all(random_.chance(0.5));
    for (Node& node : nodes_) node.heal();
    run_for(recovery);
    for (CheckedStream& stream : world_.streams) stream.failure.require_over();

    world_.findings.trace("everything starts afresh");
    for (Node& node : nodes_) node.kill_both();
    for (CheckedStream& stream : world_.streams) {
      for (EndCase& end : stream.facts.ends) set_timeout(end, true);
      // This is what the errors ask for, and it is true now.
      if (stream.facts.lacks_a_statement()) stream.facts.statement = Statement::all_are_dead;
    }
    for (Node& node : nodes_) node.start();
    run_for(recovery);
    for (CheckedStream& stream : world_.streams) stream.failure.require_finished();
    return {world_.findings.violation(), world_.findings.counts()};
  }

  ~Trial() {
    for (Node& node : nodes_) node.kill_both();
  }

 private:
  struct Fault {
    const char* name;
    double share_of_trials;
    void (*inject)(Trial&, Node&);
    bool loses_state = false;
  };
  static const std::array<Fault, 23> kFaults;

  /// The NICs of one index are spared, so the faults of the others disturb no stream, and may last for ever.
  void add_nics(size_t node_count, NicFaults faults) {
    spared_nic_ = static_cast<NicIndex>(random_.below(3));
    world_.has_rails = random_.chance(0.5);
    for (size_t node = 0; node < node_count; ++node)
      world_.wire.add_addresses(node, spared_nic_ + 1 + random_.below(3));
    for (uint64_t left = 1 + random_.below(12); left > 0; --left)
      during_faults(random_.chance(0.2) ? 0s : random_.up_to(fault_phase_),
                    [this, faults] { break_a_nic(nodes_[any_node()], faults); });
  }

  void break_a_nic(Node& node, NicFaults faults) {
    const auto nic = static_cast<NicIndex>(random_.below(world_.wire.nics_of(node.index())));
    if (nic == spared_nic_) return;
    constexpr std::array kKinds{"NIC goes down",           "NIC loses its address",      "NIC drops all",
                                "NIC drops what it sends", "NIC drops what it receives", "NIC drops large packets",
                                "NIC stops sending"};
    const size_t kind = random_.below(faults == NicFaults::all ? kKinds.size() : 5);
    const size_t largest = kind == 5 ? 60 + random_.below(random_.chance(0.7) ? 500 : 1400) : SIZE_MAX;
    world_.findings.reach(kKinds[kind]);
    const auto change = [=, this, &node](bool is_broken) {
      world_.findings.trace("node {}, NIC {}: {}", node.index(), nic, is_broken ? kKinds[kind] : "repaired");
      if (kind < 2)
        node.set_nic_state(nic, !is_broken ? NicState::up : kind == 0 ? NicState::down : NicState::no_address);
      if (kind == 2 || kind == 3) world_.wire.cut_nic(node.index(), nic, true, is_broken ? 1 : -1);
      if (kind == 2 || kind == 4) world_.wire.cut_nic(node.index(), nic, false, is_broken ? 1 : -1);
      if (kind == 5) world_.wire.limit_nic(node.index(), nic, is_broken ? largest : SIZE_MAX);
      if (kind == 6) world_.wire.stop_nic(node.index(), nic, is_broken);
    };
    const int changes = std::array{1, 2, 2, 20}[random_.below(4)];
    const Duration interval = 1ms + random_delay() / changes;
    for (int step = 0; step < changes; ++step) during_faults(step * interval, [=] { change(step % 2 == 0); });
  }

  void add_stream(std::string name, size_t node_count) {
    StreamCase plan{.name = std::move(name), .durable = random_.chance(0.8)};
    if (plan.durable) plan.statement = static_cast<Statement>(random_.below(3));
    auto& [sender, receiver] = plan.ends;
    sender.node = random_.below(node_count);
    receiver.node = (sender.node + 1 + random_.below(node_count - 1)) % node_count;
    const double seekable = random_.chance(0.35) ? 1 : 0.15;
    for (EndCase& end : plan.ends) {
      end.seekable = plan.durable && random_.chance(seekable);
      end.saves_cursor = plan.durable && random_.chance(0.35);
      set_timeout(end, random_.chance(0.8));
    }
    plan.varies_boundaries = plan.repairable() && random_.chance(0.5);
    plan.states_source_version = plan.durable && random_.branch("version", world_.streams.size()).chance(0.4);
    if (plan.durable) plan.sources.emplace_back(random_);
    world_.findings.trace(
        "{}: node {} to {}, durable {}, statement {}, seekable {} {}, saves cursor {} {}, varies boundaries {}",
        plan.name, sender.node, receiver.node, plan.durable, fmt::underlying(plan.statement), sender.seekable,
        receiver.seekable, sender.saves_cursor, receiver.saves_cursor, plan.varies_boundaries);
    world_.streams.emplace_back(std::move(plan), world_.findings);
  }

  Duration long_timeout() const { return fault_phase_ + 4s; }
  void set_timeout(EndCase& end, bool outlasts_faults) {
    end.outlasts_faults = outlasts_faults;
    end.timeout = outlasts_faults ? long_timeout() : 500ms + random_.up_to(1500ms);
  }

  size_t any_node() { return random_.below(nodes_.size()); }
  Duration random_delay() {
    return random_.up_to(std::array<Duration, 4>{1ms, 50ms, 300ms, fault_phase_ * 2 / 3}[random_.below(4)]);
  }

  void during_faults(Duration delay, std::function<void()> action) {
    world_.queue.after(delay, [this, action = std::move(action)] {
      if (world_.faults_are_on) action();
    });
  }

  void restart_later(Node& node) {
    during_faults(random_delay(), [&node] { node.start(); });
  }

  void inject_after(Duration delay, size_t node) {
    during_faults(delay, [this, node] {
      if (faults_.empty() || faults_left_-- <= 0) return;
      const Fault& fault = *faults_[random_.below(faults_.size())];
      world_.findings.trace("a fault hits node {}", node);
      world_.findings.reach(fault.name);
      for (CheckedStream& stream : world_.streams) stream.facts.disturbed = true;
      fault.inject(*this, nodes_[node]);
    });
  }

  /// Returns what resumes it.
  std::function<void()> freeze(Node& node) {
    sim::Host& host = node.host();
    host.pause();
    node.note_pause();
    for (Node& each : nodes_) each.report_silences();
    return [&host] { host.resume(); };
  }

  void pause(Node& node) { during_faults(random_delay(), freeze(node)); }

  void cut_link() {
    const size_t from = any_node();
    const size_t to = (from + 1 + random_.below(nodes_.size() - 1)) % nodes_.size();
    const auto change = [this, from, to, both_ways = random_.chance(0.3)](int step) {
      world_.wire.cut(from, to, step);
      if (both_ways) world_.wire.cut(to, from, step);
    };
    change(1);
    during_faults(random_delay(), [change] { change(-1); });
  }

  PathFault& any_path() { return world_.wire.path(random_.below(FaultyNetwork::kPaths)); }

  void flap(PathFault& path, Duration interval, int times) {
    path.is_dead = times % 2 == 1;
    if (times > 0) during_faults(interval, [this, &path, interval, times] { flap(path, interval, times - 1); });
  }

  void change_packet_faults() {
    const auto some = [&] { return random_.chance(0.5) ? 0 : 0.4 * random_.uniform(); };
    world_.wire.set_packet_faults({some(), some(), some(), some(), some() / 2, some(), random_delay()});
  }

  void start_successor(Node& node) {
    if (random_.chance(0.6)) pause(node);
    node.move_to_other_machine();
    if (random_.chance(0.5)) return;
    const Duration delay = random_delay();
    during_faults(delay, [&node] { node.route_address_to_predecessor(); });
    during_faults(delay + random_delay(), [&node] { node.route_address_back(); });
  }

  /// The node starts, and is paused before it can attach. It wakes after its successor has started.
  void start_sleeper(Node& node) {
    node.kill();
    node.start();
    during_faults(random_delay(), [this, &node, wake = freeze(node)] {
      node.move_to_other_machine();
      during_faults(random_delay(), wake);
    });
  }

  /// The node is paused, and a successor takes over. Then that is paused too, its peers forget it, and the first wakes.
  void forget_a_successor(Node& node) {
    if (random_.chance(0.5)) node.kill(), node.start();
    for (Node& peer : nodes_) peer.take_backup();
    const Duration moved = random_.up_to(300ms);
    const Duration forgotten = moved + random_.up_to(std::min<Duration>(fault_phase_, 6s));
    const Duration woken = forgotten + random_.up_to(300ms);
    during_faults(woken, freeze(node));
    during_faults(moved, [&node] { node.move_to_other_machine(); });
    during_faults(forgotten, [this, &node] {
      during_faults(300ms + random_delay(), freeze(node));
      for (Node& peer : nodes_) {
        if (&peer == &node) continue;
        if (random_.chance(0.3)) peer.host().lose_power();
        random_.chance(0.7) ? peer.roll_back() : peer.wipe();
        restart_later(peer);
      }
    });
  }

  /// All state folders go back to one moment. The applications' own states either go back with them, or stay.
  void restore_job(Random random) {
    const Duration backed_up = random.up_to(std::min<Duration>(fault_phase_ / 2, 300ms));
    during_faults(backed_up, [this] { std::ranges::for_each(nodes_, &Node::take_backup); });
    during_faults(backed_up + random.up_to(fault_phase_ / 2), [this, with_effects = random.chance(0.5)] {
      world_.findings.trace("the job is restored");
      world_.findings.reach(with_effects ? "job restored with its effects" : "job restored without its effects");
      for (CheckedStream& stream : world_.streams) stream.facts.disturbed = true;
      for (Node& node : nodes_) node.roll_back(with_effects), restart_later(node);
    });
  }

  /// For a while, the node's address leads to another worker, whose streams have the same names.
  void lend_address(Node& node) {
    const bool states_are_kept = !restores_job_ && std::ranges::none_of(faults_, &Fault::loses_state);
    const auto can_be_told_apart = [&](const CheckedStream& stream) {
      return stream.facts.statement == Statement::attempts ||
             (states_are_kept && stream.facts.durable && stream.facts.ends[kSender].acknowledged != Cursor{});
    };
    if (!std::ranges::all_of(world_.streams, can_be_told_apart)) return;
    if (!stranger_) stranger_.emplace(world_, random_.branch("stranger"));
    stranger_->take_address_of(node.index());
    during_faults(random_delay(), [&node] { node.route_address_back(); });
  }

  void run_for(Duration time) {
    const Time end = world_.queue.now() + time;
    while (world_.findings.violation().empty() && world_.queue.now() < end && (world_.faults_are_on || !all_over())) {
      world_.queue.run_until(std::min(end, world_.queue.now() + kCheckInterval));
      for (Node& node : nodes_) {
        node.report_silences();
        node.check_invariants();
      }
    }
  }

  bool all_over() const {
    return std::ranges::all_of(world_.streams, [](const CheckedStream& stream) {
      return std::ranges::all_of(stream.facts.ends, [](const EndCase& end) {
        return std::ranges::all_of(end.incarnations, &Incarnation::is_over);
      });
    });
  }

  Random random_;
  Duration fault_phase_;
  const bool restores_job_ = random_.branch("job").chance(0.1);
  World world_;
  std::deque<Node> nodes_;
  std::optional<Stranger> stranger_;
  std::vector<const Fault*> faults_;
  NicIndex spared_nic_ = 0;
  int faults_left_ = 40;
};

const std::array<Trial::Fault, 23> Trial::kFaults = {{
    {"kill", 0.6, [](Trial& trial, Node& node) { node.kill(), trial.restart_later(node); }},
    {"power cut", 0.6, [](Trial& trial, Node& node) { node.host().lose_power(), trial.restart_later(node); }},
    {"wipe", 0.15, [](Trial& trial, Node& node) { node.wipe(), trial.restart_later(node); }, true},
    {"rollback", 0.2,
     [](Trial& trial, Node& node) {
       node.take_backup();
       trial.during_faults(trial.random_delay(), [&] { node.roll_back(), trial.restart_later(node); });
     },
     true},
    {"damaged state", 0.15, [](Trial& trial, Node& node) { node.damage_state(), trial.restart_later(node); }, true},
    {"changed source", 0.15,
     [](Trial& trial, Node& node) { node.kill(), node.change_a_source(), trial.restart_later(node); }},
    {"full disk", 0.25,
     [](Trial& trial, Node& node) {
       node.fill_disk();
       trial.during_faults(trial.random_delay(), [&disk = node.host().disk()] { disk.set_full(false); });
     }},
    {"hung disk", 0.25,
     [](Trial& trial, Node& node) {
       node.hang_disk_until(std::min(trial.world_.queue.now() + 2 * trial.random_delay(), Time() + trial.fault_phase_));
     }},
    {"pause", 0.4, [](Trial& trial, Node& node) { trial.pause(node); }},
    {"successor", 0.25, [](Trial& trial, Node& node) { trial.start_successor(node); }, true},
    {"sleeper", 0.15, [](Trial& trial, Node& node) { trial.start_sleeper(node); }, true},
    {"forgotten successor", 0.15, [](Trial& trial, Node& node) { trial.forget_a_successor(node); }, true},
    {"reused address", 0.3, [](Trial& trial, Node& node) { trial.lend_address(node); }},
    {"stream reopened", 0.3, [](Trial&, Node& node) { node.reopen_a_stream(); }},
    {"stream aborted", 0.1, [](Trial&, Node& node) { node.abort_a_stream(); }},
    {"clock jump", 0.25, [](Trial&, Node& node) { node.jump_clock(); }},
    {"cut", 0.5, [](Trial& trial, Node&) { trial.cut_link(); }},
    {"path dies", 0.3, [](Trial& trial, Node&) { trial.any_path().is_dead = true; }},
    {"path flaps", 0.3, [](Trial& trial, Node&) { trial.flap(trial.any_path(), trial.random_delay() / 4, 21); }},
    {"path lengthens", 0.3, [](Trial& trial, Node&) { trial.any_path().detour = trial.random_.up_to(30ms); }},
    {"path narrows", 0.3, [](Trial& trial, Node&) { trial.any_path().mtu = 576 + trial.random_.below(1500); }},
    {"packet faults begin", 0.6, [](Trial& trial, Node&) { trial.change_packet_faults(); }},
    {"packet faults end", 0.2, [](Trial& trial, Node&) { trial.world_.wire.set_packet_faults({}); }},
}};

}  // namespace

TrialResult run_trial(uint64_t seed, bool traced, NicFaults nic_faults) {
  try {
    return Trial(seed, traced, nic_faults).run();
  } catch (const std::exception& error) {
    return {fmt::format("an exception escaped: {}", error.what()), {}};
  }
}

}  // namespace taketurns::faults
