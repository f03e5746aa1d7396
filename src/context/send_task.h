#pragma once

#include "context/pins.h"
#include "durable/digest_parts.h"
#include "wire/session_keys.h"

namespace taketurns {

/// A data packet that has its number and its place in a batch, and has yet to be sealed.
struct PlannedPacket {
  void seal(PacketKeys& keys, std::byte* batch) const;

  PacketNumber number = 0;
  DataContext covered{};
  ByteSpan payload;
  uint32_t padding_from = 0;  ///< The offset in the batch where the padding before this packet begins.
  uint32_t start = 0;         ///< The offset of the packet itself.
  bool needs_digest = false;
};

/// Seals one batch and sends it, on any lane.
class SendTask final : public Task, public Pin {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void on_finished(SendTask& task) = 0;
  };

  SendTask(Lanes& lanes, std::unique_ptr<Transmitter> transmitter);

  void begin(Owner& owner, LaneKeys& keys, DigestParts& digest);
  /// Pins the message, and returns a new packet for the caller to fill in.
  PlannedPacket& add(uint64_t message, Pins& pins);
  void submit(PortIndex from, const Rail& to, size_t length, size_t stride);
  /// Ends the task's use, whether or not on_finished() has been called.
  void retire();

  PacketNumber first_number() const { return packets_.front().number; }
  PacketNumber last_number() const { return packets_.back().number; }
  /// When the batch was handed to the kernel, if it has been. Its Ack may arrive before on_finished() is called.
  std::optional<Time> sent() const;
  /// When the system call returned. It is valid from on_finished() on.
  Time left() const { return left_; }

 private:
  void run(LaneIndex lane) override;
  void on_finished() override;
  void finish_with_buffers() override;

  Lanes& lanes_;
  const std::unique_ptr<Transmitter> transmitter_;
  Owner* owner_ = nullptr;
  LaneKeys* keys_ = nullptr;
  std::vector<PlannedPacket> packets_;
  PartDigester digester_;
  size_t length_ = 0;
  size_t stride_ = 0;
  bool is_submitted_ = false;
  std::atomic<Time> sent_ = kNever;
  Time left_;
};

}  // namespace taketurns
