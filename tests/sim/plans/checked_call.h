// One collective call on 32-bit integers for all the ranks of a group, with its buffers and its right answer.
#pragma once

#include <map>
#include <numeric>
#include <string>

#include "base/random.h"
#include "plan/planner.h"

namespace taketurns::collective {

/// Every rank's input is a window on one array of noise, so a large group needs memory only for its results.
class CheckedCall {
 public:
  /// "experts" is an uneven all-to-all. Some ranks are sent up to three times the mean, and each block varies by half.
  static inline const std::vector<std::string> kNames{"all_reduce", "all_gather", "reduce_scatter",
                                                      "all_to_all", "experts",    "broadcast",
                                                      "reduce",     "gather",     "scatter"};

  /// `size` is that of the largest buffer that a rank passes, on average.
  CheckedCall(std::string name, size_t size, int ranks, Random random)
      : name_(std::move(name)),
        ranks_(ranks),
        block_(std::max<size_t>(1, size / sizeof(Number) / ranks)),
        root_(static_cast<int>(random.below(ranks))),
        random_(random),
        results_(ranks) {
    for (int rank = 0; rank < ranks; ++rank)
      popularity_.push_back(std::min(3.0, std::exp(0.5 * random_.gaussian() - 0.125)));
    noise_.resize((name_ == "experts" ? kRoomForExperts : 1) * whole() + ranks);
  }

  /// Draws new inputs. Call it before each run.
  void prepare() {
    std::ranges::generate(noise_, [this] { return static_cast<Number>(random_.next()); });
    for (int rank = 0; rank < ranks_; ++rank) {
      if (is_in_place()) {
        results_[rank].assign(&noise_[rank], &noise_[rank] + whole());
        continue;
      }
      size_t count = 0;
      for (int from = 0; from < ranks_; ++from) count += moved(from, rank).size();
      results_[rank].assign(name_ == "reduce_scatter" ? block_ : count, 0);
    }
  }

  Plan plan(const Planner& planner, int rank) {
    constexpr DataType kType = DataType::uint32;
    const Output result = std::as_writable_bytes(std::span(results_[rank]));
    if (name_ == "all_reduce") return planner.all_reduce(result, kType, Reduction::sum);
    if (name_ == "reduce") return planner.reduce(result, kType, Reduction::sum, root_);
    if (name_ == "broadcast") return planner.broadcast(result, root_);
    std::vector<Input> inputs(ranks_);
    for (int peer = 0; peer < ranks_; ++peer) inputs[peer] = std::as_bytes(moved(rank, peer));
    if (name_ == "reduce_scatter") return planner.reduce_scatter(inputs, result, kType, Reduction::sum);
    if (name_ == "scatter") return planner.scatter(inputs, result, root_);
    std::vector<Output> outputs;
    size_t taken = 0;
    for (int peer = 0; peer < ranks_; ++peer)
      taken += outputs.emplace_back(result.subspan(taken, moved(peer, rank).size_bytes())).size();
    if (name_ == "all_gather") return planner.all_gather(inputs[rank], outputs);
    if (name_ == "gather") return planner.gather(inputs[root_], outputs, root_);
    return planner.all_to_all(inputs, outputs);
  }

  bool is_right() const {
    std::vector<Number> sums{std::accumulate(noise_.begin(), noise_.begin() + ranks_, Number{})};
    for (size_t index = 0; index + 1 < whole(); ++index)
      sums.push_back(sums.back() - noise_[index] + noise_[index + ranks_]);
    for (int rank = 0; rank < ranks_; ++rank) {
      std::vector<Numbers> parts;
      if (name_ == "all_reduce" || (name_ == "reduce" && rank == root_)) {
        parts.emplace_back(sums);
      } else if (is_in_place()) {
        parts.emplace_back(&noise_[name_ == "broadcast" ? root_ : rank], whole());
      } else if (name_ == "reduce_scatter") {
        parts.emplace_back(&sums[rank * block_], block_);
      } else {
        for (int from = 0; from < ranks_; ++from) parts.push_back(moved(from, rank));
      }
      const Number* result = results_[rank].data();
      for (const Numbers part : parts) {
        if (!std::equal(part.begin(), part.end(), result)) return false;
        result += part.size();
      }
    }
    return true;
  }

  /// The bytes that the busiest NIC must carry in one direction. `placement` gives each rank's machine.
  double least_bytes(const std::vector<int>& placement) const {
    const auto value = [](const auto& entry) { return entry.second; };
    std::map<int, int> ranks_on;
    for (const int machine : placement) ++ranks_on[machine];
    const auto machines = static_cast<double>(ranks_on.size());
    const auto size = static_cast<double>(whole() * sizeof(Number));
    if (is_in_place()) return name_ == "all_reduce" ? 2 * size * (machines - 1) / machines : machines > 1 ? size : 0;
    if (name_ == "all_gather" || name_ == "reduce_scatter")
      return size - size * std::ranges::min_element(ranks_on, {}, value)->second / ranks_;
    std::map<int, size_t> loads{{0, 0}};
    for (int from = 0; from < ranks_; ++from) {
      for (int to = 0; to < ranks_; ++to) {
        if (placement[from] == placement[to]) continue;
        for (const int way : {2 * placement[from], 2 * placement[to] + 1}) loads[way] += moved(from, to).size_bytes();
      }
    }
    return static_cast<double>(std::ranges::max_element(loads, {}, value)->second);
  }

 private:
  using Number = uint32_t;
  using Numbers = std::span<const Number>;
  static constexpr size_t kRoomForExperts = 5;

  size_t whole() const { return block_ * ranks_; }
  bool is_in_place() const { return name_ == "all_reduce" || name_ == "reduce" || name_ == "broadcast"; }

  /// The block of one rank's input that is meant for another rank.
  Numbers moved(int from, int to) const {
    if ((name_ == "gather" && to != root_) || (name_ == "scatter" && from != root_)) return {};
    if (name_ != "experts") return {&noise_[from + (name_ == "all_gather" ? 0 : to * block_)], block_};
    const double part = popularity_[to] * (0.5 + Random(from * ranks_ + to).uniform());
    return {&noise_[from + to * block_ * kRoomForExperts], static_cast<size_t>(part * static_cast<double>(block_))};
  }

  std::string name_;
  int ranks_;
  size_t block_;  // In numbers.
  int root_;
  Random random_;
  std::vector<double> popularity_;
  std::vector<Number> noise_;
  std::vector<std::vector<Number>> results_;
};

}  // namespace taketurns::collective
