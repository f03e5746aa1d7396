// A transfer's name decides which ends attach, and which files of a state folder are theirs.
#pragma once

#include "transfer/transfer.h"

namespace taketurns::transfer {

inline constexpr size_t kMaxNameLength = 4096;

/// Returns the name. Throws Error(invalid_argument) if it is empty or too long, or holds a control character.
std::string checked_name(const std::string& name);

/// The name of the stream that carries the file. Stored state is found by it, so it must never change.
std::string stream_name(const std::string& name);

/// Stands for the name where that would be too long. Receipts are found by it, so it must never change.
uint64_t transfer_id(const std::string& name);
uint64_t random_id();

/// The path of one of this transfer's files in its state folder.
std::filesystem::path state_path(const TransferOptions& options, std::string_view suffix);

}  // namespace taketurns::transfer
