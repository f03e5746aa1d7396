#include "sim/fabric.h"

#include <gtest/gtest.h>

namespace taketurns::sim {
namespace {

using namespace std::chrono_literals;

/// Two hosts, a fast port and then a 1 Gbit/s one, and datagrams under the hollow cipher, numbered by their nonce.
class HollowFabric : public testing::Test, private Receiver {
 protected:
  HollowFabric() {
    fabric_.add_port({parse_rate("1Tbit"), 10ms, 10us, Random(1)});
    fabric_.add_port({parse_rate("1Gbit"), 10ms, 10us, Random(2)});
    fabric_.add_host(*this);
    fabric_.add_host(*this);
  }

  void send(int count, size_t size = 1472) {
    for (int number = 0; number < count; ++number) {
      std::vector<std::byte> bytes(size, static_cast<std::byte>(number));
      const std::span<std::byte> body = std::span(bytes).subspan(kHeader, size - kHeader - kTagSize);
      cipher_->seal(number, std::span(bytes).first(kHeader), body, body.data());
      fabric_.send({.from = 0, .to = 1, .bytes = bytes});
    }
  }

  EventQueue queue_;
  Fabric fabric_{queue_, {.route = [](HostId, HostId) { return std::vector<PortId>{0, 1}; }, .hollow = true}};
  std::vector<Time> arrivals_;
  std::vector<int> opened_;

 private:
  static constexpr size_t kHeader = 20;

  void receive(const Datagram& datagram) override {
    arrivals_.push_back(queue_.now());
    std::vector<std::byte> plain(datagram.bytes.size());
    const int number = static_cast<int>(datagram.bytes[0]);
    if (cipher_->open(number, datagram.bytes.first(kHeader), datagram.bytes.subspan(kHeader), plain.data())) {
      opened_.push_back(number);
    }
  }

  std::unique_ptr<Cipher> cipher_ = make_hollow_crypto(Random(3))->make_cipher({});
};

TEST_F(HollowFabric, EachPacketArrivesAtItsOwnTime) {
  send(3);
  queue_.run_until(Time(1s));
  EXPECT_EQ(opened_, (std::vector{0, 1, 2}));
  EXPECT_EQ(arrivals_, (std::vector{Time(32012ns), Time(44012ns), Time(56012ns)}));
}

TEST_F(HollowFabric, ACorruptedDatagramNeverOpensNorDoesItsDuplicate) {
  fabric_.port(1).impair({.corrupt = 1, .duplicate = 1});
  for (const size_t size : {40, 100, 512, 540, 1472}) send(100, size);
  queue_.run_until(Time(1s));
  EXPECT_EQ(arrivals_.size(), 1000U);
  EXPECT_EQ(opened_.size(), 0U);
}

TEST_F(HollowFabric, AnIntactDatagramOpensAndSoDoesItsDuplicate) {
  fabric_.port(1).impair({.duplicate = 1});
  for (const size_t size : {40, 100, 512, 540, 1472}) send(100, size);
  queue_.run_until(Time(1s));
  EXPECT_EQ(arrivals_.size(), 1000U);
  EXPECT_EQ(opened_.size(), 1000U);
}

TEST_F(HollowFabric, APausedPortKeepsItsQueueInOrder) {
  send(5);
  queue_.run_until(Time(40us));
  fabric_.set_state(1, PortState::paused);
  send(1);
  queue_.run_until(Time(1s));
  EXPECT_EQ(opened_, (std::vector{0, 1}));
  fabric_.set_state(1, PortState::running);
  queue_.run_until(Time(2s));
  EXPECT_EQ(opened_, (std::vector{0, 1, 2, 3, 4, 0}));
}

TEST_F(HollowFabric, ADeadPortLosesItsQueue) {
  send(5);
  queue_.run_until(Time(40us));
  fabric_.set_state(1, PortState::dead);
  send(1);
  queue_.run_until(Time(1s));
  fabric_.set_state(1, PortState::running);
  queue_.run_until(Time(2s));
  EXPECT_EQ(opened_, (std::vector{0, 1}));
}

}  // namespace
}  // namespace taketurns::sim
