// An inner plugin within one thread, which takes every liberty that NCCL's interface allows and checks its caller.
#pragma once

#include <optional>

#include "harness.h"

namespace taketurns::nccl::classes {

struct MockPlugin {
  /// As over verbs: a send is refused unless the oldest open receive wants its tag, and a group moves only as a whole.
  /// Otherwise a send completes with no receive, and tags overtake each other.
  bool is_rendezvous = false;
  int max_group = 8;              ///< With 1, only a connection's oldest request may be tested.
  size_t room = SIZE_MAX;         ///< It refuses more receives than this, or more sends of one tag.
  size_t reluctance = 0;          ///< The percentage of calls that do nothing.
  std::optional<int> calls_left;  ///< The call after these fails with a remote error.
  bool damages_announcements = false;
  Result result_of_closing = Result::success;  ///< It is also that of deregistering and finalizing.
  size_t handle_size = 40;
  int offload_type = 0;

  int open_objects = 0;
  ByClass<int> slices{};
  int optional_receives = 0;
  int dma_buffers = 0;
  int attributes_set = 0;
  std::vector<void*> registered;
};

inline MockPlugin mock;

/// The table of the plugin "empty11".
NetV11& empty_table();
/// Fills that table with the mock's calls, and names it as the inner plugin.
void install(const MockPlugin& behaviour);

}  // namespace taketurns::nccl::classes
