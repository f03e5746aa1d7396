#include "collective/reduce_kernel.h"

#include <fmt/format.h>

#include <array>
#include <bit>
#include <cfenv>
#include <cmath>
#include <cstring>
#include <limits>
#include <type_traits>

#include "collective/small_floats.h"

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

/// A partial average travels as a sum divided by at least its number of ranks, so it cannot overflow. The wide types
/// divide by a power of two, which rounds as a plain sum does. The 16-bit types carry the mean itself, since a sum of
/// a few hundred ranks would have too few digits to grow.
template <class T>
struct Weights {
  using Number = std::conditional_t<std::is_same_v<T, double>, double, float>;

  explicit Weights(Operands operands) {
    const auto ranks = static_cast<unsigned>(operands.left_ranks + operands.right_ranks);
    const auto scaled = [&](unsigned count, bool is_mean) {
      return static_cast<Number>(is_mean || sizeof(T) == 2 ? count : std::bit_ceil(count)) /
             static_cast<Number>(std::bit_ceil(ranks));
    };
    left = scaled(operands.left_ranks, false);
    right = scaled(operands.right_ranks, false);
    divisor = scaled(ranks, operands.completes);
  }

  Number left;
  Number right;
  Number divisor;
};

template <Reduction kHow, class T>
[[gnu::always_inline]] inline T combine(T left, T right, const auto& weights) {
  if constexpr (std::is_class_v<T>) {
    return T::nearest(combine<kHow>(left.widened(), right.widened(), weights));
  } else if constexpr (kHow == Reduction::min || kHow == Reduction::max) {
    const bool takes_right = kHow == Reduction::min ? right < left : left < right;
    if constexpr (std::is_floating_point_v<T>) return takes_right || std::isnan(right) ? right : left;
    return takes_right ? right : left;
  } else if constexpr (std::is_floating_point_v<T>) {
    const T result = kHow == Reduction::average ? (left * weights.left + right * weights.right) / weights.divisor
                     : kHow == Reduction::sum   ? left + right
                                                : left * right;
    // A NaN's sign and payload would depend on the processor, and on the order that the compiler gave the operands.
    return std::isnan(result) ? std::numeric_limits<T>::quiet_NaN() : result;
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

template <Reduction kHow, class T>
[[gnu::always_inline]] inline void reduce_portably(std::byte* out, const std::byte* left, const std::byte* right,
                                                   size_t size, Operands operands) {
  const DefaultFloatingPointModes modes;
  const Weights<T> weights(operands);
  using Bits = std::conditional_t<std::is_class_v<T>, uint16_t, T>;
#pragma omp simd
  for (size_t index = 0; index < size / sizeof(T); ++index) {
    Bits a;
    Bits b;
    std::memcpy(&a, left + index * sizeof(T), sizeof(T));
    std::memcpy(&b, right + index * sizeof(T), sizeof(T));
    const T result = combine<kHow>(T{a}, T{b}, weights);
    if constexpr (std::is_class_v<T>)
      a = result.bits;
    else
      a = result;
    std::memcpy(out + index * sizeof(T), &a, sizeof(T));
  }
}

#ifdef __x86_64__
template <Reduction kHow, class T>
[[gnu::target("avx2")]] void reduce_with_avx2(std::byte* out, const std::byte* left, const std::byte* right,
                                              size_t size, Operands operands) {
  reduce_portably<kHow, T>(out, left, right, size, operands);
}
#endif

template <Reduction kHow, class T>
ReduceKernel fastest_kernel() {
#ifdef __x86_64__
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
