#include "batch.h"

#include <ATen/core/jit_type.h>

#include <algorithm>

namespace taketurns::pytorch {

bool Batch::wait(std::chrono::milliseconds timeout) {
  std::vector<pytorch::Work*> works;
  for (const auto& work : works_) works.push_back(work.get());
  pytorch::Work::wait_for_all(works, timeout);
  return true;
}

bool Batch::isCompleted() {
  // A work that says so takes its outcome as seen, which holds only if all are complete.
  if (std::ranges::all_of(works_, [](const auto& work) { return work->task().is_finished(); }))
    return std::ranges::all_of(works_, [](const auto& work) { return work->isCompleted(); });
  // The program cannot see a message's failure behind the pending ones, so that must end those.
  for (const auto& work : works_) work->task().note_wait();
  return false;
}

std::exception_ptr Batch::exception() const {
  for (const auto& work : works_) {
    if (std::exception_ptr failure = work->exception()) return failure;
  }
  return nullptr;
}

int Batch::sourceRank() const {
  const auto receive = std::ranges::find_if(works_, [](const auto& work) { return work->task().is_receive(); });
  return receive != works_.end() ? (*receive)->sourceRank() : -1;
}

Tensors Batch::result() {
  TORCH_CHECK(isCompleted(), "taketurns: the batch has not completed; call wait() before result()");
  Tensors all;
  for (const auto& work : works_) std::ranges::move(work->result(), std::back_inserter(all));
  return all;
}

c10::intrusive_ptr<c10::ivalue::Future> Batch::getFuture() {
  const c10::TypePtr type = c10::ListType::ofTensors();
  c10::List<c10::intrusive_ptr<c10::ivalue::Future>> futures(c10::FutureType::create(type));
  Tensors all;
  std::vector<c10::Device> devices;
  for (const auto& work : works_) {
    std::ranges::copy(work->task().devices(), std::back_inserter(devices));
    futures.push_back(work->getFuture());
    std::ranges::copy(work->task().buffers().results(), std::back_inserter(all));
  }
  const auto whole = c10::make_intrusive<c10::ivalue::Future>(type, std::move(devices));
  c10::collectAll(futures)->addCallback([whole, all](c10::ivalue::Future& collected) {
    collected.hasError() ? whole->setError(collected.exception_ptr()) : whole->markCompleted(c10::IValue(all));
  });
  return whole;
}

}  // namespace taketurns::pytorch
