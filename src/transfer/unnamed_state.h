#pragma once

#include "transfer/transfer.h"

namespace taketurns::transfer {

/// Releases before 0.4 gave transfers no names. These move what such a release left in the state folder to the name in
/// `options`. If they are interrupted, the next call completes the move. They throw Error(storage).
void adopt_unnamed_sender(const SendOptions& options);
void adopt_unnamed_receiver(const TransferOptions& options);

}  // namespace taketurns::transfer
