// Deals the messages of fast streams among an endpoint's shards.
#pragma once

#include "dealing/agreement.h"
#include "dealing/post_batches.h"

namespace taketurns {

/// A dealt stream begins as a plain stream between the two homes. Once that has carried a lot, its ends agree on one
/// stripe for each of the receiver's shards, which is a plain stream too:
///
///  1. A receiver that has shards opens a stream back, and a sender that has shards and is fast listens for it.
///  2. If that opens, the receiver opens its stripes and sends their ports.
///  3. Once all the stripes have opened, the sender ends the first stream with an empty message.
///
/// Later messages follow a Rotation. If any step fails, as behind a firewall, they stay on the first stream, and the
/// ends try again later.
///
/// If a stripe stalls later, the sender tests the first stream with another empty message. If that is acknowledged and
/// the stripe stays stalled, it closes all stripes and sends a Recall. The ends then try again as above.
///
/// Only the home's thread uses the dealer and its streams, and it must outlive them. They are ephemeral and have no
/// end. No message may be empty, and each needs a posted buffer of its own size before it is received. The
/// receiver's window must not be zero.
class Dealer {
 public:
  Dealer(Core& home, ShardSet& shards) : home_(home), shards_(shards), posts_(home, shards) {}

  /// As Transport's calls. An endpoint without other shards gets plain streams, which work with any peer's.
  std::unique_ptr<SendStream> open_sender(const Address& peer, std::string name, SenderOptions options);
  /// `sender` returns where the sender's home can be dialled, if that is known.
  std::unique_ptr<ReceiveStream> open_receiver(std::function<std::optional<Address>()> sender, std::string name,
                                               ReceiverOptions options);
  /// For work on `size` bytes. It is dealt too while messages are, since the other shards then have all the cores.
  [[nodiscard]] TaskHandle start_task(size_t size, std::function<void()> work, std::function<void()> done);
  /// How many shards receive at once.
  int width() const { return dealing_receivers_ > 0 ? shards_.count() - 1 : 1; }

 private:
  friend class DealtSender;
  friend class DealtReceiver;

  int shard_for_stripe() { return 1 + static_cast<int>(stripes_opened_++ % (shards_.count() - 1)); }

  Core& home_;
  ShardSet& shards_;
  PostBatches posts_;
  int dealing_receivers_ = 0;
  size_t stripes_opened_ = 0;
  Rotation tasks_;
};

}  // namespace taketurns
