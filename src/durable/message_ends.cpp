#include "durable/message_ends.h"

namespace taketurns {

MessageEnds::MessageEnds(Disk& disk, std::string_view stream, const CommitHistory& commits, const Cursor& start,
                         Duration read_timeout)
    : file_(
          &disk, CursorFile::name_for(stream, kSuffix), [](const std::optional<Error>&) {}, read_timeout) {
  const auto is_own = [&](const Cursor& end) {
    return end == start || (end.messages < start.messages && commits.has(end));
  };
  const Ring<Cursor>& ends = file_.history().places();
  size_t count = ends.size();
  while (count > 0 && !is_own(ends[count - 1])) --count;
  if (count < ends.size()) file_.remember(count > 0 ? Cursor(ends[count - 1]) : Cursor{});
}

void MessageEnds::save(const Ring<Cursor>& ends, size_t count) {
  for (size_t index = count - std::min(count, CommitHistory::kMaxCommits); index < count; ++index)
    file_.remember(ends[index]);
  file_.save({.cursor = ends[count - 1]});
}

}  // namespace taketurns
