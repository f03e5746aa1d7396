#include "mock_plugin.h"

#include <gtest/gtest.h>

#include <list>
#include <map>
#include <set>

namespace taketurns::nccl::classes {
namespace {

using Payload = std::vector<uint8_t>;

struct Counted {
  Counted() { ++mock.open_objects; }
  Counted(const Counted&) = delete;
  ~Counted() { --mock.open_objects; }
};

struct Slot {
  uint8_t* data;
  size_t size;
  int tag;
  bool is_matched = false;
  bool is_filled = false;
};
using Group = std::vector<Slot>;

/// What the two ends of a connection share.
struct Wire {
  std::optional<Class> traffic_class;             // The sender sets it as it connects.
  std::deque<std::shared_ptr<Group>> open;        // Receives that still want a send, for a rendezvous.
  std::map<int, std::deque<Payload>> in_transit;  // By tag.
};

struct Comm;
struct Request {
  enum class Kind : uint8_t { send, receive, flush };
  Kind kind;
  Comm* comm;
  std::shared_ptr<Group> group;  // A receive's own, or the one that a send has matched.
  Slot sent{};
};

struct Comm : Counted {
  explicit Comm(std::shared_ptr<Wire> shared) : wire(std::move(shared)) {}
  std::shared_ptr<Wire> wire;
  std::list<Request> requests;
  std::list<Request> flushes;
};

struct Region : Counted {
  Region(void* owner, void* data, size_t size) : comm(owner), bytes(static_cast<uint8_t*>(data), size) {}
  void* comm;
  std::span<uint8_t> bytes;
};

struct Context : Counted {
  explicit Context(int number) : traffic_class(number == kTrafficClasses[low] ? low : high) {}
  Class traffic_class;
};

struct MockHandle {
  size_t wire;
  int calls;  // The sender's progress.
};

std::vector<std::shared_ptr<Wire>> wires;
std::map<const void*, const Comm*> last_writers;

Comm& comm_at(void* comm) { return *static_cast<Comm*>(comm); }
bool hesitates() { return below(100) < mock.reluctance; }

Result unless_failing(const auto& action) {
  if (mock.calls_left && (*mock.calls_left)-- == 0) return Result::remote_error;
  action();
  return Result::success;
}

template <class Object>
Result destroy(void* object) {
  delete static_cast<Object*>(object);
  return mock.result_of_closing;
}

void expect_registered(void* comm, void* data, size_t size, void* region) {
  const Region& known = *static_cast<Region*>(region);
  EXPECT_EQ(known.comm, comm);
  EXPECT_TRUE(data >= known.bytes.data() && static_cast<uint8_t*>(data) + size <= std::to_address(known.bytes.end()));
}

Result listen(void* /*context*/, int /*device*/, void* handle, void** listener) {
  return unless_failing([&] {
    std::generate_n(static_cast<uint8_t*>(handle), mock.handle_size, std::ref(draws));
    *static_cast<MockHandle*>(handle) = {wires.size(), 0};
    *listener = new Comm(wires.emplace_back(std::make_shared<Wire>()));
  });
}

Result connect(void* context, int /*device*/, void* handle, void** sender, void** /*offload*/) {
  return unless_failing([&] {
    auto& [wire, calls] = *static_cast<MockHandle*>(handle);
    if (++calls < 3 || hesitates()) return;
    EXPECT_FALSE(wires[wire]->traffic_class);
    wires[wire]->traffic_class = static_cast<Context*>(context)->traffic_class;
    *sender = new Comm(wires[wire]);
  });
}

Result accept(void* listener, void** receiver, void** /*offload*/) {
  return unless_failing([&] {
    if (comm_at(listener).wire->traffic_class && !hesitates()) *receiver = new Comm(comm_at(listener).wire);
  });
}

Result register_memory(void* comm, void* data, size_t size, int /*kind*/, void** region) {
  mock.registered.push_back(data);
  return unless_failing([&] { *region = new Region(comm, data, size); });
}

std::shared_ptr<Group> match(Wire& wire, int tag) {
  if (wire.open.empty()) return nullptr;
  std::shared_ptr<Group> group = wire.open.front();
  const auto slot = std::ranges::find(*group, tag, &Slot::tag);
  if (slot == group->end() || std::exchange(slot->is_matched, true)) return nullptr;
  if (std::ranges::all_of(*group, &Slot::is_matched)) wire.open.pop_front();
  return group;
}

Result isend(void* sender, void* data, size_t size, int tag, void* region, void* /*profile*/, void** request) {
  return unless_failing([&] {
    Comm& comm = comm_at(sender);
    expect_registered(sender, data, size, region);
    EXPECT_LT(comm.requests.size(), kMaxRequests * mock.max_group);
    *request = nullptr;
    const size_t alike = std::ranges::count(comm.requests, tag, [](const Request& each) { return each.sent.tag; });
    if (hesitates() || alike >= mock.room) return;
    const std::shared_ptr<Group> group = match(*comm.wire, tag);
    if (mock.is_rendezvous && !group) return;
    ++mock.slices[comm.wire->traffic_class.value()];
    *request = &comm.requests.emplace_back(
        Request{Request::Kind::send, &comm, group, {static_cast<uint8_t*>(data), size, tag}});
  });
}

Result irecv(void* receiver, int count, void** data, size_t* sizes, int* tags, void** regions, void** /*profiles*/,
             void** request) {
  return unless_failing([&] {
    Comm& comm = comm_at(receiver);
    EXPECT_LT(comm.requests.size(), kMaxRequests);
    EXPECT_LE(count, mock.max_group);
    if (reinterpret_cast<uintptr_t>(std::exchange(*request, nullptr)) == kOptionalCompletion) {
      ++mock.optional_receives;
      EXPECT_NE(*sizes, 16) << "an announcement must be waited for";
    }
    if (hesitates() || comm.requests.size() >= mock.room) return;
    const auto group = std::make_shared<Group>();
    for (int i = 0; i < count; ++i) {
      expect_registered(receiver, data[i], sizes[i], regions[i]);
      group->push_back({static_cast<uint8_t*>(data[i]), sizes[i], tags[i]});
    }
    if (mock.is_rendezvous) comm.wire->open.push_back(group);
    *request = &comm.requests.emplace_back(Request{Request::Kind::receive, &comm, group});
  });
}

Result iflush(void* receiver, int count, void** data, int* sizes, void** regions, void** request) {
  return unless_failing([&] {
    Comm& comm = comm_at(receiver);
    for (int i = 0; i < count; ++i) {
      expect_registered(receiver, data[i], sizes[i], regions[i]);
      EXPECT_EQ(last_writers[data[i]], &comm);
    }
    if (below(2) == 0) *request = &comm.flushes.emplace_back(Request{Request::Kind::flush, &comm});
  });
}

// A send moves only while it is itself being tested, and only after the earlier ones of its tag.
bool try_send(const Request& request, int* size) {
  const auto [data, length, tag, is_matched, is_filled] = request.sent;
  if (&*std::ranges::find(request.comm->requests, tag, [](const Request& each) { return each.sent.tag; }) != &request)
    return false;
  if (request.group && !std::ranges::all_of(*request.group, &Slot::is_matched)) return false;
  request.comm->wire->in_transit[tag].emplace_back(data, data + length);
  *size = static_cast<int>(length);
  return true;
}

void fill(const Comm& comm, Slot& slot) {
  std::deque<Payload>& arrived = comm.wire->in_transit[slot.tag];
  if (slot.is_filled || arrived.empty()) return;
  ASSERT_LE(arrived.front().size(), slot.size);
  std::ranges::copy(arrived.front(), slot.data);
  if (mock.damages_announcements && slot.size == 16) ++slot.data[0];
  slot.size = arrived.front().size();
  slot.is_filled = true;
  last_writers[slot.data] = &comm;
  arrived.pop_front();
}

bool try_receive(const Request& request, int* sizes) {
  for (const Request& each : request.comm->requests) {
    for (Slot& slot : *each.group) fill(*request.comm, slot);
  }
  if (!std::ranges::all_of(*request.group, &Slot::is_filled)) return false;
  for (const Slot& slot : *request.group) *sizes++ = static_cast<int>(slot.size);
  return true;
}

Result test(void* pointer, int* done, int* sizes) {
  return unless_failing([&] {
    const Request& request = *static_cast<Request*>(pointer);
    std::list<Request>& all = request.kind == Request::Kind::flush ? request.comm->flushes : request.comm->requests;
    EXPECT_TRUE(mock.max_group > 1 || &all.front() == &request);
    *done = 0;
    if (hesitates()) return;
    if (request.kind == Request::Kind::send && !try_send(request, sizes)) return;
    if (request.kind == Request::Kind::receive && !try_receive(request, sizes)) return;
    *done = 1;
    all.remove_if([&](const Request& each) { return &each == pointer; });
  });
}

Result get_properties(int /*device*/, PropertiesV11* properties) {
  return unless_failing([&] {
    *properties = {.name = "mock",
                   .max_connections = 100,
                   .max_grouped_receives = mock.max_group,
                   .offload_type = mock.offload_type};
  });
}

// As in Mellanox's plugin, the other calls appear only now.
Result init(void** context, uint64_t /*communicator*/, const CommunicatorConfig* config, Logger /*write*/,
            Unused /*profiler*/) {
  empty_table() = {.init = init,
                   .get_properties = get_properties,
                   .listen = listen,
                   .connect = connect,
                   .accept = accept,
                   .register_memory = register_memory,
                   .register_dma_buffer =
                       [](void* comm, void* data, size_t size, int kind, uint64_t offset, int file, void** region) {
                         mock.dma_buffers += offset == 5 && file == 7 ? 1 : 0;
                         return register_memory(comm, data, size, kind, region);
                       },
                   .deregister_memory = [](void*, void* region) { return destroy<Region>(region); },
                   .isend = isend,
                   .irecv = irecv,
                   .iflush = iflush,
                   .test = test,
                   .close_sender = destroy<Comm>,
                   .close_receiver = destroy<Comm>,
                   .close_listener = destroy<Comm>,
                   .make_virtual_device = [](int* device, void*) { return unless_failing([&] { *device = 3; }); },
                   .finalize = destroy<Context>,
                   .set_attributes = [](void*, void*) { return unless_failing([] { ++mock.attributes_set; }); }};
  return unless_failing([&] { *context = new Context(config->traffic_class); });
}

}  // namespace

NetV11& empty_table() {
  static void* const kTable = dlsym(dlopen(plugin_file("empty11").c_str(), RTLD_NOW), "ncclNetPlugin_v11");
  return *static_cast<NetV11*>(kTable);
}

void install(const MockPlugin& behaviour) {
  mock = behaviour;
  wires.clear();
  last_writers.clear();
  empty_table() = {.init = init};
  set_variables("empty11");
}

}  // namespace taketurns::nccl::classes
