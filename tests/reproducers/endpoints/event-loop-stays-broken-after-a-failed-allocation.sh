#!/bin/bash
# When memory runs out, an EventLoop fails every stream, and "may be called again". In each run one allocation of a sender's
# loop fails, the first in the first run, and so on; the program's own operator new does that. The sender then opens a new
# stream to the same live peer. That stream must work, or else the loop must go on saying `system`.
# CONTROL=1 fails no allocation.
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
thread_local long countdown = 0;
thread_local bool is_polling = false;
void* operator new(size_t size) {
  if (is_polling && countdown > 0 && --countdown == 0) throw std::bad_alloc();
  return malloc(size + 1);
}
void operator delete(void* block) noexcept { free(block); }
void operator delete(void* block, size_t) noexcept { free(block); }

int main() {
  int broken = 0;
  constexpr int kRuns = 30;
  for (int failing = 1; failing <= kRuns; ++failing) {
    auto& listens = shared<std::atomic<bool>>();
    const pid_t receiver = start([&] {
      Endpoint endpoint({.listen = local(7000), .key = key});
      Receiver streams[] = {endpoint.open_receiver("first"), endpoint.open_receiver("second")};
      for (listens = true;; sleep_for(1ms)) {
        for (Receiver& in : streams) {
          try {
            if (const std::optional<Message> message = in.try_receive()) in.start_commit(message->end);
          } catch (const Error&) {
          }
        }
      }
      return 0;
    });
    await([&] { return listens.load(); });
    broken += 0 != end_of(start([&] {
      const std::span<std::byte> bytes = pages(1'000'000);
      EventLoop loop({.key = key});
      countdown = control ? 0 : failing;
      for (const std::string name : {"first", "second"}) {
        const std::unique_ptr<SendStream> out = loop.transport().open_sender(local(7000), name, {{.timeout = 1s}});
        out->send({bytes});
        out->finish();
        for (const double until = now() + 2; out->state() < StreamState::finished && now() < until;) {
          is_polling = true;
          try {
            loop.poll();
          } catch (const Error&) {
            if (name == "second") leave(0);
          }
          is_polling = false;
        }
        countdown = 0;
        if (name == "first" || out->state() == StreamState::finished) continue;
        const std::optional<Error> error = out->status().error;
        if (error && error->code() == ErrorCode::system) return 0;
        printf("allocation %d: the new stream is %s\n", failing, error ? error->what() : to_string(out->state()).data());
        return 1;
      }
      return 0;
    }), 10);
    stop(receiver);
  }
  printf("in %d of %d runs the loop could no longer reach its peer\n", broken, kRuns);
  return broken > 0;
}
CPP
./probe
