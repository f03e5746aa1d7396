#pragma once

#include "taketurns/stream.h"

namespace taketurns {

/// What the library's own groups and file transfers ask of a stream, beyond its public calls.
class StreamPlumbing {
 public:
  /// For a caller that reads or saves the stream's data itself: says for how long its disk has not answered, which is
  /// zero once it has. Both ends then stall and fail as they would for the state folder.
  virtual void report_disk_wait(Duration /*time*/) {}
  /// For a caller that knows by other means that the peer is on its way: the silence so far does not count toward the
  /// timeout.
  virtual void restart_timeout() {}
  /// Where Transport::invite() for a sender comes from, if another endpoint answers at the address that it dials.
  virtual std::optional<Address> misdirection() const { return std::nullopt; }
  /// A receiver reports its commits so far at once, as ReceiverOptions::prompt_commits does for all.
  virtual void hurry_commits() {}
  /// A patient sender lets the news of its messages' arrival and commit wait for another reply, or a millisecond.
  virtual void set_patient(bool /*is_patient*/) {}

  /// For a stream that has none, the calls do nothing.
  static StreamPlumbing& of(Stream& stream) {
    static StreamPlumbing none;
    StreamPlumbing* const own = stream.plumbing();
    return own != nullptr ? *own : none;
  }

 protected:
  ~StreamPlumbing() = default;
};

}  // namespace taketurns
