#pragma once

#include "durable/lease.h"
#include "protocol/delivered_stream.h"

namespace taketurns {

enum class Mishap : uint8_t { none, reboot, restore, wipe };
inline constexpr std::array kMishaps{Mishap::none, Mishap::reboot, Mishap::restore, Mishap::wipe};

/// What a launcher that counts passes to an end.
inline StreamOptions at_attempt(uint32_t own, uint32_t peer) {
  return {.durable = true, .seekable = true, .attempt = own, .peer_attempt = peer, .receiver_name = "worker"};
}

/// For tests in which a process on `other` takes the place of one on `a` or `b`.
class Replacement : public DeliveredStream {
 protected:
  void wipe_all() {
    bed.filter = nullptr;
    for (Machine* machine : {&a, &b, &other}) wipe(*machine);
  }
  void start_afresh(const StreamOptions& options) {
    wipe_all();
    deliver_all(options);
  }
  static void restart_after(Mishap mishap, Machine& machine, const sim::SimulatedDisk::Files& backup = {}) {
    if (mishap == Mishap::restore) return replace_disk(machine, backup);
    if (mishap == Mishap::reboot) machine.host.lose_power();
    mishap == Mishap::wipe ? wipe(machine) : machine.restart();
  }
  /// Opens the end that belongs on `a` or on `b`.
  void open_on(const Machine& machine, const StreamOptions& options) {
    &machine == &a ? void(sender = &a.open_sender(b, options)) : void(sink = &b.open_sink(options));
  }
  void cut_off(const Machine& machine) {
    bed.filter = [id = machine.host.id()](const sim::Datagram& packet) { return packet.from != id && packet.to != id; };
  }
  /// Has the sender catch up, and returns how long it takes until one more message is acknowledged.
  Duration deliver_more() {
    const uint64_t wanted = std::max<uint64_t>(sender->queued().messages, messages.size()) + 1;
    const Duration time = bed.run_until([&] {
      if (sender->state() == StreamState::failed) return true;
      while (const std::optional<Cursor> place = sender->seek_request()) sender->seek(*place);
      while (sender->queued().messages < wanted) sender->send({messages[sender->queued().messages % messages.size()]});
      return sender->acknowledged().messages >= wanted;
    });
    EXPECT_GE(sender->acknowledged().messages, wanted) << cause_of(*sender);
    return time;
  }
  static std::string cause_of(const Stream& stream) { return failure_of(stream) ? stream.status().error->what() : ""; }

  Machine& other = bed.add_machine();
};

}  // namespace taketurns
