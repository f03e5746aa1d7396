// The table that NCCL looks up. No exception leaves it.
#include <fmt/format.h>

#include <utility>

#include "base/variables.h"
#include "nccl/guarded.h"
#include "nccl_classes/config.h"
#include "nccl_classes/context_table.h"

namespace taketurns::nccl::classes {

extern "C" NetV11 ncclNetPlugin_v11;

namespace {

constexpr std::string_view kName = "TaketurnsClasses";

// The calls about devices have no context. So a process has one inner plugin, which its first communicator loads.
std::mutex init_mutex;
std::atomic<const NetV11*> inner_plugin = nullptr;

const NetV11& inner() {
  require(inner_plugin != nullptr, "the plugin has not been initialized");
  return *inner_plugin;
}

Result forwarded(const auto& action) noexcept {
  Result of_inner = Result::success;
  const Result own = guarded([&] {
    try {
      action();
    } catch (const InnerFailure& failure) {
      of_inner = failure.result;
    }
  });
  return own != Result::success ? own : of_inner;
}

// It is never destroyed, since NCCL's threads may outlive main().
ContextTable& contexts() {
  static auto* const table = new ContextTable;
  return *table;
}

Context::Listener* listener_at(void* pointer) { return static_cast<Context::Listener*>(pointer); }
Connection& connection_at(void* pointer) { return *static_cast<Connection*>(pointer); }

template <auto Call, class... Arguments>
Result register_with(void* connection, void** region, Arguments... arguments) {
  *region = nullptr;
  return forwarded([&] {
    const auto add = [&](void* comm, void** added) { return (inner().*Call)(comm, arguments..., added); };
    *region = connection_at(connection).register_memory(add).release();
  });
}

Result register_memory(void* connection, void* data, size_t size, int kind, void** region) {
  return register_with<&NetV11::register_memory>(connection, region, data, size, kind);
}

Result register_dma_buffer(void* connection, void* data, size_t size, int kind, uint64_t offset, int descriptor,
                           void** region) {
  return register_with<&NetV11::register_dma_buffer>(connection, region, data, size, kind, offset, descriptor);
}

Result closing(const auto& action) {
  return forwarded([&] {
    closing_result = Result::success;
    action();
    check(closing_result);
  });
}

Result deregister_memory(void* /*connection*/, void* region) {
  return closing([&] { delete static_cast<Region*>(region); });
}

const NetV11& load_inner(const std::string& name) {
  const NetV11& table = load_plugin(name);
  require(table.name == nullptr || table.name != kName, "the plugin cannot wrap itself");
  require(inner_plugin == nullptr || inner_plugin == &table, "a process can wrap only one plugin");
  return table;
}

Result init(void** context, uint64_t communicator, const CommunicatorConfig* given, Logger write, Unused profiler) {
  logger = write;
  *context = nullptr;
  return forwarded([&] {
    const Config config = Config::from_environment(given != nullptr ? *given : CommunicatorConfig{});
    const std::lock_guard lock(init_mutex);
    const NetV11& table = *reading("TAKETURNS_INNER_PLUGIN", [&] { return &load_inner(config.inner_plugin); });
    *context = contexts().add([=, &table, classes = config.classes] {
      return std::make_shared<Context>(table, classes, communicator, write, profiler);
    });
    // NCCL looks for the optional calls after init().
    ncclNetPlugin_v11.make_virtual_device = table.make_virtual_device;
    ncclNetPlugin_v11.register_dma_buffer = table.register_dma_buffer != nullptr ? register_dma_buffer : nullptr;
    inner_plugin = &table;
    log(LogLevel::info, fmt::format("wrapping {:?}, with the low class {} and the high class {}", config.inner_plugin,
                                    config.classes[low].traffic_class, config.classes[high].traffic_class)
                            .c_str());
  });
}

Result finalize(void* context) {
  return closing([&] { contexts().finalize(context); });
}

Result devices(int* count) {
  return forwarded([&] { check(inner().devices(count)); });
}

Result get_properties(int device, PropertiesV11* properties) {
  return forwarded([&] { *properties = properties_of(inner(), device); });
}

Result set_attributes(void* context, void* attributes) {
  return forwarded([&] { contexts().find(context)->set_attributes(attributes); });
}

Result listen(void* context, int device, void* handle, void** listener) {
  *listener = nullptr;
  return forwarded([&] { *listener = contexts().find(context)->listen(device, handle); });
}

Result connect(void* context, int device, void* handle, void** sender, void** /*offload*/) {
  *sender = nullptr;
  return forwarded([&] { *sender = contexts().find(context)->connect(device, handle).release(); });
}

Result accept(void* listener, void** receiver, void** /*offload*/) {
  *receiver = nullptr;
  return forwarded([&] {
    const std::shared_ptr<Context> context = contexts().owner_of(listener_at(listener));
    require(context != nullptr, "the listener's communicator has been destroyed");
    *receiver = context->accept(*listener_at(listener)).release();
  });
}

Result isend(void* sender, void* data, size_t size, int tag, void* region, void* profile, void** request) {
  *request = nullptr;
  const Buffer buffer{data, size, tag, static_cast<Region*>(region), profile};
  return forwarded([&] { *request = connection_at(sender).start({&buffer, 1}, nullptr); });
}

/// The last three arrays may be null.
std::span<const Buffer> gather(ByBuffer<Buffer>& buffers, int count, void** data, const auto* sizes, const int* tags,
                               void** regions, void** profiles) {
  require(count >= 1 && count <= kMaxGroup, "a receive must have from 1 to 8 buffers");
  for (int i = 0; i < count; ++i) {
    buffers[i] = {data[i], static_cast<size_t>(sizes[i]), tags != nullptr ? tags[i] : 0,
                  regions != nullptr ? static_cast<Region*>(regions[i]) : nullptr,
                  profiles != nullptr ? profiles[i] : nullptr};
  }
  return std::span(buffers).first(count);
}

Result irecv(void* receiver, int count, void** data, size_t* sizes, int* tags, void** regions, void** profiles,
             void** request) {
  void* const left = std::exchange(*request, nullptr);
  void* const hint = reinterpret_cast<uintptr_t>(left) == kOptionalCompletion ? left : nullptr;
  return forwarded([&] {
    ByBuffer<Buffer> buffers;
    *request = connection_at(receiver).start(gather(buffers, count, data, sizes, tags, regions, profiles), hint);
  });
}

Result iflush(void* receiver, int count, void** data, int* sizes, void** regions, void** request) {
  *request = nullptr;
  return forwarded([&] {
    ByBuffer<Buffer> buffers;
    *request = connection_at(receiver).flush(gather(buffers, count, data, sizes, nullptr, regions, nullptr));
  });
}

Result test(void* request, int* done, int* sizes) {
  *done = 0;
  return forwarded([&] { *done = Connection::test(*static_cast<Connection::Request*>(request), sizes); });
}

Result close(void* connection) {
  return closing([&] { delete static_cast<Connection*>(connection); });
}

Result close_listener(void* listener) {
  return closing([&] {
    if (const auto context = contexts().owner_of(listener_at(listener))) context->close(listener_at(listener));
  });
}

}  // namespace

constinit NetV11 ncclNetPlugin_v11{
    .name = kName.data(),
    .init = init,
    .devices = devices,
    .get_properties = get_properties,
    .listen = listen,
    .connect = connect,
    .accept = accept,
    .register_memory = register_memory,
    .deregister_memory = deregister_memory,
    .isend = isend,
    .irecv = irecv,
    .iflush = iflush,
    .test = test,
    .close_sender = close,
    .close_receiver = close,
    .close_listener = close_listener,
    .finalize = finalize,
    .set_attributes = set_attributes,
};

}  // namespace taketurns::nccl::classes
