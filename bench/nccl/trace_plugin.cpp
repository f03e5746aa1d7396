// With NCCL_NET_PLUGIN=trace, passes every call on to the Taketurns plugin and records the requests in the file named
// by TRACE_FILE. A line is "send CONNECTION SIZE" or "receive CONNECTION CAPACITY". Connections are named by a hash of
// their handle, so both ends agree.
#include <dlfcn.h>

#include <cstdio>
#include <cstdlib>
#include <map>
#include <mutex>
#include <string_view>

#include "nccl/nccl_net.h"

namespace taketurns::nccl {
namespace {

const NetV11& real() {
  static const auto* const kTable =
      static_cast<NetV11*>(dlsym(dlopen("libnccl-net-taketurns.so", RTLD_NOW), "ncclNetPlugin_v11"));
  if (kTable == nullptr) std::abort();
  return *kTable;
}

std::mutex mutex;
std::map<void*, size_t> names;

void name_after(void* comm, const void* handle) {
  const std::lock_guard lock(mutex);
  names[comm] = std::hash<std::string_view>()({static_cast<const char*>(handle), kHandleSize});
}

void record(const char* kind, void* comm, size_t size) {
  static FILE* const kFile = std::fopen(std::getenv("TRACE_FILE"), "we");
  const std::lock_guard lock(mutex);
  std::fprintf(kFile, "%s %zx %zu\n", kind, names[comm], size);
}

NetV11 traced() {
  NetV11 table = real();
  table.listen = [](void* context, int device, void* handle, void** listener) {
    const Result result = real().listen(context, device, handle, listener);
    name_after(*listener, handle);
    return result;
  };
  table.connect = [](void* context, int device, void* handle, void** sender, void** offload) {
    const Result result = real().connect(context, device, handle, sender, offload);
    name_after(*sender, handle);
    return result;
  };
  table.accept = [](void* listener, void** receiver, void** offload) {
    const Result result = real().accept(listener, receiver, offload);
    const std::lock_guard lock(mutex);
    names[*receiver] = names[listener];
    return result;
  };
  table.isend = [](void* sender, void* data, size_t size, int tag, void* region, void* profile, void** request) {
    const Result result = real().isend(sender, data, size, tag, region, profile, request);
    if (*request != nullptr) record("send", sender, size);
    return result;
  };
  table.irecv = [](void* receiver, int count, void** data, size_t* sizes, int* tags, void** regions, void** profiles,
                   void** request) {
    const Result result = real().irecv(receiver, count, data, sizes, tags, regions, profiles, request);
    if (*request != nullptr) record("receive", receiver, *sizes);
    return result;
  };
  return table;
}

}  // namespace

extern "C" const NetV11 ncclNetPlugin_v11 = traced();

}  // namespace taketurns::nccl
