// What the backend asks of Python. These are called without the GIL.
#pragma once

#include "operations.h"

namespace taketurns::pytorch {

/// Like Operation::wait_for(), but lets Python's signal handlers run meanwhile. If one raises, as that of Ctrl-C does,
/// this aborts the group, so that nothing goes on writing to the caller's tensors. It then throws that exception, and
/// the operation is done.
bool wait_interruptibly(const Operations& operations, Duration limit, const std::weak_ptr<Group>& group);

/// Whether this thread is inside an `except` block, or a `finally` block that an exception is passing through.
/// A successful sys.exit() does not count.
bool is_handling_exception();

}  // namespace taketurns::pytorch
