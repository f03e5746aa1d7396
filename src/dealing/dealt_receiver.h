#pragma once

#include <deque>

#include "dealing/agreement.h"
#include "dealing/dealer.h"
#include "dealing/on_shard.h"
#include "peers/deadline_timer.h"

namespace taketurns {

/// The receiving end of a dealt stream; see Dealer. Its cursors count only messages once it deals.
class DealtReceiver final : public ReceiveStream {
 public:
  DealtReceiver(Dealer& dealer, std::function<std::optional<Address>()> sender, std::string name,
                ReceiverOptions options);
  ~DealtReceiver() override { dealer_.dealing_receivers_ -= is_dealing() ? 1 : 0; }

  StreamState state() const override;
  StreamStatus status() const override;
  Cursor acknowledged() const override { return committed(); }
  void abort(std::string_view reason) override;
  void post(std::span<std::byte> buffer) override;
  void withdraw() override { throw Error(ErrorCode::invalid_argument, "a dealt stream keeps its buffers"); }
  bool has_message() const override;
  std::optional<Message> receive() override;
  void commit(const Cursor& end) override;
  Cursor committed() const override;

 private:
  struct End {
    /// Takes the messages that have arrived in posted buffers, and returns whether the home must be told anything.
    bool follow();
    void commit(uint64_t messages);

    std::unique_ptr<ReceiveStream> stream;
    std::function<void()> on_change;
    StripeStatus status;
    uint64_t posted = 0;
    uint64_t arrived = 0;
    std::deque<Cursor> uncommitted;
    std::vector<size_t> untold;  // The sizes of the messages that the home has not been told of.
  };
  struct Stripe {
    Stripe(PostBatches& posts, int shard) : end(posts, shard) {}

    OnShard<End> end;
    StripeStatus status;
    std::deque<size_t> arrived;  // The sizes of the messages that wait to be received.
    uint64_t committed = 0;
    bool may_owe_commit = false;  // The shard has been posted one since the home last waited for it.
  };

  bool is_dealing() const { return first_dealt_.has_value(); }
  /// Takes the first stream's messages that are not for the application.
  void follow_first();
  std::optional<Message> receive_first();
  void commit_first(uint64_t messages);
  void on_recall(const Message& message);
  void follow_attempt();
  void offer_stripes();
  void open_stripe(int shard);
  void give_up_attempt();
  void start_dealing(const Cursor& end_of_first);
  void post_to_stripe(std::span<std::byte> buffer);
  const StripeStatus* worst_stripe() const;

  Dealer& dealer_;
  const std::function<std::optional<Address>()> sender_;
  const std::function<void()> on_change_;
  ReceiverOptions options_;
  Attempts attempts_;
  uint64_t delivered_by_first_ = 0;
  std::deque<std::span<std::byte>> buffers_;  // Those of the messages that have yet to be received.
  Rotation rotation_;
  std::deque<Stripe*> uncommitted_;      // Those of the dealt messages that have buffers.
  std::optional<uint64_t> first_dealt_;  // The number of the first message that took a stripe.
  uint64_t received_ = 0;                // These two count from there.
  uint64_t committed_ = 0;
  std::optional<Recall> recall_;         // The latest.
  uint64_t repeats_ = 0;                 // How many messages that were received from stripes have yet to come again.
  uint64_t committed_since_recall_ = 0;  // It counts from the stream's start.
  std::deque<Cursor> uncommitted_of_first_;  // They are kept only after a recall.
  std::unique_ptr<ReceiveStream> first_;
  std::unique_ptr<SendStream> offer_;
  std::optional<DeadlineTimer> patience_;
  std::deque<Stripe> stripes_;
};

}  // namespace taketurns
