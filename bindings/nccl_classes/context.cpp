#include "nccl_classes/context.h"

#include <algorithm>
#include <cstring>

#include "nccl/guarded.h"

namespace taketurns::nccl::classes {

PropertiesV11 properties_of(const NetV11& inner, int device) {
  PropertiesV11 properties{};
  check(inner.get_properties(device, &properties));
  require(properties.offload_type == 0,
          "the inner plugin runs code on the GPU, which cannot use two connections as one");
  properties.max_connections /= static_cast<int>(kClasses.size());
  properties.max_grouped_receives = std::clamp(properties.max_grouped_receives, 1, kMaxGroup);
  properties.max_requests_in_one = 1;
  return properties;
}

Context::InnerContext::InnerContext(const NetV11& inner, CommunicatorConfig config, uint64_t communicator, Logger write,
                                    Unused profiler)
    : inner_(inner), config_(config) {
  check(inner.init(&pointer_, communicator, &config_, write, profiler));
}

Context::Context(const NetV11& inner, const ByClass<CommunicatorConfig>& classes, uint64_t communicator, Logger write,
                 Unused profiler)
    : inner_(inner),
      contexts_{{{inner, classes[high], communicator, write, profiler},
                 {inner, classes[low], communicator, write, profiler}}} {}

Context::Listener* Context::listen(int device, void* handle) {
  auto listener = std::make_unique<Listener>(Listener{device});
  ByClass<InnerHandle> handles;
  for (const Class each : kClasses) {
    void* comm = nullptr;
    check(inner_.listen(contexts_[each].get(), device, &handles[each], &comm));
    listener->listening[each] = {comm, {inner_.close_listener}};
  }
  const Handle packed = Handle::pack(handles);
  std::memcpy(handle, &packed, sizeof packed);
  const std::lock_guard lock(mutex_);
  Listener* const name = listener.get();
  listeners_.emplace(name, std::move(listener));
  return name;
}

std::unique_ptr<Connection> Context::join(Connection::End end, int device, ByClass<InnerComm>& comms,
                                          const auto& try_open) {
  for (const Class each : kClasses) {
    if (comms[each]) continue;
    void *comm = nullptr, *offload = nullptr;
    check(try_open(each, &comm, &offload));
    comms[each] = {comm, {end == Connection::End::sender ? inner_.close_sender : inner_.close_receiver}};
  }
  if (!comms[high] || !comms[low]) return nullptr;
  return std::make_unique<Connection>(inner_, end, std::move(comms),
                                      properties_of(inner_, device).max_grouped_receives);
}

std::unique_ptr<Connection> Context::connect(int device, void* handle) {
  Handle packed;
  std::memcpy(&packed, handle, sizeof packed);
  const ByClass<InnerHandle> handles = packed.unpack();
  std::unique_lock lock(mutex_);
  if (!attempts_.contains(packed.attempt)) {
    packed.attempt = ++last_attempt_;
    std::memcpy(handle, &packed, sizeof packed);
    attempts_[packed.attempt].handles = handles;
  }
  Attempt& attempt = attempts_[packed.attempt];
  lock.unlock();
  auto made = join(Connection::End::sender, device, attempt.connected, [&](Class each, void** comm, void** offload) {
    return inner_.connect(contexts_[each].get(), device, &attempt.handles[each], comm, offload);
  });
  lock.lock();
  if (made) attempts_.erase(packed.attempt);
  return made;
}

std::unique_ptr<Connection> Context::accept(Listener& listener) {
  return join(Connection::End::receiver, listener.device, listener.accepted,
              [&](Class each, void** comm, void** offload) {
                return inner_.accept(listener.listening[each].get(), comm, offload);
              });
}

bool Context::has(const Listener* listener) {
  const std::lock_guard lock(mutex_);
  return listeners_.contains(listener);
}

void Context::close(const Listener* listener) {
  const std::lock_guard lock(mutex_);
  listeners_.erase(listener);
}

void Context::set_attributes(void* attributes) {
  if (inner_.set_attributes == nullptr) return;
  for (const InnerContext& each : contexts_) check(inner_.set_attributes(each.get(), attributes));
}

}  // namespace taketurns::nccl::classes
