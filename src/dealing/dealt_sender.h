#pragma once

#include <deque>

#include "base/stream_plumbing.h"
#include "dealing/agreement.h"
#include "dealing/dealer.h"
#include "dealing/on_shard.h"
#include "peers/deadline_timer.h"

namespace taketurns {

/// The sending end of a dealt stream; see Dealer. Its cursors count only messages once it deals.
class DealtSender final : public SendStream {
 public:
  DealtSender(Dealer& dealer, const Address& peer, std::string name, SenderOptions options);

  StreamState state() const override;
  StreamStatus status() const override;
  Cursor acknowledged() const override;
  void abort(std::string_view reason) override;
  void send(Payload message) override;
  void set_split(FlowSplit split) override;
  Cursor queued() const override { return is_dealing() ? Cursor{*first_dealt_ + dealt_} : translate(first_->queued()); }
  std::optional<Cursor> seek_request() const override { return std::nullopt; }
  void seek(const Cursor& place) override { first_->seek(place); }
  void finish() override { throw Error(ErrorCode::invalid_argument, "a dealt stream has no end"); }

 private:
  struct Report {
    StripeStatus status;
    uint64_t acknowledged = 0;
  };
  struct End {
    std::unique_ptr<SendStream> stream;
    Report reported;
    std::unique_ptr<DeadlineTimer> report_later;
  };
  struct Stripe {
    Stripe(PostBatches& posts, int shard) : end(posts, shard) {}

    OnShard<End> end;
    Report known;
    uint64_t sent = 0;
  };
  struct Unacknowledged {
    const Stripe* stripe;
    uint64_t number;  // Within the stripe.
    Payload message;  // Only the home may release it.
  };

  /// What an empty message on the first stream has shown since a stripe stalled.
  enum class HomePath : uint8_t { untested, in_test, works };

  StreamPlumbing* plumbing() override { return &StreamPlumbing::of(*first_); }
  bool is_dealing() const { return first_dealt_.has_value(); }
  Cursor translate(const Cursor& first) const { return recall_ ? recall_->translate(first) : first; }
  void on_first_change();
  bool has_stalled_stripe() const;
  void follow_stall();
  void recall();
  void follow_attempt();
  void open_stripes(const std::vector<uint16_t>& ports);
  void open_stripe(int shard, const Peer& peer);
  void on_report(Stripe& stripe, const Report& report);
  bool stripes_are_open() const;
  void give_up_attempt();
  const StripeStatus* worst_stripe() const;

  Dealer& dealer_;
  const Address peer_;
  const std::function<void()> on_change_;
  SenderOptions options_;
  Attempts attempts_;
  Time attempts_from_ = Time::min();
  FlowSplit split_;
  std::optional<uint64_t> first_dealt_;  // The number of the first message that took a stripe.
  uint64_t dealt_ = 0;
  Rotation rotation_;
  HomePath home_path_ = HomePath::untested;
  std::optional<Recall> recall_;               // The latest.
  std::deque<Unacknowledged> unacknowledged_;  // From the first dealt message that is so.
  std::unique_ptr<SendStream> first_;
  std::unique_ptr<ReceiveStream> offer_;
  std::optional<DeadlineTimer> patience_;
  std::deque<Stripe> stripes_;
};

}  // namespace taketurns
