// The labels by which the ends of a transfer know a peer that has lost its state.
#pragma once

#include <cstdint>

#include "transfer/transfer.h"

namespace taketurns::transfer {

/// These stand for the path of the state folder. Transfers may take turns at one file's path, with equal or no
/// contents.
inline constexpr uint64_t kFolderBits = 0xf'ffff;
/// In a sender's label these stand for its file's size. The rest stand for the file's path.
inline constexpr uint64_t kSizeBits = 0xfff'fff0'0000;

/// It is the same when the command is run again. A receiver gives no size.
uint64_t label_of(const TransferOptions& options, uint64_t size);
/// Whether this many bytes may be all of the file that a sender's label stands for, or more.
bool may_be_whole(uint64_t label, uint64_t size);

}  // namespace taketurns::transfer
