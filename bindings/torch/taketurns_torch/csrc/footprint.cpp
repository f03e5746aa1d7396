#include "footprint.h"

#include <algorithm>

namespace taketurns::pytorch {

Footprint::Footprint(const at::Tensor& tensor)
    : start_(reinterpret_cast<intptr_t>(tensor.const_data_ptr())),
      element_size_(tensor.numel() == 0 ? 0 : tensor.element_size()) {
  for (int64_t index = 0; index < tensor.dim(); ++index) {
    const Dimension dimension{tensor.size(index) - 1, tensor.stride(index) * element_size_};
    if (dimension.steps > 0 && dimension.stride > 0) dimensions_.push_back(dimension);
  }
}

int64_t Footprint::width(int64_t period) const {
  int64_t width = element_size_;
  for (const auto& [steps, stride] : dimensions_) width += steps * (period == 0 ? stride : stride % period);
  return width;
}

// If the two cover different residues modulo some stride, they share no address.
bool Footprint::is_interleaved_with(const Footprint& other) const {
  return std::ranges::any_of(dimensions_, [&](const Dimension& dimension) {
    const int64_t period = dimension.stride;
    const int64_t offset = ((other.start_ - start_) % period + period) % period;
    return width(period) <= offset && offset + other.width(period) <= period;
  });
}

bool Footprint::may_overlap(const Footprint& other) const {
  if (std::max(start_, other.start_) >= std::min(end(), other.end())) return false;
  return !is_interleaved_with(other) && !other.is_interleaved_with(*this);
}

}  // namespace taketurns::pytorch
