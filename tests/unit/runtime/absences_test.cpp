#include "platform/absences.h"

#include <gtest/gtest.h>

#include "control/params.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

TEST(Absences, OnePauseDoesNotMakeAHostBusy) {
  Absences absences;
  absences.add(200ms, Time(1s));
  EXPECT_LT(absences.part(), Params().busy_part);
  absences.add(20ms, Time(1100ms));
  EXPECT_GT(absences.part(), Params().busy_part);
}

}  // namespace
}  // namespace taketurns
