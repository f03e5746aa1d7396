#include "sim/disk.h"

#include <gtest/gtest.h>

#include <set>

namespace taketurns::sim {
namespace {

using namespace std::chrono_literals;

const std::vector<std::byte> kOld(16, std::byte{1});
const std::vector<std::byte> kNew(16, std::byte{2});

struct Rig {
  explicit Rig(uint64_t seed) : disk(queue, 0, {}, Random(seed), [](const auto& report) { report(); }) {
    disk.put("file", kOld);
  }
  void write() {
    disk.write("file", 0, kNew, [this](const std::optional<Error>& error) { reports.push_back(!error); });
  }

  EventQueue queue;
  SimulatedDisk disk;
  std::vector<bool> reports;
};

TEST(SimulatedDisk, APowerCutKeepsLosesOrTearsAnUnreportedWrite) {
  std::set<std::vector<std::byte>> outcomes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Rig rig(seed);
    rig.write();
    rig.disk.lose_power();
    rig.queue.run_until(Time(1s));
    EXPECT_TRUE(rig.reports.empty());
    outcomes.insert(rig.disk.read("file", kForever));
  }
  EXPECT_TRUE(outcomes.contains(kOld));
  EXPECT_TRUE(outcomes.contains(kNew));
  EXPECT_GT(outcomes.size(), 2U);
}

TEST(SimulatedDisk, WhatWasReportedOrReadOutlastsAPowerCut) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Rig reported(seed);
    reported.write();
    reported.queue.run_until(Time(1s));
    reported.disk.lose_power();
    EXPECT_EQ(reported.reports, std::vector{true});
    EXPECT_EQ(reported.disk.read("file", kForever), kNew);

    Rig read(seed);
    read.write();
    read.disk.crash();
    const std::vector<std::byte> seen = read.disk.read("file", kForever);
    read.disk.lose_power();
    EXPECT_EQ(read.disk.read("file", kForever), seen);
  }
}

TEST(SimulatedDisk, AFullDiskFailsWrites) {
  Rig rig(1);
  rig.disk.set_full(true);
  rig.write();
  rig.disk.set_full(false);
  rig.write();
  rig.queue.run_until(Time(1s));
  EXPECT_EQ(rig.reports, (std::vector{false, true}));
}

}  // namespace
}  // namespace taketurns::sim
