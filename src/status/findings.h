// What holds one job up. Each of these is a pure function of the job's snapshots.
#pragma once

#include "status/meetings.h"

namespace taketurns::status {

/// A job that has stood still for so many seconds is hung. With the files' age, that shows within 30 s.
inline constexpr double kHungAfter = 15;

struct Finding {
  enum class Kind : uint8_t {
    dead,
    failed,      ///< A call has failed, and no rank is known to have died.
    went_first,  ///< It died, or was the first that a cancellation reached.
    silent,      ///< Frozen, cut off, or on a host that has died.
    stuck,       ///< Its application has not made the call that the others wait in.
    deadlock,
    stalled,  ///< The files do not show who is to blame.
    straggler,
    slow_nic,
    lossy_nic,
  };

  Kind kind;
  std::vector<size_t> ranks;  ///< They index Job::ranks.
  std::string text;           ///< Whole sentences.
  /// In place of `ranks`, what the job's files say of a rank that has none among them.
  const PeerActivity* absent = nullptr;
};

std::string_view to_string(Finding::Kind kind);

struct Stall {
  /// Whom the job waits for at this moment, which need be no fault, and for how many seconds it has.
  std::vector<size_t> awaited;
  double waited = 0;
  std::optional<Finding> hang;
};

std::optional<Finding> find_failure(const Job& job);
Stall find_stall(const Job& job);
std::vector<Finding> find_stragglers(const Job& job);
/// A link that the job shares with others may be slow or drop packets, so less is held against one path of such a job.
std::vector<Finding> find_bad_nics(const Job& job, const Traffic& traffic);

/// Such as "rank 3 on gpu07", or "ranks 3, 4 and 5 on gpu07".
std::string name_ranks(const Job& job, std::span<const size_t> ranks);
/// Such as "a, b and c". A long list is cut short.
std::string in_words(std::vector<std::string> items);
std::string time_text(double seconds);
std::string capitalized(std::string text);

struct Pause {
  double length() const { return end - start; }

  double start;
  double end;
};

double busy_between(const Span& span, double from, double to);
double busy_between(const std::vector<Span>& spans, double from, double to);
/// The gaps between a rank's spans.
std::vector<Pause> pauses_between(const std::vector<Span>& spans);
/// The gaps in its sending that are long enough to be its computing, and are not spent waiting for other ranks.
std::vector<Pause> long_pauses(const Rank& rank);

}  // namespace taketurns::status
