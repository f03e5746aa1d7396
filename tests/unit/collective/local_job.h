// The ranks of a job, all in this process, on loopback.
#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <vector>

#include "taketurns/group.h"

namespace taketurns {

using Numbers = std::vector<int32_t>;

template <class T>
Output bytes(std::vector<T>& items) {
  return std::as_writable_bytes(std::span(items));
}

template <class Block, class T>
std::vector<Block> blocks(std::vector<std::vector<T>>& lists) {
  std::vector<Block> all;
  all.reserve(lists.size());
  for (std::vector<T>& list : lists) all.push_back(bytes(list));
  return all;
}

/// Differs by seed and place, so that a misplaced element shows.
inline Numbers pattern(int seed, size_t count) {
  Numbers numbers(count);
  for (size_t index = 0; index < count; ++index)
    numbers[index] = static_cast<int32_t>((index + 1) * (2 * seed + 7919) % 100'003);
  return numbers;
}

inline Numbers sum_of(const std::vector<Numbers>& lists) {
  Numbers sum(lists[0].size());
  for (const Numbers& list : lists) {
    for (size_t index = 0; index < sum.size(); ++index) sum[index] += list[index];
  }
  return sum;
}

using OnEachTransport = testing::TestWithParam<FlowTransport>;

#define INSTANTIATE_ON_EACH_TRANSPORT(suite)                                                             \
  INSTANTIATE_TEST_SUITE_P(On, suite, testing::Values(FlowTransport::udp, FlowTransport::shared_memory), \
                           [](const auto& each) { return each.param == FlowTransport::udp ? "Udp" : "SharedMemory"; })

struct LocalJob {
  /// The first rank has one lane more than the others, since ranks need not agree on that.
  /// With several hosts, the ranks take turns among that many loopback addresses.
  LocalJob(FlowTransport transport, int size, int lanes = 1, Rate nic_rate = {}, int hosts = 1) : size(size) {
    GroupEndpointOptions options{
        {.listen = Address::ipv4(0x7f000001, 0), .key = key, .settings = {.nic_rate = nic_rate}}};
    for (int rank = 0; rank < size; ++rank) {
      options.listen = Address::ipv4(0x7f000001 + rank % hosts, 0);
      options.settings.shared_memory = transport == FlowTransport::shared_memory;
      options.lanes = rank == 0 ? lanes + 1 : lanes;
      members.push_back(endpoints.emplace_back(options).address());
    }
    for (int rank = 0; rank < size; ++rank) {
      groups.push_back(std::make_unique<Group>(endpoints[rank], GroupOptions{rank, members}));
    }
  }

  /// Starts `call(group, rank)` on every rank, and waits for all.
  template <class Call>
  void run(Call call) {
    for (const Operation& operation : start(call)) operation.wait();
  }

  template <class Call>
  std::vector<Operation> start(Call call) {
    std::vector<Operation> operations;
    operations.reserve(size);
    for (int rank = 0; rank < size; ++rank) operations.push_back(call(*groups[rank], rank));
    return operations;
  }

  std::vector<Numbers> patterns(size_t count) const {
    std::vector<Numbers> lists(size);
    for (int rank = 0; rank < size; ++rank) lists[rank] = pattern(rank, count);
    return lists;
  }

  int size;
  Key key = Key::generate();
  std::vector<Address> members;
  std::vector<GroupEndpoint> endpoints;
  std::vector<std::unique_ptr<Group>> groups;
};

}  // namespace taketurns
