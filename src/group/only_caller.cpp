#include "group/only_caller.h"

#include <algorithm>
#include <array>
#include <fstream>

#include "base/despite_exceptions.h"
#include "os/folder_names.h"

namespace taketurns::collective {

bool is_only_caller() {
  static constexpr std::array<std::string_view, 7> kWithoutCallbacks{
      "taketurns-loop", "taketurns-lane", "taketurns-watch", "taketurns-names",
      "taketurns-disk", "taketurns-stat", "taketurns-file"};
  bool is_only = false;
  despite_exceptions([&] {
    int callers = 0;
    for (const std::string& thread : names_in_folder("/proc/self/task", "")) {
      if (thread.starts_with('.')) continue;
      std::string name;
      std::getline(std::ifstream("/proc/self/task/" + thread + "/comm"), name);
      if (std::ranges::count(kWithoutCallbacks, name) == 0 && ++callers > 1) return;
    }
    is_only = callers == 1;
  });
  return is_only;
}

}  // namespace taketurns::collective
