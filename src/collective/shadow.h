#pragma once

#include <memory>
#include <vector>

#include "plan/footprint.h"

namespace taketurns::collective {

/// A private copy of some of the caller's memory.
class Shadow {
 public:
  /// The parts may overlap.
  explicit Shadow(const std::vector<Input>& parts);

  /// Copies a little more, so that the network can be served in between. Returns whether it is whole.
  bool fill();
  /// Where the copy of a byte of one of the parts lies.
  std::byte* place_of(const std::byte* original) const;
  void copy_back(Output part) const;
  /// Takes the contents of a part that both have.
  void copy_from(const Shadow& other, Input part) const;

 private:
  Footprint::Ranges ranges_;
  std::vector<std::unique_ptr<std::byte[]>> copies_;  // By range, for those that have been begun.
  size_t whole_ = 0;                                  // So many ranges have been copied,
  size_t copied_ = 0;                                 // and so much of the next.
};

}  // namespace taketurns::collective
