// A Group as a backend of torch.distributed.
#pragma once

#include <torch/csrc/distributed/c10d/Backend.hpp>
#include <unistd.h>

#include <mutex>

#include "backlog.h"

namespace taketurns::pytorch {

class Backend final : public c10d::Backend {
 public:
  using Result = c10::intrusive_ptr<c10d::Work>;
  using TensorLists = std::vector<Tensors>;

  /// `id` is PyTorch's name for the process group.
  Backend(std::string id, std::shared_ptr<GroupEndpoint> endpoint, const GroupOptions& options);
  ~Backend() override;

  // NOLINTNEXTLINE(readability-const-return-type)
  const std::string getBackendName() const override { return "taketurns"; }
  // NOLINTBEGIN(modernize-use-override): early versions of PyTorch lack these two.
  c10::intrusive_ptr<Options> getBackendOptions() { return options_; }
  void setTimeout(std::chrono::milliseconds timeout);
  // NOLINTEND(modernize-use-override)
  void setSequenceNumberForGroup() override {}
  uint64_t getSequenceNumberForGroup() override;
  void abort() override;
  void shutdown() override;

  Result barrier(const c10d::BarrierOptions& options) override;
  Result broadcast(Tensors& tensors, const c10d::BroadcastOptions& options) override;
  Result allreduce(Tensors& tensors, const c10d::AllreduceOptions& options) override;
  Result allreduce_sparse(Tensors& tensors, const c10d::AllreduceOptions& options) override {
    return allreduce(tensors, options);
  }
  Result allreduce_coalesced(Tensors& tensors, const c10d::AllreduceCoalescedOptions& options) override;
  Result reduce(Tensors& tensors, const c10d::ReduceOptions& options) override;
  Result allgather(TensorLists& outputs, Tensors& inputs, const c10d::AllgatherOptions& options) override;
  Result _allgather_base(at::Tensor& output, at::Tensor& input, const c10d::AllgatherOptions& options) override;
  Result allgather_coalesced(TensorLists& outputs, Tensors& inputs, const c10d::AllgatherOptions& options) override;
  Result allgather_into_tensor_coalesced(Tensors& outputs, Tensors& inputs,
                                         const c10d::AllgatherOptions& options) override;
  Result gather(TensorLists& outputs, Tensors& inputs, const c10d::GatherOptions& options) override;
  Result scatter(Tensors& outputs, TensorLists& inputs, const c10d::ScatterOptions& options) override;
  Result reduce_scatter(Tensors& outputs, TensorLists& inputs, const c10d::ReduceScatterOptions& options) override;
  Result _reduce_scatter_base(at::Tensor& output, at::Tensor& input,
                              const c10d::ReduceScatterOptions& options) override;
  Result reduce_scatter_tensor_coalesced(Tensors& outputs, Tensors& inputs,
                                         const c10d::ReduceScatterOptions& options) override;
  Result alltoall_base(at::Tensor& output, at::Tensor& input, std::vector<int64_t>& output_rows,
                       std::vector<int64_t>& input_rows, const c10d::AllToAllOptions& options) override;
  Result alltoall(Tensors& outputs, Tensors& inputs, const c10d::AllToAllOptions& options) override;
  Result send(Tensors& tensors, int destination, int tag) override;
  Result recv(Tensors& tensors, int source, int tag) override;
  Result recvAnysource(Tensors& tensors, int tag) override { return recv(tensors, Group::kAnySource, tag); }

  /// Null unless this process has an open backend with that id.
  static std::shared_ptr<GroupEndpoint> endpoint_of(const std::string& id);
  /// Returns a message if one of these ranks of the open backend with that id has died or left.
  static std::optional<std::string> loss_among(const std::string& id, const std::vector<int>& ranks);
  /// For each group that has a collective under way: a call that aborts the group unless that one has ended since.
  static std::vector<std::function<void()>> aborts_for_unfinished();
  /// Waits this long for the collectives under way, and then leaves the group.
  void close(Duration grace);
  /// Closes every backend that is still open.
  static void close_all(Duration grace);

 private:
  using Call = std::function<Operation(Group&)>;

  Result start(Work::Label label, Buffers& buffers, std::chrono::milliseconds timeout, const std::vector<Call>& calls);
  /// Waits for the operations and their results. A signal handler's exception ends the wait.
  void await_results(const Operations& operations, Duration limit);
  /// Waits for the earlier collectives that the group cannot order before one on these buffers.
  void await_prerequisites(const Buffers& buffers);

  Result sum_sparse(const at::Tensor& tensor, const c10d::AllreduceOptions& options);
  std::vector<int64_t> count_entries(const at::Tensor& tensor, const c10d::AllreduceOptions& options);

  std::string id_;
  mutable std::mutex mutex_;
  std::shared_ptr<GroupEndpoint> endpoint_;
  std::shared_ptr<Group> group_;
  c10::intrusive_ptr<Options> options_;
  std::shared_ptr<Backlog> backlog_ = std::make_shared<Backlog>();
  uint64_t collectives_ = 0;
  pid_t process_ = getpid();
};

}  // namespace taketurns::pytorch
