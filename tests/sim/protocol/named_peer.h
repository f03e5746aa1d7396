#pragma once

#include "base/host_and_port.h"
#include "protocol/two_machines.h"

namespace taketurns {

/// `a` dials by a name, which leads to `addresses_` after `lookup_time_`.
class NamedPeer : protected TwoMachines {
 protected:
  NamedPeer() {
    a.host.set_name_server([this](const std::string&) {
      std::promise<std::vector<Address>>& answer = answers_.emplace_back();
      a.transport->call_at(a.transport->now() + lookup_time_, [&answer, addresses = addresses_] {
        const UnknownName unknown(unusable_address("worker", "no such name"));
        addresses.empty() ? answer.set_exception(std::make_exception_ptr(unknown)) : answer.set_value(addresses);
      });
      return answer.get_future();
    });
  }
  ~NamedPeer() { senders_.clear(); }

  SendStream& open_by_name(const StreamOptions& options, const std::string& name = "s") {
    return *senders_.emplace_back(a.transport->open_sender(std::string("worker:7000"), name, a.with_version(options)));
  }
  /// Returns a durable stream on a new machine, from which the name leads to `c_`.
  SendStream& open_successor(const StreamOptions& options) {
    Machine& successor = bed.add_machine();
    successor.host.set_name_server([this](const std::string&) {
      std::promise<std::vector<Address>> answer;
      answer.set_value({c_.host.address()});
      return answer.get_future();
    });
    return *senders_.emplace_back(
        successor.transport->open_sender(std::string("worker:7000"), "s", successor.with_version(options)));
  }
  /// Returns a durable stream that is attached to `b`, and has sent nothing.
  SendStream& attach(const StreamOptions& options = {.durable = true, .accepts_new_peer = true}) {
    b.open_sink({.durable = true, .receiver_name = options.receiver_name});
    SendStream& sender = open_by_name(options);
    EXPECT_NE(bed.run_until([&] { return sender.state() == StreamState::flowing; }), kForever);
    return sender;
  }
  Duration time_to_deliver(SendStream& sender, const Sink& sink, Duration limit = 10s) {
    const size_t before = sink.messages.size();
    sender.send({messages[0]});
    return bed.run_until([&] { return sink.messages.size() > before; }, limit);
  }

  Machine& c_ = bed.add_machine();
  std::vector<Address> addresses_{b.host.address()};
  Duration lookup_time_ = 1ms;
  std::deque<std::promise<std::vector<Address>>> answers_;
  std::vector<std::unique_ptr<SendStream>> senders_;
};

}  // namespace taketurns
