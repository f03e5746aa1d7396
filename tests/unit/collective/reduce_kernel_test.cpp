#include "plan/reduce_kernel.h"

#include <gtest/gtest.h>

#ifdef __x86_64__
#include <xmmintrin.h>
#endif

#include <cfenv>
#include <cmath>
#include <cstring>
#include <limits>

#include "base/random.h"
#include "plan/small_floats.h"
#include "support/throws_error.h"

namespace taketurns::collective {
namespace {

/// Over a run that is long enough for the vector code, has a tail, and is not aligned.
template <class T>
T reduced(DataType type, Reduction reduction, T left, T right, Operands operands = {}) {
  constexpr size_t kCount = 67;
  std::vector<std::byte> lefts(1 + kCount * sizeof(T));
  std::vector<std::byte> rights(lefts.size());
  for (size_t index = 0; index < kCount; ++index) {
    std::memcpy(&lefts[1 + index * sizeof(T)], &left, sizeof(T));
    std::memcpy(&rights[1 + index * sizeof(T)], &right, sizeof(T));
  }
  find_reduce_kernel(type, reduction)(&lefts[1], &lefts[1], &rights[1], kCount * sizeof(T), operands);
  EXPECT_EQ(std::memcmp(&lefts[1], &lefts[1 + sizeof(T)], (kCount - 1) * sizeof(T)), 0);
  std::memcpy(&left, &lefts[1], sizeof(T));
  return left;
}

TEST(ReduceKernel, IntegersWrapAndKeepTheirSign) {
  EXPECT_EQ(reduced<int8_t>(DataType::int8, Reduction::sum, 127, 1), -128);
  EXPECT_EQ(reduced<uint16_t>(DataType::uint16, Reduction::product, 65535, 65535), 1);
  EXPECT_EQ(reduced<int32_t>(DataType::int32, Reduction::min, 1, -1), -1);
  EXPECT_EQ(reduced<uint64_t>(DataType::uint64, Reduction::max, 1, ~uint64_t{0}), ~uint64_t{0});
  EXPECT_EQ(reduced<int64_t>(DataType::int64, Reduction::bit_and, 6, 3), 2);
  EXPECT_EQ(reduced<int16_t>(DataType::int16, Reduction::bit_or, 6, 3), 7);
  EXPECT_EQ(reduced<uint32_t>(DataType::uint32, Reduction::bit_xor, 6, 3), 5);
}

TEST(ReduceKernel, BooleansStayZeroOrOne) {
  EXPECT_EQ(reduced<uint8_t>(DataType::boolean, Reduction::sum, 1, 1), 1);
  EXPECT_EQ(reduced<uint8_t>(DataType::boolean, Reduction::product, 1, 0), 0);
}

TEST(ReduceKernel, MinAndMaxKeepNans) {
  const float nan = std::numeric_limits<float>::quiet_NaN();
  for (const Reduction reduction : {Reduction::min, Reduction::max}) {
    EXPECT_TRUE(std::isnan(reduced(DataType::float32, reduction, nan, 1.0F)));
    EXPECT_TRUE(std::isnan(reduced(DataType::float32, reduction, 1.0F, nan)));
    EXPECT_TRUE(
        std::isnan(reduced(DataType::float16, reduction, Float16::nearest(1), Float16::nearest(nan)).widened()));
  }
}

TEST(ReduceKernel, Averages) {
  EXPECT_EQ(reduced(DataType::float64, Reduction::average, 2.0, 5.0, {2, 1}), 3.0);
  EXPECT_EQ(
      reduced(DataType::bfloat16, Reduction::average, Bfloat16::nearest(4), Bfloat16::nearest(6), {3, 1}).widened(),
      4.5F);
}

TEST(ReduceKernel, A16BitAverageOfManyEqualValuesIsThatValue) {
  for (const float value : {1.0F, 0x1p-24F, 65504.0F}) {
    Float16 half = Float16::nearest(value);
    Bfloat16 brain = Bfloat16::nearest(value);
    for (int ranks = 1; ranks < 3000; ++ranks) {
      half = reduced(DataType::float16, Reduction::average, half, Float16::nearest(value), {ranks, 1, false});
      brain = reduced(DataType::bfloat16, Reduction::average, brain, Bfloat16::nearest(value), {ranks, 1, false});
    }
    EXPECT_EQ(half.widened(), value);
    EXPECT_EQ(brain.bits, Bfloat16::nearest(value).bits);
  }
}

template <class T>
void expect_exact_averages(DataType type) {
  using Limits = std::numeric_limits<T>;
  const auto average = [type](const std::vector<T>& values) {
    T partial = values[0];
    for (int ranks = 1; ranks < std::ssize(values); ++ranks)
      partial = reduced(type, Reduction::average, partial, values[ranks], {ranks, 1, ranks + 1 == std::ssize(values)});
    return partial;
  };
  for (const size_t ranks : {2, 3, 4, 7, 8, 33}) {
    for (const T units : {0, 1, -1, 3, 99, 100'001}) {
      const T value = units * Limits::denorm_min();
      EXPECT_EQ(average(std::vector(ranks, value)), value) << ranks << " ranks, " << units << " units";
    }
    for (const T value : {Limits::min(), Limits::min() * 3 / 4, -Limits::infinity()})
      EXPECT_EQ(average(std::vector(ranks, value)), value) << ranks;
    EXPECT_NEAR(average(std::vector(ranks, Limits::max())) / Limits::max(), 1, 8 * Limits::epsilon()) << ranks;
    for (size_t odd = 0; odd < ranks; ++odd) {
      std::vector<T> values(ranks, Limits::denorm_min());
      values[odd] = Limits::quiet_NaN();
      EXPECT_TRUE(std::isnan(average(values))) << ranks;
    }
  }
  EXPECT_EQ(average({1, 0, 0, -1}), 0);
  EXPECT_EQ(average({Limits::max(), Limits::max(), -Limits::max(), -Limits::max()}), 0);
}

TEST(ReduceKernel, AveragesKeepSubnormalsAndNeverOverflow) {
  expect_exact_averages<float>(DataType::float32);
  expect_exact_averages<double>(DataType::float64);
}

TEST(ReduceKernel, ArithmeticGivesOneNan) {
  for (const Reduction reduction : {Reduction::sum, Reduction::product, Reduction::average}) {
    EXPECT_EQ(reduced<uint32_t>(DataType::float32, reduction, 0xffc0'0001, 0x7fc0'0002), 0x7fc0'0000);
    EXPECT_EQ(reduced<uint16_t>(DataType::float16, reduction, 0xfe01, 0x3c00), 0x7e00);
  }
  EXPECT_EQ(reduced<uint32_t>(DataType::float32, Reduction::sum, 0x7f80'0000, 0xff80'0000), 0x7fc0'0000);
}

TEST(ReduceKernel, IgnoresAndKeepsTheThreadsModes) {
  std::fesetround(FE_UPWARD);
  feenableexcept(FE_OVERFLOW);
#ifdef __x86_64__
  _mm_setcsr(_mm_getcsr() | 0x8040);  // Subnormal results and operands become zero.
#endif
  EXPECT_EQ(reduced<uint32_t>(DataType::float32, Reduction::sum, 1, 2), 3);
  EXPECT_EQ(reduced<uint32_t>(DataType::float32, Reduction::max, 1, 2), 2);
  EXPECT_EQ(reduced(DataType::float32, Reduction::sum, 1.0F, 1e-20F), 1.0F);
  EXPECT_EQ(reduced(DataType::float32, Reduction::product, 1e30F, 1e30F), INFINITY);
  EXPECT_EQ(std::fegetround(), FE_UPWARD);
  std::fesetenv(FE_DFL_ENV);
}

TEST(ReduceKernel, RefusesWhatHasNoMeaning) {
  EXPECT_THAT([] { find_reduce_kernel(DataType::float32, Reduction::bit_or); },
              throws_error(ErrorCode::invalid_argument, "float32 by bit_or"));
  EXPECT_THAT([] { find_reduce_kernel(DataType::int32, Reduction::average); },
              throws_error(ErrorCode::invalid_argument));
  EXPECT_THAT([] { find_reduce_kernel(DataType{99}, Reduction::sum); }, throws_error(ErrorCode::invalid_argument));
}

template <class Small>
void expect_exact_rounding(uint16_t infinity) {
  for (uint16_t bits = 0; bits < infinity; ++bits) {
    const auto next = static_cast<uint16_t>(bits + 1);
    const float value = Small{bits}.widened();
    const float step =
        next == infinity ? value - Small{static_cast<uint16_t>(bits - 1)}.widened() : Small{next}.widened() - value;
    const float tie = value + step / 2;
    ASSERT_EQ(Small::nearest(value).bits, bits);
    ASSERT_EQ(Small::nearest(-value).bits, bits | 0x8000);
    ASSERT_EQ(Small::nearest(std::nextafter(tie, 0.0F)).bits, bits);
    ASSERT_EQ(Small::nearest(tie).bits, bits % 2 == 0 ? bits : next);
    ASSERT_EQ(Small::nearest(std::nextafter(tie, INFINITY)).bits, next);
  }
  EXPECT_EQ(Small{infinity}.widened(), INFINITY);
  EXPECT_EQ(Small::nearest(INFINITY).bits, infinity);
  EXPECT_TRUE(std::isnan(Small::nearest(Small{static_cast<uint16_t>(infinity + 1)}.widened()).widened()));
}

/// A lone element takes none of the shortcuts for runs, so it gives the bits that they must match.
template <class T>
void expect_bits_of_lone_elements(DataType type, Reduction reduction, const std::function<T(size_t index)>& draw) {
  constexpr size_t kCount = 1 << 16;
  const ReduceKernel kernel = find_reduce_kernel(type, reduction);
  for (const Operands operands : {Operands{1, 1, true}, Operands{5, 1, false}, Operands{300, 700, true}}) {
    std::vector<T> left(kCount);
    std::vector<T> right(kCount);
    for (size_t index = 0; index < kCount; ++index) {
      left[index] = draw(index);
      right[index] = draw(index);
    }
    const auto at = [](std::vector<T>& values, size_t index) { return reinterpret_cast<std::byte*>(&values[index]); };
    std::vector<T> alone(kCount);
    for (size_t index = 0; index < kCount; ++index)
      kernel(at(alone, index), at(left, index), at(right, index), sizeof(T), operands);
    kernel(at(left, 0), at(left, 0), at(right, 0), kCount * sizeof(T), operands);
    EXPECT_TRUE(std::ranges::equal(std::as_bytes(std::span(left)), std::as_bytes(std::span(alone))))
        << to_string(type) << " " << to_string(reduction) << " " << operands.left_ranks;
  }
}

TEST(ReduceKernel, GivesLongRunsTheBitsOfLoneElements) {
  Random random(1);
  for (const DataType type : {DataType::float16, DataType::bfloat16}) {
    for (const Reduction reduction : {Reduction::sum, Reduction::average})
      expect_bits_of_lone_elements<uint16_t>(type, reduction,
                                             [&](size_t) { return static_cast<uint16_t>(random.next()); });
  }
  // Neighbours have about one size, which sweeps the whole range, and a few are zeros or NaNs.
  const auto wide = [&](size_t index) {
    if (random.chance(0.02)) return random.chance(0.02) ? std::nan("") : random.chance(0.5) ? 0.0 : -0.0;
    return std::ldexp((random.chance(0.5) ? 1 : -1) * (1 + random.uniform()), static_cast<int>(index / 230) - 155);
  };
  expect_bits_of_lone_elements<float>(DataType::float32, Reduction::average,
                                      [&](size_t index) { return static_cast<float>(wide(index)); });
  expect_bits_of_lone_elements<double>(DataType::float64, Reduction::average, wide);
}

TEST(SmallFloats, RoundEveryValueToNearestEven) {
  expect_exact_rounding<Float16>(0x7c00);
  expect_exact_rounding<Bfloat16>(0x7f80);
  EXPECT_EQ(Float16{0x7bff}.widened(), 65504);
  EXPECT_EQ(Float16{1}.widened(), 0x1p-24F);
}

}  // namespace
}  // namespace taketurns::collective
