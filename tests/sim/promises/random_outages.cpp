#include "random_outages.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/random.h"
#include "support/scenarios.h"

namespace taketurns {
namespace {

constexpr int kMilliseconds = 10'000;

class Writer {
 public:
  explicit Writer(uint64_t seed) : random_(seed) {
    text_ = fmt::format(R"(seed = {}
duration = "{}ms"
[fabric]
nic = "80Mbit"
links = [{{ between = ["s0", "s1"], rate = "160Mbit" }}, {{ between = ["s1", "s2"], rate = "160Mbit" }}]
)",
                        seed, kMilliseconds);
    for (int jobs = between(1, 2); jobs > 0; --jobs) add_job();
    for (int events = between(1, 6); events > 0; --events) add_event();
  }

  const std::string& text() const { return text_; }

 private:
  int between(int least, int most) { return least + static_cast<int>(random_.below(most - least + 1)); }
  std::string_view one_of(std::initializer_list<std::string_view> choices) {
    return choices.begin()[random_.below(choices.size())];
  }

  void add_job() {
    const std::string_view pattern = one_of({"pairs", "ring", "all-to-all", "incast"});
    int workers = random_.chance(0.2) ? between(9, 10) : between(2, 4);  // Large jobs have another barrier.
    if (pattern == "pairs") workers += workers % 2;
    std::vector<std::string> switches(workers);
    for (std::string& name : switches) name = fmt::format("\"s{}\"", between(0, 2));
    std::vector<std::string> computes;
    std::vector<std::string> bursts;
    for (int steps = random_.chance(0.3) ? 3 : 1; steps > 0; --steps) {
      computes.push_back(fmt::format("\"{}ms\"", random_.chance(0.1) ? 0 : between(40, 300)));
      bursts.push_back(fmt::format("\"{}KB\"", between(100, 1200) / workers));
    }
    text_ += fmt::format(
        "\n[[job]]\nname = \"job{}\"\npattern = \"{}\"\nworkers = [{}]\ncompute = [{}]\nburst = [{}]\n",
        job_sizes_.size(), pattern, fmt::join(switches, ", "), fmt::join(computes, ", "), fmt::join(bursts, ", "));
    if (random_.chance(0.5)) text_ += "jitter = \"2ms\"\nskew = \"1ms\"\n";
    if (random_.chance(0.2)) text_ += fmt::format("start = \"{}ms\"\n", between(0, 2000));
    if (random_.chance(0.2)) text_ += fmt::format("stop = \"{}ms\"\n", between(5000, kMilliseconds));
    job_sizes_.push_back(workers);
  }

  std::string processes(bool may_be_switch) {
    if (may_be_switch && random_.chance(0.25)) return fmt::format("switches = [\"s{}\"]", between(0, 2));
    const size_t job = random_.below(job_sizes_.size());
    if (random_.chance(0.3)) return fmt::format("jobs = [\"job{}\"]", job);
    std::vector<std::string> workers(between(1, 2));
    for (std::string& name : workers) name = fmt::format("\"job{}/{}\"", job, between(0, job_sizes_[job] - 1));
    return fmt::format("workers = [{}]", fmt::join(workers, ", "));
  }

  void add_event() {
    const std::string_view action = one_of({"kill", "kill", "wipe", "rollback", "pause", "cut", "degrade"});
    std::string details;
    if (action == "cut" || action == "degrade") {
      details = fmt::format("link = {}\n", one_of({R"(["s0", "s1"])", R"(["s2", "s1"])"}));
      details += action == "cut" ? one_of({"one_way = true", "one_way = false"})
                                 : one_of({"loss = 0.3", "loss = 0.02\ncorrupt = 0.01", "corrupt = 0.1",
                                           "duplicate = 0.2\nreorder = 0.2", "rate = \"80Mbit\""});
    } else {
      details = processes(action == "kill" || action == "pause");
    }
    const int length = random_.chance(0.4) ? between(1, 100) : between(100, 3000);
    const int at = between(0, kMilliseconds);
    text_ += event(action, details, fmt::format("{}ms", at), random_.chance(0.03) ? "" : fmt::format("{}ms", length));
  }

  Random random_;
  std::string text_;
  std::vector<int> job_sizes_;
};

}  // namespace

Scenario random_outages(uint64_t seed) { return parse_scenario(Writer(seed).text(), "random-outages.toml"); }

}  // namespace taketurns
