#include <algorithm>
#include <deque>
#include <mutex>

#include "local_job.h"

namespace taketurns {
namespace {

/// One rank's numbers. The group's copy of them holds rubbish until it has been loaded, and counts only once stored.
class HiddenNumbers final : public Staging {
 public:
  explicit HiddenNumbers(const Numbers& numbers)
      : home(numbers), inputs_(numbers), copy_(numbers.size(), -1), is_loaded_(bytes(copy_).size()) {}

  std::vector<Output> parts(size_t first, int count, size_t size) {
    return split_evenly(bytes(copy_).subspan(first * size, count * size), count);
  }

  uint64_t load(Input piece) override {
    const std::lock_guard lock(mutex_);
    asked_.push_back(piece);
    return asked_.size();
  }
  uint64_t loaded() const override { return loaded_; }
  void store(Input piece) override {
    const std::lock_guard lock(mutex_);
    for_each(piece, [this](size_t index) {
      bytes(home)[index] = bytes(copy_)[index];
      is_loaded_[index] = true;
    });
  }

  /// Only the bytes before `end` are inputs.
  void load_one(size_t end) {
    const std::lock_guard lock(mutex_);
    if (loaded_ == asked_.size()) return;
    for_each(asked_[loaded_], [&](size_t index) {
      if (index < end && !is_loaded_[index]) bytes(copy_)[index] = bytes(inputs_)[index];
      is_loaded_[index] = true;
    });
    ++loaded_;
  }

  Numbers home;

 private:
  void for_each(Input piece, auto action) {
    const Input all = bytes(copy_);
    if (std::less()(piece.data(), all.data()) || !std::less()(piece.data(), all.data() + all.size())) return;
    const size_t first = piece.data() - all.data();
    for (size_t index = first; index < first + piece.size(); ++index) action(index);
  }

  Numbers inputs_;
  Numbers copy_;
  std::vector<bool> is_loaded_;
  std::mutex mutex_;
  std::deque<Input> asked_;
  std::atomic<uint64_t> loaded_ = 0;
};

constexpr int kStagedRanks = 6;

/// Each call is given a block for each rank to read, and as many to write.
using StagedCall = std::function<Operation(Group&, const std::vector<Output>& in, const std::vector<Output>& out)>;

std::vector<Input> as_inputs(const std::vector<Output>& blocks) { return {blocks.begin(), blocks.end()}; }

const std::vector<StagedCall> kStagedCalls = {
    [](Group& group, auto& in, auto&) {
      return group.all_reduce({in[0].data(), in.size() * in[0].size()}, DataType::int32);
    },
    [](Group& group, auto& in, auto&) { return group.reduce(in[0], DataType::int32, Reduction::sum, 1); },
    [](Group& group, auto& in, auto& out) { return group.broadcast(group.rank() == 2 ? in[0] : out[0], 2); },
    [](Group& group, auto& in, auto& out) { return group.reduce_scatter(as_inputs(in), out[0], DataType::int32); },
    [](Group& group, auto& in, auto& out) { return group.all_gather(in.back(), out); },
    [](Group& group, auto& in, auto& out) { return group.gather(in[0], out, 3); },
    [](Group& group, auto& in, auto& out) { return group.scatter(as_inputs(in), out[0], 4); },
    [](Group& group, auto& in, auto& out) { return group.all_to_all(as_inputs(in), out); },
    [](Group& group, auto& in, auto& out) {
      return group.rank() < 3 ? group.send(in[0], group.rank() + 3) : group.receive(out[0], group.rank() - 3);
    },
};

// Ranks 0 and 4 stage nothing.
TEST(Staging, ChangesNoResult) {
  for (const int hosts : {1, 3, 6}) {
    LocalJob job(FlowTransport::udp, kStagedRanks, 1, {}, hosts);
    for (const size_t count : {size_t{100}, size_t{20'001}}) {
      const size_t inputs = kStagedRanks * count;
      const size_t size = count * sizeof(int32_t);
      for (const StagedCall& call : kStagedCalls) {
        std::vector<Numbers> actual = job.patterns(2 * inputs);
        std::vector<Numbers> expected = actual;
        const auto plainly = [&](Group& group, Numbers& numbers) {
          const Output all = bytes(numbers);
          return call(group, split_evenly(all.first(all.size() / 2), kStagedRanks),
                      split_evenly(all.last(all.size() / 2), kStagedRanks));
        };
        job.run([&](Group& group, int rank) { return plainly(group, expected[rank]); });

        std::deque<HiddenNumbers> hidden(actual.begin(), actual.end());
        const std::vector<Operation> operations = job.start([&](Group& group, int rank) {
          if (rank % 4 == 0) return plainly(group, actual[rank]);
          const StagingScope scope(&hidden[rank]);
          return call(group, hidden[rank].parts(0, kStagedRanks, size),
                      hidden[rank].parts(kStagedRanks, kStagedRanks, size));
        });
        while (!std::ranges::all_of(operations, &Operation::done)) {
          for (int rank = 0; rank < kStagedRanks; ++rank) {
            if (operations[rank].wait_for(std::chrono::microseconds(100))) continue;
            hidden[rank].load_one(kStagedRanks * size);
            operations[rank].resume();
          }
        }
        for (int rank = 0; rank < kStagedRanks; ++rank) {
          operations[rank].wait();
          EXPECT_TRUE((rank % 4 == 0 ? actual[rank] : hidden[rank].home) == expected[rank])
              << "call " << &call - kStagedCalls.data() << " of " << count << " on " << hosts << " hosts, rank "
              << rank;
        }
      }
    }
  }
}

TEST(Staging, ASendSucceedsOnlyOnceItsReceiveCanStore) {
  LocalJob job(FlowTransport::udp, 2, 1, {}, 2);
  Numbers early{1, 2}, late{3}, taken{0};
  HiddenNumbers hidden({0, 0});
  const std::vector<Operation> staged = job.start([&](Group& group, int rank) {
    const StagingScope scope(rank == 1 ? &hidden : nullptr);
    return rank == 0 ? group.send(bytes(early), 1) : group.receive(hidden.parts(0, 1, bytes(early).size())[0], 0);
  });
  job.run(
      [&](Group& group, int rank) { return rank == 0 ? group.send(bytes(late), 1) : group.receive(bytes(taken), 0); });
  EXPECT_FALSE(staged[0].done() || staged[1].done());
  hidden.load_one(0);
  staged[1].resume();
  for (const Operation& operation : staged) operation.wait();
  EXPECT_EQ(hidden.home, early);
}

}  // namespace
}  // namespace taketurns
