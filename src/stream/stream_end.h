#pragma once

#include "base/stream_plumbing.h"
#include "context/context.h"
#include "durable/digest.h"
#include "durable/durability.h"
#include "stream/liveness.h"
#include "stream/stream_options.h"

namespace taketurns {

/// Why a sender does not go on with a receiver that has another state than its last one.
inline constexpr std::string_view kNewReceiver =
    "it has another state than the last one, so it may be another worker. To let it take over, open it with "
    "a "
    "higher `attempt`, and give both ends the same `receiver_name`. Or set `accepts_new_peer`, if each earlier process "
    "is dead and no other worker opens a stream of this name";

inline constexpr std::string_view kUnlistedPeer =
    "the other end's attempt is not in the `attempts_folder`. The hosts of both ends must share that folder";

/// What the two ends of a stream have in common: saved state, fencing, and the state that the application sees.
class StreamEnd : public StreamPlumbing, private SessionWatch::Member, private FolderLease::Holder {
 public:
  static constexpr Duration kHeartbeat = std::chrono::milliseconds(200);
  static constexpr Duration kStallAfter = std::chrono::milliseconds(800);

  StreamEnd(const StreamEnd&) = delete;
  StreamEnd& operator=(const StreamEnd&) = delete;
  ~StreamEnd() override;

  const std::string& name() const { return name_; }
  /// The library's own counterpart of `on_change`. It is also called when the endpoint stops and when this end is
  /// destroyed. It must not throw or change the stream.
  void set_observer(std::function<void()> observer) { observer_ = std::move(observer); }
  /// Fails the stream because its endpoint has stopped. This works even if no memory can be allocated.
  void fail_with_endpoint(const Error& cause) noexcept;
  void restart_timeout() override { liveness_.excuse_silence(); }
  /// Whether it expects no heartbeat, and so knows no silence.
  virtual bool is_asleep() const = 0;
  /// The opening call must wait for this, unless it is null.
  std::shared_ptr<PendingAttempt> pending_attempt() const { return folder() ? folder()->pending() : nullptr; }

 protected:
  /// `role` is "sender" or "receiver". The options have passed check_options().
  StreamEnd(Context& context, std::string name, const StreamOptions& options, std::string_view role);

  virtual std::optional<Address> peer() const = 0;
  /// Empty if it is unknown.
  virtual std::string describe_peer() const { return peer() ? to_string(*peer()) : ""; }
  /// This is called once. The end must release the application's buffers.
  virtual void on_failed() = 0;
  virtual void on_saved() = 0;
  void on_looked() override = 0;
  /// Whether the peer has said all that this end needs in order to finish.
  virtual bool needs_no_peer() const { return false; }
  /// This is called several times within a timeout. The stream fails if its peer stays silent for `time_left`.
  virtual void on_watched(Duration /*time_left*/) {}
  /// Whether heartbeats pass, but data does not.
  virtual bool is_blocked() const { return false; }
  virtual Impasse impasse() const = 0;
  /// For how long the impasse has been one for which this end should fail the stream at the timeout.
  virtual Duration hopeless_for(const Impasse& /*impasse*/) const { return {}; }
  /// What blocks this end, apart from its disk.
  virtual Waiting::For obstacle() const = 0;

  StreamStatus describe() const;
  /// It lacks the fields that only one end has.
  PeerDetails details() const;
  Waiting waiting() const;
  const Waiting& peer_waiting() const { return peer_waiting_; }
  Duration own_disk_wait() const;
  /// A wait that is made in slices has gaps, so one heartbeat that does not show it is not its end.
  Time end_of_reported_wait() const { return context_.clock.awake() + kHeartbeat * 5 / 2 + heartbeat_slack_; }
  /// It is null without an `attempts_folder`.
  FolderLease* folder() const { return durability_ ? durability_->folder.get() : nullptr; }
  /// Call this last in a constructor, since it ends the earlier attempts.
  void take_attempt();
  bool awaits_attempt() const { return folder() && folder()->is_taking(); }
  static Attempt attempt_of(const Credentials& end) { return {end.origin.attempt, end.incarnation}; }
  /// What the `attempts_folder` says of a peer. It is empty until a look has ended, which on_looked() tells.
  std::optional<Standing> standing_of(const Credentials& peer);
  /// What a peer is told if the folder says that it was replaced.
  static Reset reset_for_replaced(const Binding& binding);
  /// Call it before anything is taken from the peer. Under counted attempts, it fails an end that was away for long.
  void note_presence();
  bool is_over() const { return state_ == StreamState::finished || state_ == StreamState::failed; }
  /// Only then can this end's successors prove by their state that they follow it.
  bool has_saved_itself() const {
    return !durability_ || ledger().saved().issuer == (fence_.credentials().incarnation & Cursor::kMaxIssuer);
  }
  bool is_saving() const { return durability_ && ledger().is_writing(); }
  /// Where this incarnation began.
  Cursor start() const { return durability_ ? ledger().resumed.start : Cursor{}; }
  Duration silence() const { return is_asleep() ? Duration{} : liveness_.silence(); }
  bool may_sleep() const { return sleeps_when_idle_ && state_ == StreamState::flowing; }
  /// Call it just before a sleep ends.
  void wake();
  Digest digest_function() const { return {durability_ ? &context_.platform.crypto : nullptr}; }
  /// Whether a failed stream's peer should still be told once the stream is closed.
  bool has_lasting_failure() const { return reason_for_peer_ && error_->code() != ErrorCode::peer_silent; }
  /// The Reset that the peer should get, if it should get one.
  std::optional<Reset> reset_for(const Binding& binding) const;

  void notify();
  /// Restarts the timing of a wait for the application or for credit.
  void note_progress() { last_progress_ = context_.clock.awake(); }
  void note_disk_wait(Duration time);
  /// Call this when a wait begins that may turn into a stall.
  void watch_wait();
  /// The peer has not had what this end sends for the time `unheard`, which counts as silence.
  void on_heartbeat(const Waiting& waiting, Duration unheard = {});
  /// The peer is alive, but one end has yet to save the other's epoch. This ends the silence but leaves the state as it
  /// is.
  void on_opening_heartbeat(const Waiting& waiting);
  /// Call this for such a heartbeat once both ends have attached. If it lasts, as a lease does, the stream stalls.
  void note_held_back();
  /// The peer reports that it has not heard this end for half of kStallAfter. This does not end the silence.
  void on_deaf_heartbeat(const Waiting& waiting);
  /// From now until `length` has passed, the session vouches for the peer.
  void rest(SessionWatch& session, Duration length);
  void end_rest();
  bool is_resting() const { return liveness_.is_resting(); }
  void mark_finished();
  /// These two bracket the time in which a stream that is over repeats its last words.
  void start_telling(Duration limit);
  void stop_telling();
  void fail(ErrorCode code, std::string_view cause);
  void fail(const Reset& reset);
  /// The peer is not told, and waits as after a crash.
  void fail_alone(ErrorCode code, std::string_view cause);
  /// As Fence::admit(). It fails this end if the verdict is against it.
  Fence::Verdict admit_peer(const Credentials& peer, uint64_t floor = 0);
  /// What the peer is told, if the verdict is against it.
  static std::optional<Reset> reset_for(const Binding& binding, Fence::Verdict verdict);
  void fail_as_superseded();
  void throw_if_failed() const;
  [[noreturn]] void refuse(std::string_view cause) const;
  /// These three are only for a durable stream.
  Ledger& ledger() const { return durability_->ledger; }
  /// Saves the cursor together with the fence's epochs, and the rest of a SavedState.
  void save(const Cursor& place, bool finished = false);
  void save_holder();

  Context& context_;
  const std::string name_;
  const bool seekable_;
  const bool sleeps_when_idle_;
  const Duration timeout_;
  const Duration heartbeat_slack_;                // How much further apart than usual an idle stream's heartbeats are.
  const std::unique_ptr<Durability> durability_;  // This is null if the stream is ephemeral.
  Fence fence_;
  Liveness liveness_{context_.clock};
  bool peer_heard_ = false;
  std::optional<Time> telling_until_;  // This is measured by Clock::awake().
  StreamState state_ = StreamState::opening;
  std::optional<Error> refusal_;  // Why a peer was rejected during the current silence.

 private:
  void on_attempt_taken(uint32_t number) override;
  void on_lease_lost(const Error& cause) override { fail_alone(cause.code(), cause.what()); }
  void time_write(bool was_writing);
  void on_written(const std::optional<Error>& error);
  void enter(StreamState state);
  void record_change(StreamState earlier) const;
  void enter_failure(ErrorCode code, std::string_view cause);

  // stream_watchdog.cpp turns silence and waits into stalls and failures.
  void on_session_changed() override;
  void note_peer_waiting(const Waiting& waiting);
  Duration folder_wait() const;
  Duration peer_disk_wait() const;
  bool is_obstructed() const;
  std::string stall_cause() const;
  void watch();
  void fail_at_timeout();
  std::string describe_silence() const;

  const std::string_view peer_role_;
  const bool had_ended_ = durability_ && ledger().saved().cursor.ended;  // At the opening.
  std::optional<Error> error_;
  std::optional<std::string> reason_for_peer_;
  Time last_progress_;
  std::optional<Time> held_back_since_;
  Duration reported_disk_wait_{};
  Waiting peer_waiting_;
  Time peer_waiting_heard_;
  bool was_obstructed_ = false;
  Timer watchdog_;
  std::function<void()> observer_;
  bool has_callback_;
  Timer callback_;
};

}  // namespace taketurns
