#include "faults/search/node.h"

namespace taketurns::faults {
namespace {

using namespace std::chrono_literals;

sim::HostOptions draw_host_options(Random random) {
  return {.clock_offset = 10h + random.up_to(100h),
          .clock_drift = (random.uniform() - 0.5) * 2e-4,
          .timer_lateness = random.chance(0.5) ? 0us : 100us,
          .receive_capacity = Bytes(random.chance(0.8) ? 8 << 20 : 100'000),
          .disk = {.min_sync_time = 100us, .mean_extra_sync_time = random.chance(0.7) ? 1ms : 30ms},
          .lanes = random.chance(0.5) ? 1 : 4,
          .lane_lateness = random.chance(0.7) ? 20us : 500us};
}

}  // namespace

Node::Machine::Machine(World& world, Crypto& crypto, Random random)
    : host(world.wire.fabric(), crypto, draw_host_options(random.branch("options")), random) {}

Node::Node(World& world, size_t index, Random random)
    : world_(world),
      index_(index),
      random_(random),
      crypto_(sim::make_seeded_crypto(random.branch("crypto"))),
      settings_{.policy = static_cast<Policy>(random_.below(3)),
                .nic_rate = Rate::bits_per_second(1e9),
                .mtu = Bytes(std::array{1500, 1500, 1280, 9000}[random_.below(4)]),
                .paths = std::array{1, 32, 32, 64}[random_.below(4)]} {
  for (uint64_t machine = 0; machine < 2; ++machine) {
    machines_.emplace_back(world, *crypto_, random.branch("machine", machine));
    if (world.wire.nics_of(index) > 1) world.wire.add_nics(index, machines_.back().host, world.has_rails);
  }
}

template <typename Action>
void Node::for_each_end(Action action) {
  for (CheckedStream& stream : world_.streams) {
    for (const Role role : {kSender, kReceiver}) {
      if (stream.facts.ends[role].node == index_) action(stream, role, stream.facts.ends[role]);
    }
  }
}

void Node::start() {
  Machine& machine = present();
  if (machine.host.is_alive()) return;
  if (random_.chance(0.5)) ++machine.port;
  if (random_.chance(0.5)) ++world_.attempts[index_];  // A launcher need not count a plain restart.
  machine.masquerades = random_.chance(0.3);
  world_.findings.trace("node {} starts on machine {}", index_, machine.host.id());
  lead_to(machine);
  machine.host.start(
      {.key = {{std::byte{1}}},
       .settings = settings_,
       .udp_port = machine.port,
       .make_application = [&](Transport& transport) { return start_applications(machine, transport); }});
}

std::shared_ptr<Node::Applications> Node::start_applications(Machine& machine, Transport& transport) {
  for (const std::string& list : world_.wire.address_lists()) dynamic_cast<Core&>(transport).introduce(list);
  auto applications = std::make_shared<Applications>();
  for_each_end([&](CheckedStream& stream, Role role, const EndCase&) {
    applications->push_back(start_application({.transport = transport,
                                               .queue = world_.queue,
                                               .findings = world_.findings,
                                               .stream = stream,
                                               .peer = world_.addresses[stream.facts.ends[kReceiver].node],
                                               .absent_peer = world_.unused_address,
                                               .saved_cursor = machine.cursors[stream.facts.name],
                                               .attempt = world_.attempts[index_],
                                               .peer_attempt = world_.attempts[stream.facts.ends[other(role)].node],
                                               .is_superseded = machine.is_superseded,
                                               .faults_are_on = world_.faults_are_on,
                                               .on_milestone = [this] { world_.on_milestone(index_); },
                                               .random = Random(random_.next())},
                                              role));
  });
  machine.applications = applications;
  machine.core = &dynamic_cast<const Core&>(transport);
  return applications;
}

void Node::lead_to(Machine& machine) {
  world_.wire.route_address(index_, machine.host.id(), machine.port, machine.masquerades, settings_.paths > 1);
}

void Node::heal() {
  for (Machine& machine : machines_) {
    machine.host.disk().set_full(false);
    machine.host.resume();
  }
  route_address_back();
  start();
}

void Node::kill_both() {
  for (Machine& machine : machines_) machine.host.kill();
}

void Node::restore(const Image& image, bool with_application_state) {
  kill();
  ++world_.attempts[index_];
  host().disk().replace(image.files);
  if (random_.branch("folder").chance(0.5)) host().disk().renew_folder();
  if (with_application_state) present().cursors = image.cursors;
  for_each_end([&](CheckedStream&, Role, EndCase& end) {
    ++end.states_lost;
    end.knows_of_loss = false;
    end.lost_position |= with_application_state || !end.saves_cursor;
  });
}

void Node::wipe() { restore({}, random_.chance(0.5)); }

void Node::roll_back() { restore(backup_, random_.chance(0.5)); }

void Node::damage_state() {
  kill();
  Image image = image_of(present());
  for (auto& [name, bytes] : image.files) {
    if (bytes.empty()) continue;
    if (random_.chance(0.3)) {
      bytes.resize(random_.below(bytes.size()));
    } else if (random_.chance(0.2)) {
      bytes = image.files.begin()->second;
    } else {  // The records lie at the start and the end.
      const size_t depth = random_.below(std::min<size_t>(bytes.size(), 128));
      bytes[random_.chance(0.5) ? depth : bytes.size() - 1 - depth] ^= std::byte{1} << random_.below(8);
    }
  }
  restore(image, false);
}

void Node::fill_disk() {
  host().disk().set_full(true);
  for_each_end([](CheckedStream&, Role, EndCase& end) { end.disk_was_full = true; });
}

void Node::hang_disk_until(Time time) {
  host().disk().hang_until(time);
  for_each_end([](CheckedStream&, Role, EndCase& end) { end.disk_hung = true; });
}

sim::Host& Node::move_to_other_machine() {
  Machine& predecessor = present();
  const Image image = random_.chance(0.8) ? image_of(predecessor) : Image{};
  predecessor.is_superseded = true;
  if (const auto applications = predecessor.applications.lock()) {
    for (const auto& application : *applications) application->mark_superseded();
    for_each_end([](CheckedStream&, Role, EndCase& end) { end.had_two_at_once = true; });
  }
  present_ = 1 - present_;
  restore(image, true);
  if (!image.files.empty() && random_.chance(0.5)) host().disk().clone(predecessor.host.disk());
  present().is_superseded = false;
  start();
  return predecessor.host;
}

void Node::set_nic_state(NicIndex nic, NicState state) {
  for (Machine& machine : machines_) machine.host.set_nic_state(nic, state);
}

void Node::change_a_source() {
  for_each_end([&](CheckedStream& stream, Role role, const EndCase&) {
    std::deque<Source>& sources = stream.facts.sources;
    if (role == kSender && stream.facts.durable && random_.chance(0.5)) {
      sources.push_back(sources.back().changed(random_));
    }
  });
}

void Node::with_an_application(const std::function<void(Application&)>& action) {
  const auto applications = present().applications.lock();
  if (!applications || applications->empty() || host().is_paused()) return;
  host().run([&] { action(*(*applications)[random_.below(applications->size())]); });
}

void Node::reopen_a_stream() { with_an_application(&Application::open); }

void Node::abort_a_stream() { with_an_application(&Application::abort); }

void Node::jump_clock() {
  const Duration step = random_.up_to(random_.chance(0.5) ? Duration(500ms) : 1h);
  host().jump_clock(host().is_alive() || random_.chance(0.5) ? step : -step);
  present().last_seen_paused = std::max(present().last_seen_paused, world_.queue.now());
  if (const auto applications = present().applications.lock()) {
    for (const auto& application : *applications) application->note_clock_jump(step);
  }
}

void Node::note_pause() {
  if (const auto applications = present().applications.lock()) {
    for (const auto& application : *applications) application->note_pause();
  }
}

void Node::check_invariants() {
  for (const Machine& machine : machines_) {
    if (machine.applications.expired()) continue;
    const std::optional<std::string_view> broken = machine.core->broken_invariant();
    if (broken) world_.findings.require(false, fmt::format("node {}", index_), *broken);
    for (const FlowStatistics& flow : machine.core->statistics().flows) {
      if (flow.paths > 1 && flow.silent_paths > 0) world_.findings.reach("silent path set aside");
      if (flow.rails > 1) world_.findings.reach("several rails in use");
      if (flow.paths > 1 && flow.slow_paths > 0) world_.findings.reach("slow path set aside");
    }
  }
}

void Node::report_silences() {
  const Time now = world_.queue.now();
  for (Machine& machine : machines_) {
    if (machine.host.is_paused()) machine.last_seen_paused = now + kCheckInterval;
    const auto applications = machine.applications.lock();
    if (!applications) continue;
    for (const auto& application : *applications) {
      const Incarnation& end = application->incarnation();
      CheckedStream& stream = application->stream();
      const Time heard = world_.wire.last_arrival(stream.facts.ends[other(end.role)].node, machine.host.id());
      stream.failure.on_silence(end, std::max({heard, end.opened, machine.last_seen_paused}), now);
    }
  }
}

}  // namespace taketurns::faults
