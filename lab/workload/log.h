// What a lab worker saw, one entry at a time. The record and the audit are made from these alone.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <vector>

#include "os/descriptor.h"
#include "scenario/scenario.h"

namespace taketurns {

/// The kinds from `sender_opened` on concern one flow, whose other end is `peer`.
enum class LogKind : uint8_t {
  started,     ///< A process began.
  ephemeral,   ///< It keeps nothing on disk.
  lost_disk,   ///< Its predecessor's state folder was gone before the transport had looked.
  generation,  ///< It learned, or decided, that the job gave up its old streams.
  resumed,     ///< It began its first compute in this life or generation, that of `iteration`.
  finished,    ///< No burst may start any more, and all that it sent is acknowledged.
  closed,      ///< The last line of a whole file, which read_log() leaves out.
  absent,      ///< Since the entry before, it had work to do but was on no core for `offset` nanoseconds.

  sender_opened,  ///< At `offset`, by the state folder.
  sent,           ///< It handed the flow's part of burst `iteration`, which ends at `offset`, to the transport.
  acknowledged,   ///< The sender learned that all up to `offset` was delivered.
  sender_stalled,
  sender_flowing,
  sender_failed,  ///< With `error`.

  receiver_opened,  ///< At `offset`, by the state folder.
  held,             ///< It has received and checked the flow's part of burst `iteration`, and commits it.
  committed,        ///< The commit up to `offset` holds.
  corrupt,          ///< The message at `offset` is not what the sender must have sent.
  receiver_stalled,
  receiver_flowing,
  receiver_failed,  ///< With `error`.
};

struct LogEntry {
  Duration time{};    ///< True scenario time. The sink stamps it.
  uint32_t life = 0;  ///< Tells one process of a worker from another. The sink stamps it.
  LogKind kind = LogKind::started;
  uint8_t error = 0;        ///< An ErrorCode.
  uint32_t peer = 0;        ///< A rank.
  uint64_t generation = 0;  ///< A generation is known by the number of its first iteration.
  uint64_t iteration = 0;
  uint64_t offset = 0;
  uint64_t digest = 0;  ///< Of the stream up to `offset`, where the transport gives one.

  static LogEntry absence(Duration length) {
    return {.kind = LogKind::absent, .offset = static_cast<uint64_t>(length.count())};
  }

  bool operator==(const LogEntry&) const = default;
};

/// All the lives of one worker, in the order written.
using WorkerLog = std::vector<LogEntry>;
/// By WorkerId.
using Logs = std::vector<WorkerLog>;

/// Each life of a worker needs a sink of its own.
class LogSink {
 public:
  /// Tells the true scenario time, whatever the worker's own clock says.
  using Clock = std::function<Duration()>;

  virtual ~LogSink() = default;
  virtual void append(LogEntry entry) = 0;
};

class MemoryLog : public LogSink {
 public:
  MemoryLog(WorkerLog& entries, Clock clock);
  void append(LogEntry entry) override;

 private:
  WorkerLog& entries_;
  Clock clock_;
  uint32_t life_;
};

/// Appends to the worker's file under `run_folder`/logs. An entry survives SIGKILL once append() has returned.
class FileLog : public LogSink {
 public:
  /// Throws Error(storage), as append() does.
  FileLog(const std::filesystem::path& run_folder, WorkerId worker, Clock clock);
  void append(LogEntry entry) override;

  /// Writes the last line of the worker's log, if it has one. The worker must have ended.
  static void close(const std::filesystem::path& run_folder, WorkerId worker, Duration time);

 private:
  void write(std::string_view text);

  std::filesystem::path path_;
  Clock clock_;
  Descriptor file_;
  uint32_t life_;
};

std::filesystem::path log_path(const std::filesystem::path& run_folder, WorkerId worker);
/// Writes the files that FileLog would have, and closes them. Throws Error(storage).
void write_logs(const std::filesystem::path& run_folder, const Logs& logs);

/// Where a log that has lost nothing may end.
enum class LogEnd : uint8_t { anywhere, whole_line, closed };

/// Empty if the folder has no log of this worker. Passes over the last line of a life if a kill or a power cut tore
/// it. Throws Error(invalid_argument), with the file and the line, for any other that it cannot read, and for a file
/// that was cut short.
WorkerLog read_log(const std::filesystem::path& run_folder, WorkerId worker, LogEnd end = LogEnd::anywhere);
/// Whether the file begins as a worker's log does.
bool holds_log(const std::filesystem::path& file);

}  // namespace taketurns
