// Tells the endpoints of one job how far each other's bursts have come, where no Ack does.
#pragma once

#include "context/context.h"
#include "taketurns/transport.h"

namespace taketurns {

struct ProgressNote {
  uint8_t mark = kProgressNoteMark;
  std::optional<BurstNews> news;

  static void fields(auto& self, auto& codec) { codec(self.mark, self.news); }
};

/// While its burst is losing time, an endpoint exchanges news with two others of its job, a few dozen times in a solo
/// time. News passes on what its sender has heard, so the job's width does not enter the cost. None is repeated.
class ProgressExchange {
 public:
  using Send = std::function<void(const Peer&, ByteSpan note)>;

  ProgressExchange(Context& context, Send send);

  /// As Transport::join_job().
  TaskHandle join(const JobMembers& members);
  /// It needs no timer, since a burst that loses time keeps its endpoint busy.
  void poll() {
    if (context_.clock.now() >= due_) ask();
  }

 private:
  std::shared_ptr<const JobMembers> widest_job() const;
  void ask();
  std::vector<std::byte> write() const;
  void read(ByteSpan bytes);

  Context& context_;
  const Send send_;
  std::vector<std::weak_ptr<const JobMembers>> jobs_;
  unsigned turn_ = 0;
  Time due_ = kNever;
};

}  // namespace taketurns
