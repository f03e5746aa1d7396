#pragma once

#include "membership/meeting.h"
#include "membership/neighbours.h"
#include "membership/recent_notices.h"

namespace taketurns::collective {

/// A waiting rank knows only which peer it waits for, and that is seldom the cause. So shortly before a deadline it
/// asks all ranks who is silent, and who has yet to make a collective call.
class Inquiry {
 public:
  static constexpr Duration kMaxTime = std::chrono::seconds(2);

  Inquiry(const Roster& roster, const Meeting& meeting, Neighbours& neighbours,
          std::function<uint64_t()> collectives_called)
      : roster_(roster),
        meeting_(meeting),
        neighbours_(neighbours),
        collectives_called_(std::move(collectives_called)) {}

  /// Takes a question or an answer. One that this rank makes has no code.
  void on_notice(const Notice& notice);
  /// A neighbour has fallen silent.
  void on_silence();
  /// The ranks that have lately been reported as silent.
  std::vector<int> silent_ranks();
  /// Those that have lately said that they have yet to make the collective call with this number.
  std::vector<int> late_ranks(uint64_t sequence) const { return answers(Notice::Kind::late, sequence); }

 private:
  void report_silence();
  std::vector<int> answers(Notice::Kind kind, uint64_t number) const;

  const Roster& roster_;
  const Meeting& meeting_;
  Neighbours& neighbours_;
  std::function<uint64_t()> collectives_called_;
  RecentNotices recent_;
  Time ends_ = Time::min();
};

}  // namespace taketurns::collective
