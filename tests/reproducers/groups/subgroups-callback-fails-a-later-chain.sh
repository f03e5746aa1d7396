#!/bin/bash
# Two of three ranks have a subgroup, in which they once chain two collectives with `on_done`, as the manual shows. Later, with nothing
# under way, all three chain a sum of one whole group to a sum of another. The group fails.
# CONTROL=1 makes the subgroup's two calls without a callback.
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
int main() {
  const auto members = loopback(3);
  const auto statuses = finish(start(3, [&](int rank) {
    GroupEndpoint endpoint({{.listen = members[rank], .key = key}});
    const auto open = [&](const char* name, int size) {
      GroupOptions options{.rank = rank, .members = std::vector(members.begin(), members.begin() + size), .timeout = 8s};
      options.name = name;
      return std::make_unique<Group>(endpoint, options);
    };
    const auto sum_twice = [](Group& first, Group& second, bool is_chained) {
      int sum[1] = {1};
      std::optional<Operation> next;
      const auto go_on = [&] { next = second.all_reduce(bytes(sum), DataType::int32); };
      const Operation operation = first.all_reduce(bytes(sum), DataType::int32);
      if (is_chained) operation.on_done({second}, go_on);
      operation.wait();
      if (!is_chained) go_on();
      next->wait();
      return sum[0];
    };
    const auto gradients = open("gradients", 3), losses = open("losses", 3), pair = rank < 2 ? open("pair", 2) : nullptr;
    try {
      if (pair) sum_twice(*pair, *pair, !control);
      shared[0] += sum_twice(*gradients, *losses, true) != 9;
    } catch (const Error& error) {
      printf("rank %d was told: %s\n", rank, error.what()), ++shared[0];
    }
  }), 30s);
  if (std::ranges::count(statuses, 0) != 3 && shared[0] == 0) puts("a rank did not finish"), leave(2);
  printf("ranks that failed: %ld of 3\n", shared[0].load());
  leave(shared[0] > 0);
}
CPP
