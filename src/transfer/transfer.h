// Sends one file over one durable stream. Either end resumes if it is run again with the same name and state folder.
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
  /// Ends with different names never attach, and share nothing in a state folder.
  std::string name;
  std::filesystem::path file;
  /// States that nothing else writes the file. Without it, a file whose writers could go unseen is refused.
  bool has_no_other_writers = false;
  std::string key_advice;  ///< Is added to the error if no peer is ever heard.
  Duration timeout = std::chrono::seconds(30);
  /// Called on the caller's thread, whenever the count or the stream's state has changed.
  std::function<void(const Progress&)> on_progress = [](const Progress&) {};
  /// Called on any thread. It gets Statistics::warnings too, if the transfer lasts long enough for them to matter.
  std::function<void(const std::string&)> on_warning = [](const std::string&) {};
  /// Called on another thread if a call on a file has outlasted the timeout. Nothing can interrupt that call, so the
  /// transfer returns only if the disk comes back. Ending the process is safe, as a crash is.
  std::function<void(const Error&)> on_hung_disk = [](const Error&) {};
};

struct SendOptions : TransferOptions {
  std::string to;  ///< HOST:PORT
  Bytes burst{16'000'000};
  Duration every{};  ///< From the start of one burst to the start of the next.
};

/// Both succeed only on the peer's word in this run, whatever the state folder says. They throw Error.
/// This returns once the receiver has said that it has the whole file.
void send_file(const SendOptions& options);
/// Returns once the whole file is on disk, and the sender has confirmed that or the timeout has passed.
void receive_file(const TransferOptions& options);

}  // namespace taketurns::transfer
