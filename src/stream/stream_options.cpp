#include "stream/stream_options.h"

#include <fmt/format.h>

#include "durable/cursor_file.h"

namespace taketurns {
namespace {

[[noreturn]] void refuse_to_open(std::string_view stream, std::string_view cause) {
  throw Error(ErrorCode::invalid_argument, fmt::format("cannot open stream \"{}\": {}", stream, cause));
}

}  // namespace

void check_options(std::string_view stream, const StreamOptions& options, bool has_state_folder) {
  const auto require = [&](bool condition, std::string_view cause) {
    if (!condition) refuse_to_open(stream, cause);
  };
  if (stream.empty() || stream.size() > kMaxStreamNameLength)
    refuse_to_open(stream, fmt::format("a name has 1 to {} bytes", kMaxStreamNameLength));
  require(options.timeout > Duration{}, "the timeout must be positive");
  require(options.durable || !(options.resume_from || options.seekable), "only a durable stream can resume or seek");
  const bool counts_restarts = options.attempt > 0U || options.peer_attempt > 0U;
  require(options.durable || (!counts_restarts && options.attempts_folder.empty()),
          "only a durable stream has attempts");
  require(!counts_restarts || options.attempts_folder.empty(), "give either the attempts or a folder for them");
  require(options.attempts_folder.find('\0') == std::string::npos, "a folder's name has no zero byte");
  require(is_possible(options.resume_from.value_or(Cursor{})), "no stream can have reached the cursor to resume from");
  require(!options.durable || has_state_folder, "a durable stream needs a state folder");
  require_statement(stream, options);
}

// No default is safe, since even a first start looks like a successor's. See journal/fencing.md.
void require_statement(std::string_view stream, const StreamOptions& options, std::string_view counts) {
  if (!options.durable || options.no_rivals) return;
  if (options.attempts_folder.empty() && options.attempt.has_value() != options.peer_attempt.has_value())
    refuse_to_open(stream, fmt::format("one count is missing. Give both {}", counts));
  if (options.attempts_folder.empty() && !options.attempt) {
    refuse_to_open(stream, fmt::format("a durable stream must say what keeps a replaced process and other workers out. "
                                       "Set `no_rivals` at both ends, if each process is dead before its successor "
                                       "starts, and no other worker opens a stream of this name. Or give both ends a "
                                       "`receiver_name`, and either a shared `attempts_folder` or your launcher's {}",
                                       counts));
  }
  if (options.receiver_name.empty()) {
    refuse_to_open(stream,
                   "attempts do not show whose they are. Give both ends the same `receiver_name`, which no other "
                   "worker has");
  }
}

}  // namespace taketurns
