// Plays every short history in which either or both ends of a running stream are replaced, while their elders live on.
// Meanwhile a cleaner removes files from the folder of attempts, whose names the hosts may cache.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "durable/lease.h"
#include "protocol/testbed.h"

namespace taketurns {
namespace {

enum class Move : uint8_t {
  sender_on_a_copy,
  sender_on_nothing,
  receiver_on_a_copy,
  receiver_on_nothing,
  purge,  ///< Removes all but the latest file of each end.
  empty,
};
constexpr std::array kMoveNames{
    "sender on a copy", "sender on nothing", "receiver on a copy", "receiver on nothing", "purge", "empty"};

bool replaces_sender(Move move) { return move <= Move::sender_on_nothing; }
bool replaces_receiver(Move move) { return move == Move::receiver_on_a_copy || move == Move::receiver_on_nothing; }

/// What the first pair does meanwhile. It reaches no later process until the moves have been made.
enum class Elders : uint8_t { run, frozen, cut_apart };
enum class Guard : uint8_t {
  folder,
  cached_folder,
  name,  ///< A launcher counts attempts, and moves the receiver's name. That stops only elders that are away.
};

/// One opening. A sender queues a message at each tick, which says when that was, and a receiver takes what it can.
struct End {
  Machine* machine = nullptr;
  SendStream* sender = nullptr;
  ReceiveStream* receiver = nullptr;
  Time replaced = kNever;
  Time first_taken = kNever;
  Time last_taken = Time::min();
  Time latest_message = Time::min();  ///< When the latest that it took, or had acknowledged, was queued.
  std::map<uint64_t, Time> queued_at;
};

class PairHistory {
 public:
  PairHistory(Elders elders, Guard guard) : guard_(guard) {
    Machine& receiving = add_machine();
    Machine& sending = add_machine();
    for (int attempt = 0; attempt < 2; ++attempt) {  // The first leaves files to purge.
      for (Machine* machine : {&receiving, &sending}) machine->restart();
      open_receiver(receiving);
      open_sender(sending);
      bed_.run_for(attempt == 0 ? kSuccessorsWait + 300ms : 350ms);
    }
    const std::array ids{sending.host.id(), receiving.host.id()};
    bed_.filter = [=](const sim::Datagram& packet) {
      const auto count = std::ranges::count(ids, packet.from) + std::ranges::count(ids, packet.to);
      return count == 0 || (count == 2 && elders == Elders::run);
    };
    if (elders == Elders::frozen) sending.host.pause(), receiving.host.pause();
  }
  ~PairHistory() {
    for (Machine* machine : machines_) machine->host.kill();
  }

  /// Returns the promise that was broken, if any.
  std::string play(std::span<const Move> moves, Duration delay) {
    for (const Move move : moves) {
      make(move);
      bed_.run_for(delay);
    }
    if (guard_ == Guard::name) bed_.run_for(kSuccessorsWait);
    bed_.filter = nullptr;
    for (Machine* machine : machines_) machine->host.resume();
    bed_.run_for(kSuccessorsWait + 1500ms);
    for (const std::deque<End>* ends : {&senders_, &receivers_}) {
      if (std::ranges::any_of(*ends, [&](const End& end) { return end.latest_message > end.replaced; }))
        return "a process delivered what was queued after it had been replaced";
    }
    for (size_t index = 0; index + 1 < receivers_.size(); ++index) {
      if (receivers_[index].last_taken > receivers_.back().first_taken)
        return "a receiver took a message after its successor";
    }
    if (std::ranges::count(moves, Move::empty) > 0) return {};
    const Time before = bed_.now();
    bed_.run_for(kSuccessorsWait + 2s);
    return senders_.back().latest_message > before ? "" : "the last two processes deliver nothing";
  }

 private:
  Machine& add_machine() {
    Machine& machine = *machines_.emplace_back(&bed_.add_machine());
    machine.no_rivals = false;
    machine.checks_source = true;
    if (guard_ == Guard::cached_folder) machine.host.disk().shared_view().cache();
    machine.host.set_name_server([this](const std::string&) {
      std::promise<std::vector<Address>> answer;
      answer.set_value({receivers_.back().machine->host.address()});
      return answer.get_future();
    });
    return machine;
  }

  StreamOptions options_for(const std::deque<End>& own, const std::deque<End>& peers) const {
    StreamOptions options{.durable = true, .seekable = true, .receiver_name = "worker"};
    if (guard_ != Guard::name) options.attempts_folder = "/shared";
    if (guard_ == Guard::name)
      options.attempt = own.size() - 1, options.peer_attempt = std::max<size_t>(peers.size(), 1) - 1;
    return options;
  }
  End& succeed(std::deque<End>& ends, Machine& machine) {
    if (!ends.empty()) ends.back().replaced = bed_.now();
    return ends.emplace_back(End{&machine});
  }
  void open_sender(Machine& machine) {
    End& end = succeed(senders_, machine);
    end.sender = &machine.open_sender(std::string("worker:7000"), options_for(senders_, receivers_));
    tick(end);
  }
  void open_receiver(Machine& machine) {
    End& end = succeed(receivers_, machine);
    end.receiver = &machine.open_receiver({options_for(receivers_, senders_)});
    tick(end);
  }

  void make(Move move) {
    sim::SharedStore& files = *bed_.shared_files;
    if (move == Move::empty) return files.clear();
    if (move == Move::purge) {
      for (auto file = files.begin(); file != files.end();) {
        const auto next = std::next(file);
        const bool has_later =
            next != files.end() && next->first.starts_with(file->first.substr(0, file->first.rfind('/')));
        file = has_later ? files.erase(file) : next;
      }
      return;
    }
    Machine& machine = add_machine();
    const End& last = replaces_sender(move) ? senders_.back() : receivers_.back();
    if (move == Move::sender_on_a_copy || move == Move::receiver_on_a_copy)
      machine.host.disk().replace(last.machine->host.disk().files());
    // A name cannot stop a predecessor that runs on.
    if (guard_ == Guard::name && last.machine != machines_[0] && last.machine != machines_[1])
      last.machine->host.kill();
    replaces_sender(move) ? open_sender(machine) : open_receiver(machine);
  }

  void tick(End& end) {
    end.sender != nullptr ? send(end) : take(end);
    Transport& transport = *end.machine->transport;
    transport.call_at(transport.now() + 150ms, [this, &end] { tick(end); });
  }
  void send(End& end) {
    SendStream& sender = *end.sender;
    if (const auto queued = end.queued_at.find(sender.acknowledged().messages); queued != end.queued_at.end())
      end.latest_message = std::max(end.latest_message, queued->second);
    if (sender.state() != StreamState::flowing && !sender.seek_request()) return;
    while (const std::optional<Cursor> place = sender.seek_request()) sender.seek(*place), end.queued_at.clear();
    if (sender.state() == StreamState::failed) return;
    static constexpr std::array kMessage{std::byte{1}};
    sender.send({kMessage});
    end.queued_at[sender.queued().messages] = bed_.now();
  }
  // It leaves a backlog, and learns when a message was queued from the last sender that has it.
  void take(End& end) {
    for (int left = 2; left > 0; --left) {
      const std::optional<Message> message = end.receiver->receive();
      if (!message) return;
      end.receiver->commit(message->end);
      end.first_taken = std::min(end.first_taken, end.last_taken = bed_.now());
      for (End& sender : senders_) {
        const auto queued = sender.queued_at.find(message->end.messages);
        if (queued == sender.queued_at.end() ||
            end.receiver->status().peer.value().host != sender.machine->host.address().host)
          continue;
        for (End* each : {&sender, &end}) each->latest_message = std::max(each->latest_message, queued->second);
      }
    }
  }

  const Guard guard_;
  Testbed bed_;
  std::vector<Machine*> machines_;
  std::deque<End> senders_;
  std::deque<End> receivers_;
};

class EveryPairSuccession : public testing::TestWithParam<std::tuple<Elders, Guard>> {
 protected:
  void extend(size_t length) {
    const auto [elders, guard] = GetParam();
    const bool has_both =
        std::ranges::any_of(moves_, replaces_sender) && std::ranges::any_of(moves_, replaces_receiver);
    const bool has_one = std::ranges::any_of(moves_, [](Move move) { return move < Move::purge; });
    for (const Duration delay : {20ms, 1100ms, 3700ms}) {
      if (!(guard == Guard::name ? has_both : has_one)) break;
      ++played_;
      const std::string broken = PairHistory(elders, guard).play(moves_, delay);
      if (broken.empty() || ++failures_ > 5) continue;
      std::vector<const char*> names(moves_.size());
      std::ranges::transform(moves_, names.begin(), [](Move move) { return kMoveNames.at(static_cast<size_t>(move)); });
      ADD_FAILURE() << fmt::format("{} after {}, {} apart", broken, names, to_string(delay));
    }
    if (moves_.size() == length) return;
    for (size_t move = 0; move < (guard == Guard::name ? 4 : kMoveNames.size()); ++move) {
      moves_.push_back(static_cast<Move>(move));
      extend(length);
      moves_.pop_back();
    }
  }

  std::vector<Move> moves_;
  int played_ = 0;
  int failures_ = 0;
};

TEST_P(EveryPairSuccession, OfThreeMoves) {
  extend(3);
  RecordProperty("played", played_);
  EXPECT_EQ(failures_, 0) << "of " << played_;
}

std::string name_of_pair(const testing::TestParamInfo<EveryPairSuccession::ParamType>& info) {
  const auto [elders, guard] = info.param;
  return fmt::format("{}{}", std::array{"Running", "Frozen", "CutApart"}.at(static_cast<size_t>(elders)),
                     std::array{"WithAFolder", "WithACachedFolder", "WithAName"}.at(static_cast<size_t>(guard)));
}

INSTANTIATE_TEST_SUITE_P(, EveryPairSuccession,
                         testing::Combine(testing::Values(Elders::run, Elders::frozen, Elders::cut_apart),
                                          testing::Values(Guard::folder, Guard::cached_folder)),
                         name_of_pair);
INSTANTIATE_TEST_SUITE_P(Away, EveryPairSuccession,
                         testing::Combine(testing::Values(Elders::frozen, Elders::cut_apart),
                                          testing::Values(Guard::name)),
                         name_of_pair);

}  // namespace
}  // namespace taketurns
