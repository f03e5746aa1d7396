#include "workload/log.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "workload/files.h"

namespace taketurns {
namespace {

constexpr std::string_view kHeader = "nanoseconds,life,kind,error,peer,generation,iteration,offset,digest\n";
constexpr std::array<std::string_view, 18> kKindNames = {
    "started", "ephemeral",    "generation",     "resumed",          "finished",         "sender_opened",
    "sent",    "acknowledged", "sender_stalled", "sender_flowing",   "sender_failed",    "receiver_opened",
    "held",    "committed",    "corrupt",        "receiver_stalled", "receiver_flowing", "receiver_failed"};
static_assert(kKindNames.size() == static_cast<size_t>(LogKind::receiver_failed) + 1);
constexpr size_t kDigestDigits = 16;

std::filesystem::path log_path(const std::filesystem::path& run_folder, WorkerId worker) {
  return run_folder / "logs" / fmt::format("worker-{}.csv", worker);
}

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

std::string_view take_until(char separator, std::string_view& text) {
  const std::string_view taken = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(taken.size() + 1, text.size()));
  return taken;
}

template <typename Number>
bool take_number(std::string_view& line, Number& number, int base = 10) {
  const std::string_view field = take_until(',', line);
  const auto [end, error] = std::from_chars(field.begin(), field.end(), number, base);
  return error == std::errc() && end == field.end();
}

/// The last field has a fixed width, so no torn line passes for a whole one.
std::optional<LogEntry> parse(std::string_view line) {
  LogEntry entry;
  int64_t nanoseconds = 0;
  if (line.ends_with('\r')) line.remove_suffix(1);
  if (!take_number(line, nanoseconds) || !take_number(line, entry.life)) return {};
  entry.time = Duration(nanoseconds);
  const auto* name = std::find(kKindNames.begin(), kKindNames.end(), take_until(',', line));
  entry.kind = static_cast<LogKind>(name - kKindNames.begin());
  const bool is_whole = name != kKindNames.end() && take_number(line, entry.error) && take_number(line, entry.peer) &&
                        take_number(line, entry.generation) && take_number(line, entry.iteration) &&
                        take_number(line, entry.offset) && line.size() == kDigestDigits &&
                        take_number(line, entry.digest, 16);
  return is_whole ? std::optional(entry) : std::nullopt;
}

}  // namespace

MemoryLog::MemoryLog(WorkerLog& entries, Clock clock)
    : entries_(entries), clock_(std::move(clock)), life_(next_life(entries)) {}

void MemoryLog::append(LogEntry entry) {
  entry.time = clock_();
  entry.life = life_;
  entries_.push_back(entry);
}

FileLog::FileLog(const std::filesystem::path& run_folder, WorkerId worker, Clock clock)
    : path_(log_path(run_folder, worker)), clock_(std::move(clock)), life_(next_life(read_log(run_folder, worker))) {
  make_folder(path_.parent_path());
  file_ = Descriptor(::open(path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666));
  if (!file_) throw errno_error("cannot open " + path_.string(), ErrorCode::storage);
  // The newline closes any line that a power cut tore.
  write(std::filesystem::is_empty(path_) ? kHeader : "\n");
}

void FileLog::append(LogEntry entry) {
  entry.time = clock_();
  entry.life = life_;
  fmt::memory_buffer line;
  print(line, entry);
  write({line.data(), line.size()});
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
    for (const LogEntry& entry : logs[worker]) print(text, entry);
    write_file(log_path(run_folder, worker), {text.data(), text.size()});
  }
}

WorkerLog read_log(const std::filesystem::path& run_folder, WorkerId worker) {
  const std::filesystem::path path = log_path(run_folder, worker);
  if (!std::filesystem::exists(path)) return {};
  const std::string text = read_file(path);
  WorkerLog entries;
  for (std::string_view rest = text; !rest.empty();) {
    if (const std::optional<LogEntry> entry = parse(take_until('\n', rest))) entries.push_back(*entry);
  }
  return entries;
}

}  // namespace taketurns
