// A Group as a backend of torch.distributed.
#pragma once

#include <torch/csrc/distributed/c10d/Backend.hpp>
#include <torch/version.h>

#include <set>
#include <thread>

#include "batch.h"
#include "changing.h"

namespace taketurns::pytorch {

class Backend final : public c10d::Backend {
 public:
  using Result = c10::intrusive_ptr<c10d::Work>;
  using TensorLists = std::vector<Tensors>;

  /// `id` is PyTorch's name for the process group.
  Backend(std::string id, std::shared_ptr<GroupEndpoint> endpoint, const GroupOptions& options);
  explicit Backend(std::shared_ptr<SharedGroup> group);
  ~Backend() override;

  /// These two return once the generation has joined.
  static c10::intrusive_ptr<Backend> follow(SharedGroup& last, const Change& change);
  static c10::intrusive_ptr<Backend> await(NextGroup next, std::shared_ptr<GroupEndpoint> endpoint);
  const std::string& id() const { return group_->id(); }
#ifdef C10D_BACKEND_HAS_RECONFIGURE
  /// Refuses all calls until reconfigure(), and meanwhile reports this rank and size. Its handle will list the
  /// `addresses`, which have commas between them.
  void await_reconfiguring(int rank, int size, const std::string& addresses);
  bool supportsReconfigure() const override { return true; }
  c10d::ReconfigureHandle get_reconfigure_handle() const override;
  /// No other thread may use the backend meanwhile, except to abort it.
  Result reconfigure(const c10d::ReconfigureOptions& request) override;
#endif

  // NOLINTNEXTLINE(readability-const-return-type)
  const std::string getBackendName() const override { return "taketurns"; }
  // NOLINTBEGIN(modernize-use-override): early versions of PyTorch lack these two.
  c10::intrusive_ptr<Options> getBackendOptions();
  void setTimeout(std::chrono::milliseconds timeout) { group_->set_timeout(duration_of(timeout)); }
  // NOLINTEND(modernize-use-override)
#if TORCH_VERSION_MAJOR > 2 || TORCH_VERSION_MINOR >= 9
  /// Gives null on a rank that is not among these.
  // NOLINTNEXTLINE(modernize-use-override): its parameters have changed between versions.
  c10::intrusive_ptr<c10d::Backend> split(const c10::intrusive_ptr<c10d::Store>&, const std::vector<int>& ranks,
                                          const c10::intrusive_ptr<Options>& options) {
    return subgroup(options->group_name, ranks, duration_of(options->timeout));
  }
#endif
  void setSequenceNumberForGroup() override {}
  uint64_t getSequenceNumberForGroup() override { return collectives_; }
  /// torchft asks this before it commits a step.
  c10d::ErrorType getError() override {
    return group_->has_failed() ? c10d::ErrorType::COMM_ERROR : c10d::ErrorType::SUCCESS;
  }
  void abort() override;
  void shutdown() override;
  /// The calls that a thread makes between these two become one Batch. Each begins at once.
  void startCoalescing() override;
  Result endCoalescing() override;
  bool supportsCoalescing() const override { return true; }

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
  Result recvAnysource(Tensors& tensors, int tag) override { return receive(tensors, Group::kAnySource, tag); }

 private:
  using Call = Operations::Call;
  struct Label {
    c10d::OpType type;
    const char* title;  // For the profiler.
  };

  struct Terms {
    std::chrono::milliseconds timeout = c10d::kUnsetTimeout;
    bool may_overlap = false;  // Its caller may go on computing. Only some calls of an old PyTorch can deny that.
  };

  static Terms terms_of(const auto& options) {
    if constexpr (requires { options.asyncOp; }) return {options.timeout, options.asyncOp};
    return {options.timeout, true};
  }
  static SharedGroup::CallOptions call_options(std::chrono::milliseconds timeout);
  Result start(Label label, Buffers& buffers, Terms terms, const std::vector<Call>& calls);
  /// Waits until this thread may start a collective, and for the earlier ones on these buffers that the group cannot
  /// order before it.
  void await_prerequisites(const Buffers& buffers);
  void refuse_unseen_callback();
  void add_to_open_batch(const c10::intrusive_ptr<Work>& work);

  /// It shares this group's endpoint and addresses, so it needs no store. Returns once all its ranks have joined.
  c10::intrusive_ptr<Backend> subgroup(const std::string& id, const std::vector<int>& ranks, Duration timeout);

  Result receive(Tensors& tensors, int source, int tag);
  Result sum_sparse(const at::Tensor& tensor, const c10d::AllreduceOptions& options);

  std::shared_ptr<SharedGroup> group_;
  std::shared_ptr<GroupEndpoint> reconfigurable_endpoint_;  // Its handle names it, so it outlives the groups.
  std::string handle_;
  std::set<std::string> tried_names_;  // By reconfigure().
  std::mutex groups_mutex_;            // Between abort() and reconfigure(), which replaces the group.
  std::weak_ptr<SharedGroup> joining_;
  std::atomic<uint64_t> aborts_ = 0;
  const pid_t process_ = getpid();
  c10::intrusive_ptr<Options> options_;
  std::atomic<uint64_t> collectives_ = 0;
  std::mutex batches_mutex_;
  std::map<std::thread::id, std::vector<Batch::Works>> open_batches_;  // The innermost is last.
  std::mutex splits_mutex_;
  std::map<std::string, uint64_t> splits_;  // How often each subgroup has been made.
};

}  // namespace taketurns::pytorch
