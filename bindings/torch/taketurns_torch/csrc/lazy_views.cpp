#include "lazy_views.h"

#include <ATen/core/dispatch/Dispatcher.h>
#include <torch/csrc/distributed/c10d/ProcessGroup.hpp>
#include <torch/library.h>

#include <algorithm>
#include <span>

namespace taketurns::pytorch {
namespace {

bool is_group_with_this_backend(const c10::IValue& argument) {
  if (!argument.isCustomClass() ||
      argument.type() != c10::getCustomClassType<c10::intrusive_ptr<c10d::ProcessGroup>>()) {
    return false;
  }
  const auto group = argument.toCustomClass<c10d::ProcessGroup>();
  return std::ranges::any_of(group->getDeviceTypes(), &c10::Device::is_cpu) &&
         group->getBackend(c10::DeviceType::CPU)->getBackendName() == "taketurns";
}

/// What PyTorch's own fallback for `key` does to an argument.
void copy_lazy_views(c10::IValue& argument, c10::DispatchKey key) {
  const auto plain = [key](const at::Tensor& tensor) { return tensor.key_set().has(key) ? tensor.clone() : tensor; };
  if (argument.isTensor()) {
    argument = plain(argument.toTensor());
  } else if (argument.isTensorList()) {
    std::vector<at::Tensor> tensors = argument.toTensorVector();
    std::ranges::transform(tensors, tensors.begin(), plain);
    argument = tensors;
  }
}

template <c10::DispatchKey Key>
void dispatch_lazy_views(const c10::OperatorHandle& operation, c10::DispatchKeySet keys, torch::jit::Stack* stack) {
  const auto arguments = std::span(*stack).last(operation.schema().arguments().size());
  const bool is_on_cpu = keys.highestBackendKey() == c10::BackendComponent::CPUBit;
  if (!is_on_cpu || std::ranges::none_of(arguments, is_group_with_this_backend)) {
    for (c10::IValue& argument : arguments) copy_lazy_views(argument, Key);
  }
  operation.redispatchBoxed(keys & c10::DispatchKeySet(c10::DispatchKeySet::FULL_AFTER, Key), stack);
}

// A library's kernels end with it, so it is never freed.
template <c10::DispatchKey Key>
void take_over_lazy_views() {
  static auto& library = *new torch::Library(torch::Library::IMPL, "c10d", Key, __FILE__, __LINE__);
  c10::Dispatcher& dispatcher = c10::Dispatcher::singleton();
  for (const c10::OperatorName& name : dispatcher.getAllOpNames()) {
    if (!name.name.starts_with("c10d::") || !name.overload_name.empty()) continue;
    const std::optional<c10::OperatorHandle> operation = dispatcher.findSchema(name);
    if (operation && !operation->schema().is_mutable() && !operation->hasKernelForDispatchKey(Key))
      library.impl(name.name.c_str(), torch::CppFunction::makeFromBoxedFunction<dispatch_lazy_views<Key>>());
  }
}

}  // namespace

void pass_lazy_views_on() {
  take_over_lazy_views<c10::DispatchKey::Conjugate>();
  take_over_lazy_views<c10::DispatchKey::Negative>();
}

}  // namespace taketurns::pytorch
