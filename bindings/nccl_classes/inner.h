// The plugin that is wrapped, and what it hands out.
#pragma once

#include <memory>
#include <string>

#include "nccl/nccl_net.h"

namespace taketurns::nccl::classes {

/// Finds a plugin by the rules of NCCL_NET_PLUGIN, and never unloads it. Its init() may rewrite the table.
const NetV11& load_plugin(const std::string& name);

/// The inner plugin has logged the cause, and NCCL gets its result unchanged.
struct InnerFailure : std::exception {
  explicit InnerFailure(Result failure) : result(failure) {}
  Result result;
};

inline void check(Result result) {
  if (result != Result::success) throw InnerFailure(result);
}

/// Destructors close the inner plugin's objects, and leave the last failure here for the call that ran them.
inline thread_local Result closing_result = Result::success;
inline void note_closing(Result result) {
  if (result != Result::success) closing_result = result;
}

struct CloseComm {
  Result (*close)(void*) = nullptr;
  void operator()(void* comm) const { note_closing(close(comm)); }
};
/// An inner listener, sender or receiver.
using InnerComm = std::unique_ptr<void, CloseComm>;

struct Deregister {
  const NetV11* inner = nullptr;
  void* comm = nullptr;
  void operator()(void* region) const { note_closing(inner->deregister_memory(comm, region)); }
};
/// A plugin that needs no registration may leave it null.
using InnerRegion = std::unique_ptr<void, Deregister>;

}  // namespace taketurns::nccl::classes
