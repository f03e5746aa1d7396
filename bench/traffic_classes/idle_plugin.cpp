// A plugin that costs next to nothing, for timing a wrapper. It has one connection, within one thread, and moves only
// the first bytes of each message.
#include <algorithm>
#include <cstring>

#include "nccl/nccl_net.h"

namespace taketurns::nccl {
namespace {

struct Message {
  std::array<std::byte, 16> head;
  size_t size;
};

struct Request {
  uint64_t number;
  void* buffer;  // A send has none.
};

constexpr size_t kRing = 4 * kMaxRequests;
std::array<Message, kRing> messages;
std::array<Request, kRing> sends, receives;
uint64_t sent = 0, posted = 0;

Result isend(void* /*sender*/, void* data, size_t size, int /*tag*/, void* /*region*/, void* /*profile*/,
             void** request) {
  *request = nullptr;
  if (sent == posted) return Result::success;
  Message& message = messages[sent % kRing];
  message.size = size;
  std::memcpy(message.head.data(), data, std::min(size, message.head.size()));
  *request = &(sends[sent % kRing] = {sent});
  ++sent;
  return Result::success;
}

Result irecv(void* /*receiver*/, int /*count*/, void** data, size_t* /*sizes*/, int* /*tags*/, void** /*regions*/,
             void** /*profiles*/, void** request) {
  *request = &(receives[posted % kRing] = {posted, *data});
  ++posted;
  return Result::success;
}

Result test(void* request, int* done, int* size) {
  const auto [number, buffer] = *static_cast<Request*>(request);
  *done = number < sent ? 1 : 0;
  if (*done == 0) return Result::success;
  const Message& message = messages[number % kRing];
  if (buffer != nullptr) std::memcpy(buffer, message.head.data(), std::min(message.size, message.head.size()));
  *size = static_cast<int>(message.size);
  return Result::success;
}

Result open(void** comm) {
  *comm = &messages;
  return Result::success;
}

constexpr auto kNothingToDo = [](auto...) { return Result::success; };

}  // namespace

extern "C" const NetV11 ncclNetPlugin_v11{
    .name = "Idle",
    .init = kNothingToDo,
    .get_properties = kNothingToDo,
    .listen = [](void*, int, void*, void** listener) { return open(listener); },
    .connect = [](void*, int, void*, void** sender, void**) { return open(sender); },
    .accept = [](void*, void** receiver, void**) { return open(receiver); },
    .register_memory = kNothingToDo,
    .deregister_memory = kNothingToDo,
    .isend = isend,
    .irecv = irecv,
    .test = test,
    .close_sender = kNothingToDo,
    .close_receiver = kNothingToDo,
    .close_listener = kNothingToDo,
    .finalize = kNothingToDo,
};

}  // namespace taketurns::nccl
