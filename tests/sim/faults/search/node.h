#pragma once

#include "faults/search/application.h"
#include "faults/search/faulty_network.h"
#include "sim/host.h"

namespace taketurns::faults {

/// How often Node::report_silences() is called.
inline constexpr Duration kCheckInterval = std::chrono::milliseconds(50);

/// What all the nodes of a trial share.
struct World {
  World(Random random, bool traced) : findings(queue, traced), wire(queue, random, findings) {}

  sim::EventQueue queue{std::chrono::microseconds(512)};
  Findings findings;
  FaultyNetwork wire;
  std::vector<Address> addresses;
  Address unused_address;  ///< That of a node that never starts.
  std::deque<CheckedStream> streams;
  std::array<uint32_t, 3> attempts{};  ///< The latest of each node.
  bool has_rails = false;
  bool faults_are_on = true;
  std::function<void(size_t node)> on_milestone;
};

/// One worker. It has two machines, so that a successor can start while its predecessor lives.
class Node {
 public:
  Node(World& world, size_t index, Random random);

  /// Does nothing if its process is alive.
  void start();
  void kill() { present().host.kill(); }
  size_t index() const { return index_; }
  sim::Host& host() { return present().host; }
  /// Resumes both machines, frees their disks, routes the node's address to the present one, and starts it.
  void heal();
  void kill_both();

  /// These three kill the process first.
  void wipe();
  void roll_back();
  void roll_back(bool with_application_state) { restore(backup_, with_application_state); }
  void damage_state();

  void take_backup() { backup_ = image_of(present()); }
  void fill_disk();
  void hang_disk_until(Time time);
  /// Starts a successor on the other machine, from a copy, a clone or an empty disk, and returns the predecessor.
  sim::Host& move_to_other_machine();
  void route_address_to_predecessor() { lead_to(machines_[1 - present_]); }
  void route_address_back() { lead_to(present()); }
  void set_nic_state(NicIndex nic, NicState state);
  void change_a_source();
  void reopen_a_stream();
  void abort_a_stream();
  void jump_clock();
  void note_pause();
  /// Tells the failure checkers how long each of its ends has heard nothing.
  void report_silences();
  void check_invariants();

 private:
  using Applications = std::vector<std::unique_ptr<Application>>;
  using Cursors = std::map<std::string, Cursor>;
  struct Image {
    sim::SimulatedDisk::Files files;
    Cursors cursors;
  };
  struct Machine {
    Machine(World& world, Crypto& crypto, Random random);

    sim::Host host;
    Cursors cursors;
    std::weak_ptr<Applications> applications;
    const Core* core = nullptr;  // Of the same process.
    uint16_t port = 7000;
    bool masquerades = false;
    bool is_superseded = false;
    Time last_seen_paused{};
  };

  Machine& present() { return machines_[present_]; }
  static Image image_of(Machine& machine) { return {machine.host.disk().files(), machine.cursors}; }
  std::shared_ptr<Applications> start_applications(Machine& machine, Transport& transport);
  void restore(const Image& image, bool with_application_state);
  void lead_to(Machine& machine);
  void with_an_application(const std::function<void(Application&)>& action);
  template <typename Action>
  void for_each_end(Action action);

  World& world_;
  size_t index_;
  Random random_;
  std::unique_ptr<Crypto> crypto_;
  Settings settings_;
  std::deque<Machine> machines_;
  size_t present_ = 0;
  Image backup_;
};

}  // namespace taketurns::faults
