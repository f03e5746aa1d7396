// Groups and their operations.
#include "base/arguments.h"
#include "c/boundary.h"
#include "group/place.h"

using namespace taketurns;
using namespace taketurns::capi;

struct taketurns_group {
  Group group;
};

struct taketurns_operation {
  Operation operation;
};

namespace {

static_assert(static_cast<int>(DataType::float64) == TAKETURNS_FLOAT64);
static_assert(static_cast<int>(Reduction::bit_xor) == TAKETURNS_BIT_XOR);
static_assert(Group::kAnySource == TAKETURNS_ANY_SOURCE);
static_assert(GroupChange::kNewcomer == TAKETURNS_NEWCOMER);

// C lets an enumeration hold any number, so these take an int.
template <typename Enum>
Enum enumerator(int value, Enum last, std::string_view name) {
  if (value >= 0 && value <= static_cast<int>(last)) return static_cast<Enum>(value);
  throw Error(ErrorCode::invalid_argument, fmt::format("{} is not a {}", value, name));
}
DataType type_of(int value) { return enumerator(value, DataType::float64, "data type"); }
Reduction reduction_of(int value) { return enumerator(value, Reduction::bit_xor, "reduction"); }

template <typename Block>
std::vector<Block> split(const taketurns_blocks& given, const Group& group) {
  Block rest = bytes_at(given.bytes, given.size);
  if (given.block_sizes == nullptr) return split_evenly(rest, group.size());
  std::vector<Block> blocks;
  for (const size_t size : std::span(given.block_sizes, group.size())) {
    if (size > rest.size()) throw Error(ErrorCode::invalid_argument, "the blocks add up to more than their buffer");
    blocks.push_back(rest.first(size));
    rest = rest.subspan(size);
  }
  if (!rest.empty()) throw Error(ErrorCode::invalid_argument, "the blocks add up to less than their buffer");
  return blocks;
}

template <typename Block>
std::vector<Block> split_at_root(const taketurns_blocks& given, const Group& group, int root) {
  return group.rank() == root ? split<Block>(given, group) : std::vector<Block>();
}

template <typename Start>
taketurns_result run(taketurns_group* handle, taketurns_operation** operation, const Start& start) {
  const auto started = [&] { return start(required(handle, "group")->group); };
  if (operation != nullptr) return create(operation, [&] { return new taketurns_operation{started()}; });
  return guarded([&] {
    if (collective::Places::is_in_a_callback())
      throw Error(ErrorCode::invalid_argument, "a callback cannot wait for an operation");
    started().wait();
  });
}

GroupOptions group_options_of(const taketurns_group_options& given) {
  GroupOptions chosen{
      .rank = given.rank, .all_listening = given.all_listening, .trust_closed_ports = !given.ignore_closed_ports};
  for (int rank = 0; rank < given.size; ++rank) {
    chosen.member_names.emplace_back(required(required(given.members, "members")[rank], "a member"));
  }
  if (given.generation) chosen.generation = *given.generation;
  if (given.timeout_after_death != 0)
    chosen.timeout_after_death = seconds_argument(given.timeout_after_death, "timeout_after_death");
  if (given.anchor) chosen.anchor = *given.anchor;
  if (given.name) chosen.name = given.name;
  if (given.timeout != 0) chosen.timeout = seconds_argument(given.timeout, "timeout");
  if (given.silence != 0) chosen.silence = seconds_argument(given.silence, "silence");
  return chosen;
}

}  // namespace

taketurns_result taketurns_group_open_sized(size_t options_size, taketurns_group_endpoint* endpoint,
                                            const taketurns_group_options* options, taketurns_group** group) {
  return create(group, [&] {
    GroupOptions chosen = group_options_of(read_options(options, options_size));
    return new taketurns_group{Group(required(endpoint, "endpoint")->endpoint, std::move(chosen))};
  });
}

taketurns_result taketurns_group_abort(taketurns_group* group, const char* reason) {
  return guarded([&] { required(group, "group")->group.abort(required(reason, "reason")); });
}

taketurns_result taketurns_group_shrink(taketurns_group* group, const int* excluded, size_t count,
                                        taketurns_group** next) {
  return create(next, [&] {
    const std::span ranks(count > 0 ? required(excluded, "excluded") : nullptr, count);
    return new taketurns_group{required(group, "group")->group.shrink({ranks.begin(), ranks.end()})};
  });
}

taketurns_result taketurns_group_grow(taketurns_group* group, int newcomers, double patience, taketurns_group** next) {
  return create(next, [&] {
    return new taketurns_group{required(group, "group")->group.grow(newcomers, seconds_argument(patience, "patience"))};
  });
}

taketurns_result taketurns_group_join_sized(size_t options_size, taketurns_group_endpoint* endpoint,
                                            const taketurns_group_options* options, taketurns_group** group) {
  return create(group, [&] {
    GroupOptions chosen = group_options_of(read_options(options, options_size));
    return new taketurns_group{Group::join(required(endpoint, "endpoint")->endpoint, std::move(chosen))};
  });
}

taketurns_result taketurns_group_newcomers_waiting(const taketurns_group* group, int* count) {
  return store(count, [&] { return required(group, "group")->group.newcomers_waiting(); });
}

taketurns_result taketurns_group_describe(const taketurns_group* group, taketurns_group_info* info) {
  return store(info, [&] {
    const Group& ranks = required(group, "group")->group;
    const std::vector<int>& previous_ranks = ranks.change().previous_ranks;
    return taketurns_group_info{ranks.rank(), ranks.size(), ranks.generation(),
                                previous_ranks.empty() ? nullptr : previous_ranks.data(), ranks.change().collectives};
  });
}

void taketurns_group_free(taketurns_group* group) { delete group; }

taketurns_result taketurns_operation_wait(const taketurns_operation* operation, double timeout) {
  return guarded([&] { required(operation, "operation")->operation.wait(seconds_argument(timeout, "timeout")); });
}

taketurns_result taketurns_operation_done(const taketurns_operation* operation, bool* done) {
  return store(done, [&] { return required(operation, "operation")->operation.done(); });
}

taketurns_result taketurns_operation_source(const taketurns_operation* operation, int* rank) {
  return store(rank, [&] { return required(operation, "operation")->operation.source(); });
}

taketurns_result taketurns_operation_took_effect(const taketurns_operation* operation, bool* took_effect) {
  return store(took_effect, [&] { return required(operation, "operation")->operation.took_effect(); });
}

void taketurns_operation_free(taketurns_operation* operation) { delete operation; }

taketurns_result taketurns_barrier(taketurns_group* group, taketurns_operation** operation) {
  return run(group, operation, [](Group& ranks) { return ranks.barrier(); });
}

taketurns_result taketurns_broadcast(taketurns_group* group, void* data, size_t size, int root,
                                     taketurns_operation** operation) {
  return run(group, operation, [&](Group& ranks) { return ranks.broadcast(bytes_at(data, size), root); });
}

taketurns_result taketurns_all_reduce(taketurns_group* group, void* data, size_t size, taketurns_data_type type,
                                      taketurns_reduction reduction, taketurns_operation** operation) {
  return run(group, operation, [&](Group& ranks) {
    return ranks.all_reduce(bytes_at(data, size), type_of(type), reduction_of(reduction));
  });
}

taketurns_result taketurns_reduce(taketurns_group* group, void* data, size_t size, taketurns_data_type type,
                                  taketurns_reduction reduction, int root, taketurns_operation** operation) {
  return run(group, operation, [&](Group& ranks) {
    return ranks.reduce(bytes_at(data, size), type_of(type), reduction_of(reduction), root);
  });
}

taketurns_result taketurns_reduce_scatter(taketurns_group* group, taketurns_blocks inputs, void* output, size_t size,
                                          taketurns_data_type type, taketurns_reduction reduction,
                                          taketurns_operation** operation) {
  return run(group, operation, [&](Group& ranks) {
    return ranks.reduce_scatter(split<Input>(inputs, ranks), bytes_at(output, size), type_of(type),
                                reduction_of(reduction));
  });
}

taketurns_result taketurns_all_gather(taketurns_group* group, const void* input, size_t size, taketurns_blocks outputs,
                                      taketurns_operation** operation) {
  return run(group, operation,
             [&](Group& ranks) { return ranks.all_gather(bytes_at(input, size), split<Output>(outputs, ranks)); });
}

taketurns_result taketurns_gather(taketurns_group* group, const void* input, size_t size, taketurns_blocks outputs,
                                  int root, taketurns_operation** operation) {
  return run(group, operation, [&](Group& ranks) {
    return ranks.gather(bytes_at(input, size), split_at_root<Output>(outputs, ranks, root), root);
  });
}

taketurns_result taketurns_scatter(taketurns_group* group, taketurns_blocks inputs, void* output, size_t size, int root,
                                   taketurns_operation** operation) {
  return run(group, operation, [&](Group& ranks) {
    return ranks.scatter(split_at_root<Input>(inputs, ranks, root), bytes_at(output, size), root);
  });
}

taketurns_result taketurns_all_to_all(taketurns_group* group, taketurns_blocks inputs, taketurns_blocks outputs,
                                      taketurns_operation** operation) {
  return run(group, operation, [&](Group& ranks) {
    return ranks.all_to_all(split<Input>(inputs, ranks), split<Output>(outputs, ranks));
  });
}

taketurns_result taketurns_group_send(taketurns_group* group, const void* data, size_t size, int destination, int tag,
                                      taketurns_operation** operation) {
  return run(group, operation, [&](Group& ranks) { return ranks.send(bytes_at(data, size), destination, tag); });
}

taketurns_result taketurns_group_receive(taketurns_group* group, void* data, size_t size, int source, int tag,
                                         taketurns_operation** operation) {
  return run(group, operation, [&](Group& ranks) { return ranks.receive(bytes_at(data, size), source, tag); });
}
