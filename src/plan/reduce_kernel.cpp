#include "plan/reduce_kernel.h"

#include <fmt/format.h>

#ifdef __x86_64__
#include <cpuid.h>
#include <immintrin.h>
#endif

#include <array>
#include <bit>
#include <cfenv>
#include <cmath>
#include <cstring>
#include <limits>
#include <type_traits>

#include "plan/small_floats.h"

namespace taketurns {
namespace {

struct TypeInfo {
  std::string_view name;
  size_t size;
};

TypeInfo info_of(DataType type) {
  static constexpr std::array<TypeInfo, 13> kTypes{{{"bool", 1},
                                                    {"int8", 1},
                                                    {"uint8", 1},
                                                    {"int16", 2},
                                                    {"uint16", 2},
                                                    {"int32", 4},
                                                    {"uint32", 4},
                                                    {"int64", 8},
                                                    {"uint64", 8},
                                                    {"float16", 2},
                                                    {"bfloat16", 2},
                                                    {"float32", 4},
                                                    {"float64", 8}}};
  const auto index = static_cast<size_t>(type);
  return index < kTypes.size() ? kTypes[index] : TypeInfo{"an unknown type", 1};
}

}  // namespace

std::string_view to_string(DataType type) { return info_of(type).name; }
size_t size_of(DataType type) { return info_of(type).size; }

ElementType::ElementType(std::string_view name) {
  if (name.size() > name_.size()) {
    throw Error(ErrorCode::invalid_argument, fmt::format("a type's name may have {} bytes at most", name_.size()));
  }
  name.copy(name_.data(), name.size());
}

std::string_view ElementType::name() const { return {name_.data(), strnlen(name_.data(), name_.size())}; }

std::string_view to_string(Reduction reduction) {
  static constexpr std::array<std::string_view, 8> kNames{"sum",     "product", "min",    "max",
                                                          "average", "bit_and", "bit_or", "bit_xor"};
  const auto index = static_cast<size_t>(reduction);
  return index < kNames.size() ? kNames[index] : "an unknown reduction";
}

namespace collective {
namespace {

/// A thread inherits its creator's rounding mode, traps and flushing of subnormals, and a callback can change them.
class DefaultFloatingPointModes {
 public:
  DefaultFloatingPointModes() {
    std::fegetenv(&before_);
    std::fesetenv(FE_DFL_ENV);
  }
  ~DefaultFloatingPointModes() { std::fesetenv(&before_); }

 private:
  std::fenv_t before_;
};

/// A NaN's sign and payload would depend on the processor, and on the order that the compiler gave the operands.
template <class T>
[[gnu::always_inline]] inline T with_one_nan(T value) {
  return std::isnan(value) ? std::numeric_limits<T>::quiet_NaN() : value;
}

/// A partial average of a 16-bit type travels as the mean itself, since a sum of a few hundred ranks would have too few
/// digits to grow.
struct MeanAverager {
  explicit MeanAverager(Operands operands) {
    const auto ranks = static_cast<unsigned>(operands.left_ranks + operands.right_ranks);
    const auto scale = static_cast<float>(std::bit_ceil(ranks));
    left_weight = static_cast<float>(operands.left_ranks) / scale;
    right_weight = static_cast<float>(operands.right_ranks) / scale;
    divisor = static_cast<float>(ranks) / scale;
  }

  [[gnu::always_inline]] float operator()(float left, float right) const {
    return with_one_nan((left * left_weight + right * right_weight) / divisor);
  }

  float left_weight;
  float right_weight;
  float divisor;
};

/// A partial average of a wide type travels as its sum, divided by a power of two that is at least its number of ranks.
/// That cannot overflow, and rounds as a plain sum does. But it would drop the low bits of a subnormal mean, so such a
/// mean travels as the payload of a NaN. The least subnormal is then free, and stands for a NaN.
template <class T>
class SumAverager {
 public:
  explicit SumAverager(Operands operands)
      : left_(operands.left_ranks),
        right_(operands.right_ranks),
        all_(operands.left_ranks + operands.right_ranks),
        completes_(operands.completes) {}

  [[gnu::always_inline]] T operator()(T left, T right) const {
    const T sum = left_.sum_of(left, 1) + right_.sum_of(right, 1);
    const T scaled = left_.sum_of(left, all_.inverse_scale) + right_.sum_of(right, all_.inverse_scale);
    const bool fits = std::abs(sum) <= Limits::max();
    const T mean = (fits ? sum : scaled) / (fits ? all_.ranks : all_.ranks * all_.inverse_scale);
    const T in_nan = mean == 0 ? mean : std::bit_cast<T>(std::bit_cast<Bits>(mean) | kExponent);
    const T partial = std::abs(mean) < Limits::min() ? in_nan : fits ? sum * all_.inverse_scale : scaled;
    return completes_ ? with_one_nan(mean) : std::isnan(mean) ? Limits::denorm_min() : partial;
  }

  /// Whether the value is zero, or so far from both ends of the range that no sum or mean can reach either.
  [[gnu::always_inline]] static bool is_ordinary(T value) {
    return (int{value == 0} | (int{std::abs(value) >= T(0x1p-70)} & int{std::abs(value) <= T(0x1p90)})) != 0;
  }
  /// For two such values, these give the same bits with a fraction of the work.
  [[gnu::always_inline]] T ordinary_partial(T left, T right) const { return sum_of(left, right) * all_.inverse_scale; }
  [[gnu::always_inline]] T ordinary_mean(T left, T right) const { return sum_of(left, right) / all_.ranks; }

 private:
  [[gnu::always_inline]] T sum_of(T left, T right) const { return left * left_.scale + right * right_.scale; }

  using Limits = std::numeric_limits<T>;
  using Bits = std::conditional_t<sizeof(T) == 4, uint32_t, uint64_t>;
  static constexpr Bits kExponent = std::bit_cast<Bits>(Limits::infinity());

  struct Part {
    explicit Part(int count)
        : ranks(static_cast<T>(count)),
          scale(static_cast<T>(std::bit_ceil(static_cast<unsigned>(count)))),
          inverse_scale(1 / scale),
          exponent(count > 1 ? kExponent : 0),
          nan_code(count > 1 ? Limits::denorm_min() : Limits::quiet_NaN()) {}

    /// The sum that a value stands for, times `factor`. One rank's value is its own.
    [[gnu::always_inline]] T sum_of(T value, T factor) const {
      const bool is_mean = std::isnan(value);
      const T number = is_mean ? std::bit_cast<T>(std::bit_cast<Bits>(value) & ~exponent) : value;
      return (value == nan_code ? Limits::quiet_NaN() : number) * ((is_mean ? ranks : scale) * factor);
    }

    T ranks;
    T scale;
    T inverse_scale;
    Bits exponent;
    T nan_code;
  };

  Part left_;
  Part right_;
  Part all_;
  bool completes_;
};

template <Reduction kHow, class T>
[[gnu::always_inline]] inline T combine(T left, T right, const auto& average) {
  if constexpr (std::is_class_v<T>) {
    return T::nearest(combine<kHow>(left.widened(), right.widened(), average));
  } else if constexpr (kHow == Reduction::min || kHow == Reduction::max) {
    const bool takes_right = kHow == Reduction::min ? right < left : left < right;
    if constexpr (std::is_floating_point_v<T>) return takes_right || std::isnan(right) ? right : left;
    return takes_right ? right : left;
  } else if constexpr (kHow == Reduction::average) {
    return average(left, right);
  } else if constexpr (std::is_floating_point_v<T>) {
    return with_one_nan(kHow == Reduction::sum ? left + right : left * right);
  } else {
    // Unsigned arithmetic wraps where signed overflow would be undefined.
    using Wide = std::common_type_t<unsigned, std::make_unsigned_t<T>>;
    const Wide a = static_cast<std::make_unsigned_t<T>>(left);
    const Wide b = static_cast<std::make_unsigned_t<T>>(right);
    if constexpr (kHow == Reduction::sum) return static_cast<T>(a + b);
    if constexpr (kHow == Reduction::product) return static_cast<T>(a * b);
    if constexpr (kHow == Reduction::bit_and) return static_cast<T>(a & b);
    if constexpr (kHow == Reduction::bit_or) return static_cast<T>(a | b);
    return static_cast<T>(a ^ b);
  }
}

template <class T>
[[gnu::always_inline]] inline T load(const std::byte* from, size_t index) {
  T value;
  std::memcpy(&value, from + index * sizeof(T), sizeof(T));
  return value;
}

/// For the elements from `first` up to `end`.
template <class T>
[[gnu::always_inline]] inline void combine_each(std::byte* out, const std::byte* left, const std::byte* right,
                                                size_t first, size_t end, auto function) {
#pragma omp simd
  for (size_t index = first; index < end; ++index) {
    const T result = function(load<T>(left, index), load<T>(right, index));
    std::memcpy(out + index * sizeof(T), &result, sizeof(T));
  }
}

// NOLINTBEGIN(*-macro-usage): a lambda that is not inlined would not get its caller's instruction set.
#define INLINED __attribute__((always_inline))

template <class T>
[[gnu::always_inline]] inline void average_in_blocks(std::byte* out, const std::byte* left, const std::byte* right,
                                                     size_t count, Operands operands) {
  constexpr size_t kBlock = 256;
  const SumAverager<T> average(operands);
  for (size_t first = 0; first < count; first += kBlock) {
    const size_t end = std::min(first + kBlock, count);
    int are_ordinary = end - first == kBlock ? 1 : 0;
#pragma omp simd reduction(& : are_ordinary)
    for (size_t index = first; index < end; ++index)
      are_ordinary &= int{average.is_ordinary(load<T>(left, index))} & int{average.is_ordinary(load<T>(right, index))};
    if (are_ordinary == 0) {
      combine_each<T>(out, left, right, first, end, [&](T a, T b) INLINED { return average(a, b); });
    } else if (operands.completes) {
      combine_each<T>(out, left, right, first, end, [&](T a, T b) INLINED { return average.ordinary_mean(a, b); });
    } else {
      combine_each<T>(out, left, right, first, end, [&](T a, T b) INLINED { return average.ordinary_partial(a, b); });
    }
  }
}

template <Reduction kHow, class T>
[[gnu::always_inline]] inline void reduce_portably(std::byte* out, const std::byte* left, const std::byte* right,
                                                   size_t size, Operands operands) {
  const DefaultFloatingPointModes modes;
  const size_t count = size / sizeof(T);
  const MeanAverager average(operands);
  if constexpr (std::is_class_v<T>) {
    size_t done = 0;
    // Two values in each 32-bit lane need no shuffles, and with_one_nan() leaves no NaN that rounding could spoil.
    if constexpr (std::is_same_v<T, Bfloat16> && (kHow == Reduction::sum || kHow == Reduction::average)) {
      const auto rounded = [&](uint32_t a, uint32_t b) INLINED {
        return Bfloat16::rounded(combine<kHow>(std::bit_cast<float>(a), std::bit_cast<float>(b), average));
      };
      combine_each<uint32_t>(out, left, right, 0, count / 2, [&](uint32_t a, uint32_t b) INLINED {
        constexpr uint32_t kHigh = 0xffff'0000;
        return (rounded(a << 16, b << 16) >> 16) | (rounded(a & kHigh, b & kHigh) & kHigh);
      });
      done = count / 2 * 2;
    }
    combine_each<uint16_t>(out, left, right, done, count,
                           [&](uint16_t a, uint16_t b) INLINED { return combine<kHow>(T{a}, T{b}, average).bits; });
  } else if constexpr (kHow == Reduction::average) {
    average_in_blocks<T>(out, left, right, count, operands);
  } else {
    combine_each<T>(out, left, right, 0, count, [&](T a, T b) INLINED { return combine<kHow>(a, b, average); });
  }
}

#undef INLINED
// NOLINTEND(*-macro-usage)

#ifdef __x86_64__
template <Reduction kHow, class T>
[[gnu::target("avx2")]] void reduce_with_avx2(std::byte* out, const std::byte* left, const std::byte* right,
                                              size_t size, Operands operands) {
  reduce_portably<kHow, T>(out, left, right, size, operands);
}

/// The processor converts float16 eight values at a time.
template <Reduction kHow>
[[gnu::target("avx2,f16c")]] void reduce_with_f16c(std::byte* out, const std::byte* left, const std::byte* right,
                                                   size_t size, Operands operands) {
  const DefaultFloatingPointModes modes;
  const MeanAverager mean(operands);
  const size_t count = size / sizeof(__m128i);
  for (size_t index = 0; index < count; ++index) {
    const __m256 a = _mm256_cvtph_ps(_mm_loadu_si128(reinterpret_cast<const __m128i*>(left) + index));
    const __m256 b = _mm256_cvtph_ps(_mm_loadu_si128(reinterpret_cast<const __m128i*>(right) + index));
    const __m256 result =
        kHow == Reduction::sum ? a + b : (a * mean.left_weight + b * mean.right_weight) / mean.divisor;
    const __m256 tidy = _mm256_blendv_ps(result, _mm256_set1_ps(std::numeric_limits<float>::quiet_NaN()),
                                         _mm256_cmp_ps(result, result, _CMP_UNORD_Q));
    _mm_storeu_si128(reinterpret_cast<__m128i*>(out) + index, _mm256_cvtps_ph(tidy, _MM_FROUND_TO_NEAREST_INT));
  }
  const size_t done = count * sizeof(__m128i);
  if (done < size) reduce_with_avx2<kHow, Float16>(out + done, left + done, right + done, size - done, operands);
}

bool has_f16c() {
  static const bool has = [] {
    unsigned a, b, c, d;  // NOLINT(*-isolate-declaration, *-init-variables)
    return __builtin_cpu_supports("avx2") && __get_cpuid(1, &a, &b, &c, &d) != 0 && (c & bit_F16C) != 0;
  }();
  return has;
}
#endif

template <Reduction kHow, class T>
ReduceKernel fastest_kernel() {
#ifdef __x86_64__
  if constexpr (std::is_same_v<T, Float16> && (kHow == Reduction::sum || kHow == Reduction::average)) {
    if (has_f16c()) return reduce_with_f16c<kHow>;
  }
  if (__builtin_cpu_supports("avx2")) return reduce_with_avx2<kHow, T>;
#endif
  return reduce_portably<kHow, T>;
}

template <class T>
ReduceKernel kernel_for(Reduction reduction) {
  if (reduction == Reduction::sum) return fastest_kernel<Reduction::sum, T>();
  if (reduction == Reduction::product) return fastest_kernel<Reduction::product, T>();
  if (reduction == Reduction::min) return fastest_kernel<Reduction::min, T>();
  if (reduction == Reduction::max) return fastest_kernel<Reduction::max, T>();
  if constexpr (std::is_integral_v<T>) {
    if (reduction == Reduction::bit_and) return fastest_kernel<Reduction::bit_and, T>();
    if (reduction == Reduction::bit_or) return fastest_kernel<Reduction::bit_or, T>();
    if (reduction == Reduction::bit_xor) return fastest_kernel<Reduction::bit_xor, T>();
  } else if (reduction == Reduction::average) {
    return fastest_kernel<Reduction::average, T>();
  }
  return nullptr;
}

ReduceKernel kernel_for(DataType type, Reduction reduction) {
  switch (type) {
    case DataType::boolean:
      return kernel_for<uint8_t>(reduction == Reduction::sum ? Reduction::max : reduction);
    case DataType::int8:
      return kernel_for<int8_t>(reduction);
    case DataType::uint8:
      return kernel_for<uint8_t>(reduction);
    case DataType::int16:
      return kernel_for<int16_t>(reduction);
    case DataType::uint16:
      return kernel_for<uint16_t>(reduction);
    case DataType::int32:
      return kernel_for<int32_t>(reduction);
    case DataType::uint32:
      return kernel_for<uint32_t>(reduction);
    case DataType::int64:
      return kernel_for<int64_t>(reduction);
    case DataType::uint64:
      return kernel_for<uint64_t>(reduction);
    case DataType::float16:
      return kernel_for<Float16>(reduction);
    case DataType::bfloat16:
      return kernel_for<Bfloat16>(reduction);
    case DataType::float32:
      return kernel_for<float>(reduction);
    case DataType::float64:
      return kernel_for<double>(reduction);
  }
  return nullptr;
}

}  // namespace

ReduceKernel find_reduce_kernel(DataType type, Reduction reduction) {
  if (const ReduceKernel kernel = kernel_for(type, reduction)) return kernel;
  throw Error(ErrorCode::invalid_argument,
              fmt::format("cannot reduce {} by {}", to_string(type), to_string(reduction)));
}

}  // namespace collective
}  // namespace taketurns
