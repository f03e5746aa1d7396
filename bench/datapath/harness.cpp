#include "harness.h"

#include <fmt/format.h>
#include <sched.h>

#include <algorithm>
#include <cstring>
#include <future>
#include <regex>

#include "base/random.h"

namespace taketurns::bench {
namespace {

void pin_to_allowed_processors(size_t first, size_t count) {
  cpu_set_t processors;
  sched_getaffinity(0, sizeof processors, &processors);
  std::vector<int> allowed;
  for (int processor = 0; processor < CPU_SETSIZE; ++processor) {
    if (CPU_ISSET(processor, &processors)) allowed.push_back(processor);
  }
  CPU_ZERO(&processors);
  for (size_t index = first; index < first + count; ++index) CPU_SET(allowed[index % allowed.size()], &processors);
  sched_setaffinity(0, sizeof processors, &processors);
}

std::span<std::byte> part_of(std::span<std::byte> all, size_t part, size_t count) {
  const size_t start = all.size() * part / count;
  return all.subspan(start, all.size() * (part + 1) / count - start);
}

}  // namespace

bool Options::selects(const std::string& name) const { return std::regex_search(name, std::regex(only)); }

EndpointOptions endpoint_options(int mtu) {
  static const Key kKey = Key::generate();
  return {
      .listen = Address::ipv4(0x7f00'0001, 0), .key = kKey, .settings = {.mtu = Bytes(mtu), .shared_memory = false}};
}

void run_pinned(const std::vector<Side::Job>& jobs, size_t first, size_t processors_each) {
  std::vector<std::future<void>> results;
  results.reserve(jobs.size());
  for (size_t i = 0; i < jobs.size(); ++i) {
    results.push_back(std::async(std::launch::async, [&jobs, i, first, processors_each] {
      pin_to_allowed_processors(first + i * processors_each, processors_each);
      jobs[i]();
    }));
  }
  for (std::future<void>& result : results) result.get();
}

Burst::Burst(Bytes size)
    : size_(size.count()),
      source_(make_shared_memory<std::byte>(size_)),
      target_(make_shared_memory<std::byte>(size_)) {
  Random random(1);
  for (size_t at = 0; at < size_; at += sizeof(uint64_t)) {
    const uint64_t word = random.next();
    std::memcpy(&source_[at], &word, std::min(sizeof word, size_ - at));
  }
}

std::span<const std::byte> Burst::source(size_t part, size_t count) const {
  return part_of({source_.get(), size_}, part, count);
}

std::span<std::byte> Burst::target(size_t part, size_t count) { return part_of({target_.get(), size_}, part, count); }

void Burst::check_and_clear() {
  if (std::memcmp(source_.get(), target_.get(), size_) != 0) throw std::runtime_error("wrong bytes arrived");
  std::memset(target_.get(), 0, size_);
}

void Carrier::carry() const {
  receiving->start();
  sending->start();
  sending->wait();
  receiving->wait();
}

double quantile(std::vector<double> values, double fraction) {
  std::ranges::sort(values);
  return values.at(std::min(values.size() - 1, static_cast<size_t>(fraction * static_cast<double>(values.size()))));
}

std::string spread(const std::vector<double>& values, int decimals) {
  return fmt::format("{0:.{3}f} [{1:.{3}f}-{2:.{3}f}]", quantile(values, 0.5), quantile(values, 0), quantile(values, 1),
                     decimals);
}

void compare_rates(std::vector<Carrier> carriers, Burst& burst, const Options& options) {
  std::erase_if(carriers, [&](const Carrier& carrier) { return !options.selects(carrier.name); });
  const double gigabytes = static_cast<double>(burst.source().size()) / 1e9;
  std::vector<std::vector<double>> rates(carriers.size());
  std::vector<std::vector<double>> costs(carriers.size());
  for (int round = 0; round <= options.rounds; ++round) {
    for (size_t i = 0; i < carriers.size(); ++i) {
      const auto cpu_time = [&] { return carriers[i].receiving->cpu_time() + carriers[i].sending->cpu_time(); };
      const Duration cpu_before = cpu_time();
      const Time start = now();
      carriers[i].carry();
      const Duration wall = now() - start;
      const Duration cpu = cpu_time() - cpu_before;
      burst.check_and_clear();
      if (round == 0) continue;
      rates[i].push_back(8 * gigabytes / to_seconds(wall));
      costs[i].push_back(to_seconds(cpu) / gigabytes);
    }
  }
  for (size_t i = 0; i < carriers.size(); ++i) {
    fmt::print("  {:<28} {:>18} Gbit/s  {:>18} CPU s/GB  {:5.2f} x\n", carriers[i].name, spread(rates[i], 1),
               spread(costs[i], 2), quantile(rates[i], 0.5) / quantile(rates[0], 0.5));
  }
  std::fflush(stdout);
}

}  // namespace taketurns::bench
