// Lays out a call for every rank of a group, and carries the steps out with no network.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "base/random.h"
#include "plan/layout.h"
#include "plan/planner.h"
#include "plans/random_shapes.h"

namespace taketurns::collective {

/// `placement` gives each rank's host, and so its site. All ranks have measured the path that `measured` describes, and
/// its `nic` says among how many NICs a host's ranks are spread.
inline std::vector<Location> locations_of(const std::vector<int>& placement, Location measured) {
  std::vector<Location> locations;
  for (const int host : placement) {
    locations.emplace_back(measured).host = host + 1;
    locations.back().site = site_of_host(host);
    locations.back().nic = 1 + Random(locations.size()).below(std::max<uint64_t>(measured.nic, 1));
  }
  return locations;
}

/// What the steps of a BasicPaperGroup move and combine: here, the buffers' real bytes.
struct RealBytes {
  using Buffer = std::vector<std::byte>;

  static size_t size(const Buffer& buffer) { return buffer.size(); }
  static Buffer part(const Buffer& buffer, size_t offset, size_t size) {
    if (offset + size > buffer.size()) throw std::out_of_range("a step reads beyond a buffer");
    return read(buffer.data() + offset, size);
  }
  static Buffer read(const std::byte* from, size_t size) { return {from, from + size}; }
  static void write(std::byte* to, const Buffer& buffer) { std::memcpy(to, buffer.data(), buffer.size()); }
  static Buffer combine(ReduceKernel kernel, const Buffer& left, Buffer right, Operands operands) {
    kernel(right.data(), &left.at(0), right.data(), right.size(), operands);
    return right;
  }
};

/// Ranks take turns at random, and are as short of memory as they can be: each takes scratch buffers only for its
/// earliest unfinished round. A large send reads its bytes only when they are received.
template <class Medium>
class BasicPaperGroup {
 public:
  using Call = std::function<Plan(const Planner&, int rank)>;

  BasicPaperGroup(const std::vector<int>& placement, Location measured, const Call& call) : ranks_(placement.size()) {
    const std::vector<Location> locations = locations_of(placement, measured);
    const std::vector<Address> members(placement.size());
    for (int rank = 0; rank < std::ssize(placement); ++rank) {
      plans.push_back(call(Planner(rank, members), rank));
      plans.back().megabits = measured.megabits_per_second;
      Layout({rank, locations, members}, Settings().queue_budget).add_steps(plans.back());
    }
  }

  void run(Random random) {
    for (size_t rank = 0; rank < plans.size(); ++rank) list_bulk_steps(static_cast<int>(rank));
    for (bool has_moved = true; has_moved;) {
      has_moved = false;
      const size_t first = random.below(plans.size());
      for (size_t turn = 0; turn < plans.size(); ++turn) {
        const auto rank = static_cast<int>((first + turn) % plans.size());
        while (run_eager_step(rank)) has_moved = true;
        for (size_t size_class = 0; size_class < kSizeClasses; ++size_class)
          has_moved |= run_bulk_steps(rank, size_class);
      }
    }
    for (size_t rank = 0; rank < plans.size(); ++rank) {
      ASSERT_EQ(ranks_[rank].next_eager, plans[rank].eager.size()) << rank;
      for (const std::vector<State>& states : ranks_[rank].states)
        ASSERT_TRUE(std::ranges::all_of(states, &State::is_done)) << rank;
    }
    for (const auto& [link, bytes] : eager_) EXPECT_TRUE(bytes.empty());
  }

  std::vector<Plan> plans;
  Medium medium;

 private:
  using Buffer = typename Medium::Buffer;
  using Stream = std::tuple<size_t, int, int>;  // The size class, the sender and the receiver.
  struct State {
    bool is_done = false;
    Buffer buffer;
  };
  struct Rank {
    size_t next_eager = 0;
    std::array<std::vector<State>, kSizeClasses> states;
  };

  static void append(Buffer& buffer, const Buffer& more) { buffer.insert(buffer.end(), more.begin(), more.end()); }

  void list_bulk_steps(int rank) {
    for (size_t size_class = 0; size_class < kSizeClasses; ++size_class) {
      const std::vector<BulkStep>& steps = plans[rank].bulk[size_class].steps;
      ranks_[rank].states[size_class].resize(steps.size());
      for (size_t index = 0; index < steps.size(); ++index) {
        const BulkStep& step = steps[index];
        if (step.kind == BulkStep::Kind::send) sends_[{size_class, rank, step.peer}].push_back(index);
        if (step.kind == BulkStep::Kind::receive) receives_[{size_class, step.peer, rank}].push_back(index);
        EXPECT_TRUE(step.size > 0 && step.size <= kChunkSize);
      }
    }
  }

  bool run_eager_step(int rank) {
    if (ranks_[rank].next_eager == plans[rank].eager.size()) return false;
    const Step& step = plans[rank].eager[ranks_[rank].next_eager];
    if (step.kind == Step::Kind::send) {
      append(eager_[{rank, step.peer}], medium.read(step.from, step.size));
    } else if (step.is_inbound() && step.size > 0) {
      Buffer& bytes = eager_[{step.peer, rank}];
      if (Medium::size(bytes) < step.size) return false;
      finish_eager_step(rank, step, Medium::part(bytes, 0, step.size));
      bytes = Medium::part(bytes, step.size, Medium::size(bytes) - step.size);
    } else if (step.size > 0) {
      finish_eager_step(rank, step, medium.read(step.from, step.size));
    }
    ++ranks_[rank].next_eager;
    return true;
  }

  void finish_eager_step(int rank, const Step& step, Buffer bytes) {
    if (step.kind == Step::Kind::reduce || step.kind == Step::Kind::combine) {
      const Buffer left = medium.read(step.is_inbound() ? step.from : step.left, step.size);
      bytes = medium.combine(plans[rank].kernel, left, std::move(bytes), step.operands);
    }
    medium.write(step.to, bytes);
  }

  static bool is_ready(const BulkStep& step, const std::vector<State>& states) {
    return std::ranges::all_of(step.needs, [&](int needed) { return states[needed].is_done; });
  }

  Buffer read(const BulkStep& step, const std::vector<State>& states) {
    Buffer bytes;
    for (const Piece& piece : step.from) {
      append(bytes, piece.is_scratch() ? Medium::part(states[piece.maker].buffer, piece.offset, piece.size)
                                       : medium.read(piece.memory, piece.size));
    }
    return bytes;
  }

  std::optional<Buffer> receive(const Stream& stream, size_t index, const BulkStep& step) {
    const auto [size_class, sender, receiver] = stream;
    if (receives_[stream].front() != index || sends_[stream].empty()) return std::nullopt;
    std::vector<State>& states = ranks_[sender].states[size_class];
    const BulkStep& send = plans[sender].bulk[size_class].steps[sends_[stream].front()];
    if (!is_ready(send, states) || send.size != step.size || send.round != step.round) return std::nullopt;
    states[sends_[stream].front()].is_done = true;
    sends_[stream].pop_front();
    receives_[stream].pop_front();
    return read(send, states);
  }

  bool run_bulk_steps(int rank, size_t size_class) {
    const std::vector<BulkStep>& steps = plans[rank].bulk[size_class].steps;
    std::vector<State>& states = ranks_[rank].states[size_class];
    const size_t first = std::ranges::find(states, false, &State::is_done) - states.begin();
    bool has_moved = false;
    for (size_t index = first; index < steps.size(); ++index) {
      const BulkStep& step = steps[index];
      if (states[index].is_done || step.kind == BulkStep::Kind::send || !is_ready(step, states)) continue;
      if (step.takes_new_buffer() && step.round > steps[first].round) continue;
      std::optional<Buffer> bytes = step.kind == BulkStep::Kind::receive
                                        ? receive({size_class, step.peer, rank}, index, step)
                                        : read(step, states);
      if (!bytes) continue;
      if (step.kind == BulkStep::Kind::reduce) {
        const Buffer left = std::move(states[step.left].buffer);
        bytes = medium.combine(plans[rank].kernel, left, *std::move(bytes), step.operands);
      }
      size_t offset = 0;
      for (const Piece& piece : step.to)
        medium.write(piece.memory, Medium::part(*bytes, std::exchange(offset, offset + piece.size), piece.size));
      if (step.to.empty()) states[index].buffer = *std::move(bytes);
      has_moved = states[index].is_done = true;
    }
    return has_moved;
  }

  std::vector<Rank> ranks_;
  std::map<std::pair<int, int>, Buffer> eager_;
  std::map<Stream, std::deque<size_t>> sends_;
  std::map<Stream, std::deque<size_t>> receives_;
};

using PaperGroup = BasicPaperGroup<RealBytes>;

}  // namespace taketurns::collective
