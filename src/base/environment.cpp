#include "taketurns/environment.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <numeric>
#include <utility>

#include "base/diagnostics.h"
#include "base/text.h"
#include "base/variables.h"

namespace taketurns {
namespace {

using Text = std::string_view;

bool parse_switch(Text text) {
  if (text == "1" || equal_ignoring_case(text, "true")) return true;
  if (text == "0" || equal_ignoring_case(text, "false")) return false;
  throw Error(ErrorCode::invalid_argument, fmt::format("{:?} is none of 1, true, 0 and false", text));
}

struct Variable {
  const char* name;
  void (*apply)(JobSettings&, Text) = nullptr;  // Null if the variable is no part of JobSettings.
};

constexpr Text kPrefix = "TAKETURNS_";

// Every variable of the product. Any other with this prefix gets a warning.
constexpr Variable kVariables[] = {
    {"TAKETURNS_POLICY", [](JobSettings& job, Text text) { job.settings.policy = parse_policy(text); }},
    {"TAKETURNS_NIC_RATE", [](JobSettings& job, Text text) { job.settings.nic_rate = parse_rate(text); }},
    {"TAKETURNS_MTU", [](JobSettings& job, Text text) { job.settings.mtu = parse_bytes(text); }},
    {"TAKETURNS_QUEUE_BUDGET", [](JobSettings& job, Text text) { job.settings.queue_budget = parse_duration(text); }},
    {"TAKETURNS_PATHS", [](JobSettings& job, Text text) { job.settings.paths = parse_count(text); }},
    {"TAKETURNS_ACK_DSCP", [](JobSettings& job, Text text) { job.settings.ack_dscp = parse_count(text); }},
    {"TAKETURNS_DSCP", [](JobSettings& job, Text text) { job.settings.dscp = parse_count(text); }},
    {"TAKETURNS_OWN_CLASS", [](JobSettings& job, Text text) { job.settings.own_class = parse_switch(text); }},
    {"TAKETURNS_PORTS", [](JobSettings& job, Text text) { job.settings.ports = parse_port_range(text); }},
    {"TAKETURNS_GSO", [](JobSettings& job, Text text) { job.settings.gso = parse_switch(text); }},
    {"TAKETURNS_SHARED_MEMORY", [](JobSettings& job, Text text) { job.settings.shared_memory = parse_switch(text); }},
    {"TAKETURNS_LANES", [](JobSettings& job, Text text) { job.lanes = parse_count(text); }},
    {"TAKETURNS_SHARDS", [](JobSettings& job, Text text) { job.shards = parse_count(text); }},
    {"TAKETURNS_SITE", [](JobSettings& job, Text text) { job.site = text; }},
    {"TAKETURNS_ADDRESS", [](JobSettings& job, Text text) { job.address = Address::of_host(text); }},
    {"TAKETURNS_SILENCE", [](JobSettings& job, Text text) { job.silence = parse_duration(text); }},
    {"TAKETURNS_TRUST_CLOSED_PORTS", [](JobSettings& job, Text text) { job.trust_closed_ports = parse_switch(text); }},
    {"TAKETURNS_INTERFACE"},
    {"TAKETURNS_JOB"},
    {"TAKETURNS_KEY"},
    {"TAKETURNS_KEY_FILE"},
    {"TAKETURNS_STATUS_DIR"},
    {"TAKETURNS_TRANSFER"},
    {"TAKETURNS_ACCEPT_TIMEOUT"},
    {"TAKETURNS_INNER_PLUGIN"},
    {"TAKETURNS_LOW_CLASS"},
    {"TAKETURNS_HIGH_CLASS"},
};

// The build and the tests set these around the product.
constexpr Text kVariablesOfTests[] = {"TAKETURNS_BUILD",   "TAKETURNS_FIRST_SEED", "TAKETURNS_INCLUDE",
                                      "TAKETURNS_LIBRARY", "TAKETURNS_PROGRAM",    "TAKETURNS_SOURCE"};

// A launcher comes before any that it may run inside: torchrun, then Open MPI, MVAPICH, MPICH and Cray's, then Slurm.
constexpr const char* kLocalSizes[] = {"LOCAL_WORLD_SIZE",          "OMPI_COMM_WORLD_LOCAL_SIZE",
                                       "MV2_COMM_WORLD_LOCAL_SIZE", "MPI_LOCALNRANKS",
                                       "PALS_LOCAL_SIZE",           "PMI_LOCAL_SIZE",
                                       "SLURM_STEP_TASKS_PER_NODE", "SLURM_NTASKS_PER_NODE",
                                       "SLURM_TASKS_PER_NODE"};

std::string with_each_letter(int (*change)(int), Text text) {
  std::string changed(text);
  for (char& letter : changed) letter = static_cast<char>(change(static_cast<unsigned char>(letter)));
  return changed;
}

/// Reads one number, or Slurm's list for all hosts, in which "2(x3),1" gives three hosts two each and the fourth one.
int count_for_this_host(Text list) {
  const std::vector<Text> runs = list_items(list);
  const Text own = runs.size() > 1 ? variable("SLURM_NODEID") : "";
  int hosts_before = own.empty() ? -1 : reading("SLURM_NODEID", [&] { return parse_count(own); });
  int greatest = 0;
  for (const Text run : runs) {
    const size_t repeat = run.ends_with(')') ? run.find("(x") : Text::npos;
    const int count = parse_count(run.substr(0, repeat));
    const int hosts = repeat == Text::npos ? 1 : parse_count(run.substr(repeat + 2, run.size() - repeat - 3));
    if (hosts_before >= 0 && (hosts_before -= hosts) < 0) return count;
    greatest = std::max(greatest, count);
  }
  return greatest;
}

/// Levenshtein's distance.
size_t edit_distance(Text from, Text to) {
  std::vector<size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : from) {
    size_t diagonal = row[0]++;
    for (size_t i = 1; i < row.size(); ++i) {
      const size_t replaced = diagonal + (letter == to[i - 1] ? 0 : 1);
      diagonal = std::exchange(row[i], std::min({replaced, row[i] + 1, row[i - 1] + 1}));
    }
  }
  return row.back();
}

/// Returns nothing if the name is real, or is not meant for Taketurns.
std::optional<Text> nearest_real_name(Text name) {
  constexpr size_t kMaxSlipsWithoutPrefix = 2;
  if (std::ranges::count(kVariables, name, &Variable::name) + std::ranges::count(kVariablesOfTests, name) > 0) {
    return std::nullopt;
  }
  const std::string capitals = with_each_letter(std::toupper, name);
  const auto distance = [&](const Variable& real) { return edit_distance(capitals, real.name); };
  // Dividing by the length keeps the shortest names from being the nearest to everything.
  const Variable& nearest = *std::ranges::min_element(kVariables, {}, [&](const Variable& real) {
    const size_t letters = std::max(capitals.size(), Text(real.name).size()) - kPrefix.size();
    return static_cast<double>(distance(real)) / static_cast<double>(letters);
  });
  if (!capitals.starts_with(kPrefix) && distance(nearest) > kMaxSlipsWithoutPrefix) return std::nullopt;
  return nearest.name;
}

}  // namespace

int parse_count(std::string_view text) {
  if (const std::optional<int> count = parse_number<int>(text); count >= 0) return *count;
  throw Error(ErrorCode::invalid_argument, fmt::format("{:?} is not a whole number", text));
}

std::string_view variable(const char* name) {
  const char* text = std::getenv(name);
  return text == nullptr ? "" : trimmed(text);
}

std::set<std::string> job_variables() {
  std::set<std::string> found;
  const auto add = [&](const char* name) { found.insert(fmt::format("{}={}", name, variable(name))); };
  std::ranges::for_each(kVariables, add, &Variable::name);
  std::ranges::for_each(kLocalSizes, add);
  for (const char* name : {"NCCL_SOCKET_IFNAME", "NCCL_SOCKET_FAMILY", "NCCL_COMM_ID"}) add(name);
  return found;
}

JobSettings read_job_settings(const std::map<std::string, std::string>& given) {
  JobSettings job;
  for (const Variable& each : kVariables) {
    const std::string name = with_each_letter(std::tolower, Text(each.name).substr(kPrefix.size()));
    const Text text = given.contains(name) ? trimmed(given.at(name)) : variable(each.name);
    if (each.apply == nullptr || text.empty()) continue;
    reading(fmt::format("the setting {} ({})", name, each.name), [&] { each.apply(job, text); });
  }
  return job;
}

std::optional<int> launched_local_processes() {
  // In a job that asked for no number of tasks, Slurm counts one for each core.
  const bool counts_cores = !variable("SLURM_JOB_CPUS_PER_NODE").empty() && variable("SLURM_NTASKS").empty();
  for (const char* name : kLocalSizes) {
    const Text text = variable(name);
    if (text.empty() || (counts_cores && name == Text("SLURM_TASKS_PER_NODE"))) continue;
    return std::max(1, reading(name, [&] { return count_for_this_host(text); }));
  }
  return std::nullopt;
}

void warn_of_unknown_variables(const std::function<void(const std::string&)>& warn) {
  constexpr size_t kMaxName = 80;
  static constinit std::atomic<bool> has_looked = false;
  if (has_looked.exchange(true) && !warn) return;
  for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry) {
    const Text name = Text(*entry).substr(0, std::min(Text(*entry).find('='), kMaxName));
    if (const std::optional<Text> nearest = nearest_real_name(name)) {
      const std::string warning =
          fmt::format("the variable {:?} is not a setting, and is ignored. The nearest is {}", name, *nearest);
      warn ? warn(warning) : print_diagnostic("taketurns: warning: {}\n", warning);
    }
  }
}

}  // namespace taketurns
