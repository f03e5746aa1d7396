// The two tables that NCCL looks up, and the call for hints. No exception leaves them.
#include <climits>

#include "nccl/guarded.h"
#include "nccl/plugin.h"

namespace taketurns::nccl {
namespace {

Comm& comm_at(void* pointer) { return *static_cast<Comm*>(pointer); }

Result init(void** context, uint64_t /*communicator*/, const CommunicatorConfig* config, Logger write,
            Unused /*profiler*/) {
  logger = write;
  *context = nullptr;
  return guarded([&] { *context = Plugin::instance().init(config != nullptr ? *config : CommunicatorConfig{}); });
}

Result finalize(void* context) {
  return guarded([&] { Plugin::instance().finalize(context); });
}

Result devices(int* count) {
  return guarded([&] { *count = Plugin::instance().device_count(); });
}

Result get_properties(int device, PropertiesV11* properties) {
  return guarded([&] { *properties = Plugin::instance().properties(device); });
}

Result listen(void* context, int device, void* handle, void** listener) {
  *listener = nullptr;
  return guarded([&] { *listener = Plugin::instance().listen(context, device, handle); });
}

Result connect(void* context, int device, void* handle, void** sender, void** /*offload*/) {
  *sender = nullptr;
  return guarded([&] { *sender = Plugin::instance().connect(context, device, handle).release(); });
}

Result accept(void* listener, void** receiver, void** /*offload*/) {
  *receiver = nullptr;
  return guarded([&] { *receiver = Plugin::instance().accept(listener).release(); });
}

Result register_memory(void* /*connection*/, void* data, size_t /*size*/, int kind, void** region) {
  *region = data;
  return guarded([&] { require(kind == kHostMemory, "only host memory can be registered"); });
}

Result deregister_memory(void* connection, void* region) {
  if (connection == nullptr || comm_at(connection).is_inherited()) return Result::success;
  return guarded([&] { comm_at(connection).connection().release(region); });
}

/// A negative size of version 8 becomes too large here.
std::span<std::byte> buffer_at(void* data, size_t size) {
  require(size <= INT_MAX, "a request must be smaller than 2 GiB");
  return {static_cast<std::byte*>(data), size};
}

Result isend(void* sender, void* data, size_t size, int /*tag*/, void* region, void* /*profile*/, void** request) {
  *request = nullptr;
  return guarded([&] { *request = comm_at(sender).connection().start(buffer_at(data, size), region); });
}

template <class Size>
Result irecv(void* receiver, int count, void** data, Size* sizes, int* /*tags*/, void** regions, void** request) {
  *request = nullptr;
  return guarded([&] {
    require(count == 1, "receives cannot be grouped");
    *request = comm_at(receiver).connection().start(buffer_at(*data, *sizes), regions != nullptr ? *regions : nullptr);
  });
}

/// Host memory needs no flush.
Result iflush(void* /*receiver*/, int /*count*/, void** /*data*/, int* /*sizes*/, void** /*regions*/, void** request) {
  *request = nullptr;
  return Result::success;
}

Result test(void* pointer, int* done, int* sizes) {
  *done = 0;
  return guarded([&] {
    Request& request = *static_cast<Request*>(pointer);
    const std::optional<size_t> size = request.connection->test(request);
    *done = size.has_value();
    if (size && sizes != nullptr) *sizes = static_cast<int>(*size);
  });
}

Result close(void* comm) {
  const Uncancellable uncancellable;
  if (comm != nullptr && !comm_at(comm).is_inherited()) delete &comm_at(comm);
  return Result::success;
}

Result close_listener(void* listener) {
  return guarded([&] { Plugin::instance().close_listener(listener); });
}

Result init_v8(Logger write) {
  logger = write;
  return guarded([] { Plugin::instance().init(std::nullopt); });
}

Result get_properties_v8(int device, PropertiesV8* properties) {
  return guarded([&] {
    const PropertiesV11 all = Plugin::instance().properties(device);
    *properties = {.name = all.name,
                   .pci_path = all.pci_path,
                   .guid = all.guid,
                   .memory_kinds = all.memory_kinds,
                   .megabits_per_second = all.megabits_per_second,
                   .latency_us = all.latency_us,
                   .max_connections = all.max_connections,
                   .max_grouped_receives = all.max_grouped_receives};
  });
}

constexpr const char* kName = "Taketurns";

}  // namespace

extern "C" constinit const NetV11 ncclNetPlugin_v11{
    .name = kName,
    .init = init,
    .devices = devices,
    .get_properties = get_properties,
    .listen = listen,
    .connect = connect,
    .accept = accept,
    .register_memory = register_memory,
    .deregister_memory = deregister_memory,
    .isend = isend,
    .irecv = [](void* receiver, int count, void** data, size_t* sizes, int* tags, void** regions, void** /*profiles*/,
                void** request) { return irecv(receiver, count, data, sizes, tags, regions, request); },
    .iflush = iflush,
    .test = test,
    .close_sender = close,
    .close_receiver = close,
    .close_listener = close_listener,
    .finalize = finalize,
};

extern "C" constinit const NetV8 ncclNetPlugin_v8{
    .name = kName,
    .init = init_v8,
    .devices = devices,
    .get_properties = get_properties_v8,
    .listen = [](int device, void* handle, void** listener) { return listen(nullptr, device, handle, listener); },
    .connect = [](int device, void* handle, void** sender,
                  void** offload) { return connect(nullptr, device, handle, sender, offload); },
    .accept = accept,
    .register_memory = register_memory,
    .deregister_memory = deregister_memory,
    .isend = [](void* sender, void* data, int size, int tag, void* region,
                void** request) { return isend(sender, data, size, tag, region, nullptr, request); },
    .irecv = irecv<int>,
    .iflush = iflush,
    .test = test,
    .close_sender = close,
    .close_receiver = close,
    .close_listener = close_listener,
};

/// Null says false. It has this form so that cuLaunchHostFunc() can call it once a GPU has got that far.
extern "C" void taketurns_nccl_set_computing(void* is_computing) {
  guarded([&] { Plugin::instance().set_computing(is_computing != nullptr); });
}

}  // namespace taketurns::nccl
