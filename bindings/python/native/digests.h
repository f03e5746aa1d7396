#pragma once

#include "bindings.h"
#include "loan.h"

namespace taketurns::python {

/// Continues `digest` over a buffer by `extend`, which runs without the GIL. Signal handlers run between the pieces.
uint64_t digest_in_pieces(uint64_t digest, pybind11::handle data, const auto& extend) {
  Loan loan;
  const Input bytes = loan.input(data);
  constexpr size_t kPiece = 16 << 20;
  size_t start = 0;
  do {
    const Input piece = bytes.subspan(start, std::min(kPiece, bytes.size() - start));
    digest = without_gil([&] { return extend(digest, piece); });
    run_signal_handlers();
  } while ((start += kPiece) < bytes.size());
  loan.give_back();
  return digest;
}

}  // namespace taketurns::python
