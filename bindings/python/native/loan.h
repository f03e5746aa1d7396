// Python's buffers, lent to the transport.
#pragma once

#include <pybind11/pybind11.h>

#include <list>
#include <memory>
#include <span>
#include <vector>

#include "taketurns/group.h"

namespace taketurns::python {

/// Keeps buffers alive and unmoved. Its methods need the GIL, but it may be destroyed without: a network thread must
/// never wait for the interpreter. Its buffers then stay lent until return_dropped_loans().
class Loan {
 public:
  Loan() = default;
  Loan(const Loan&) = delete;
  Loan& operator=(const Loan&) = delete;
  ~Loan();

  /// These throw TypeError for what is no buffer, and Error(invalid_argument) for one that the transport cannot use.
  Input input(pybind11::handle buffer) { return borrow(buffer, false); }
  Output output(pybind11::handle buffer) { return borrow(buffer, true); }

  /// The one type of the elements of all its buffers.
  DataType element_type() const;
  /// Throws Error(invalid_argument) unless the elements of all its buffers can be reduced as this type.
  void check_reducible_as(DataType type, Reduction reduction) const;
  /// The number of elements in the buffer that was borrowed last.
  size_t elements_of_last() const;
  /// The element type to state in a call that only moves bytes. It is plain bytes only if all buffers are.
  ElementType stated_type() const;
  /// The same for a call in which only the last buffer is passed on every rank.
  ElementType stated_type_of_last() const;
  /// Ends the loan at once.
  void give_back();

  struct Release {
    void operator()(Py_buffer* view) const;
  };
  using View = std::unique_ptr<Py_buffer, Release>;

 private:
  Output borrow(pybind11::handle buffer, bool writable);

  std::list<View> views_;  // A list, so that the destructor can hand them on without allocating.
};

/// Needs the GIL.
void return_dropped_loans();

}  // namespace taketurns::python
