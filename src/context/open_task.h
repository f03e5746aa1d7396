#pragma once

#include "context/pins.h"
#include "durable/digest_parts.h"
#include "wire/session_keys.h"

namespace taketurns {

/// A packet that has reached a session, and has yet to be acknowledged.
struct Arrival {
  enum class Kind : uint8_t {
    reserved,  ///< Data that a lane will decrypt straight into its reserved place in a message.
    forged,    ///< Reserved data that has failed authentication.
    stored,    ///< Authenticated data that its stream has already stored.
    request,
    path_probe,
  };

  PacketNumber number = 0;
  Kind kind = Kind::stored;
  DataContext covered{};  ///< Only a data packet has this.
  ByteSpan sealed;        ///< These three are for a reserved packet.
  std::byte* place = nullptr;
  bool is_watched = false;  ///< See Reassembly::places_lines().
  uint64_t token = 0;       ///< A path probe's.
  bool wants_large_echo = false;

  /// Decrypts a data packet into `place`, and returns whether it is genuine. A watched place is untouched otherwise.
  bool open(PacketKeys& keys) const;
  size_t length() const { return sealed.size() - kTagSize; }
  size_t end() const { return covered.header.offset + length(); }
};

/// Holds packets that arrived together, so that any lane can decrypt the reserved ones, which belong to one stream.
class OpenTask final : public Task, public Pin {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void on_opened() = 0;
  };

  explicit OpenTask(Lanes& lanes) : lanes_(lanes) { packets_.reserve(kMaxBatchDatagrams); }

  void begin(Owner& owner, LaneKeys& keys, const Rail& from, Time arrived);
  /// Adds a packet that is not reserved, only to keep its place in the order of acknowledgement.
  void add(const Arrival& packet) { packets_.push_back(packet); }
  void add_reserved(const Arrival& packet, const BatchLoan& loan, Pins& pins, DigestParts& digest);
  /// Whether it can take a reserved packet of the stream with these pins.
  bool can_add(const Pins& pins) const { return reserved_in_ == nullptr || (reserved_in_ == &pins && is_held()); }
  /// Passes the task to the lanes. No more packets can be added.
  void submit();
  /// Ends the task's use, whether or not on_finished() has been called.
  void retire();

  bool is_gathering() const { return state_ == State::gathering; }
  bool is_done() const { return state_ == State::done; }
  const Rail& from() const { return from_; }
  Time arrived() const { return arrived_; }
  std::span<const Arrival> packets() const { return packets_; }
  /// Whether a reserved packet has been authenticated.
  bool has_opened(const Arrival& packet) const {
    return &packet < packets_.data() + tried_ && packet.kind == Arrival::Kind::reserved;
  }
  /// Returns the packets from `first` on that can be taken in as one. They have all been opened, follow each other in
  /// number and in one message, and only the last asks for anything. Any other packet is a run by itself.
  std::span<const Arrival> run_from(size_t first) const;

 private:
  enum class State : uint8_t { gathering, submitted, done };

  void run(LaneIndex lane) override;
  void on_finished() override;
  void finish_with_buffers() override;

  Lanes& lanes_;
  Owner* owner_ = nullptr;
  LaneKeys* keys_ = nullptr;
  State state_ = State::done;
  Rail from_;
  Time arrived_;
  BatchLoan loan_;
  const Pins* reserved_in_ = nullptr;
  std::vector<Arrival> packets_;
  PartDigester digester_;
  size_t tried_ = 0;  // The number of packets that run() has dealt with.
};

}  // namespace taketurns
