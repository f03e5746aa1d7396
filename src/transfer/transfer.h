// One file over one durable stream. Run again with the same state folder, either end resumes.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "taketurns/event_loop.h"

namespace taketurns::transfer {

struct Progress {
  uint64_t acknowledged = 0;     ///< Bytes that are durably in the output file.
  std::optional<uint64_t> size;  ///< The receiver learns it only at the end.
  StreamStatus stream;
};

struct TransferOptions {
  EndpointOptions endpoint;
  std::filesystem::path file;
  Duration timeout = std::chrono::seconds(30);
  /// Called on the caller's thread, whenever the count or the stream's state has changed.
  std::function<void(const Progress&)> on_progress = [](const Progress&) {};
};

struct SendOptions : TransferOptions {
  std::string to;  ///< HOST:PORT
  Bytes burst{16'000'000};
  Duration every{};  ///< From the start of one burst to the start of the next.
};

enum class Outcome : uint8_t {
  peer_heard,
  no_peer_heard,  ///< The state folder says that the transfer had finished.
};

/// Returns once the whole file is acknowledged. Throws Error.
Outcome send_file(const SendOptions& options);
/// Returns once the whole file is on disk, and the sender has confirmed that or the timeout has passed. Throws Error.
Outcome receive_file(const TransferOptions& options);

}  // namespace taketurns::transfer
