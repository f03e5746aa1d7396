// Each test breaks the transport from outside, and checks that the audit notices, and only then.
#include <gmock/gmock.h>

#include <cstring>
#include <deque>

#include "audit/audit.h"
#include "sim/player.h"
#include "support/scenarios.h"
#include "workload/flow_ends.h"

namespace taketurns {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr WorkerId kSender = 0;
constexpr WorkerId kReceiver = 1;

Audit audit_of_planted(const Run& run) { return audit(run, compute_figures(run)); }
Audit audit_of_planted(const Scenario& scenario, const sim::PlayOptions& options = {}) {
  return audit_of_planted(sim::play(scenario, options).run);
}

/// The victim's disk says that writes are safe, but a crash takes back those of the last two iterations.
Audit play_with_lying_disk(WorkerId victim) {
  const Scenario scenario =
      two_switches("3s", pair_jobs(1) + event("kill", fmt::format("workers = [\"job0/{}\"]", victim), "1s", "500ms"));
  EXPECT_TRUE(audit_of_planted(scenario).delivery_kept());

  std::deque<sim::SimulatedDisk::Files> unsynced;
  const auto make_worker = [&](Transport& transport, LogSink& log, WorkerSetup setup, sim::Host& host) {
    if (setup.id == victim) {
      if (!unsynced.empty()) host.disk().replace(unsynced.front());
      setup.on_progress = [&](uint64_t) {
        unsynced.push_back(host.disk().files());
        if (unsynced.size() > 2) unsynced.pop_front();
      };
    }
    return std::make_shared<SyntheticWorker>(scenario, transport, log, std::move(setup));
  };
  return audit_of_planted(scenario, {.make_worker = make_worker});
}

TEST(PlantedBug, TheReceiverAcknowledgesBeforeItsSync) {
  EXPECT_THAT(play_with_lying_disk(kReceiver).promises[0].breaches,
              Contains(HasSubstr("had been acknowledged, and the receiver restarted at")));
}

TEST(PlantedBug, TheSenderReportsBeforeItsSync) {
  EXPECT_THAT(play_with_lying_disk(kSender).promises[0].breaches, Contains(HasSubstr("the sender had reported")));
}

class TrustingCipher : public Cipher {
 public:
  void seal(uint64_t /*nonce*/, ByteSpan /*header*/, ByteSpan plain, std::byte* out) override {
    std::copy(plain.begin(), plain.end(), out);
  }
  bool open(uint64_t /*nonce*/, ByteSpan /*header*/, ByteSpan sealed, std::byte* out) override {
    std::copy(sealed.begin(), sealed.end() - kTagSize, out);
    return true;
  }
};

/// Checks neither packets nor streams.
class TrustingCrypto : public Crypto {
 public:
  std::unique_ptr<Cipher> make_cipher(const Secret& /*key*/) override { return std::make_unique<TrustingCipher>(); }
  Secret authenticate(const Secret& key, ByteSpan message) override { return real_->authenticate(key, message); }
  void randomize(std::span<std::byte> bytes) override { real_->randomize(bytes); }
  uint64_t extend_digest(uint64_t digest, ByteSpan bytes) override { return digest + bytes.size(); }
  uint64_t join_digests(uint64_t first, uint64_t second, uint64_t /*second_length*/) override { return first + second; }

 private:
  std::unique_ptr<Crypto> real_ = sim::make_seeded_crypto(Random(1));
};

TEST(PlantedBug, NoIntegrityCheck) {
  const Scenario scenario = two_switches(
      "2s", pair_jobs(1) + event("degrade", "link = [\"a\", \"b\"]\none_way = true\ncorrupt = 0.002", "500ms"));
  EXPECT_TRUE(audit_of_planted(scenario, {.payloads = Payloads::real}).delivery_kept());

  TrustingCrypto crypto;
  EXPECT_THAT(audit_of_planted(scenario, {.payloads = Payloads::real, .crypto = &crypto}).promises[0].breaches,
              Contains(HasSubstr("is not what was sent")));
}

TEST(PlantedBug, NoIntegrityCheckWhereBurstsAreCheckedAfterwards) {
  const Scenario scenario = two_switches(
      "2s", pair_jobs(1) + event("degrade", "link = [\"a\", \"b\"]\none_way = true\ncorrupt = 0.002", "500ms"));
  const auto make_worker = [&](Transport& transport, LogSink& log, WorkerSetup setup, sim::Host&) {
    setup.burst_buffers = make_burst_buffers(scenario, setup.id);
    return std::make_shared<SyntheticWorker>(scenario, transport, log, std::move(setup));
  };
  sim::PlayOptions options{.payloads = Payloads::real, .make_worker = make_worker};
  EXPECT_TRUE(audit_of_planted(scenario, options).delivery_kept());

  TrustingCrypto crypto;
  options.crypto = &crypto;
  EXPECT_THAT(audit_of_planted(scenario, options).promises[0].breaches, Contains(HasSubstr("is not what was sent")));
}

/// Lets any number of openers of one receiver each have every message, and commit it. It can also hide stalls.
class CarelessTransport : public Transport {
 public:
  CarelessTransport(Transport& real, bool hides_stalls) : real_(real), hides_stalls_(hides_stalls) {}

  std::unique_ptr<ReceiveStream> open_receiver(std::string name, ReceiverOptions options) override {
    if (!options.durable) return real_.open_receiver(std::move(name), std::move(options));
    auto opener = std::make_unique<Opener>(*this, options.on_change);
    openers_.push_back(opener.get());
    options.on_change = [this] { share_out(); };
    if (!stream_) stream_ = real_.open_receiver(std::move(name), std::move(options));
    return opener;
  }

  Time now() const override { return real_.now(); }
  void call_at(Time time, std::function<void()> action) override { real_.call_at(time, std::move(action)); }
  std::unique_ptr<SendStream> open_sender(const Peer& peer, std::string name, SenderOptions options) override {
    return real_.open_sender(peer, std::move(name), std::move(options));
  }
  void declare_burst(Bytes size) override { real_.declare_burst(size); }
  uint64_t extend_digest(uint64_t digest, ByteSpan bytes) const override { return real_.extend_digest(digest, bytes); }
  Statistics statistics() const override { return real_.statistics(); }

 private:
  struct Opener : ReceiveStream {
    Opener(CarelessTransport& transport, std::function<void()> callback)
        : owner(transport), on_change(std::move(callback)) {}

    StreamState state() const override {
      const StreamState state = owner.stream_->state();
      return owner.hides_stalls_ && state == StreamState::stalled ? StreamState::flowing : state;
    }
    bool has_message() const override { return !waiting.empty(); }
    std::optional<Message> receive() override {
      if (waiting.empty()) return {};
      Message message = std::move(waiting.front());
      waiting.pop_front();
      return message;
    }
    StreamStatus status() const override { return owner.stream_->status(); }
    Cursor acknowledged() const override { return owner.stream_->acknowledged(); }
    void abort(std::string_view reason) override { owner.stream_->abort(reason); }
    void post(std::span<std::byte> buffer) override { owner.stream_->post(buffer); }
    void withdraw() override { owner.stream_->withdraw(); }
    void commit(const Cursor& end) override { owner.stream_->commit(end); }
    Cursor committed() const override { return owner.stream_->committed(); }

    CarelessTransport& owner;
    std::function<void()> on_change;
    std::deque<Message> waiting;
  };

  void share_out() {
    while (const std::optional<Message> message = stream_->receive()) {
      for (Opener* opener : openers_) opener->waiting.push_back(*message);
    }
    for (Opener* opener : openers_) opener->on_change();
  }

  Transport& real_;
  bool hides_stalls_;
  std::vector<Opener*> openers_;
  std::unique_ptr<ReceiveStream> stream_;
};

struct CarelessWorker {
  CarelessWorker(const Scenario& scenario, Transport& real, LogSink& log, WorkerSetup setup, bool hides_stalls)
      : transport(real, hides_stalls), worker(scenario, transport, log, std::move(setup)) {}

  CarelessTransport transport;
  SyntheticWorker worker;
  std::optional<MemoryLog> zombie_log;
  std::optional<FlowHost> zombie_host;
  std::optional<Inflow> zombie;
};

/// The receiver's predecessor is still running, and nothing stops it.
TEST(PlantedBug, NoFencing) {
  const Scenario scenario = two_switches("1s", pair_jobs(1));
  const Job& job = scenario.jobs[0];
  WorkerLog zombie_entries;
  const auto play = [&](bool with_zombie) {
    const auto make_worker = [&](Transport& transport, LogSink& log, const WorkerSetup& setup, sim::Host&) {
      auto process = std::make_shared<CarelessWorker>(scenario, transport, log, setup, false);
      if (with_zombie && setup.id == kReceiver) {
        const auto clock = [&transport, origin = setup.origin] { return transport.now() - origin; };
        const FlowHost host{process->transport, process->zombie_log.emplace(zombie_entries, clock), true, [] {}};
        process->zombie.emplace(process->zombie_host.emplace(host),
                                FlowContent(scenario, job, job.flows[0], 0, Payloads::hollow), kSender);
      }
      return process;
    };
    return sim::play(scenario, {.make_worker = make_worker}).run;
  };
  EXPECT_TRUE(audit_of_planted(play(false)).delivery_kept());

  taketurns::Run run = play(true);
  for (LogEntry& entry : run.logs[kReceiver]) ++entry.life;
  run.logs[kReceiver].insert(run.logs[kReceiver].begin(), zombie_entries.begin(), zombie_entries.end());
  EXPECT_THAT(audit_of_planted(run).promises[0].breaches, Contains(HasSubstr("were delivered twice")));
}

TEST(PlantedBug, AStallIsHidden) {
  const Scenario scenario = two_switches("4s", pair_jobs(1) + event("cut", R"(link = ["a", "b"])", "1s", "2s"));
  const auto play = [&](bool hides_stalls) {
    const auto make_worker = [&](Transport& transport, LogSink& log, WorkerSetup setup, sim::Host&) {
      return std::make_shared<CarelessWorker>(scenario, transport, log, std::move(setup), hides_stalls);
    };
    return audit_of_planted(scenario, {.make_worker = make_worker});
  };
  EXPECT_TRUE(play(false).delivery_kept());
  EXPECT_THAT(play(true).promises[1].breaches, Contains(HasSubstr("job0/1 still showed a flowing stream")));
}

// The acks' way stays whole, so the receiver wakes and answers packets from before the sender's way was cut.
TEST(PlantedBug, AStallIsDueLaterWhenAPausedPeerAnswersOldPackets) {
  const Scenario scenario = parse_scenario(R"(duration = "5s"
[fabric]
nic = "80Mbit"
leaf_spine = { racks = 3, spines = 2, uplink = "80Mbit" }
[[job]]
name = "job0"
pattern = "ring"
workers = ["rack2", "rack1"]
compute = "90ms"
burst = "100KB"
)" + event("pause", R"(workers = ["job0/0"])", "500ms", "1400ms") +
                                               event("kill", R"(switches = ["spine1"])", "1s", "3s"),
                                           "test.toml");
  taketurns::Run run = sim::play(scenario).run;
  EXPECT_THAT(audit_of_planted(run).promises[1].breaches, testing::IsEmpty());
  // The planted sender takes those answers for life, and never stalls again.
  constexpr std::chrono::milliseconds kAfterThePause{1950};
  WorkerLog& log = run.logs[1];
  const auto stall = std::ranges::find(log, LogKind::sender_stalled, &LogEntry::kind);
  ASSERT_NE(stall, log.end());
  LogEntry flowing = *stall;
  flowing.kind = LogKind::sender_flowing;
  flowing.time = kAfterThePause;
  log.insert(std::ranges::upper_bound(log, flowing.time, {}, &LogEntry::time), flowing);
  std::erase_if(
      log, [&](const LogEntry& entry) { return entry.kind == LogKind::sender_stalled && entry.time > kAfterThePause; });
  EXPECT_THAT(audit_of_planted(run).promises[1].breaches, Contains(HasSubstr("flowing stream, 2.15s into a kill")));
}

/// Faults that are easier to plant in the logs of a sound run than in the transport.
class DoctoredLogs : public testing::Test {
 protected:
  WorkerLog::iterator find(WorkerId worker, LogKind kind, uint64_t iteration) {
    WorkerLog& log = run_.logs[worker];
    return std::find_if(log.begin(), log.end(),
                        [&](const LogEntry& entry) { return entry.kind == kind && entry.iteration == iteration; });
  }
  std::vector<std::string> breaches(size_t promise) const {
    return audit_of_planted(run_).promises.at(promise).breaches;
  }

  taketurns::Run run_ = sim::play(two_switches("1s", pair_jobs(1))).run;
};

TEST_F(DoctoredLogs, ASkippedBurst) {
  run_.logs[kReceiver].erase(find(kReceiver, LogKind::held, 3));
  EXPECT_THAT(breaches(0), Contains(HasSubstr("burst 4 came where 3 was due")));
  EXPECT_THAT(breaches(0), Contains(HasSubstr("acknowledged before the receiver held them")));
}

TEST_F(DoctoredLogs, APowerCutThatTakesTheEndOfALogBreaksNoPromise) {
  WorkerLog& log = run_.logs[kReceiver];
  const LogEntry reopened = *find(kReceiver, LogKind::held, run_.bursts.back().iteration);
  log.erase(find(kReceiver, LogKind::held, 7), log.end());
  log.push_back({.time = std::chrono::seconds(2), .life = 1, .kind = LogKind::started});
  log.push_back({.time = log.back().time, .life = 1, .kind = LogKind::receiver_opened, .offset = reopened.offset});
  EXPECT_THAT(breaches(0), testing::IsEmpty());
  EXPECT_THAT(audit_of_planted(run_).promises[0].notes, Contains(HasSubstr("unchecked")));
}

TEST_F(DoctoredLogs, SplicedBytes) {
  ++find(kSender, LogKind::acknowledged, 3)->digest;
  EXPECT_THAT(breaches(0), Contains(HasSubstr("digests")));
}

TEST_F(DoctoredLogs, ASilentTruncation) {
  run_.logs[kReceiver].erase(find(kReceiver, LogKind::held, 3), run_.logs[kReceiver].end());
  EXPECT_THAT(breaches(1), Contains(HasSubstr("its last burst never arrived")));
}

}  // namespace
}  // namespace taketurns
