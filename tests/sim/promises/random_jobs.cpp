#include "promises/random_jobs.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <vector>

#include "base/random.h"

namespace taketurns {
namespace {

int one_of(Random& random, std::initializer_list<int> choices) { return choices.begin()[random.below(choices.size())]; }
int between(Random& random, int least, int most) { return least + static_cast<int>(random.below(most - least + 1)); }

/// `width` pairs between two switches. `more` are further keys, one a line.
std::string pairs(int number, int from, int to, int width, int compute_ms, int burst_kb, std::string_view more) {
  std::vector<std::string> workers(width, fmt::format(R"("r{}")", from));
  workers.insert(workers.end(), width, fmt::format(R"("r{}")", to));
  return fmt::format(R"(
[[job]]
name = "job{}"
workers = [{}]
pattern = "pairs"
compute = "{}ms"
burst = "{}KB"
jitter = "2ms"
{}
)",
                     number, fmt::join(workers, ", "), compute_ms, burst_kb, more);
}

std::string chain(std::string_view duration, int nic_mbit, std::span<const int> links_mbit, int buffer_ms) {
  std::string links;
  for (size_t link = 0; link < links_mbit.size(); ++link) {
    links += fmt::format(R"({{ between = ["r{}", "r{}"], rate = "{}Mbit" }},)", link, link + 1, links_mbit[link]);
  }
  return fmt::format("duration = \"{}\"\n[fabric]\nnic = \"{}Mbit\"\nlinks = [{}]\nbuffer = \"{}ms\"\n", duration,
                     nic_mbit, links, buffer_ms);
}

}  // namespace

Scenario random_jobs_on_a_link(uint64_t seed) {
  Random random(seed);
  const int rate = one_of(random, {100, 200});
  const int nic = rate * one_of(random, {1, 1, 2, 4});
  std::string text = chain("10s", nic, {&rate, 1}, one_of(random, {2, 4, 10, 10, 40})) + R"(timer_lateness = "40us")";
  for (int job = between(random, 2, 5); job > 0; --job) {
    const int compute = one_of(random, {10, 20, 50, 100, 200, 400});
    const int burst = one_of(random, {250, 500, 1000, 2000, 4000, 8000});
    text += pairs(job, 0, 1, 1, compute, burst, random.chance(0.35) ? R"(declare = "none")" : "");
  }
  return parse_scenario(text, "link.toml", {.seed = seed, .untuned = random.chance(0.6)});
}

Scenario random_jobs_on_a_chain(uint64_t seed) {
  constexpr int kNic = 800;
  Random random(seed);
  const int links = between(random, 2, 4);
  std::vector<int> rates(links);
  for (int& rate : rates) rate = one_of(random, {800, 1200, 1600});
  std::string text = chain("6s", kNic, rates, one_of(random, {4, 6, 8, 12}));

  const double max_load = 0.8 + 0.2 * random.uniform();
  std::vector<double> loads(links);
  for (int attempt = 0, jobs = 0; attempt < 200 && jobs < 10; ++attempt) {
    const int from = jobs == 0 ? 0 : between(random, 0, links - 1);
    const int to = jobs == 0 ? links : between(random, from + 1, random.chance(0.4) ? links : from + 1);
    const int width = between(random, 1, 4);
    const int compute = between(random, 55, 320);
    const int burst = compute * between(random, 6, 24);
    const double kilobits = 8.0 * width * burst;
    const double solo = kilobits / std::min(width * kNic, *std::min_element(rates.begin() + from, rates.begin() + to));
    std::vector<double> with_job = loads;
    for (int link = from; link < to; ++link) with_job[link] += kilobits / rates[link] / (compute + solo);
    if (std::ranges::max(with_job) > max_load) continue;
    loads = with_job;
    text += pairs(++jobs, from, to, width, compute, burst, fmt::format(R"(start = "{}ms")", between(random, 0, 400)));
  }
  return parse_scenario(text, "chain.toml", {.seed = seed});
}

}  // namespace taketurns
