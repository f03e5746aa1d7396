#!/bin/bash
# A sender and a receiver pass 24 messages, each with a second thread that waits on its endpoint. In each run one
# allocation at one end fails, the first in the first run, and so on; the program's own operator new does that. A call that
# throws is repeated unless its stream has failed. Every run must deliver each message once, or fail visibly.
# CONTROL=1 fails no allocation.
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
#include <map>
std::atomic<long> countdown = 0;
thread_local bool is_spared = false;
std::atomic<bool>* has_failed_one;
void* operator new(size_t size) {
  if (!is_spared && countdown > 0 && --countdown == 0) *has_failed_one = true, throw std::bad_alloc();
  return malloc(size + 1);
}
void operator delete(void* block) noexcept { free(block); }
void operator delete(void* block, size_t) noexcept { free(block); }

constexpr int kCount = 24, kVisible = 10, kStuck = 11, kWrong = 12;
size_t size_of(int number) { return number % 6 == 5 ? 700'000 : number % 6 == 2 ? 40'000 : 16; }
void repeat(const StreamHandle* stream, const auto& call) {
  for (int tries = 0; tries < 3; ++tries) {
    try {
      return void(call());
    } catch (const std::exception& error) {
      const auto* known = dynamic_cast<const Error*>(&error);
      if (known != nullptr && known->code() == ErrorCode::deadline) leave(kStuck);
      if (stream != nullptr && stream->status().state == StreamState::failed) break;
    }
  }
  leave(kVisible);
}
int work(bool sends, long failing, std::atomic<int>& ready) {
  std::vector<std::vector<std::byte>> messages;
  for (int number = 0; number < kCount; ++number) messages.emplace_back(size_of(number), std::byte(number + 1));
  Endpoint endpoint({.listen = local(7000 + sends), .key = key});
  const std::jthread other([&](std::stop_token stop) {
    is_spared = true;
    try {
      endpoint.wait_until([] { return false; }, {20s, stop});
    } catch (const std::exception&) {
    }
  });
  sleep_for(1ms);
  ++ready;
  await([&] { return ready == 2; });
  countdown = failing;
  std::optional<Sender> out;
  std::optional<Receiver> in;
  if (sends) {
    repeat(nullptr, [&] { out = endpoint.open_sender(local(7000), "data", {{.timeout = 1s}}); });
    for (int number = 0; number < kCount; ++number) {
      repeat(&*out, [&] { out->send(Payload{messages[number]}, 3s); });
      if (number % 8 == 0) repeat(&*out, [&] { out->flush(3s); });
    }
    repeat(&*out, [&] { out->finish(3s); });
  } else {
    repeat(nullptr, [&] { in = endpoint.open_receiver("data", {{.timeout = 1s}}); });
    for (int number = 0; number <= kCount; ++number) {
      Message message;
      repeat(&*in, [&] { message = in->receive(3s); });
      if (number == kCount ? !message.end.ended : !std::ranges::equal(message.payload.bytes, messages[number])) leave(kWrong);
      if (number % 8 == 0) repeat(&*in, [&] { in->commit(message.end, 3s); });
    }
  }
  leave(0);
}
int main() {
  has_failed_one = &shared<std::atomic<bool>>();
  int runs = 0, crashed = 0, stuck = 0, wrong = 0;
  for (const bool at_sender : {true, false}) {
    const double until = now() + 36;
    for (long failing = 1, unused = 0; unused < 5 && now() < until; ++failing, ++runs) {
      auto& ready = shared<std::atomic<int>>();
      const pid_t failer = start([&] { return work(at_sender, control ? 0 : failing, ready); });
      const pid_t peer = start([&] { return work(!at_sender, 0, ready); });
      const int end = end_of(failer, 5), peers_end = end_of(peer, 0.02);
      unused = has_failed_one->exchange(false) ? 0 : unused + 1;
      const char* fault = nullptr;
      if (end == kWrong || peers_end == kWrong) {
        ++wrong, fault = "a message was skipped or doubled";
      } else if (end == kStuck || end == kHung) {
        ++stuck, fault = "the stream never moved again, and did not fail";
      } else if (end < 0) {
        ++crashed, fault = "the process crashed";
      }
      if (fault != nullptr) printf("allocation %ld of the %s: %s\n", failing, at_sender ? "sender" : "receiver", fault);
    }
  }
  printf("of %d runs, %d crashed, %d hung and %d delivered wrongly\n", runs, crashed, stuck, wrong);
  return crashed + stuck + wrong > 0;
}
CPP
./probe
