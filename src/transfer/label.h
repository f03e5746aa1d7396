// The labels by which the ends of a transfer know a peer that has lost its state.
#pragma once

#include <cstdint>

#include "transfer/transfer.h"

namespace taketurns::transfer {

/// These stand for the path of the state folder. Transfers may take turns at one file's path, with equal or no
/// contents.
inline constexpr uint64_t kFolderBits = 0xf'ffff;
/// These are zero, though a saved sender's label may have a rounded size there. The rest stand for the file's path.
inline constexpr uint64_t kUnusedBits = 0xfff'fff0'0000;

/// It is the same when the command is run again.
uint64_t label_of(const TransferOptions& options);

}  // namespace taketurns::transfer
