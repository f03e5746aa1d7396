#!/bin/bash
# B3. Rank 0 sends 2 MB to rank 1, over a link that one other job keeps busy. Meanwhile the group makes an uneven all-to-all, in
# which rank 0 has 20 kB for rank 1 and 1 MB for a rank of its own rack. A flow bids as the stream that last queued data in it, so
# the rest of the send keeps that small block's part of a bid. CONTROL=1 has the all-to-all just before the send.
exec "$(dirname "$0")/../lib/bench" <<'PY'
SOURCE = r"""
#include <taketurns/group.h>
#include <unistd.h>

#include <cstdio>
#include <thread>

using namespace taketurns;
using namespace std::chrono_literals;
using Steady = std::chrono::steady_clock;

int main(int count, char** values) {
  const int rank = std::stoi(values[2]);
  const bool control = std::stoi(values[3]);
  GroupOptions options{.rank = rank};
  for (int index = 4; index < count; ++index) options.members.push_back(Address::resolve(values[index]));
  Group group(GroupEndpoint({{.listen = options.members[rank], .key = Key::from_text(values[1])}}), options);
  std::vector<std::byte> message(2'000'000), small(20'000), large(1'000'000);
  std::vector<Input> inputs(3);
  std::vector<Output> outputs(3);
  if (rank == 0) inputs = {{}, small, large};
  if (rank > 0) outputs[0] = rank == 1 ? small : large;
  for (int step = 0; step < 6; ++step) {
    std::this_thread::sleep_for(200ms);
    if (control) group.all_to_all(inputs, outputs).wait();
    group.barrier().wait();
    const auto began = Steady::now();
    std::optional<Operation> moved;
    if (rank < 2) moved = rank == 0 ? group.send(message, 1) : group.receive(message, 0);
    std::this_thread::sleep_for(30ms);
    if (!control) group.all_to_all(inputs, outputs).wait();
    if (moved) moved->wait();
    const std::chrono::duration<double> start = began.time_since_epoch(), took = Steady::now() - began;
    if (step > 0) printf("%f %f\n", took.count() * 1e3, start.count()), fflush(stdout);
  }
  group.barrier().wait();
  _exit(0);
}
"""
BUILD, PROGRAM = os.environ["BUILD"], os.environ["WORK"] + "/ranks"
flags = f"-std=c++20 -O1 -I{BUILD}/../include -x c++ - -o {PROGRAM} -L{BUILD} -Wl,-rpath,{BUILD} -ltaketurns"
subprocess.run(["c++", *flags.split()], input=SOURCE, text=True, check=True)

RATE, BUFFER, HOSTS = 200, 10, ["a", "a2", "z"]  # Only rank 1 is beyond the shared link.
net = dumbbell("ab", RATE, BUFFER).hosts("left", "z").build()
net.job("b", "b2", burst=2 * MB, compute=0, stop=60)
net.at(1)
members = [f"{net.address(host)}:6000" for host in HOSTS]
ranks = [
    net.spawn(host, ["timeout", "55", PROGRAM, KEY, str(rank), str(int(CONTROL)), *members], stdout=subprocess.PIPE)
    for rank, host in enumerate(HOSTS)
]
times = [Burst(*map(float, line.split())) for line in ranks[0].stdout]
judge("the sends", times, share_time(2.02 * MB, RATE, 2), BUFFER)
PY
