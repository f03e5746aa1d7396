// A stream is reopened again and again, each time from a random mix of all the disks and cursors that it has ever had.
#include "durable/cursor_file.h"
#include "durable/digest.h"
#include "protocol/two_machines.h"

namespace taketurns {
namespace {

using Files = sim::SimulatedDisk::Files;
using Records = std::vector<uint64_t>;  // Each stands for a message that ends in its own CRC.

constexpr size_t kRecordSize = 16;
constexpr size_t kLength = 12;

std::vector<std::byte> bytes_of(std::span<const uint64_t> records) {
  std::vector<std::byte> bytes;
  for (const uint64_t& record : records) {
    const std::array words{record, extend_crc(0, std::as_bytes(std::span(&record, 1)))};
    std::ranges::copy(std::as_bytes(std::span(words)), std::back_inserter(bytes));
  }
  return bytes;
}

/// What the receiving application has saved.
struct Checkpoint {
  Records records;
  Cursor cursor;
};

struct Counts {
  int repeats_acknowledged = 0;
  int delivered_after_a_crc = 0;
  int diverged = 0;
  int fenced = 0;  // Such a round compares nothing.
};

class MixedBackups : TwoMachines {
 public:
  MixedBackups(uint64_t seed, Counts& counts) : random_(seed), counts_(counts) {
    accept_new_peers();
    for (uint64_t old_runs = random_.below(3); old_runs > 0; --old_runs) add_a_run_with_a_crc();
  }

  void play_a_round() {
    held_ = recent(checkpoints_);
    source_ = random_.chance(0.7) ? held_.records : any(checkpoints_).records;
    if (!source_.empty() && random_.chance(0.2)) source_[random_.below(source_.size())] ^= 1;
    while (source_.size() < kLength) source_.push_back(random_.below(2));
    restart_on(a, recent(sender_disks_));
    Files disk = recent(receiver_disks_);
    const std::string ends = CursorFile::name_for("s", "ends");
    if (const Files& other = recent(receiver_disks_); other.contains(ends)) disk[ends] = other.at(ends);
    restart_on(b, disk);
    const bool seekable = random_.chance(0.5);
    receiver_ = &b.open_receiver({{.durable = true, .resume_from = held_.cursor, .seekable = seekable}});
    sender_ = &a.open_sender(b, {.durable = true, .resume_from = draw_start(), .seekable = seekable});
    first_queued_ = sender_->queued().messages;
    is_changed_ = digest_before(first_queued_) != sender_->queued().digest;
    bed.run_until([this] { return receiver_->state() != StreamState::opening || failure_of(*sender_); }, 100ms);
    const size_t held_before = held_.records.size();
    for (uint64_t steps = random_.below(held_before + 4); steps > 0; --steps) {
      send();
      bed.run_for(10ms);
      receive();
      bed.run_for(random_.up_to(20ms));
      check();
    }
    const uint64_t acknowledged = sender_->acknowledged().messages;
    counts_.repeats_acknowledged += first_queued_ < acknowledged && acknowledged < held_before;
    counts_.delivered_after_a_crc += acknowledged > held_before && receiver_->peer_details().crc_bytes > 0;
    counts_.diverged += failure_of(*sender_) == ErrorCode::diverged;
    counts_.fenced += failure_of(*sender_) == ErrorCode::fenced || failure_of(*receiver_) == ErrorCode::fenced;
    checkpoints_.push_back(held_);
    keep_disks();
  }

 private:
  template <class Item>
  const Item& any(const std::vector<Item>& items) {
    return items[random_.below(items.size())];
  }
  template <class Item>
  const Item& recent(const std::vector<Item>& items) {
    return random_.chance(0.7) ? items.back() : any(items);
  }

  static void restart_on(Machine& machine, const Files& files) {
    machine.host.kill();
    machine.host.disk().replace(files);
    machine.restart();
  }
  void keep_disks() {
    sender_disks_.push_back(a.host.disk().files());
    receiver_disks_.push_back(b.host.disk().files());
  }
  bool source_begins_with(const Records& records) const {
    return std::equal(records.begin(), records.end(), source_.begin());
  }

  void add_a_run_with_a_crc() {
    Records records(1 + random_.below(4));
    for (uint64_t& record : records) record = random_.below(2);
    const auto crc_at = [&](size_t count) {
      return Cursor{count, count * kRecordSize, extend_crc(0, bytes_of(std::span(records).first(count)))};
    };
    checkpoints_.push_back({records, crc_at(records.size())});
    size_t count = records.size();
    for (const auto& [machine, role] : {std::pair(&b, "receiver"), std::pair(&a, "sender")}) {
      restart_on(*machine, {});
      count -= random_.below(std::min<size_t>(count, 1) + 1);
      CursorFile file(&machine->host.disk(), CursorFile::name_for("s", role), [](const std::optional<Error>&) {});
      file.save({.cursor = crc_at(count), .highest_epoch = 1, .peer_epoch = 1, .crc_bytes = count * kRecordSize});
      bed.run_for(100ms);
    }
    keep_disks();
  }

  std::optional<Cursor> draw_start() {
    if (random_.chance(0.2)) return std::nullopt;
    const Checkpoint& earlier = any(checkpoints_);
    return source_begins_with(earlier.records) ? earlier.cursor : Cursor{};
  }

  uint64_t digest_before(uint64_t messages) const {
    return sender_->show_source(0, bytes_of(std::span(source_).first(messages)));
  }

  void send() try {
    if (std::optional<Cursor> place = sender_->seek_request()) {
      first_queued_ = place->messages;
      const uint64_t digest = digest_before(place->messages);
      place->digest = digest;
      return sender_->seek(*place);
    }
    const uint64_t next = sender_->queued().messages;
    if (!failure_of(*sender_) && next < kLength) sender_->send(Payload::copy_of(bytes_of({&source_[next], 1})));
  } catch (const Error& error) {
    EXPECT_TRUE(is_changed_) << error.what();
    EXPECT_THAT(error.what(), testing::HasSubstr("are not the ones"));
  }

  void receive() {
    while (const std::optional<Message> message = receiver_->receive()) {
      ASSERT_EQ(message->end.messages, held_.records.size() + 1);
      std::memcpy(&held_.records.emplace_back(), message->payload.bytes.data(), sizeof(uint64_t));
      held_.cursor = message->end;
      expect_held_up_to(held_.records.size());
      if (random_.chance(0.6)) receiver_->commit(message->end);
    }
  }

  void check() { expect_held_up_to(sender_->acknowledged().messages); }
  void expect_held_up_to(uint64_t end) {
    for (uint64_t index = first_queued_; index < end; ++index) {
      ASSERT_LT(index, held_.records.size());
      ASSERT_EQ(held_.records[index], source_[index]) << index;
    }
  }

  Random random_;
  Counts& counts_;
  std::vector<Checkpoint> checkpoints_{1};
  std::vector<Files> sender_disks_{1};
  std::vector<Files> receiver_disks_{1};
  Checkpoint held_;
  Records source_;
  uint64_t first_queued_ = 0;
  bool is_changed_ = false;  // The source does not lead to the cursor that the sender was opened at.
  SendStream* sender_ = nullptr;
  ReceiveStream* receiver_ = nullptr;
};

TEST(Backups, InAnyMixAcknowledgeAndContinueOnlyWhatTheReceivingApplicationHolds) {
  Counts counts;
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    MixedBackups stream(seed, counts);
    for (int round = 0; round < 30; ++round) {
      stream.play_a_round();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", round " << round;
    }
  }
  EXPECT_GT(counts.repeats_acknowledged, 100);
  EXPECT_GT(counts.delivered_after_a_crc, 100);
  EXPECT_GT(counts.diverged, 100);
  EXPECT_EQ(counts.fenced, 0);
}

}  // namespace
}  // namespace taketurns
