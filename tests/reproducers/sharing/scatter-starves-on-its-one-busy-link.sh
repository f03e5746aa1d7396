#!/bin/bash
# B3. A root scatters equal blocks of 1 MB to seven hosts. Six are in its own rack, and one is beyond a link that one other job
# keeps busy. That flow keeps a seventh of a bid, long after the others have ended. CONTROL=1 has no others in the root's rack.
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
  GroupOptions options{.rank = rank};
  for (int index = 3; index < count; ++index) options.members.push_back(Address::resolve(values[index]));
  Group group(GroupEndpoint({{.listen = options.members[rank], .key = Key::from_text(values[1])}}), options);
  std::vector<std::byte> all(1'000'000 * group.size()), own(1'000'000);
  for (int step = 0; step < 6; ++step) {
    std::this_thread::sleep_for(200ms);
    group.barrier().wait();
    const auto began = Steady::now();
    group.scatter(split_evenly(Input(all), group.size()), own, 0).wait();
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

RATE, BUFFER, HOSTS = 200, 10, ["a", "a2", *("" if CONTROL else "uvwxyz")]
net = dumbbell("ab", RATE, BUFFER).hosts("left", *HOSTS[2:]).build()
net.job("b", "b2", burst=2 * MB, compute=0, stop=60)
net.at(1)
members = [f"{net.address(host)}:6000" for host in HOSTS]
ranks = [
    net.spawn(host, ["timeout", "55", PROGRAM, KEY, str(rank), *members], stdout=subprocess.PIPE)
    for rank, host in enumerate(HOSTS)
]
times = [Burst(*map(float, line.split())) for line in ranks[0].stdout]
judge("the scatters", times, share_time(MB, RATE, 2), BUFFER)
PY
