#pragma once

#include "shared_memory/link_memory.h"
#include "shared_memory/unix_socket.h"

namespace taketurns {

/// A link of two rings in shared memory. Its socket carries a byte to wake a peer that sleeps, and closes when the peer
/// dies. While both ends are awake, it makes no system call.
class RingLink final : public LocalLink {
 public:
  enum class Side : uint8_t { initiator, responder };

  /// The link stays listed in `links` for as long as it lives.
  RingLink(std::unique_ptr<UnixSocket> socket, LinkMemory::Mapping memory, Side side, const Address& peer,
           std::vector<RingLink*>& links);
  RingLink(const RingLink&) = delete;
  ~RingLink() override { std::erase(links_, this); }

  const Address& peer() const override { return peer_; }
  State state() const override;
  bool write(const LinkRecord& record) override;
  std::optional<LinkRecord> peek() override;
  void consume() override;

  Side side() const { return side_; }
  /// Asks the peer to wake this end when there is something to do. Returns false if there already is.
  bool announce_sleep();
  void announce_waking();

 private:
  struct Refused {
    size_t length = 0;
    bool is_data = false;
  };

  const std::unique_ptr<UnixSocket> socket_;
  const LinkMemory::Mapping memory_;
  const Side side_;
  const Address peer_;
  std::vector<RingLink*>& links_;
  RingWriter writer_;
  RingReader reader_;
  std::optional<Refused> refused_;  // The record that last found no room.
  bool is_drained_ = false;         // The peer has gone, and nothing was left to read after that.
};

}  // namespace taketurns
