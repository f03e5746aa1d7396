// Jobs whose ranks are processes, with nothing configured.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <list>

#include "inspection.h"
#include "processes.h"
#include "runtime/test_bytes.h"
#include "taketurns/group.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr int kMaxRanks = 8;
constexpr int kWrongAnswer = 3;

struct RankReport {
  std::atomic<bool> listens;
  std::atomic<int> sums;
  std::atomic<int> flows[2];  // By FlowTransport.
  std::atomic<int> warnings;
  std::atomic<Time> failed;
  char error[400];
};

/// Ranks that add up fresh numbers again and again, and check each sum.
class Job {
 public:
  struct Options {
    int size = 2;
    uint16_t first_port = 7000;
    std::vector<Address> members;  ///< By default, on loopback from that port on.
    /// Runs in the rank's process, and must call `run`.
    std::function<void(int rank, const std::function<void()>& run)> wrap = [](int, const auto& run) { run(); };
    /// Runs after the endpoint has opened, and again after each sum.
    std::function<void(int rank, int sums)> between = [](int, int) {};
    std::optional<bool> shared_memory;
  };

  explicit Job(Options options) : options_(std::move(options)) {
    for (int rank = std::ssize(options_.members); rank < options_.size; ++rank) {
      options_.members.push_back(loopback(options_.first_port + rank));
    }
    for (int rank = 0; rank < options_.size; ++rank) {
      processes_.emplace_back([&] { options_.wrap(rank, [&] { run(rank); }); });
    }
  }
  ~Job() {
    for (Process& process : processes_) process.signal(SIGKILL);
    for (Process& process : processes_) EXPECT_EQ(WEXITSTATUS(process.join()), 0) << "a rank got a wrong sum, or threw";
  }

  Process& process(int rank) { return *std::next(processes_.begin(), rank); }
  RankReport& report(int rank) const { return reports_->at(rank); }
  bool all(const std::function<bool(const RankReport&)>& condition) const {
    return std::all_of(reports_->begin(), reports_->begin() + options_.size, condition);
  }
  bool listens() const {
    return eventually([this] { return all([](const RankReport& rank) -> bool { return rank.listens; }); });
  }

  /// Waits for a few more sums, and expects this of all their flows.
  void expect_progress_over(FlowTransport transport) const {
    const int goal = report(0).sums + 5;
    EXPECT_TRUE(eventually([&] { return all([&](const RankReport& rank) { return rank.sums >= goal; }); }))
        << report(0).error;
    for (int rank = 0; rank < options_.size; ++rank) {
      EXPECT_GT(report(rank).flows[static_cast<int>(transport)], 0) << "rank " << rank;
      EXPECT_EQ(report(rank).flows[1 - static_cast<int>(transport)], 0) << "rank " << rank;
    }
  }

  /// Kills the last rank, and returns when.
  Time kill_last() {
    const Time killed = std::chrono::steady_clock::now();
    process(options_.size - 1).signal(SIGKILL);
    return killed;
  }

  void expect_last_named(Time killed) const {
    for (int rank = 0; rank < options_.size - 1; ++rank) {
      ASSERT_TRUE(eventually([&] { return report(rank).failed.load() != Time(); }));
      EXPECT_THAT(report(rank).error, HasSubstr("rank " + std::to_string(options_.size - 1) + " at "));
      EXPECT_LT(report(rank).failed.load() - killed, 2s);
    }
  }

 private:
  void run(int rank) {
    GroupEndpointOptions options;
    options.listen = options_.members[rank];
    options.key = key_;
    options.settings.shared_memory = options_.shared_memory;
    const GroupEndpoint endpoint(options);
    RankReport& own = report(rank);
    options_.between(rank, 0);
    own.listens = true;
    listens();
    Group group(endpoint, {.rank = rank, .members = options_.members, .all_listening = true});
    try {
      for (;; options_.between(rank, ++own.sums)) {
        add_up(group, own.sums);
        note_flows(endpoint.statistics(), own);
      }
    } catch (const Error& error) {
      std::snprintf(own.error, sizeof own.error, "%s", error.what());
      own.failed = std::chrono::steady_clock::now();
    }
    for (;;) pause();
  }

  static void add_up(Group& group, uint32_t round) {
    std::vector<uint32_t> numbers(round % 2 == 0 ? 700'000 : 100);
    const auto size = static_cast<uint32_t>(group.size());
    for (uint32_t index = 0; index < numbers.size(); ++index) numbers[index] = index * round + group.rank();
    group.all_reduce(std::as_writable_bytes(std::span(numbers)), DataType::uint32).wait();
    for (uint32_t index = 0; index < numbers.size(); ++index) {
      if (numbers[index] != size * index * round + size * (size - 1) / 2) _exit(kWrongAnswer);
    }
  }

  static void note_flows(const Statistics& statistics, RankReport& own) {
    for (const FlowTransport transport : {FlowTransport::udp, FlowTransport::shared_memory}) {
      own.flows[static_cast<int>(transport)] =
          static_cast<int>(std::ranges::count_if(statistics.flows, [&](const FlowStatistics& flow) {
            return flow.transport == transport && flow.sent > Bytes();
          }));
    }
    own.warnings = static_cast<int>(std::ranges::count_if(statistics.warnings, [](const std::string& warning) {
      return warning.find("shared memory") != std::string::npos;
    }));
  }

  Options options_;
  const Key key_ = Key::generate();
  Inherited<std::array<RankReport, kMaxRanks>> reports_;
  std::list<Process> processes_;
};

/// Makes these system calls fail from now on, in this process.
void deny(std::initializer_list<uint32_t> calls) {
  std::vector<sock_filter> filter{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  for (const uint32_t call : calls) {
    filter.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1));
    filter.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM));
  }
  filter.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
  const sock_fprog program{static_cast<uint16_t>(filter.size()), filter.data()};
  checked(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "cannot give up privileges");
  checked(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), "cannot filter system calls");
}

/// Runs `step` in each rank's process before the rank starts.
auto after(const std::function<void(int rank)>& step) {
  return [step](int rank, const std::function<void()>& run) {
    step(rank);
    run();
  };
}

void become_user(uid_t user) {
  checked(setuid(user), "cannot change user");
  prctl(PR_SET_PDEATHSIG, SIGKILL);  // The change has cleared it.
}

class LocalJobs : public ProcessTest {
 protected:
  Duration up_to(Duration longest) { return Duration(random_() % longest.count()); }

 private:
  std::mt19937_64 random_{std::random_device()()};
};

TEST_F(LocalJobs, ShareMemoryUnlessThatIsTurnedOff) {
  Job({.size = 4}).expect_progress_over(FlowTransport::shared_memory);
  Job({.size = 4, .shared_memory = false}).expect_progress_over(FlowTransport::udp);
}

TEST_F(LocalJobs, NeedNeitherDevShmNorTheRightToTrace) {
  const auto confine = [](int) {
    remove_dev_shm();
    deny({SYS_ptrace, SYS_process_vm_readv, SYS_process_vm_writev, SYS_pidfd_getfd});
  };
  Job({.size = 8, .wrap = after(confine)}).expect_progress_over(FlowTransport::shared_memory);
}

TEST_F(LocalJobs, CarryOnOverUdpWhereAStepOfSettingUpFails) {
  for (const uint32_t call : {SYS_memfd_create, SYS_fallocate, SYS_listen, SYS_accept4}) {
    SCOPED_TRACE("without system call " + std::to_string(call));
    const Job job({.wrap = after([call](int) { deny({call}); })});
    job.expect_progress_over(FlowTransport::udp);
    EXPECT_EQ(job.report(0).warnings, 1);
  }
  const rlimit small_files{4096, 4096};
  Job({.wrap = after([&](int) { setrlimit(RLIMIT_FSIZE, &small_files); })}).expect_progress_over(FlowTransport::udp);
}

TEST_F(LocalJobs, ShareMemoryOnlyWithinOneUser) {
  constexpr uid_t kUser = 60'001;
  if (Process([] { _exit(setuid(kUser)); }).join() != 0) GTEST_SKIP() << "this needs several users";
  const Job first({.first_port = 7000, .wrap = after([](int) { become_user(kUser); })});
  const Job second({.first_port = 7010, .wrap = after([](int) { become_user(kUser + 1); })});
  const Job mixed(
      {.first_port = 7020, .wrap = after([](int rank) { become_user(kUser + rank); }), .between = [](int, int) {
         if (!mapped_links().empty()) throw std::runtime_error("memory is shared with another user");
       }});
  first.expect_progress_over(FlowTransport::shared_memory);
  second.expect_progress_over(FlowTransport::shared_memory);
  mixed.expect_progress_over(FlowTransport::udp);
}

TEST_F(LocalJobs, ShareMemoryAcrossAllNamespacesButTheNetworks) {
  const auto isolate = [](int) {
    checked(unshare(CLONE_NEWIPC | CLONE_NEWUTS | CLONE_NEWNS | CLONE_NEWCGROUP), "cannot unshare");
  };
  Job({.wrap = after(isolate)}).expect_progress_over(FlowTransport::shared_memory);

  // These have one host name, and listen at one port.
  const std::string test = std::to_string(getpid());
  const auto move_out = [&](int rank) {
    if (rank == 0) return;
    checked(unshare(CLONE_NEWNET), "cannot unshare");
    run_shell("ip link add inner up type veth peer name outer netns " + test + "; ip addr add 10.1.0.2/24 dev inner");
    run_shell("nsenter -t " + test + " -n ip link set outer up");
    run_shell("nsenter -t " + test + " -n ip route add 10.1.0.2 dev outer");
  };
  run_shell("ip addr add 10.1.0.1/32 dev lo");
  Job({.members = {Address::resolve("10.1.0.1:7000"), Address::resolve("10.1.0.2:7000")}, .wrap = after(move_out)})
      .expect_progress_over(FlowTransport::udp);
}

TEST_F(LocalJobs, NameADeadRankThatHasTheirOwnProcessId) {
  const auto as_process_1 = [](int, const std::function<void()>& run) {
    checked(unshare(CLONE_NEWPID), "cannot unshare");
    _exit(WEXITSTATUS(Process(run).join()));
  };
  Job job({.wrap = as_process_1});
  job.expect_progress_over(FlowTransport::shared_memory);
  job.expect_last_named(job.kill_last());
}

TEST_F(LocalJobs, NameARankThatIsKilledAtAnyMoment) {
  std::list<std::pair<Job, Time>> jobs;
  for (int trial = 0; trial < 12; ++trial) {
    auto& [job, killed] =
        jobs.emplace_back(Job::Options{.size = 3, .first_port = static_cast<uint16_t>(7000 + 10 * trial)}, Time());
    ASSERT_TRUE(job.listens());
    std::this_thread::sleep_for(up_to(trial % 2 == 0 ? 2ms : 50ms));
    killed = job.kill_last();
  }
  for (const auto& [job, killed] : jobs) job.expect_last_named(killed);
}

TEST_F(LocalJobs, NameADeadRankWhereNoUdpGetsThrough) {
  run_shell("nft 'add table ip t; add chain ip t c { type filter hook input priority 0; policy drop; }'");
  Job job({.size = 3});
  job.expect_progress_over(FlowTransport::shared_memory);
  job.expect_last_named(job.kill_last());
}

TEST_F(LocalJobs, OutliveForksAndNameADeadRankWhoseChildLives) {
  const Inherited<std::atomic<int>> inherited_links;
  const Inherited<std::atomic<bool>> may_exit;
  inherited_links->store(-1);
  const auto fork_once = [&](int rank, int sums) {
    if (rank != 1 || sums != 2 || fork() != 0) return;
    inherited_links->store(static_cast<int>(mapped_links().size()));
    eventually([&] { return may_exit->load(); });
    _exit(0);
  };
  Job job({.between = fork_once});
  job.expect_progress_over(FlowTransport::shared_memory);
  EXPECT_TRUE(eventually([&] { return inherited_links->load() >= 0; }));
  EXPECT_EQ(inherited_links->load(), 0);
  job.expect_last_named(job.kill_last());
  job.process(0).kill();
  EXPECT_THAT(local_peer_sockets(), IsEmpty());
  may_exit->store(true);
}

TEST_F(LocalJobs, WaitForARankThatIsPaused) {
  Job job({.size = 3});
  job.expect_progress_over(FlowTransport::shared_memory);
  job.process(1).signal(SIGSTOP);
  std::this_thread::sleep_for(2500ms);
  job.process(1).signal(SIGCONT);
  job.expect_progress_over(FlowTransport::shared_memory);
}

// Memory without a name cannot outlive its users, so a name is all that could remain.
TEST_F(LocalJobs, LeaveNothingWhenKilledAtAnyMoment) {
  for (int trial = 0; trial < 100; ++trial) {
    {
      const Job job({.size = 3});
      if (trial % 4 != 0) job.listens();
      std::this_thread::sleep_for(up_to(5ms));
    }
    ASSERT_THAT(local_peer_sockets(), IsEmpty());
  }
  const Job job({.size = 3});
  job.expect_progress_over(FlowTransport::shared_memory);
  EXPECT_THAT(local_peer_sockets(), testing::Not(IsEmpty()));
}

}  // namespace
}  // namespace taketurns
