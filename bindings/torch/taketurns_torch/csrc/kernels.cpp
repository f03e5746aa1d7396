#include "kernels.h"

#include <ATen/core/dispatch/Dispatcher.h>
#include <torch/csrc/distributed/c10d/ProcessGroup.hpp>
#include <torch/library.h>

#include <algorithm>
#include <span>

#include "gloo_calls.h"
#include "shared_group.h"

namespace taketurns::pytorch {
namespace {

/// Null unless the argument is a process group that has a backend for CPUs.
c10::intrusive_ptr<c10d::ProcessGroup> as_cpu_group(const c10::IValue& argument) {
  if (!argument.isCustomClass() ||
      argument.type() != c10::getCustomClassType<c10::intrusive_ptr<c10d::ProcessGroup>>()) {
    return nullptr;
  }
  const auto group = argument.toCustomClass<c10d::ProcessGroup>();
  return std::ranges::any_of(group->getDeviceTypes(), &c10::Device::is_cpu) ? group : nullptr;
}

bool is_group_with_this_backend(const c10::IValue& argument) {
  const auto group = as_cpu_group(argument);
  return group && group->getBackend(c10::DeviceType::CPU)->getBackendName() == "taketurns";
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

bool is_message(const c10::FunctionSchema& schema) {
  return schema.name() == "c10d::send" || schema.name().starts_with("c10d::recv");
}

/// A message's last arguments are its peer, unless any will do, and its tag.
std::optional<Envelope> envelope_of(const c10::FunctionSchema& schema, const torch::jit::Stack& arguments) {
  if (!is_message(schema)) return std::nullopt;
  const c10::IValue& peer = arguments[arguments.size() - 2];
  return Envelope(schema.name() == "c10d::send", peer.isInt() ? peer.toInt() : -1, arguments.back().toInt());
}

/// A call's work is its last result.
void note_if_gloos(c10d::ProcessGroup& group, const c10::FunctionSchema& schema, const torch::jit::Stack& results) {
  if (group.getBackend(c10::DeviceType::CPU)->getBackendName() != "gloo") return;
  if (schema.returns().empty() || !results.back().isCustomClass()) return;
  const auto work = results.back().toCustomClass<c10d::Work>();
  if (!work || (!is_message(schema) && follow_gloo_collective(group.getGroupName(), *work))) return;
  if (!is_in_blocking_call()) note_posted_gloo_call(group.getGroupName());
}

void dispatch_and_note(const c10::OperatorHandle& operation, c10::DispatchKeySet keys, torch::jit::Stack* stack) {
  c10::intrusive_ptr<c10d::ProcessGroup> group;
  for (const c10::IValue& argument : std::span(*stack).last(operation.schema().arguments().size())) {
    if (!group) group = as_cpu_group(argument);
  }
  // Other devices, and the fake tensors of a compiler, do not reach the backend for CPUs.
  const bool is_on_cpu = keys.highestBackendKey() == c10::BackendComponent::CPUBit;
  // Here it comes before another backend, and before PyTorch's debugging wrapper, which communicates too.
  if (group && is_on_cpu) {
    before_a_call(group->getGroupName(), group->getBackend(c10::DeviceType::CPU)->getBackendName(),
                  envelope_of(operation.schema(), *stack));
  }
  const uint64_t calls_before = SharedGroup::calls_of_this_thread();
  try {
    constexpr c10::DispatchKeySet kLater(c10::DispatchKeySet::FULL_AFTER, c10::DispatchKey::BackendSelect);
    operation.redispatchBoxed(keys & kLater, stack);
  } catch (...) {
    if (group && !is_message(operation.schema()) && SharedGroup::calls_of_this_thread() == calls_before) {
      if (const auto ours = SharedGroup::named(group->getGroupName())) ours->note_call(std::nullopt);
    }
    throw;
  }
  if (group && is_on_cpu) note_if_gloos(*group, operation.schema(), *stack);
}

// A library's kernels end with it, so it is never freed.
template <c10::DispatchKey Key, auto Kernel>
void add_kernels(bool (*is_wanted)(const c10::FunctionSchema&)) {
  static auto& library = *new torch::Library(torch::Library::IMPL, "c10d", Key, __FILE__, __LINE__);
  c10::Dispatcher& dispatcher = c10::Dispatcher::singleton();
  for (const c10::OperatorName& name : dispatcher.getAllOpNames()) {
    if (!name.name.starts_with("c10d::") || !name.overload_name.empty()) continue;
    const std::optional<c10::OperatorHandle> operation = dispatcher.findSchema(name);
    if (operation && is_wanted(operation->schema()) && !operation->hasKernelForDispatchKey(Key))
      library.impl(name.name.c_str(), torch::CppFunction::makeFromBoxedFunction<Kernel>());
  }
}

}  // namespace

void pass_lazy_views_on() {
  const auto seems_to_read = [](const c10::FunctionSchema& schema) { return !schema.is_mutable(); };
  add_kernels<c10::DispatchKey::Conjugate, dispatch_lazy_views<c10::DispatchKey::Conjugate>>(seems_to_read);
  add_kernels<c10::DispatchKey::Negative, dispatch_lazy_views<c10::DispatchKey::Negative>>(seems_to_read);
}

void note_dispatched_calls() {
  add_kernels<c10::DispatchKey::BackendSelect, dispatch_and_note>([](const c10::FunctionSchema&) { return true; });
}

}  // namespace taketurns::pytorch
