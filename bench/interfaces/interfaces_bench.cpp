// usage: interfaces_bench c|c++ BYTES RUN COUNT
// Sends COUNT runs of RUN messages over loopback, each run acknowledged before the next, and prints the seconds and the
// CPU seconds for one run. compare.py does the same in Python.
#include <cstdio>
#include <ctime>
#include <functional>
#include <vector>

#include "taketurns/endpoint.h"
#include "taketurns/taketurns.h"

namespace {

using Buffer = std::vector<std::byte>;

void measure(int count, const std::function<void()>& deliver) {
  deliver();
  const auto started = std::chrono::steady_clock::now();
  const std::clock_t used = std::clock();
  for (int done = 0; done < count; ++done) deliver();
  std::printf("%g %g\n", taketurns::to_seconds(std::chrono::steady_clock::now() - started) / count,
              static_cast<double>(std::clock() - used) / CLOCKS_PER_SEC / count);
}

void through_cpp(const Buffer& source, Buffer& target, int run, int count) {
  using namespace taketurns;
  const Wait wait(std::chrono::seconds(60));
  const EndpointOptions options{.listen = Address::resolve("127.0.0.1:0"), .key = Key::generate()};
  Endpoint here(options);
  Endpoint there(options);
  Sender sender = here.open_sender(there.address(), "data");
  Receiver receiver = there.open_receiver("data");
  measure(count, [&] {
    for (int sent = 0; sent < run; ++sent) sender.send(Payload{source}, wait);
    Cursor end;
    for (int received = 0; received < run; ++received) end = receiver.receive_into(target, wait).end;
    receiver.commit(end, wait);
    sender.flush(wait);
  });
}

void check(taketurns_result result) {
  if (result != TAKETURNS_OK) throw std::runtime_error(taketurns_last_error());
}

void through_c(const Buffer& source, Buffer& target, int run, int count) {
  const taketurns_wait wait{.timeout = 60};
  taketurns_key key;
  check(taketurns_key_generate(&key));
  const taketurns_endpoint_options options{.key = &key, .listen = "127.0.0.1:0"};
  taketurns_endpoint* here = nullptr;
  taketurns_endpoint* there = nullptr;
  taketurns_sender* sender = nullptr;
  taketurns_receiver* receiver = nullptr;
  char address[TAKETURNS_ADDRESS_SIZE];
  check(taketurns_endpoint_open(&options, &here));
  check(taketurns_endpoint_open(&options, &there));
  check(taketurns_endpoint_address(there, address));
  check(taketurns_sender_open(here, address, "data", nullptr, &sender));
  check(taketurns_receiver_open(there, "data", nullptr, &receiver));
  measure(count, [&] {
    for (int sent = 0; sent < run; ++sent) {
      check(taketurns_sender_lend(sender, source.data(), source.size(), nullptr, nullptr, wait));
    }
    for (int received = 1; received <= run; ++received) {
      taketurns_message message;
      check(taketurns_receiver_receive_into(receiver, target.data(), target.size(), wait, &message));
      if (received == run) check(taketurns_receiver_commit(receiver, message.end, wait));
      taketurns_message_release(&message);
    }
    check(taketurns_sender_flush(sender, wait));
  });
  taketurns_sender_free(sender);
  taketurns_receiver_free(receiver);
  taketurns_endpoint_free(here);
  taketurns_endpoint_free(there);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5) return 2;
  Buffer source(std::stoull(argv[2]));
  Buffer target(source.size());
  for (size_t at = 0; at < source.size(); ++at) source[at] = static_cast<std::byte>(at % 251);
  (std::string_view(argv[1]) == "c" ? through_c : through_cpp)(source, target, std::stoi(argv[3]), std::stoi(argv[4]));
  return source == target ? 0 : 1;
}
