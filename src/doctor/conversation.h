#pragma once

#include "doctor/link.h"
#include "doctor/load_meter.h"
#include "doctor/tcp_rival.h"

namespace taketurns::doctor {

/// Requests and answers over a Link. Whenever one doctor waits, it also answers the other's requests.
class Conversation {
 public:
  /// Returns true to end the wait.
  using OnAnswer = std::function<bool(const Incoming&)>;

  Conversation(Link& link, bool allows_load)
      : link_(link), meter_(link.network().socket()), allows_load_(allows_load), port_(link.first_port()) {}

  Link& link() { return link_; }
  /// The connecting end calls the first, and the listening end the second with the peer's first message.
  void introduce();
  void be_introduced(const Incoming& first);
  /// Whether both ends allow it.
  bool allows_load() const { return allows_load_; }

  /// Waits for the deadline, or until `on_answer` returns true. Returns whether it did.
  bool wait(Time deadline, const OnAnswer& on_answer = {});
  /// Repeats a request, from one source port after another, until it is answered with a message of its own type.
  template <class Request>
  Request ask(const Request& request) {
    return std::get<Request>(ask(Message(request)));
  }
  Time last_request() const { return last_request_; }
  /// Makes ask() begin at a port that is known to work.
  void prefer(PortIndex port) { port_ = port; }

  /// The connecting end measures first, and gives its text for the other's.
  std::string swap(std::string own);
  /// The listening end waits for that text, measures, and then offers its own.
  std::string await_text();
  void offer(std::string own);

 private:
  Message ask(const Message& request);
  void serve(const Incoming& request);
  void serve_until(const std::function<bool()>& done);
  bool take_tcp();
  Intro own_intro();
  Swap next_swap() const;
  void take(const Swap& swap);
  bool has_peer_text() const { return !peer_text_.empty() && peer_text_.size() == peer_total_; }

  Link& link_;
  LoadMeter meter_;
  std::optional<TcpSink> sink_;
  bool allows_load_;
  PortIndex port_;
  bool listens_ = false;
  bool heard_bye_ = false;
  Time last_request_{};
  ProbeCounts probes_;
  std::string own_text_;
  size_t own_delivered_ = 0;
  std::string peer_text_;
  size_t peer_total_ = 0;
};

}  // namespace taketurns::doctor
