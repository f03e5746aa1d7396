// What the launcher of a real run says about its own part of it, in host.json.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "taketurns/units.h"

namespace taketurns {

/// A stretch of scenario time in which a launcher was suspended or held up. It played that stretch's events at the end,
/// and the processes of its host may not have run either.
struct Lapse {
  Duration from{};
  Duration until{};
};

struct HostPart {
  enum class Ending : uint8_t {
    complete,
    stopped,  ///< By a signal, after which it wrote all that it had.
    lost,     ///< It was killed, failed or still plays, so its logs may end anywhere.
  };

  std::filesystem::path folder;
  std::string run;  ///< The run's number. Empty if it is unknown.
  size_t hosts = 1;
  Ending ending = Ending::complete;
  /// The scenario time up to which its workers are known to have run, if it is not complete.
  Duration until{};
  bool has_rejoined = false;
  bool has_lost_logs = false;  ///< It rejoined without what its workers had logged before.
  bool is_trusted = true;      ///< Meaningless if it was lost, since it measures its machine at the end.
  std::string warning;
  double clock_drift = 0;
  /// How far the corrected times in its logs may be from the common clock, in scenario time, if that is known.
  std::optional<Duration> clock_error;
  std::vector<Lapse> lapses;  ///< In order of time.
};

/// Returns nothing if the folder has no host.json. Throws Error(invalid_argument) or Error(storage).
std::optional<HostPart> read_host_part(const std::filesystem::path& folder);

/// "was suspended or held up from 2.500 s to 5.500 s". There must be a lapse.
std::string describe(const std::vector<Lapse>& lapses);

/// Why the part's figures may mislead, after the name of its folder. Empty if there is no reason.
std::string describe_warning(const HostPart& part);

}  // namespace taketurns
