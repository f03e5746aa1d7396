#include "taketurns/environment.h"

#include "support/throws_error.h"

namespace taketurns {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;

/// Runs `action` with only these variables, each given as NAME=VALUE.
auto under(std::initializer_list<std::string> given, const auto& action) {
  std::vector<std::string> variables = given;
  std::vector<char*> entries(variables.size() + 1);
  std::ranges::transform(variables, entries.begin(), [](std::string& each) { return each.data(); });
  const std::shared_ptr<char*> restore(std::exchange(environ, entries.data()), [](char** saved) { environ = saved; });
  return action();
}

std::vector<std::string> warnings_of(const std::string& name) {
  std::vector<std::string> warnings;
  under({name + "=secret"}, [&] { warn_of_unknown_variables([&](const auto& text) { warnings.push_back(text); }); });
  return warnings;
}

TEST(Environment, AMisspeltVariableIsNamedWithTheNearestRealOne) {
  const std::map<std::string, std::string> meant{
      {"TAKETURNS_KEYFILE", "TAKETURNS_KEY_FILE"}, {"TAKETURNS_PORT", "TAKETURNS_PORTS"},
      {"taketurns_silence", "TAKETURNS_SILENCE"},  {"TAKETURN_NIC_RATE", "TAKETURNS_NIC_RATE"},
      {"TAKE_TURNS_KEY", "TAKETURNS_KEY"},         {"TAKETURNS_QUEUE", "TAKETURNS_QUEUE_BUDGET"}};
  for (const auto& [typed, real] : meant) {
    EXPECT_THAT(warnings_of(typed), ElementsAre(AllOf(HasSubstr(typed), EndsWith(real), Not(HasSubstr("secret")))));
    EXPECT_THAT(warnings_of(real), ElementsAre());
  }
  for (const char* other : {"PATH", "TAKETURNS", "TAKETURNS_PROGRAM", ""})
    EXPECT_THAT(warnings_of(other), ElementsAre());
  EXPECT_THAT(warnings_of("TAKETURNS_\n\xff" + std::string(100'000, 'x')), ElementsAre(Not(HasSubstr("\n"))));
}

TEST(Environment, AGivenSettingComesBeforeItsVariable) {
  const JobSettings job =
      under({"TAKETURNS_PATHS=3", "TAKETURNS_LANES= 2\r", "TAKETURNS_GSO=0", "TAKETURNS_SILENCE="}, [] {
        return read_job_settings({{"paths", "4"}, {"gso", ""}});
      });
  EXPECT_EQ(job.settings.paths, 4);
  EXPECT_EQ(job.lanes, 2);
  EXPECT_TRUE(job.settings.gso);
  EXPECT_EQ(job.silence, JobSettings().silence);
}

TEST(Environment, AnAddressIsOneNumericHost) {
  const auto address = [](const std::string& text) { return read_job_settings({{"address", text}}).address.value(); };
  EXPECT_EQ(to_string(address("198.18.0.1")), "198.18.0.1:0");
  EXPECT_EQ(address("2001:db8::1"), address("[2001:db8::1]"));
  for (const char* text : {"198.18.0.1:7000", "[2001:db8::1]:7000", "gpu7", "0.0.0.0", "198.18.0.1,198.18.0.2"})
    EXPECT_THROW(address(text), Error) << text;
}

TEST(Environment, LaunchersSayHowManyRanksAHostHas) {
  const auto count = [](std::initializer_list<std::string> variables) {
    return under(variables, launched_local_processes);
  };
  EXPECT_EQ(count({}), std::nullopt);
  EXPECT_EQ(count({"SLURM_STEP_TASKS_PER_NODE=1(x4)", "LOCAL_WORLD_SIZE=8"}), 8);
  EXPECT_EQ(count({"SLURM_STEP_TASKS_PER_NODE=1(x4)", "OMPI_COMM_WORLD_LOCAL_SIZE=4"}), 4);
  EXPECT_EQ(count({"MPI_LOCALNRANKS=6"}), 6);
  EXPECT_EQ(count({"SLURM_NTASKS_PER_NODE=8", "SLURM_STEP_TASKS_PER_NODE=2(x3),1,5", "SLURM_NODEID=2"}), 2);
  EXPECT_EQ(count({"SLURM_TASKS_PER_NODE=2(x3),1,5", "SLURM_NODEID=3"}), 1);
  EXPECT_EQ(count({"SLURM_TASKS_PER_NODE=2(x3),5,1"}), 5);
  EXPECT_EQ(count({"SLURM_TASKS_PER_NODE=64", "SLURM_JOB_CPUS_PER_NODE=64"}), std::nullopt);
  for (const std::string bad : {"2(x", "2(x)", "(x2)", "-1", "99999999999"}) {
    EXPECT_THAT([&] { count({"SLURM_TASKS_PER_NODE=" + bad}); },
                throws_error(ErrorCode::invalid_argument, "SLURM_TASKS"));
  }
}

}  // namespace
}  // namespace taketurns
