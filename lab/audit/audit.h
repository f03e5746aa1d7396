// Checks a run against each promise, from the workers' logs. It shares no code with the protocol.
#pragma once

#include <array>
#include <filesystem>
#include <string>
#include <vector>

#include "audit/figures.h"
#include "workload/record.h"

namespace taketurns {

struct Verdict {
  enum class Outcome : uint8_t { kept, broken, untested };

  std::string promise;  ///< In a few words.
  Outcome outcome = Outcome::untested;
  std::string evidence;               ///< One line on what was checked.
  std::vector<std::string> breaches;  ///< The first few.
  std::vector<std::string> notes;     ///< What breaks no promise but should be known, such as a lost history.
  std::string why_untested;
  bool has_unjudged_miss = false;  ///< Something fell short of the promise, but need not be the transport's fault.

  /// The evidence, after the reason if it is untested.
  std::string explanation() const;
};

std::string_view to_string(Verdict::Outcome outcome);

struct Audit {
  /// Exactly once; never silent; the share bound; better than fair sharing.
  std::array<Verdict, 4> promises;
  /// Says so if a timing promise is broken under a policy that does not make it. Else empty.
  std::string baseline_remark;

  /// Neither of the first two is broken, or none at all.
  bool delivery_kept() const;
  bool all_kept() const;
  bool has_unjudged_miss() const;
};

/// The fourth promise is untested without `fair`: the figures of the same scenario under the fair policy.
Audit audit(const Run& run, const Figures& figures, const Figures* fair = nullptr);

/// A few lines for a terminal.
std::string summarize(const Run& run, const Figures& figures, const Audit& audit);

/// The last step of `run` and `sim`: writes the record and its figures, and prints the summary. Returns whether the
/// delivery promises were kept.
bool conclude_run(const std::filesystem::path& folder, const Run& run);

}  // namespace taketurns
