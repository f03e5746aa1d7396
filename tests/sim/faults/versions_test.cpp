// Plays every short history of runs of two sources, each under its own true version. A run takes each state folder and
// its checkpoint from any earlier run, and never reads the earlier part of its source.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "durable/lease.h"
#include "engine/stream_calls.h"
#include "protocol/testbed.h"

namespace taketurns {
namespace {

/// What a run leaves behind. Each message is one letter, which names its source.
struct Remains {
  sim::SimulatedDisk::Files senders_folder;
  sim::SimulatedDisk::Files receivers_folder;
  std::string held;
  Cursor sent;
  Cursor received;
};

struct Launch {
  char source;
  size_t senders_folder;  ///< These three name an earlier run, or are zero for a start from nothing.
  size_t receivers_folder;
  size_t checkpoint;
  size_t more;  ///< How many messages it sends beyond the checkpoint, before it flushes.
  bool waits;   ///< It sends only once its receiver has answered.
};

class EveryChangeOfVersion : public testing::TestWithParam<bool> {
 protected:
  /// Returns whether the flush succeeded.
  bool play(const Launch& launch, Remains& remains) const {
    Testbed bed(sim::make_seeded_crypto(Random(runs_.size())));  // Each run draws other incarnations.
    Machine& a = bed.add_machine();
    Machine& b = bed.add_machine();
    a.host.disk().replace(remains.senders_folder);
    b.host.disk().replace(remains.receivers_folder);
    a.source_version = {launch.source};
    StreamOptions options{
        .durable = true, .resume_from = remains.sent, .seekable = GetParam(), .accepts_new_peer = true};
    SendStream& sender = a.open_sender(b, options);
    options.resume_from = remains.received;
    ReceiveStream& receiver = b.open_receiver({options});
    SendCalls calls(sender, Bytes(1 << 20), Bytes(1 << 20));
    const uint64_t goal = remains.held.size() + launch.more;
    if (launch.waits) bed.run_for(100ms);
    bool is_flushed = false;
    try {
      for (Duration time{}; !is_flushed && time < kSuccessorsWait + 2s; time += 20ms, bed.run_for(20ms)) {
        if (const std::optional<Cursor> place = sender.seek_request()) calls.seek(*place);
        while (sender.queued().messages < goal && calls.send({std::as_bytes(std::span(&launch.source, 1))})) {
        }
        while (const std::optional<Message> message = receiver.receive()) {
          remains.held += static_cast<char>(message->payload.bytes[0]);
          receiver.commit(remains.received = message->end);
        }
        is_flushed = calls.acknowledgement_of(calls.last_queued()).value_or(false);
      }
    } catch (const Error& error) {
      EXPECT_THAT(error.code(), testing::AnyOf(ErrorCode::diverged, ErrorCode::history_lost)) << error.what();
    }
    bed.run_for(20ms);
    if (is_flushed) remains.sent = sender.queued();
    remains.senders_folder = a.host.disk().files();
    remains.receivers_folder = b.host.disk().files();
    return is_flushed;
  }

  void judge(const Launch& launch, size_t runs_left) {
    Remains remains = runs_[launch.checkpoint];
    const std::string before = remains.held;
    remains.senders_folder = runs_[launch.senders_folder].senders_folder;
    remains.receivers_folder = runs_[launch.receivers_folder].receivers_folder;
    const bool is_flushed = play(launch, remains);
    story_.push_back(fmt::format("{} on folders {} and {} from checkpoint {}, {} more{}", launch.source,
                                 launch.senders_folder, launch.receivers_folder, launch.checkpoint, launch.more,
                                 launch.waits ? " after a wait" : ""));
    const bool is_own = remains.held == std::string(remains.held.size(), launch.source);
    const auto is_checkpoints = [&](size_t folder) { return folder == 0 || folder == launch.checkpoint; };
    const bool is_plain = is_own && is_checkpoints(launch.senders_folder) && is_checkpoints(launch.receivers_folder) &&
                          (launch.checkpoint == 0 || sources_[launch.checkpoint] == launch.source);
    require(is_own || remains.held == before, "the receiver has parts of two sources");
    require(is_own || !is_flushed, "a flush succeeded for another source's bytes");
    require(is_flushed || !is_plain || (launch.checkpoint > 0 && !has_flushed_[launch.checkpoint]),
            "an unchanged source was refused");
    ++(is_flushed ? flushed_ : refused_);
    runs_.push_back(remains), sources_.push_back(launch.source), has_flushed_.push_back(is_flushed);
    if (runs_left > 1) extend(runs_left - 1);
    runs_.pop_back(), sources_.pop_back(), has_flushed_.pop_back(), story_.pop_back();
  }

  // Only the last run varies in how it sends. The earlier ones differ in length, so that either may be ahead.
  void extend(size_t runs_left) {
    const size_t count = runs_.size();
    for (const char source : count == 1 ? std::string("a") : std::string("ab")) {
      for (size_t choice = 0; choice < count * count * count; ++choice) {
        for (const size_t more : runs_left == 1 ? std::vector<size_t>{0, 1} : std::vector<size_t>{1, 2}) {
          for (const bool waits : {true, false}) {
            if (waits || runs_left == 1)
              judge({source, choice % count, choice / count % count, choice / count / count, more, waits}, runs_left);
          }
        }
      }
    }
  }

  void require(bool condition, std::string_view broken) {
    if (!condition && ++failures_[broken] <= 3) ADD_FAILURE() << fmt::format("{} after {}", broken, story_);
  }

  std::vector<Remains> runs_{1};
  std::string sources_ = "-";
  std::vector<bool> has_flushed_{false};
  std::vector<std::string> story_;
  std::map<std::string_view, int> failures_;
  int flushed_ = 0;
  int refused_ = 0;
};

TEST_P(EveryChangeOfVersion, InThreeRuns) {
  extend(3);
  EXPECT_THAT(failures_, testing::IsEmpty()) << "of " << flushed_ + refused_;
  EXPECT_GT(std::min(flushed_, refused_), 1000);
}

INSTANTIATE_TEST_SUITE_P(, EveryChangeOfVersion, testing::Bool(),
                         [](const auto& info) { return info.param ? "Seekable" : "Plain"; });

}  // namespace
}  // namespace taketurns
