#pragma once

#include "protocol/two_machines.h"

namespace taketurns {

/// For tests that begin with a stream whose messages have been delivered.
class DeliveredStream : public testing::Test, protected TwoMachines {
 protected:
  void deliver_all(const StreamOptions& options) {
    sink = &b.open_sink(options);
    sender = &a.open_sender(b, options);
    send_all(*sender);
    bed.run_for(100ms);
    ASSERT_EQ(sender->acknowledged().messages, messages.size());
  }
  void deliver_and_finish(const StreamOptions& options) {
    deliver_all(options);
    sender->finish();
    ASSERT_TRUE(finishes(*sender, *sink));
  }
  static void replace_disk(Machine& machine, const sim::SimulatedDisk::Files& files) {
    machine.host.kill();
    machine.host.disk().replace(files);
    machine.restart();
  }
  static void wipe(Machine& machine) { replace_disk(machine, {}); }
  /// Its first process looks like one on the original after a reboot.
  Machine& clone(Machine& original) {
    Machine& copy = bed.add_machine();
    copy.host.disk().clone(original.host.disk());
    return copy;
  }
  /// From now on, what is sent to `from` reaches `to`.
  void move_address(const Machine& from, const Machine& to) {
    bed.filter = [this, from = from.host.id(), to = to.host.id()](const sim::Datagram& packet) {
      sim::Datagram moved = packet;
      if (packet.to == from) moved.to = to;
      if (packet.from == to) moved.from = from;
      bed.inject(moved, packet.bytes);
      return false;
    };
  }

  Sink* sink = nullptr;
  SendStream* sender = nullptr;
};

}  // namespace taketurns
