#include "harness.h"

#include <utility>

#include "nccl_classes/policy.h"

namespace taketurns::nccl::classes {
namespace {

class RandomPolicy final : public ClassPolicy {
 public:
  void on_slice(Bytes /*size*/, Time /*now*/) override {}
  void on_drained(Time /*now*/) override {}
  BlockClasses choose(uint64_t /*block*/) override {
    const std::array<BlockClasses, 4> kinds{draws(), draws(), ~0ULL << below(64), ~0ULL >> below(64)};
    return kinds[below(kinds.size())];
  }
  uint64_t confirm(Bytes size, Time now) override { return below(4) == 0 ? below(4) : ClassPolicy::confirm(size, now); }
};

uint8_t byte_at(const Traffic::Slice& slice, size_t offset) { return (slice.seed + offset) * 0x9e3779b97f4a7c15 >> 56; }

}  // namespace

std::unique_ptr<ClassPolicy> make_policy() { return std::make_unique<RandomPolicy>(); }

std::string plugin_file(const std::string& name) { return PLUGIN_FOLDER "/libnccl-net-" + name + ".so"; }

void set_variables(const std::string& inner_plugin) {
  setenv("TAKETURNS_INNER_PLUGIN", plugin_file(inner_plugin).c_str(), 1);
  setenv("TAKETURNS_HIGH_CLASS", std::to_string(kTrafficClasses[high]).c_str(), 1);
  setenv("TAKETURNS_LOW_CLASS", std::to_string(kTrafficClasses[low]).c_str(), 1);
  setenv("NCCL_SOCKET_IFNAME", "lo", 1);
}

Communicator::Communicator(const NetV11& table) : net(table) {
  const CommunicatorConfig config;
  Net::check(net.init(&context_, 1, &config, Net::write_log, nullptr));
}

void* Communicator::listen(HandleBytes& handle) const {
  void* listener = nullptr;
  Net::check(net.listen(context_, 0, &handle, &listener));
  return listener;
}

void* Communicator::try_connect(HandleBytes& handle) const {
  void *sender = nullptr, *offload = nullptr;
  Net::check(net.connect(context_, 0, &handle, &sender, &offload));
  return sender;
}

void* Communicator::try_accept(void* listener) const {
  void *receiver = nullptr, *offload = nullptr;
  Net::check(net.accept(listener, &receiver, &offload));
  if (receiver != nullptr) Net::check(net.close_listener(listener));
  return receiver;
}

Traffic::Traffic(uint64_t seed, size_t receives, int tag_count, size_t max_size, int group_count)
    : groups(receives), tags(tag_count * group_count), receive_queues(group_count), capacity(max_size) {
  std::mt19937_64 random(seed);
  window = std::min(size_t{1} << random() % 6, kMaxRequests / static_cast<size_t>(group_count));
  for (std::vector<Slice>& group : groups) {
    for (int tag = group_count > 1 ? static_cast<int>(random() % group_count) : 0; tag < tags; tag += group_count) {
      // Sixteen bytes is the size of an announcement.
      const std::array<size_t, 5> sizes{0, 16, max_size, random() % max_size, random() % max_size};
      group.push_back({tag, sizes[random() % sizes.size()], random()});
    }
    std::ranges::shuffle(group, random);
    group.resize(1 + random() % tag_count);
  }
}

End::End(const NetV11& net, void* comm, bool sends, const Traffic& traffic)
    : net_(net),
      sends_(sends),
      traffic_(traffic),
      memory_(traffic.tags * traffic.window * traffic.capacity),
      comm_(comm, sends ? net.close_sender : net.close_receiver),
      queues_(sends ? traffic.tags : traffic.receive_queues) {
  Net::check(net.register_memory(comm, memory_.data(), memory_.size(), kHostMemory, &region_));
  const auto add = [&](Queue& queue, const std::vector<Traffic::Slice>& slices) {
    const size_t slot = queue.requests.size() % traffic.window;
    Request& request = queue.requests.emplace_back(Request{slices});
    for (const Traffic::Slice& slice : slices)
      request.data.push_back(&memory_[(slot * traffic.tags + slice.tag) * traffic.capacity]);
    ++left_;
  };
  for (const std::vector<Traffic::Slice>& group : traffic.groups) {
    if (!sends) add(queues_[group[0].tag % traffic.receive_queues], group);
    for (size_t i = 0; sends && i < group.size(); ++i) add(queues_[group[i].tag], {group[i]});
  }
}

void End::step() {
  Queue& queue = queues_[below(queues_.size())];
  if (below(3) > 0 && queue.started < std::min(traffic_.window, queue.requests.size())) {
    start(queue.requests[queue.started]);
    if (queue.requests[queue.started].started != nullptr) ++queue.started;
  } else if (queue.started > 0 && test(queue.requests.front())) {
    queue.requests.pop_front();
    --queue.started;
    --left_;
  }
}

void End::start(Request& request) {
  if (sends_) {
    const Traffic::Slice& slice = request.slices[0];
    for (size_t i = 0; i < slice.size; ++i) static_cast<uint8_t*>(request.data[0])[i] = byte_at(slice, i);
    Net::check(net_.isend(comm_.get(), request.data[0], slice.size, slice.tag, region_, nullptr, &request.started));
    return;
  }
  const size_t count = request.slices.size();
  std::vector<size_t> sizes(count, traffic_.capacity);
  std::vector<void*> regions(count, region_), profiles(count);
  std::vector<int> tags(count);
  std::ranges::transform(request.slices, tags.begin(), &Traffic::Slice::tag);
  // Without the hint, NCCL leaves an earlier request here.
  request.started = &request;
  if (count == 1 && below(2) == 0) request.started = reinterpret_cast<void*>(kOptionalCompletion);  // NOLINT(perf*)
  Net::check(net_.irecv(comm_.get(), static_cast<int>(count), request.data.data(), sizes.data(), tags.data(),
                        regions.data(), profiles.data(), &request.started));
}

bool End::test(Request& request) {
  const size_t count = request.slices.size();
  int done = 0;
  std::vector<int> sizes(count, -1);
  Net::check(net_.test(request.started, &done, request.is_flushing ? nullptr : sizes.data()));
  if (done == 0) return false;
  if (!std::exchange(request.is_flushing, true)) {
    for (size_t i = 0; i < count; ++i) {
      if (std::cmp_not_equal(sizes[i], request.slices[i].size)) throw std::logic_error("a slice has the wrong size");
    }
    if (sends_) return true;
    std::vector<void*> regions(count, region_);
    request.started = nullptr;
    Net::check(net_.iflush(comm_.get(), static_cast<int>(count), request.data.data(), sizes.data(), regions.data(),
                           &request.started));
    if (request.started != nullptr) return false;
  }
  for (size_t i = 0; i < count; ++i) {
    for (size_t offset = 0; offset < request.slices[i].size; ++offset) {
      if (static_cast<uint8_t*>(request.data[i])[offset] != byte_at(request.slices[i], offset))
        throw std::logic_error("a slice has the wrong bytes");
    }
  }
  return true;
}

}  // namespace taketurns::nccl::classes
