// Plays every short history of openings, on whole endpoints. One end is away, frozen or cut off, while later processes
// of both ends are opened on each kind of state. Then it returns, and must deliver nothing if a successor has.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "durable/lease.h"
#include "protocol/testbed.h"

namespace taketurns {
namespace {

enum Role : uint8_t { kSender, kReceiver };
enum class Folder : uint8_t {
  same,  ///< The first four are of the last process of this end.
  rebooted,
  clone,  ///< Of the whole disk.
  copy,
  backup,    ///< It is from when the elder left, and in a new folder.
  restored,  ///< The same, in the last process's folder.
  empty,
};
constexpr std::array kFolderNames{"same", "rebooted", "clone", "copy", "backup", "restored", "empty"};
const std::vector kAllFolders{Folder::same,   Folder::rebooted, Folder::clone, Folder::copy,
                              Folder::backup, Folder::restored, Folder::empty};

bool is_in_place(Folder folder) { return folder <= Folder::rebooted || folder == Folder::restored; }

struct Opening {
  Role role;
  Folder folder;
  Duration then;  ///< Nothing else happens for this long.
};

struct Elder {
  Role role;
  bool is_frozen;
  bool has_attached;
  bool outlives_successor;
};

/// Each way of opening a stream that is accepted. All but the first state the truth.
enum class Launcher : uint8_t {
  silent,    ///< It says `no_rivals`, although the elder lives.
  counting,  ///< These two also give the receiver's name.
  shared_folder,
  killing,  ///< It says `no_rivals`, and kills the elder before its successor starts.
};

struct Way {
  Launcher launcher;
  bool accepts_new_peer = false;
};

/// What a state has really recorded of the other end.
struct Record {
  bool has_elder = false;
  bool has_successor = false;  ///< Only one that has delivered counts.
};

/// One opening, whose application sends or takes a message at each tick.
class Process {
 public:
  Process(Machine& own, Role role, const Machine& dialled, const StreamOptions& options, Record found,
          std::function<void(Process&)> on_delivery)
      : machine(own), record(found), on_delivery_(std::move(on_delivery)) {
    if (role == kSender) sender_ = &machine.open_sender(dialled, options);
    if (role == kReceiver) receiver_ = &machine.open_receiver({options});
    tick();
  }

  /// An acknowledgement of what is queued now may already be on its way.
  void disregard_queue() { counted_ = sender_ != nullptr ? sender_->queued().messages : 0; }

  Machine& machine;
  Record record;
  int deliveries = 0;

 private:
  void tick() {
    sender_ != nullptr ? send() : take();
    machine.transport->call_at(machine.transport->now() + 100ms, [this] { tick(); });
  }
  void send() {
    static constexpr std::array kMessage{std::byte{1}};
    if (sender_->state() == StreamState::opening) counted_ = sender_->queued().messages;
    if (sender_->state() == StreamState::opening || sender_->state() == StreamState::failed) return;
    while (const std::optional<Cursor> place = sender_->seek_request()) {
      sender_->seek(*place);
      counted_ = place->messages;
    }
    if (sender_->acknowledged().messages > counted_) {
      counted_ = sender_->acknowledged().messages;
      note_delivery();
    }
    if (sender_->state() != StreamState::failed && sender_->queued().messages <= counted_) sender_->send({kMessage});
  }
  void take() {
    if (const std::optional<Message> message = receiver_->receive()) {
      receiver_->commit(message->end);
      note_delivery();
    }
  }
  void note_delivery() {
    ++deliveries;
    on_delivery_(*this);
  }

  std::function<void(Process&)> on_delivery_;
  SendStream* sender_ = nullptr;
  ReceiveStream* receiver_ = nullptr;
  uint64_t counted_ = 0;
};

enum class Outcome : uint8_t {
  no_succession,
  fenced,
  // These two need a false `no_rivals`. journal/fencing.md shows why no rule at the two ends can stop them.
  two_new_ends,
  clone_and_restore,
  stale_delivery,
  successor_kept_out,
};

class History {
 public:
  History(const Elder& elder, const Way& way)
      : facts_(elder),
        launcher_(way.launcher),
        accepts_new_peer_(way.accepts_new_peer),
        peer_role_(elder.role == kSender ? kReceiver : kSender) {
    bed_.filter = [this](const sim::Datagram& packet) { return route(packet), false; };
    is_cut_ = !elder.has_attached;
    open(kReceiver, dialled_, {elder.has_attached});
    open(kSender, bed_.add_machine(), {elder.has_attached});
    elder_ = latest_[elder.role];
    bed_.run_for(350ms);  // A message now waits at the receiver.
    for (const Role role : {kSender, kReceiver}) backups_[role] = latest_[role]->machine.host.disk().files();
    is_cut_ = true;
    left_ = bed_.now();
    if (elder.is_frozen) elder_->machine.host.pause();
    elder_->disregard_queue();
  }
  ~History() {
    for (Process& process : processes_) process.machine.host.kill();
  }

  Outcome play(std::span<const Opening> openings) {
    for (const Opening& opening : openings) {
      replace(opening);
      bed_.run_for(opening.then);
    }
    Process& successor = *latest_[facts_.role];
    if (facts_.outlives_successor) successor.machine.host.kill();
    is_cut_ = false;
    if (facts_.role == kReceiver) answering_ = &elder_->machine;
    elder_->machine.host.resume();
    bed_.run_for(kSuccessorsWait + 1s);
    // An empty receiver that answers at the address fails the sender, since it looks like one that has lost its disk.
    const bool keeps_folders =
        std::ranges::all_of(openings, [](const Opening& each) { return each.folder <= Folder::clone; }) &&
        (facts_.has_attached || facts_.role == kSender);
    if (outcome_ > Outcome::fenced || facts_.outlives_successor ||
        (!has_attempts() && !accepts_new_peer_ && !keeps_folders))
      return outcome_;
    answering_ = &latest_[kReceiver]->machine;
    const int before = successor.deliveries;
    bed_.run_for(kSuccessorsWait + 1s);
    return successor.deliveries > before ? outcome_ : Outcome::successor_kept_out;
  }

 private:
  bool has_attempts() const { return launcher_ == Launcher::counting || launcher_ == Launcher::shared_folder; }

  void route(const sim::Datagram& packet) {
    sim::Datagram moved = packet;
    if (packet.to == dialled_.host.id()) moved.to = answering_->host.id();
    if (packet.from == answering_->host.id()) moved.from = dialled_.host.id();
    const sim::HostId elder = elder_->machine.host.id();
    if (!is_cut_ || (packet.from != elder && moved.to != elder)) bed_.inject(moved, packet.bytes);
  }

  void open(Role role, Machine& machine, Record record) {
    StreamOptions options{.durable = true,
                          .seekable = true,
                          .accepts_new_peer = accepts_new_peer_,
                          .attempts_folder = launcher_ == Launcher::shared_folder ? "/shared" : "",
                          .receiver_name = has_attempts() ? "worker" : ""};
    if (launcher_ == Launcher::counting) options.attempt = attempts_[role], options.peer_attempt = attempts_[1 - role];
    machine.no_rivals = !has_attempts();
    latest_[role] =
        &processes_.emplace_back(machine, role, dialled_, options, record, [this, role](const Process& process) {
          if (role == facts_.role) on_delivery(process);
        });
    opened_[role] = bed_.now();
    if (role == kReceiver) answering_ = &machine;
  }

  void replace(const Opening& opening) {
    Process& last = *latest_[opening.role];
    if (&last != elder_ || launcher_ == Launcher::killing) last.machine.host.kill();
    Machine& machine = is_in_place(opening.folder) ? last.machine : bed_.add_machine();
    machine.host.kill();
    sim::SimulatedDisk& disk = machine.host.disk();
    const bool is_old = opening.folder == Folder::backup || opening.folder == Folder::restored;
    if (opening.folder == Folder::rebooted) disk.lose_power();
    if (opening.folder == Folder::clone) disk.clone(last.machine.host.disk());
    if (opening.folder == Folder::copy) disk.replace(last.machine.host.disk().files());
    if (is_old) disk.replace(backups_[opening.role]);
    has_cloned_elder_ |= opening.folder == Folder::clone && &last == elder_;
    machine.restart();
    if (launcher_ == Launcher::counting) ++attempts_[opening.role];
    const Record restored{facts_.has_attached && is_old};
    open(opening.role, machine, opening.folder <= Folder::copy ? last.record : restored);
  }

  void on_delivery(const Process& process) {
    Record& peer = latest_[peer_role_]->record;
    if (&process != elder_) {
      // An application learns of a delivery at its next tick, so an earlier one may be from the peer before.
      const bool is_of_this_peer = bed_.now() > opened_[peer_role_] + 110ms;
      peer.has_successor |= is_of_this_peer;
      successors_peer_knew_elder_ |= is_of_this_peer && peer.has_elder;
      outcome_ = std::max(outcome_, Outcome::fenced);
    } else if (outcome_ == Outcome::fenced) {
      outcome_ = judge_stale_delivery(peer);
    }
  }

  Outcome judge_stale_delivery(const Record& peer) const {
    if (launcher_ != Launcher::silent) return Outcome::stale_delivery;
    // Nobody that served the successor could wait out the lease of a receiver that it did not know.
    const bool is_within_lease = facts_.role == kReceiver && bed_.now() < left_ + kLease;
    if (!successors_peer_knew_elder_ && (!peer.has_successor || is_within_lease)) return Outcome::two_new_ends;
    return has_cloned_elder_ && !peer.has_successor ? Outcome::clone_and_restore : Outcome::stale_delivery;
  }

  const Elder facts_;
  const Launcher launcher_;
  const bool accepts_new_peer_;
  const Role peer_role_;
  Testbed bed_;
  Machine& dialled_ = bed_.add_machine();
  Machine* answering_ = &dialled_;
  std::deque<Process> processes_;
  std::array<Process*, 2> latest_{};
  std::array<Time, 2> opened_;
  std::array<uint32_t, 2> attempts_{};
  Process* elder_ = nullptr;
  std::array<sim::SimulatedDisk::Files, 2> backups_;
  Time left_;
  bool is_cut_ = false;
  bool has_cloned_elder_ = false;
  bool successors_peer_knew_elder_ = false;
  Outcome outcome_ = Outcome::no_succession;
};

class EverySuccession : public testing::TestWithParam<std::tuple<Role, bool, bool, bool, Way>> {
 protected:
  void search(size_t length, const std::vector<Folder>& folders, const std::vector<Duration>& delays) {
    extend(length, folders, delays);
    EXPECT_GT(counts_[Outcome::fenced], 0);
    for (const auto& [outcome, count] : counts_)
      RecordProperty(fmt::format("outcome{}", static_cast<int>(outcome)), count);
  }

 private:
  void extend(size_t length, const std::vector<Folder>& folders, const std::vector<Duration>& delays) {
    const bool has_successor = std::ranges::count(openings_, elder_.role, &Opening::role) > 0;
    if (openings_.size() == length) return has_successor ? play() : void();
    for (const Role role : {kSender, kReceiver}) {
      for (const Folder folder : folders) {
        if (role == elder_.role && !has_successor && is_in_place(folder)) continue;  // The elder has locked it.
        for (const Duration delay : delays) {
          openings_.push_back({role, folder, delay});
          extend(length, folders, delays);
          openings_.pop_back();
        }
      }
    }
  }

  void play() {
    const Outcome outcome = History(elder_, get<Way>(GetParam())).play(openings_);
    if (++counts_[outcome] > 5 || outcome < Outcome::stale_delivery) return;
    std::string text = outcome == Outcome::stale_delivery ? "the elder delivered after" : "nobody delivered after";
    for (const auto& [role, folder, then] : openings_) {
      text += fmt::format(" [{}, {}, {}]", role == kSender ? "sender" : "receiver",
                          kFolderNames[static_cast<size_t>(folder)], to_string(then));
    }
    ADD_FAILURE() << text;
  }

  const Elder elder_{get<0>(GetParam()), get<1>(GetParam()), get<2>(GetParam()), get<3>(GetParam())};
  std::vector<Opening> openings_;
  std::map<Outcome, int> counts_;
};

// The delays and their sums lie on both sides of an attachment, the lease and a successor's wait.
TEST_P(EverySuccession, OfTwoOpenings) { search(2, kAllFolders, {20ms, 450ms, 2900ms, 3100ms, 3700ms}); }

// The numbers from a shared folder are judged as a launcher's are, so only the short histories have every way.
class EverySuccessionOfThree : public EverySuccession {};

TEST_P(EverySuccessionOfThree, SlowOpenings) { search(3, kAllFolders, {3700ms}); }

TEST_P(EverySuccessionOfThree, QuickOpenings) {
  search(3, {Folder::same, Folder::clone, Folder::copy, Folder::backup, Folder::empty}, {450ms, 3700ms});
}

std::string name_of(const testing::TestParamInfo<EverySuccession::ParamType>& info) {
  const auto [role, is_frozen, has_attached, outlives_successor, way] = info.param;
  return fmt::format("{}{}{}{}{}{}", is_frozen ? "Frozen" : "CutOff", has_attached ? "" : "New",
                     role == kSender ? "Sender" : "Receiver", outlives_successor ? "Alone" : "",
                     std::array{"", "WithAttempts", "WithAFolder", "Killed"}[static_cast<size_t>(way.launcher)],
                     way.accepts_new_peer ? "Accepting" : "");
}

INSTANTIATE_TEST_SUITE_P(, EverySuccession,
                         testing::Combine(testing::Values(kSender, kReceiver), testing::Bool(), testing::Bool(),
                                          testing::Bool(),
                                          testing::Values(Way{Launcher::silent}, Way{Launcher::counting},
                                                          Way{Launcher::shared_folder}, Way{Launcher::counting, true},
                                                          Way{Launcher::shared_folder, true})),
                         name_of);
INSTANTIATE_TEST_SUITE_P(, EverySuccessionOfThree,
                         testing::Combine(testing::Values(kSender, kReceiver), testing::Bool(), testing::Bool(),
                                          testing::Bool(),
                                          testing::Values(Way{Launcher::silent}, Way{Launcher::counting})),
                         name_of);
// A dead elder is the same however it left, and outlives nobody.
INSTANTIATE_TEST_SUITE_P(NoRivals, EverySuccession,
                         testing::Combine(testing::Values(kSender, kReceiver), testing::Values(true), testing::Bool(),
                                          testing::Values(false),
                                          testing::Values(Way{Launcher::killing}, Way{Launcher::killing, true})),
                         name_of);

}  // namespace
}  // namespace taketurns
