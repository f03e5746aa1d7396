// A receiving core whose lanes run only when the test lets them, while packets are repeated and damaged.
#include <gtest/gtest.h>

#include "core/core.h"
#include "crypto/system_crypto.h"
#include "sockets/socket_network.h"
#include "test_bytes.h"
#include "wire/packet.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

class HeldLanes final : public Lanes {
 public:
  int count() const override { return 2; }
  bool wants(Bytes /*batch*/) override { return false; }
  void submit(Task& task, LaneIndex /*near*/) override { held_.emplace_back(&task, false); }
  void wait(Task& task) override {
    if (!std::exchange(find(task)->second, true)) task.run(1);
  }
  void withdraw(Task& task) override { held_.erase(find(task)); }

  bool holds_any() const { return !held_.empty(); }
  void finish_newest_first() {
    while (holds_any()) {
      Task& task = *held_.back().first;
      wait(task);
      withdraw(task);
      task.on_finished();
    }
  }

 private:
  using Held = std::vector<std::pair<Task*, bool>>;  // With whether it has run.
  Held::iterator find(const Task& task) { return std::ranges::find(held_, &task, &Held::value_type::first); }

  Held held_;
};

class UnderLanes : public testing::Test {
 protected:
  static Time now() { return std::chrono::steady_clock::now(); }

  void ingest(const ReceivedBatch& batch, ByteVector bytes) {
    const auto lent = std::make_shared<const ByteVector>(std::move(bytes));
    core_->ingest(now(), {batch.from, batch.arrived, batch.routers, batch.port, {lent}}, *lent, batch.stride);
  }

  /// Hands each batch that has come to `take`.
  void make_pass(const std::function<void(const ReceivedBatch&)>& take) {
    ASSERT_LT(now(), deadline_);
    sending_.poll();
    while (const std::optional<ReceivedBatch> batch = network_.receive()) take(*batch);
    core_->poll(now());
  }

  uint64_t rejected() const { return core_->statistics().packets_rejected; }

  const Time deadline_ = now() + 60s;
  const Key key_ = Key::generate();
  const ByteVector message_ = random_bytes(2'000'000);
  ByteVector buffer_ = ByteVector(message_.size());
  SocketNetwork network_{loopback(), {}, TransportClock(1)};
  const std::unique_ptr<Crypto> crypto_ = make_system_crypto();
  HeldLanes lanes_;
  const std::unique_ptr<Core> core_ =
      make_core({.network = network_, .crypto = *crypto_, .lanes = &lanes_}, key_, {}, now());
  EventLoop sending_{{.listen = loopback(), .key = key_, .settings = {.mtu = Bytes(1500)}, .lanes = 1}};
  const std::unique_ptr<ReceiveStream> receiver_ = core_->open_receiver("stream", {});
  const std::unique_ptr<SendStream> sender_ =
      sending_.transport().open_sender(network_.socket().address(), "stream", {});
};

TEST_F(UnderLanes, ARepeatedRequestIsRejected) {
  sender_->send({message_});
  for (int repeated = 0; repeated == 0 && !HasFailure();) {
    make_pass([&](const ReceivedBatch& batch) {
      const bool was_holding = lanes_.holds_any();
      ingest(batch, to_vector(batch.datagrams));
      if (!was_holding || read_header<PacketHeader>(batch.datagrams).kind != kind::kRequest) return;
      const uint64_t before = rejected();
      ingest(batch, to_vector(batch.datagrams));
      EXPECT_GT(rejected(), before);
      ++repeated;
    });
  }
}

TEST_F(UnderLanes, DamagedPacketsNeverReachAMessage) {
  receiver_->post(buffer_);
  sender_->send({message_});
  size_t batches = 0;
  while (!receiver_->has_message() && !HasFailure()) {
    make_pass([&](const ReceivedBatch& batch) {
      // The damage falls on each byte of the header in turn, and on payloads and tags. The sound copy comes first, last
      // or not at all.
      const size_t turn = batches++;
      ByteVector damaged = to_vector(batch.datagrams);
      const size_t length = std::min(batch.stride, damaged.size());
      damaged[turn % 2 == 0 ? turn / 2 % sizeof(DataHeader) : length - 1 - turn % (2 * kTagSize) % length] ^=
          std::byte{1};
      if (turn % 5 < 3) ingest(batch, to_vector(batch.datagrams));
      ingest(batch, std::move(damaged));
      if (turn % 5 == 3) ingest(batch, to_vector(batch.datagrams));
    });
    lanes_.finish_newest_first();
  }
  EXPECT_GT(rejected(), 0);
  EXPECT_TRUE(receiver_->receive());
  EXPECT_TRUE(buffer_ == message_);
}

}  // namespace
}  // namespace taketurns
