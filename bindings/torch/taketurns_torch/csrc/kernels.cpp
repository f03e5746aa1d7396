#include "kernels.h"

#include <ATen/core/dispatch/Dispatcher.h>
#include <torch/csrc/distributed/c10d/ProcessGroup.hpp>
#include <torch/library.h>

#include <algorithm>
#include <span>

#include "gloo_calls.h"
#include "hold.h"

namespace taketurns::pytorch {
namespace {

/// Null unless one of the arguments is a process group.
c10::intrusive_ptr<c10d::ProcessGroup> group_among(std::span<const c10::IValue> arguments) {
  for (const c10::IValue& argument : arguments) {
    if (argument.isCustomClass() &&
        argument.type() == c10::getCustomClassType<c10::intrusive_ptr<c10d::ProcessGroup>>())
      return argument.toCustomClass<c10d::ProcessGroup>();
  }
  return nullptr;
}

/// The name of the backend that a call reaches. It is empty if there is none, as for the fake tensors of a compiler.
std::string backend_reached(const c10::intrusive_ptr<c10d::ProcessGroup>& group, c10::DispatchKeySet keys) {
  for (const c10::Device device : group ? group->getDeviceTypes() : std::vector<c10::Device>()) {
    if (c10::toBackendComponent(c10::computeDispatchKey(std::nullopt, at::kStrided, device)) ==
        keys.highestBackendKey())
      return group->getBackend(device.type())->getBackendName();
  }
  return {};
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
  if (backend_reached(group_among(arguments), keys) != "taketurns") {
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
void note_gloo_call(c10d::ProcessGroup& group, const c10::FunctionSchema& schema, const torch::jit::Stack& results) {
  if (schema.returns().empty() || !results.back().isCustomClass()) return;
  const auto work = results.back().toCustomClass<c10d::Work>();
  if (!work || (!is_message(schema) && follow_gloo_collective(group.getGroupName(), *work))) return;
  if (!is_in_blocking_call()) note_posted_gloo_call(group.getGroupName());
}

void dispatch_and_note(const c10::OperatorHandle& operation, c10::DispatchKeySet keys, torch::jit::Stack* stack) {
  const auto group = group_among(std::span(*stack).last(operation.schema().arguments().size()));
  const std::string backend = backend_reached(group, keys);
  const bool is_on_cpu = keys.highestBackendKey() == c10::BackendComponent::CPUBit;
  // Here it comes before another backend, and before PyTorch's debugging wrapper, which communicates too.
  if (is_on_cpu ? !backend.empty() : backend == "taketurns")
    before_a_call(group->getGroupName(), backend, envelope_of(operation.schema(), *stack));
  const bool uses_tensors = backend == "taketurns" && operation.schema().name() != "c10d::barrier";
  const auto admitted = uses_tensors && !is_message(operation.schema()) ? Hold::admit_collective() : nullptr;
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
  if (is_on_cpu && backend == "gloo") note_gloo_call(*group, operation.schema(), *stack);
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
