#pragma once

#include "base/flagged_lines.h"
#include "durable/source_reading.h"
#include "stream/burst_account.h"
#include "stream/mutual_waits.h"
#include "stream/send_queue.h"
#include "stream/stream_end.h"

namespace taketurns {

class StreamFlow;

/// The sending end of a stream. It attaches to each new session of its flow. Before it sends or acknowledges anything
/// there, it verifies by digest that its bytes continue the ones that the receiver has.
class Outbox final : public SendStream, public StreamEnd {
 public:
  Outbox(Context& context, StreamFlow& flow, std::string name, const SenderOptions& options);
  ~Outbox() override;

  StreamState state() const override { return state_; }
  StreamStatus status() const override { return describe(); }
  PeerDetails peer_details() const override;
  Cursor acknowledged() const override { return acknowledged_; }
  void abort(std::string_view reason) override { fail(ErrorCode::aborted, reason); }
  void report_disk_wait(Duration time) override;
  void set_blocked(bool blocked) override { waits_.set_blocked(blocked); }
  void send(Payload message) override { enqueue(std::move(message), false); }
  void set_split(FlowSplit split) override;
  void set_patient(bool is_patient) override { is_patient_ = is_patient; }
  void finish() override;
  Cursor queued() const override;
  uint64_t handed_over() const override;
  Bytes unreceived() const override { return queue_.unreceived(); }
  void set_flushing(bool flushing) override;
  std::optional<Address> misdirection() const override { return misdirection_; }
  std::optional<Cursor> seek_request() const override;
  void seek(const Cursor& given) override;
  uint64_t show_source(uint64_t digest, ByteSpan bytes) override;
  /// These two are show_source(), for a caller that reads the bytes between them.
  SourceReading begin_reading(uint64_t digest) const;
  void end_reading(const SourceReading& reading);
  /// Throws unless an acknowledgement would be of the application's own bytes. It changes nothing.
  void require_known_source() const;

  /// How many messages the stream has let go of.
  uint64_t released() const { return queue_.base().messages; }
  /// Says that the application waits for handed_over() to grow before it queues more. Returns for how long the
  /// receiving application has taken nothing, or zero if a disk or the network is to blame. `has_grown` says that its
  /// limit has been raised for such a wait already, so that a deadlock fails the stream.
  Duration note_full_queue(bool has_grown);
  /// Returns whether the applications have waited for each other for too long, and then times that wait afresh.
  bool give_up_mutual_wait();

  bool urgent() const { return urgent_; }
  bool is_patient() const { return is_patient_; }
  bool is_durable() const { return durability_ != nullptr; }
  /// Whether every other receiver than the one that it has met would refuse it.
  bool is_tied_to_its_receiver() const { return !durability_ && fence_.credentials().epoch != 0; }
  const Binding& binding() const { return binding_; }
  bool has_answer() const { return attachment_ != Attachment::offered; }
  void on_new_session();
  /// The endpoint with this identity awaits the stream, which is opening.
  void on_invitation(const Address& from, uint64_t identity);
  void on_awaited_by(const StreamFlow& flow);
  void on_frame(const Answer& answer);
  void on_frame(const Status& status);
  void on_frame(const Detached& detached);
  void on_frame(const Reset& reset);

  /// For how long the path has dropped all of its data that is of some size.
  Duration blocked_for() const;
  /// See Reassembly::place_whole_lines(). Call it before the first message.
  void send_whole_lines() { sends_lines_ = true; }
  /// How much of this room a fragment may fill, unless it ends its message.
  uint32_t usable(uint32_t room) const { return sends_lines_ ? whole_lines(room) : room; }
  /// Returns the next fragment that may be sent, if any.
  std::optional<Fragment> peek(uint32_t max_length) {
    return is_verified() && !queue_.contradicts_known_prefix() ? queue_.peek(max_length, credit_) : std::nullopt;
  }
  SendQueue& queue() { return queue_; }
  bool waits_for_credit();
  /// The bytes that this stream adds to its flow's backlog.
  Bytes backlog() const { return burst_.counted(); }
  /// Call this after taking fragments from the queue, or reporting them received or lost.
  void on_queue_changed();

 private:
  /// How far the stream has come under its current binding. Each new binding starts again from `offered`.
  enum class Attachment : uint8_t {
    offered,   ///< The receiver has not answered the Offer.
    behind,    ///< The receiver has lost data. Nothing is done about it until that is saved.
    answered,  ///< The queue's digest has yet to be checked at the receiver's position, or the stream has failed.
    verified,  ///< The queue continues the receiver's bytes, so data may be sent.
  };

  /// What is known of the application's source before `source_place_`.
  enum class Source : uint8_t {
    unknown,    ///< A record of its version may vouch for it.
    unvouched,  ///< None does.
    known,
    changed,
  };

  StreamPlumbing* plumbing() override { return this; }
  std::optional<Address> peer() const override;
  std::string describe_peer() const override;
  void on_failed() override;
  void on_saved() override;
  bool needs_no_peer() const override { return has_delivered_end(); }
  Waiting::For obstacle() const override;
  bool is_blocked() const override { return queue_.blocked_since().has_value(); }
  Impasse impasse() const override;
  Duration hopeless_for(const Impasse& impasse) const override;

  /// The position that this or an earlier incarnation saved as acknowledged. The queue may not have reached it yet, and
  /// may turn out to hold other bytes.
  const Cursor& saved() const { return durability_ ? ledger().saved().cursor : acknowledged_; }
  static bool is_slow_save(const Waiting& waiting) {
    return waiting.what == Waiting::For::disk && waiting.time >= std::chrono::milliseconds(100);
  }
  bool is_verified() const { return attachment_ == Attachment::verified; }
  bool is_asleep() const override;
  void wake_if_asleep();
  bool is_replaying() const { return attachment_ == Attachment::answered && !seek_request_; }
  /// Whether the saved peer was reached by the name that this incarnation was opened with.
  bool knows_receiver() const;
  /// State format 1 named no receiver, so the first that is named after it is taken for the same.
  bool has_another_receiver() const { return ledger().peer.dialled != 0 && !knows_receiver(); }
  /// Whether a receiver has acknowledged the end to this very incarnation.
  bool has_delivered_end() const {
    return acknowledged_.ended && last_verified_commit_ && last_verified_commit_->ended;
  }

  void unregister(const FrameWriter& last_words) noexcept;
  void enqueue(Payload message, bool is_end);
  void continue_digest();
  void on_more_queued();
  void take_ephemeral_position();
  void take_ephemeral_commit();
  void follow_commit(const Cursor& committed);
  void follow_hand_over(uint64_t messages);
  void follow_credit(const Credit& credit);
  void report_to_burst();
  void measure(bool is_busy, Bytes delivered);
  void assert_invariants() const;

  // outbox_attachment.cpp attaches to a receiver, and takes its frames.
  void rebind();
  bool is_at_a_standby() const;
  bool admit(const Answer& answer);
  /// Notes the epoch that the frame names.
  bool is_superseded_by(const Detached& detached);
  void on_detached_when_over(const Detached& detached);
  void fail_at_new_peer(const Cursor& committed);
  void fail_as_reported();
  /// Returns for how long the receiver has not had what this end sends.
  Duration note_silence(Duration at_receiver);

  // outbox_lease.cpp keeps a durable sender from going on with a receiver when either may have been replaced.
  bool holds_lease() const;
  /// Whether the receiver must be told nothing that renews its own lease.
  bool holds_receiver_back() const;
  /// Returns whether the lease holds. It may leave the receiver.
  bool renew_lease(const Status& status);
  bool is_latest(const Answer& answer);
  void note_hand_over(const Status& status, uint64_t handed_over);
  bool repeats_predecessors_messages(const Answer& answer) const;
  void refuse_receiver(const Reset& reset);
  void on_looked() override;
  void on_peer_replaced() override;

  // outbox_position.cpp compares a durable receiver's position with the sender's, and acknowledges.
  void resume();
  Cursor acknowledged_at_opening() const;
  void forget_digests();
  void fail_before_crc();
  void take_position();
  void note_reported_loss();
  void doubt_saved_end(const Cursor& committed);
  void align();
  void request_seek(const Cursor& place, uint64_t crc_bytes);
  void reconcile();
  bool verify_position();
  void save_verified_commit();
  void check_replay(const Cursor& commit);
  void check_replay_by_own_history();
  void follow_acknowledgement();
  void diverge(const Cursor& place);

  // outbox_source.cpp decides whether the application's source is known to hold the bytes before the queue.
  static uint64_t checksum_of_version(std::string_view version);
  void check_source_before(const Cursor& place);
  bool is_own_version(uint64_t recorded) const { return source_version_ != 0 && recorded == source_version_; }
  bool vouches_for_seek(const Cursor& place) const;
  bool vouches_for_start() const;
  bool has_another_version() const;
  bool is_source_known() const;
  /// Why it is not known.
  Error objection_to_source() const;
  void fail_for_source();
  uint64_t crc_bytes_of_source() const;
  /// The application goes on from the place that was to be checked. Throws if it may not.
  void use_source();

  // outbox_requests.cpp decides when to ask the receiver, and what to say.
  void on_request_due();
  void probe() override { send_request(); }
  void send_request();
  void await_next_heartbeat(const Status& status);
  /// How long this stream would like to go without a heartbeat, or zero if it cannot.
  Duration wanted_rest() const;
  /// See Offer::round. It is zero if the stream does not take turns.
  Duration offer_round() const;
  Time next_idle_offer() const;
  Time own_step_within(Duration interval) const;
  /// Sends it once, and leaves this end as it is.
  void send_reset(const Reset& reset);
  void request_soon();
  void request_early_if_blocked();
  void linger();
  void prove_source_if_idle();
  Offer offer() const;
  Progress progress();
  FrameWriter last_words();

  // outbox_waits.cpp finds waits of the applications for each other.
  bool is_unconfirmed() const { return !receiver_has_saved_bytes_ && !last_verified_commit_; }
  void watch_for_impasse(const Status& status, uint64_t handed_over);

  StreamFlow& flow_;
  const bool urgent_;
  bool is_patient_ = false;
  bool sends_lines_ = false;
  const bool awaits_confirmation_;
  SendQueue queue_;
  BurstAccount burst_;
  bool is_metered_ = false;  // The flow's meter counts it as having data on the way.
  Cursor resumed_at_;        // This is where it resumed, until it forgets its digests.
  const bool checks_source_;
  const uint64_t source_version_;
  Cursor source_place_;  // Where the stream has resumed, or was last asked to seek.
  Source source_ = Source::known;
  SourceReading reading_;
  bool has_used_source_ = false;  // The application has gone on from that place.
  std::optional<Cursor> seek_request_;
  uint64_t crc_bytes_of_request_ = 0;
  // Where the queue ended when the request dropped it. This is cleared once the application has seen the request.
  mutable Cursor dropped_unseen_;
  std::optional<Cursor> last_verified_commit_;  // This keeps `verified_commit_` across changes of binding.
  Cursor acknowledged_;                         // This covers a queued message only if that very message was committed.
  CommitHistory replayed_;                      // The ends of messages that were let go before they could be verified.
  uint64_t handed_over_ = 0;
  uint64_t digested_from_ = start().bytes;  // The application has given the digest of the bytes before this one.
  // For the present repair, the application has been asked to seek to the end of what was delivered. The stream cannot
  // go on unless it does.
  bool has_asked_for_proof_ = false;

  uint64_t responder_ = 0;  // The identity of the endpoint that answered last.
  std::optional<Address> attached_at_;
  bool was_invited_elsewhere_ = false;
  std::optional<Address> misdirection_;
  std::optional<Error> reported_failure_;  // The receiver's Reset.
  std::string failure_after_saving_;       // See fail_before_crc().
  Binding binding_;
  Attachment attachment_ = Attachment::offered;
  Answer answer_;                          // This is valid once answered. Its `committed` follows each Status.
  Cursor acknowledged_at_attach_;          // What had been acknowledged when the Answer arrived.
  Cursor verified_commit_;                 // The receiver's latest commit that is known to match this sender's bytes.
  Cursor reported_commit_;                 // The latest verified commit that is saved here. Progress frames carry it.
  bool receiver_has_saved_bytes_ = false;  // It is known to have those up to this end's saved cursor.
  Credit credit_;
  LeaseEcho echo_;
  const Time opened_ = context_.clock.now();

  Timer request_timer_;
  Timer early_request_timer_;  // This sends a request early, unless a new commit is heard first.
  Timer digest_timer_;
  Time awaits_commits_until_ = Time::min();
  Duration retry_interval_{};
  bool awaits_status_ = false;
  bool was_refused_ = false;  // The present session has turned down one of its Offers.
  // The last Answer in this session was a superseded receiver's. One that has finished cannot fail, and goes on
  // replying.
  bool has_refused_receiver_ = false;
  bool is_closing_ = false;
  bool receiver_has_left_ = false;  // It has closed or failed since it last answered, and has said so.

  // These times are measured by Clock::awake().
  FlowSplit split_;
  Time last_queued_at_;
  Time last_reached_;  // The receiver is known to have heard this end then.
  Time unread_since_;  // Messages have waited since then, and none has been handed over.
  Time gave_up_waiting_at_ = context_.clock.awake();
  std::optional<Time> linger_until_;

  SenderWaits waits_{context_.waits, kStallAfter};
};

}  // namespace taketurns
