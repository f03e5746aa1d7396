#include "durable/folder_lease.h"

#include <fmt/format.h>

#include <filesystem>

#include "base/despite_exceptions.h"
#include "durable/cursor_file.h"
#include "durable/digest.h"

namespace taketurns {
namespace {

using Urgency = SharedFolders::Urgency;

// A watch that comes every 0.8 s then looks each time.
constexpr Duration kRoutineInterval = std::chrono::milliseconds(750);
constexpr int kMaxLooksAcrossFreezes = 3;

// Streams of one name to different workers count their attempts apart.
std::string folder_of_end(std::string_view stream, std::string_view role, const StreamOptions& options) {
  std::error_code problem;
  const std::filesystem::path shared = std::filesystem::absolute(options.attempts_folder, problem);
  if (problem) {
    throw Error(ErrorCode::storage,
                fmt::format("cannot use the attempts in {}: {}", options.attempts_folder, problem.message()));
  }
  return shared / CursorFile::name_for(stream, fmt::format("{:x}.{}", crc_of(options.receiver_name), role));
}

}  // namespace

/// Another thread reads the files, so it has copies of all that it needs.
struct FolderLease::Look {
  struct Subject {
    Attempt attempt;
    Standing standing = Standing::absent;
  };

  // The lease runs from the read of this end's own file, so that comes last.
  void read(SharedFiles& files) {
    for (std::optional<Subject>* other : {&peer, &candidate}) {
      if (*other) (*other)->standing = AttemptFiles(files, peer_folder).standing_of((*other)->attempt);
    }
    AttemptFiles own_files(files, own_folder);
    std::vector<std::pair<uint32_t, ActedOn>> counts;
    for (const uint32_t number : predecessors) {
      if (const std::optional<ActedOn> count = own_files.new_count_of(number, resumed_at))
        counts.emplace_back(number, *count);
    }
    uptime = files.uptime();
    own.standing = own_files.standing_of(own.attempt);
    if (own.standing != Standing::latest) return;
    for (const auto& [number, count] : counts) own_files.heed_count(number, count);
    is_cursor_old = !counts.empty();
  }

  std::string own_folder;
  std::string peer_folder;
  Subject own;
  std::optional<Subject> peer;
  std::optional<Subject> candidate;
  std::vector<uint32_t> predecessors;
  uint64_t resumed_at = 0;
  bool is_cursor_old = false;
  Duration uptime{};
  // These are from when it began.
  uint64_t arrived = 0;
  uint64_t taken = 0;
  Time began;
  Duration frozen{};
};

FolderLease::FolderLease(TimedDisk& disk, const Clock& clock, std::string_view stream, std::string_view role,
                         const StreamOptions& options, Holder& holder)
    : disk_(disk),
      clock_(clock),
      holder_(holder),
      own_folder_(folder_of_end(stream, role, options)),
      peer_folder_(folder_of_end(stream, role == "sender" ? "receiver" : "sender", options)) {}

// It may have been replaced since its last look.
FolderLease::~FolderLease() {
  const std::optional<ActedOn> count = stage_ == Stage::held ? count_to_leave() : std::nullopt;
  if (count) despite_exceptions([&] { leave_count(*count, nullptr); });
  pending_->is_cancelled = true;
}

void FolderLease::run(Urgency urgency, SharedFolders::Work work, std::function<void()> then) {
  std::optional<Time>& since = urgency == Urgency::routine ? routine_since_ : urgent_since_;
  disk_.shared_folders().run(
      urgency, std::move(work),
      [this, &since, pending = pending_, then = std::move(then)](const std::optional<Error>& error) {
        if (pending->is_cancelled) return;
        since.reset();
        last_looked_ = clock_.awake();
        error ? lose(*error) : then();
      });
  since = clock_.awake();
}

void FolderLease::take_attempt(uint64_t token) {
  const auto taken = std::make_shared<AttemptFiles::Taken>();
  const auto take = [taken, token, folder = own_folder_, pending = pending_](SharedFiles& files) {
    try {
      *taken = AttemptFiles(files, folder).take(token, pending->is_cancelled);
    } catch (...) {
      pending->outcome.set_exception(std::current_exception());
      throw;
    }
    pending->outcome.set_value();
  };
  run(Urgency::opening, take, [this, taken, token] {
    stage_ = Stage::held;
    own_ = {taken->number, token};
    predecessors_ = std::move(taken->recent);
    frozen_at_look_ = frozen();
    holder_.on_attempt_taken(own_.number);
    if (wants_look_) look_soon();
  });
}

// A file that is absent may yet appear, so the looks go on.
std::optional<Standing> FolderLease::judge(const Attempt& peer) {
  if (latest_peer_ == peer) return Standing::latest;
  const bool is_known = refused_peer_ && refused_peer_->first == peer;
  if (is_known && refused_peer_->second == Standing::replaced) return Standing::replaced;
  candidate_ = peer;
  look_soon();
  return is_known ? std::optional(Standing::absent) : std::nullopt;
}

bool FolderLease::admit(const Attempt& peer) { return std::exchange(peer_, peer) != peer && arrived_ > cleared_; }

void FolderLease::after_a_look(std::function<void()> then) {
  waiters_.push_back(std::move(then));
  look_soon();
}

void FolderLease::on_waiting(uint64_t messages) {
  const bool is_due = was_frozen_since_look() || disk_.uptime() - renewed_at_ >= kLease / 3;
  if (std::exchange(arrived_, messages) != messages || (is_due && !urgent_since_)) look_soon();
}

// Looking again at once stops a backlog soon after a successor's opening.
void FolderLease::on_taken(uint64_t messages) {
  taken_ = messages;
  look_soon();
}

void FolderLease::on_commit(uint64_t messages) {
  if (messages <= committing_ || messages > taken_) return;
  committing_ = messages;
  if (leaves_counts_) leave_count({messages, true}, [] {});
}

void FolderLease::on_dropped(uint64_t messages) { arrived_ = cleared_ = messages; }

bool FolderLease::clears(uint64_t message) const {
  return stage_ == Stage::held && message < cleared_ && !was_frozen_since_look() &&
         disk_.uptime() - renewed_at_ < kLease;
}

void FolderLease::watch() {
  if (stage_ == Stage::held && !urgent_since_ && !routine_since_ && clock_.awake() - last_looked_ >= kRoutineInterval)
    begin_look(Urgency::routine);
}

// Routine looks wait behind all others, so one that is late shows nothing while those end.
Duration FolderLease::wait() const {
  if (too_slow_since_) return clock_.awake() - *too_slow_since_;
  if (urgent_since_) return clock_.awake() - *urgent_since_;
  return routine_since_ ? disk_.shared_stuck_for(*routine_since_) : Duration{};
}

void FolderLease::look_soon() {
  wants_look_ = stage_ != Stage::held || urgent_since_;
  if (!wants_look_) begin_look(Urgency::urgent);
}

// Urgent looks follow each other, and only they grant anything. So no grant can undo the news of a later look.
void FolderLease::begin_look(Urgency urgency) {
  const bool is_urgent = urgency == Urgency::urgent;
  const auto look = std::make_shared<Look>(Look{own_folder_, peer_folder_, {own_}});
  if (peer_) look->peer = {*peer_};
  if (is_urgent && candidate_) look->candidate = {*std::exchange(candidate_, {})};
  // Only one look at a time may heed a count, or the other would find nothing against the cursor.
  if (resumed_at_ && taken_ == 0 && is_urgent) look->predecessors = predecessors_, look->resumed_at = *resumed_at_;
  look->arrived = arrived_;
  look->taken = taken_;
  look->began = clock_.awake();
  look->frozen = frozen();
  auto then = [this, look, is_urgent, waiters = is_urgent ? std::exchange(waiters_, {}) : decltype(waiters_)()] {
    if (!take_bad_news(*look)) return;
    // A loop that is polled rarely may be frozen during every look, and must get on all the same.
    looks_across_freezes_ = look->frozen == frozen() ? 0 : looks_across_freezes_ + 1;
    if (looks_across_freezes_ == 0 || looks_across_freezes_ > kMaxLooksAcrossFreezes) frozen_at_look_ = frozen();
    const bool is_spent = disk_.uptime() - look->uptime >= kLease && look->frozen == frozen();
    too_slow_since_ = is_spent ? too_slow_since_.value_or(look->began) : std::optional<Time>();
    taken_as_latest_ = std::max(taken_as_latest_, look->taken);
    if (is_urgent) renew(*look);
    for (const std::function<void()>& waiter : waiters) waiter();
    holder_.on_looked();
    if (wants_look_) look_soon();
  };
  run(
      urgency, [look](SharedFiles& files) { look->read(files); }, std::move(then));
}

bool FolderLease::take_bad_news(const Look& look) {
  if (stage_ != Stage::held) return false;
  if (look.own.standing == Standing::replaced) {
    leave();
  } else if (look.own.standing == Standing::absent) {
    lose({ErrorCode::storage, fmt::format("its attempt {}/{} has been removed", own_folder_, own_.number)});
  } else if (look.is_cursor_old) {
    lose({ErrorCode::history_lost, std::string(kPredecessorTookMore)});
  } else if (look.peer && look.peer->attempt == peer_ && look.peer->standing != Standing::latest) {
    if (latest_peer_ == peer_) latest_peer_.reset();
    refused_peer_ = {*std::exchange(peer_, {}), look.peer->standing};
    holder_.on_peer_replaced();
  }
  return stage_ == Stage::held;
}

void FolderLease::renew(const Look& look) {
  renewed_at_ = look.uptime;
  if (look.peer && look.peer->attempt == peer_) cleared_ = std::max(cleared_, std::min(look.arrived, arrived_));
  if (!look.candidate) return;
  const auto [attempt, standing] = *look.candidate;
  standing == Standing::latest ? void(latest_peer_ = attempt) : void(refused_peer_ = {attempt, standing});
}

// The successor read its cursor before its opening. So that cursor lacks what was taken since then, and may lack a
// commit that no sender knows of. A process that was frozen with its last message says nothing, since replacing one
// must work whenever it wakes.
std::optional<ActedOn> FolderLease::count_to_leave() const {
  const ActedOn count = std::max(ActedOn{taken_ > taken_as_latest_ ? taken_ : 0}, ActedOn{committing_, true});
  return count.messages > acknowledged_ && !was_frozen_since_look() ? std::optional(count) : std::nullopt;
}

// The process may end as soon as the stream has failed, so that comes last.
void FolderLease::leave() {
  const auto fail = [this] { lose({ErrorCode::fenced, "a later attempt of this end has been opened"}); };
  stage_ = Stage::leaving;
  leaves_counts_ = !was_frozen_since_look();
  const std::optional<ActedOn> count = count_to_leave();
  count ? leave_count(*count, fail) : fail();
}

void FolderLease::leave_count(const ActedOn& count, std::function<void()> then) {
  const auto write = [folder = own_folder_, own = own_, count](SharedFiles& files) {
    AttemptFiles(files, folder).leave_count(own, count);
  };
  run(Urgency::urgent, write, std::move(then));
}

void FolderLease::lose(const Error& cause) {
  if (std::exchange(stage_, Stage::lost) != Stage::lost) holder_.on_lease_lost(cause);
}

}  // namespace taketurns
