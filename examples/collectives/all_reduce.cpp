// Three ranks average their gradients. They are threads here; in a real job each is a process on its own machine.
#include <taketurns/group.h>

#include <iostream>
#include <thread>
#include <vector>

using namespace taketurns;

int main() {
  constexpr int kRanks = 3;
  const GroupEndpointOptions options{{.listen = Address::resolve("127.0.0.1:0"), .key = Key::generate(), .lanes = 1}};
  std::vector<GroupEndpoint> endpoints;
  std::vector<Address> members(kRanks);
  for (Address& member : members) member = endpoints.emplace_back(options).address();

  std::vector<std::jthread> ranks(kRanks);
  for (int rank = 0; rank < kRanks; ++rank) {
    ranks[rank] = std::jthread([&, rank] {
      Group group(endpoints[rank], {.rank = rank, .members = members});
      std::vector<float> gradients(1'000'000, static_cast<float>(rank + 1));
      group.all_reduce(std::as_writable_bytes(std::span(gradients)), DataType::float32, Reduction::average).wait();
      if (rank == 0) std::cout << "the average is " << gradients.back() << '\n';
    });
  }
}
