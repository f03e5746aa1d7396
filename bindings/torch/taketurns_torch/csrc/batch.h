// The one work that batch_isend_irecv() gives.
#pragma once

#include "work.h"

namespace taketurns::pytorch {

/// It is complete once all its works are. One wait covers them all, so no signal handler runs between two of them.
class Batch final : public c10d::Work {
 public:
  using Works = std::vector<c10::intrusive_ptr<pytorch::Work>>;

  Batch(Works works, int rank) : c10d::Work(rank, c10d::OpType::COALESCED), works_(std::move(works)) {}

  bool wait(std::chrono::milliseconds timeout = kNoTimeout) override;
  bool isCompleted() override;
  bool isSuccess() const override { return !exception(); }
  std::exception_ptr exception() const override;
  /// That of its first receive.
  int sourceRank() const override;
  Tensors result() override;
  c10::intrusive_ptr<c10::ivalue::Future> getFuture() override;

 private:
  const Works works_;
};

}  // namespace taketurns::pytorch
