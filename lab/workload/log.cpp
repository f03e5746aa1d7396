#include "workload/log.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "util/csv.h"
#include "workload/files.h"

namespace taketurns {
namespace {

constexpr std::string_view kHeader = "nanoseconds,life,kind,error,peer,generation,iteration,offset,digest";
constexpr std::array<std::string_view, 21> kKindNames = {
    "started",          "ephemeral",        "lost_disk",       "generation", "resumed",      "finished",
    "closed",           "absent",           "sender_opened",   "sent",       "acknowledged", "sender_stalled",
    "sender_flowing",   "sender_failed",    "receiver_opened", "held",       "committed",    "corrupt",
    "receiver_stalled", "receiver_flowing", "receiver_failed"};
static_assert(kKindNames.size() == static_cast<size_t>(LogKind::receiver_failed) + 1);
constexpr size_t kKindColumn = 2;
constexpr size_t kDigestDigits = 16;
/// Three years, which is beyond any run and far from overflow.
constexpr int64_t kMaxNanoseconds = 100'000'000'000'000'000;

uint32_t next_life(const WorkerLog& earlier) {
  uint32_t life = 0;
  for (const LogEntry& entry : earlier) life = std::max(life, entry.life + 1);
  return life;
}

void print(fmt::memory_buffer& text, const LogEntry& entry) {
  fmt::format_to(fmt::appender(text), "{},{},{},{},{},{},{},{},{:016x}\n", entry.time.count(), entry.life,
                 kKindNames[static_cast<size_t>(entry.kind)], entry.error, entry.peer, entry.generation,
                 entry.iteration, entry.offset, entry.digest);
}

bool read_kind(std::string_view field, LogKind& kind) {
  const auto* name = std::ranges::find_if(kKindNames, [&](auto known) { return equal_ignoring_case(known, field); });
  kind = static_cast<LogKind>(name - kKindNames.begin());
  return name != kKindNames.end();
}

/// Returns the first column that is bad, missing or surplus, if any. The last has a fixed width, so no torn line
/// passes for a whole one.
std::optional<size_t> parse(const CsvReader& row, LogEntry& entry) {
  const std::vector<std::string_view>& fields = row.fields();
  int64_t nanoseconds = 0;
  const std::array is_sound = {row.read(0, nanoseconds) && -kMaxNanoseconds < nanoseconds &&
                                   nanoseconds<kMaxNanoseconds, row.read(1, entry.life), fields.size()> kKindColumn &&
                                   read_kind(fields[kKindColumn], entry.kind),
                               row.read(3, entry.error),
                               row.read(4, entry.peer),
                               row.read(5, entry.generation),
                               row.read(6, entry.iteration),
                               row.read(7, entry.offset),
                               row.read(8, entry.digest, 16) && fields[8].size() == kDigestDigits,
                               fields.size() == row.columns().size()};
  entry.time = Duration(nanoseconds);
  const auto* bad = std::ranges::find(is_sound, false);
  return bad == is_sound.end() ? std::nullopt : std::optional<size_t>(bad - is_sound.begin());
}

/// Whether a row that fails at `bad_column` could be a truncated line or header. A power cut may leave zero bytes in
/// place of the rest. A truncated report of corruption is never ignored.
bool may_be_torn(const CsvReader& row, size_t bad_column, const LogEntry& entry) {
  const std::vector<std::string_view>& fields = row.fields();
  if (fields.size() > row.columns().size()) return false;
  if (row.line() == 1 && fields.front() == row.columns().front()) return true;
  return bad_column + 1 >= fields.size() && !(bad_column > kKindColumn && entry.kind == LogKind::corrupt);
}

/// Damage to the log must not stop a worker. It is the audit that reports it.
uint32_t next_life(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return 0;
  const std::string text = read_file(path);
  uint32_t life = 0;
  LogEntry entry;
  for (CsvReader row(text, kHeader, path); row.next();) {
    if (!parse(row, entry)) life = std::max(life, entry.life + 1);
  }
  return life;
}

}  // namespace

std::filesystem::path log_path(const std::filesystem::path& run_folder, WorkerId worker) {
  return run_folder / "logs" / fmt::format("worker-{}.csv", worker);
}

MemoryLog::MemoryLog(WorkerLog& entries, Clock clock)
    : entries_(entries), clock_(std::move(clock)), life_(next_life(entries)) {}

void MemoryLog::append(LogEntry entry) {
  entry.time = clock_();
  entry.life = life_;
  entries_.push_back(entry);
}

FileLog::FileLog(const std::filesystem::path& run_folder, WorkerId worker, Clock clock)
    : path_(log_path(run_folder, worker)), clock_(std::move(clock)), life_(next_life(path_)) {
  make_folder(path_.parent_path());
  file_ = Descriptor(::open(path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666));
  if (!file_) throw errno_error("cannot open " + path_.string(), ErrorCode::storage);
  // The newline closes any line that a power cut tore.
  write(fmt::format("{}\n", std::filesystem::is_empty(path_) ? kHeader : ""));
}

void FileLog::append(LogEntry entry) {
  entry.time = clock_();
  entry.life = life_;
  fmt::memory_buffer line;
  print(line, entry);
  write({line.data(), line.size()});
}

void FileLog::close(const std::filesystem::path& run_folder, WorkerId worker, Duration time) {
  const std::filesystem::path path = log_path(run_folder, worker);
  if (!std::filesystem::exists(path)) return;
  const bool is_torn = !read_file(path).ends_with('\n');
  FileLog log(run_folder, worker, [time] { return time; });
  if (!is_torn && log.life_ > 0) --log.life_;  // Only a new life excuses an unreadable line before it.
  log.append({.kind = LogKind::closed});
}

void FileLog::write(std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = ::write(file_.get(), text.data(), text.size());
    if (written < 0 && errno != EINTR) throw errno_error("cannot write " + path_.string(), ErrorCode::storage);
    text.remove_prefix(std::max<ssize_t>(written, 0));
  }
}

void write_logs(const std::filesystem::path& run_folder, const Logs& logs) {
  for (WorkerId worker = 0; worker < logs.size(); ++worker) {
    fmt::memory_buffer text;
    text.append(kHeader);
    text.push_back('\n');
    for (const LogEntry& entry : logs[worker]) print(text, entry);
    const LogEntry last = logs[worker].empty() ? LogEntry() : logs[worker].back();
    print(text, {.time = last.time, .life = last.life, .kind = LogKind::closed});
    write_file(log_path(run_folder, worker), {text.data(), text.size()});
  }
}

bool holds_log(const std::filesystem::path& file) { return begins_as(file, kHeader); }

WorkerLog read_log(const std::filesystem::path& run_folder, WorkerId worker, LogEnd end) {
  const std::filesystem::path path = log_path(run_folder, worker);
  if (!std::filesystem::exists(path)) return {};
  const std::string text = read_file(path);
  WorkerLog entries;
  bool is_closed = false;
  std::optional<Error> torn;  // Thrown unless the file ends in mid-line or a restart follows.
  for (CsvReader row(text, kHeader, path); row.next();) {
    LogEntry entry;
    if (const std::optional<size_t> bad_column = parse(row, entry)) {
      if (!may_be_torn(row, *bad_column, entry)) throw row.unreadable(*bad_column);
      if (!row.has_newline() && end == LogEnd::whole_line) throw row.unreadable(*bad_column);
      if (!row.has_newline()) break;
      if (torn) throw Error(*torn);
      torn = row.unreadable(*bad_column);
      continue;
    }
    const bool begins_or_closes = entry.kind == LogKind::started || entry.kind == LogKind::closed;
    if (entries.empty() ? begins_or_closes : entry.life > entries.back().life) torn.reset();
    if (torn) break;
    if (begins_or_closes) is_closed = entry.kind == LogKind::closed;
    if (entry.kind != LogKind::closed) entries.push_back(entry);
  }
  if (torn) throw Error(*torn);
  if (end == LogEnd::closed && !is_closed) {
    throw Error(ErrorCode::invalid_argument, path.string() + " is cut short: it lacks its `closed` line");
  }
  return entries;
}

}  // namespace taketurns
