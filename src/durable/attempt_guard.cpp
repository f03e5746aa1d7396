#include "durable/attempt_guard.h"

#include <fmt/format.h>

#include <filesystem>

#include "durable/cursor_file.h"
#include "durable/digest.h"

namespace taketurns {
namespace {

// Streams of one name to different workers count their attempts apart.
std::string folder_of_end(std::string_view stream, std::string_view role, const StreamOptions& options) {
  const uint64_t receiver = crc_of(options.receiver_name);
  return std::filesystem::absolute(options.attempts_folder) /
         CursorFile::name_for(stream, fmt::format("{:x}.{}", receiver, role));
}

}  // namespace

AttemptGuard::AttemptGuard(Disk& disk, std::string_view stream, std::string_view role, const StreamOptions& options)
    : disk_(disk),
      own_(folder_of_end(stream, role, options)),
      peer_(folder_of_end(stream, role == "sender" ? "receiver" : "sender", options)) {}

void AttemptGuard::take(SharedFolders::Taken done) {
  shared_folders().take_attempt(own_, peer_,
                                [this, alive = std::weak_ptr(alive_), done = std::move(done)](
                                    const std::optional<Error>& error, SharedFolders::Attempts attempts) {
                                  if (alive.expired()) return;
                                  attempt_ = attempts.own;
                                  done(error, attempts);
                                });
}

void AttemptGuard::check(Report report) {
  shared_folders().check_attempt(
      own_, attempt_.value(),
      [alive = std::weak_ptr(alive_), report = std::move(report)](const std::optional<Error>& error) {
        if (!alive.expired()) report(error);
      });
}

void AttemptGuard::write(const std::string& file, size_t offset, std::vector<std::byte> bytes, Report report) {
  disk_.write(file, offset, std::move(bytes),
              [this, alive = std::weak_ptr(alive_), report = std::move(report)](const std::optional<Error>& error) {
                if (!alive.expired()) error || is_taking() ? report(error) : check(report);
              });
}

}  // namespace taketurns
