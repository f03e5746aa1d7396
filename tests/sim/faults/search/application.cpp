#include "faults/search/application.h"

#include "engine/stream_calls.h"

namespace taketurns::faults {
namespace {

using namespace std::chrono_literals;

std::string describe(const Cursor& place) {
  return fmt::format("{}/{}{}", place.messages, place.bytes, place.ended ? "/end" : "");
}

class SendingApplication final : public Application {
 public:
  explicit SendingApplication(ApplicationSetup setup) : Application(std::move(setup), kSender) {}

 private:
  Cursor open_stream(const StreamOptions& common) override {
    stream_.reset();
    if (!facts().durable) facts().sources.emplace_back(setup_.random);
    source_ = incarnation_->source = &facts().sources.back();
    SenderOptions options{common};
    options.urgent = setup_.random.chance(0.2);
    if (facts().states_source_version) options.source_version = std::to_string(facts().sources.size());
    if (options.resume_from && setup_.random.chance(0.3)) options.resume_from = Cursor{};
    // A sender that names no place to resume from shows what its disk holds.
    std::optional<Cursor> place = std::exchange(options.resume_from, std::nullopt);
    incarnation_->seeks_absent_receiver = facts().durable && setup_.faults_are_on && setup_.random.chance(0.03);
    const Address peer = incarnation_->seeks_absent_receiver ? setup_.absent_peer : setup_.peer;
    stream_ = setup_.transport.open_sender(peer, facts().name, options);
    const Cursor saved = stream_->queued();
    const auto& [sender, receiver] = facts().ends;
    const bool must_doubt = incarnation_->seeks_absent_receiver || sender.knows_of_loss;
    setup_.findings.require(!must_doubt || stream_->acknowledged() == Cursor{}, facts().name,
                            "nothing is acknowledged for a receiver that is not known to have it");
    const bool may_doubt = must_doubt || receiver.lost_state() || facts().may_have_diverged() || receiver.aborted;
    setup_.findings.require(stream_->acknowledged() == saved || (may_doubt && stream_->acknowledged() == Cursor{}),
                            facts().name, "a sender shows what its disk holds, unless that is lost");
    // It must know where its own messages part. Whether the bytes are the same is often left to the transport.
    const bool has_changed = has_changed_before(place.value_or(saved)) && whims_.chance(0.5);
    if (!has_changed && !source_->passes_through(place.value_or(saved), facts().varies_boundaries)) place = Cursor{};
    if (place) {
      options.resume_from = place;
      stream_.reset();
      stream_ = setup_.transport.open_sender(peer, facts().name, options);
      const Cursor shown = stream_->acknowledged();
      setup_.findings.require(
          shown == *place || shown == saved || (shown == Cursor{} && (may_doubt || sender.lost_state())), facts().name,
          "a sender opens at the place that it names, or at its disk's");
    }
    const Bytes queue_limit(std::array{0, 5000, 256 << 20, 256 << 20}[setup_.random.below(4)]);
    calls_.emplace(*stream_, queue_limit, queue_limit);
    next_.reset();
    flush_.reset();
    flushes_without_deadline_ = setup_.faults_are_on && setup_.random.chance(0.9);
    flush_chance_ = std::array{0.0, 0.0, 0.2, 1.0}[setup_.random.below(4)];
    if (setup_.random.chance(0.3)) setup_.transport.declare_burst(Bytes(1 + source_->bytes().size()));
    show_source_before(stream_->queued());
    goes_on_from_other_bytes_ = has_changed;
    has_gone_on_ = false;
    return saved;
  }

  bool has_changed_before(const Cursor& place) const { return source_->own_form_of(place).digest != place.digest; }

  /// It compares nothing. With a version it mostly reads nothing either, until the faults end.
  void show_source_before(const Cursor& place) {
    if (facts().states_source_version && setup_.faults_are_on && whims_.chance(0.8)) return;
    const ByteSpan bytes = source_->bytes().first(std::min<size_t>(place.bytes, source_->bytes().size()));
    const size_t half = whims_.below(bytes.size() + 1);
    stream_->show_source(stream_->show_source(0, bytes.first(half)), bytes.subspan(half));
  }

  /// Makes a call that goes on from `place`, and returns whether the transport has allowed that.
  bool goes_on_from(const Cursor& place, const std::function<void()>& call) {
    try {
      call();
      return true;
    } catch (const Error& error) {
      const bool is_refusal = error.code() == ErrorCode::invalid_argument && has_changed_before(place);
      if (error.code() == ErrorCode::diverged) setup_.stream.failure.on_failed(*incarnation_, error);
      setup_.findings.require(is_refusal || error.code() == ErrorCode::diverged, incarnation_->label,
                              "an unchanged source that was shown is not refused");
      setup_.findings.reach(is_refusal ? "changed source refused" : "version refused");
      return false;
    }
  }

  /// The checkers object if any receiver gets these bytes.
  void go_on_from_other_bytes() {
    const Cursor place = stream_->queued();
    if (goes_on_from(place, [&] {
          place.ended ? calls_->finish() : calls_->send(Payload::copy_of(std::as_bytes(std::span("other"))));
        })) {
      setup_.findings.require(facts().states_source_version, incarnation_->label,
                              "a changed source is refused at once");
      setup_.findings.reach("version left to the receiver");
    } else if (stream_->state() != StreamState::failed) {
      abort();
    }
  }

  Stream& open_end() override { return *stream_; }
  void destroy_stream() override { stream_.reset(); }

  void work() override {
    if (goes_on_from_other_bytes_ && !stream_->seek_request()) {
      if (!std::exchange(has_gone_on_, true)) go_on_from_other_bytes();
      return;
    }
    if (facts().durable && setup_.random.chance(0.5)) setup_.saved_cursor = stream_->acknowledged();
    // Another thread may answer a seek while this one flushes.
    if (flush_ && stream_->seek_request() && setup_.random.chance(0.5)) {
      setup_.findings.reach("sought during a flush");
      seek(*stream_->seek_request());
    }
    while (stream_->state() != StreamState::failed && !is_flushing() &&
           (stream_->seek_request() || !stream_->queued().ended) && is_ready()) {
      if (stream_->seek_request()) {
        seek(*stream_->seek_request());
      } else if (!send_next()) {
        return;
      }
    }
  }

  /// Whether a flush still waits. What it reports is checked.
  bool is_flushing() {
    if (!flush_) return false;
    const std::optional<bool> result = calls_->acknowledgement_of(flush_->place, flush_->seeks);
    if (!result && setup_.transport.now() < flush_->deadline) return true;
    if (!result && flushes_without_deadline_ && stream_->status().waiting.what == Waiting::For::application) {
      setup_.findings.reach("flushed behind the receiver");
      facts().ends[kSender].flushed_behind = true;  // Unless the receiver remembers this place, it must give up.
      return true;
    }
    calls_->end_flush();
    if (result == true) setup_.stream.delivery.on_flushed(*incarnation_, flush_->place);
    const bool spans_a_seek = stream_->seek_request() || calls_->seeks() != flush_->seeks;
    setup_.findings.require((result == false) == spans_a_seek, incarnation_->label,
                            "a flush returns false just for a seek");
    flush_.reset();
    return false;
  }

  void start_flush() {
    // Once the faults are over, the application's own delays must not pass for a hang.
    const Duration limit = setup_.random.up_to(setup_.faults_are_on ? 100ms : 5ms);
    flush_ = {calls_->last_queued(), calls_->seeks(), setup_.transport.now() + limit};
    calls_->begin_flush();
    wake_after(limit);
  }

  void seek(const Cursor& place) {
    setup_.findings.trace("{} seeks to {}", incarnation_->label, describe(place));
    setup_.findings.require(*held_ == 0, incarnation_->label, "a seek lets go of the queue");
    setup_.findings.reach(place.bytes < stream_->queued().bytes ? "receiver repaired" : "sender sought ahead");
    setup_.stream.delivery.on_seek_request(*incarnation_, place, stream_->acknowledged());
    next_.reset();
    if (!has_changed_before(place) && !source_->passes_through(place, facts().varies_boundaries)) {
      return calls_->seek({.messages = UINT64_MAX});  // The same bytes, but in other messages.
    }
    goes_on_from_other_bytes_ = false;
    show_source_before(place);
    if (goes_on_from(place, [&] { calls_->seek(place); })) {
      setup_.findings.require(!has_changed_before(place), incarnation_->label, "a changed source cannot seek");
    } else if (stream_->state() != StreamState::failed) {
      calls_->seek(source_->own_form_of(place));
    }
  }

  /// False if it must wait for room.
  bool send_next() {
    const Cursor place = stream_->queued();
    const ByteSpan rest = source_->bytes().subspan(place.bytes);
    if (facts().varies_boundaries ? rest.empty() : place.messages == source_->message_count()) {
      setup_.findings.trace("{} finishes after {}", incarnation_->label, describe(place));
      return goes_on_from(place, [&] { calls_->finish(); });
    }
    if (!next_) {
      next_ = facts().varies_boundaries ? rest.first(std::min(rest.size(), Source::draw_message_size(setup_.random)))
                                        : source_->message(place.messages);
    }
    const ByteSpan bytes = *next_;
    ++*held_;
    const std::shared_ptr<std::vector<std::byte>> copy(new std::vector(bytes.begin(), bytes.end()),
                                                       [held = held_](std::vector<std::byte>* released) {
                                                         --*held;
                                                         delete released;
                                                       });
    if (!calls_->is_ready_for({*copy, copy})) return false;
    setup_.findings.trace("{} sends after {}", incarnation_->label, describe(place));
    if (!goes_on_from(place, [&] { calls_->send({*copy, copy}); })) return false;
    next_.reset();
    if (setup_.random.chance(flush_chance_)) start_flush();
    return true;
  }

  void on_over() override {
    try {
      const Cursor& place = calls_->last_queued();
      if (calls_->acknowledgement_of(place) == true) setup_.stream.delivery.on_flushed(*incarnation_, place);
    } catch (const Error& error) {
      setup_.stream.failure.on_call_failed(*incarnation_, stream_->status().error, error, calls_->last_queued());
    }
    if (stream_->state() == StreamState::finished) {
      return setup_.stream.failure.on_finished(*incarnation_, stream_->queued());
    }
    setup_.findings.require(*held_ == 0, incarnation_->label, "a failure lets go of the queue");
  }

  const Source* source_ = nullptr;
  Random whims_ = setup_.random.branch("source");
  bool goes_on_from_other_bytes_ = false;
  bool has_gone_on_ = false;
  std::shared_ptr<int> held_ = std::make_shared<int>();
  std::unique_ptr<SendStream> stream_;
  std::optional<SendCalls> calls_;
  std::optional<ByteSpan> next_;  // Waits for room.
  struct Flush {
    Cursor place;
    uint64_t seeks;
    Time deadline;
  };
  std::optional<Flush> flush_;
  double flush_chance_ = 0;
  bool flushes_without_deadline_ = false;  // A flush behind the receiver has no deadline.
};

class ReceivingApplication final : public Application {
 public:
  explicit ReceivingApplication(ApplicationSetup setup) : Application(std::move(setup), kReceiver) {}

 private:
  Cursor open_stream(const StreamOptions& common) override {
    stream_.reset();
    posted_.clear();
    ReceiverOptions options{common};
    options.at_least_once = !options.resume_from;
    options.window = Bytes(std::array{0, 1, 5000, 16 << 20}[setup_.random.below(4)]);
    posts_ahead_ = options.window == Bytes(0) || setup_.random.chance(0.3) ? 1 + setup_.random.below(4) : 0;
    stream_ = setup_.transport.open_receiver(facts().name, options);
    calls_.emplace(*stream_, options);
    commits_only_the_end_ = setup_.random.chance(0.15);
    asked_ = stream_->committed();
    setup_.findings.require(asked_ == options.resume_from.value_or(asked_), incarnation_->label,
                            "a stream resumes where the application says");
    return asked_;
  }

  Stream& open_end() override { return *stream_; }
  void destroy_stream() override { stream_.reset(); }

  void work() override {
    setup_.stream.delivery.on_committed(*incarnation_, stream_->committed());
    check_commit();
    while (stream_->state() != StreamState::failed && is_ready()) {
      if (setup_.random.chance(0.05)) {
        calls_->withdraw();
        posted_.clear();
      }
      for (; posted_.size() < posts_ahead_; calls_->post({posted_.back().get(), Source::kMaxMessage})) {
        posted_.push_back(std::make_unique_for_overwrite<std::byte[]>(Source::kMaxMessage));
      }
      std::optional<Message> message = calls_->take();
      if (message && incarnation_->handed_over.ended) {
        setup_.findings.require(message->end == incarnation_->handed_over, incarnation_->label,
                                "past the end comes only the end again");
        message.reset();
      }
      if (message) take(*message);
      if (commits_only_the_end_ ? incarnation_->handed_over.ended : !message || setup_.random.chance(0.4)) commit();
      if (!message) return;
    }
  }

  void take(const Message& message) {
    setup_.findings.trace("{} receives up to {}", incarnation_->label, describe(message.end));
    setup_.stream.delivery.on_received(*incarnation_, message);
    setup_.findings.require(
        !facts().ends[kReceiver].saves_cursor || message.end.messages > setup_.saved_cursor.messages,
        incarnation_->label, "a message comes again only if its effect was lost too");
    setup_.on_milestone();
    if (posted_.empty()) return;
    setup_.findings.require(message.payload.bytes.empty() || message.payload.bytes.data() == posted_.front().get(),
                            incarnation_->label, "a message lies in the buffer posted for it");
    posted_.pop_front();
  }

  void commit() {
    if (asked_ == incarnation_->handed_over) return;
    asked_ = incarnation_->handed_over;
    setup_.findings.trace("{} commits {}", incarnation_->label, describe(asked_));
    if (facts().durable) setup_.saved_cursor = asked_;
    setup_.stream.delivery.on_commit_asked(*incarnation_, asked_);
    calls_->commit(asked_);
  }

  /// Checks what a blocking commit would report now.
  void check_commit() {
    if (asked_ == incarnation_->start) return;
    try {
      if (calls_->holds(asked_)) setup_.stream.delivery.on_commit_held(*incarnation_, asked_);
    } catch (const Error& error) {
      setup_.stream.failure.on_call_failed(*incarnation_, stream_->status().error, error, asked_);
    }
  }

  void on_over() override {
    posted_.clear();
    check_commit();
    if (stream_->state() == StreamState::finished) setup_.stream.failure.on_finished(*incarnation_, {});
  }

  size_t posts_ahead_ = 0;
  std::deque<std::unique_ptr<std::byte[]>> posted_;
  Cursor asked_;
  bool commits_only_the_end_ = false;
  std::unique_ptr<ReceiveStream> stream_;
  std::optional<ReceiveCalls> calls_;
};

}  // namespace

void Application::open() {
  close();
  EndCase& end = facts().ends[role_];
  incarnation_ = &end.incarnations.emplace_back(Incarnation{
      .role = role_,
      .label = fmt::format("{}.{}{}", facts().name, role_ == kSender ? "sender" : "receiver", end.incarnations.size()),
      .opened = setup_.queue.now(),
      .superseded = setup_.is_superseded});
  longest_think_ = std::array<Duration, 4>{0ms, 2ms, 30ms, 150ms}[setup_.random.below(4)];
  delays_left_ = 60;  // On a long stream, the application's own delays must not pass for a hang.
  const bool counts = facts().statement == Statement::attempts;
  const Cursor start = open_stream({.durable = facts().durable,
                                    .no_rivals = !counts,
                                    .timeout = end.timeout,
                                    .resume_from = end.saves_cursor ? std::optional(setup_.saved_cursor) : std::nullopt,
                                    .seekable = end.seekable,
                                    .on_change = [this] { step(); },
                                    .accepts_new_peer = facts().statement == Statement::all_are_dead,
                                    .attempt = counts ? setup_.attempt : 0,
                                    .peer_attempt = counts ? setup_.peer_attempt : 0,
                                    .receiver_name = counts ? "worker" : ""});
  setup_.findings.trace("{} opens at {}", incarnation_->label, describe(start));
  setup_.stream.delivery.on_opened(*incarnation_, start);
  if (role_ == kSender) incarnation_->acknowledged = open_end().acknowledged();
  setup_.on_milestone();
  step();
}

void Application::close() {
  if (incarnation_ != nullptr && !incarnation_->is_closed()) incarnation_->closed_at = setup_.queue.now();
}

void Application::abort() {
  if (incarnation_->is_closed()) return;
  facts().ends[role_].aborted = true;
  open_end().abort("a test");
}

bool Application::is_ready() {
  if (setup_.transport.now() < thinking_until_) return false;
  if (longest_think_ == Duration::zero() || delays_left_ == 0 || setup_.random.chance(0.6)) return true;
  --delays_left_;
  const Duration delay = setup_.random.up_to(longest_think_);
  thinking_until_ = setup_.transport.now() + delay;
  wake_after(delay);
  return false;
}

void Application::wake_after(Duration delay) {
  setup_.transport.call_at(setup_.transport.now() + delay, [this] { step(); });
}

void Application::step() {
  if (incarnation_->is_closed()) return;
  observe();
  if (!incarnation_->is_over()) return work();
  if (!setup_.faults_are_on || setup_.random.chance(0.7)) return;
  setup_.findings.reach("stream destroyed in its callback");
  close();
  destroy_stream();
}

void Application::count_pause() {
  incarnation_->time_away += std::max(setup_.queue.now() - std::exchange(paused_since_, kNever), Duration{});
}

void Application::observe() {
  Incarnation& seen = *incarnation_;
  const StreamStatus status = open_end().status();
  if (const Cursor acknowledged = open_end().acknowledged();
      acknowledged != seen.acknowledged && (acknowledged != Cursor{} || role_ == kSender)) {
    setup_.findings.trace("{} has {} acknowledged", seen.label, describe(acknowledged));
    setup_.stream.delivery.on_acknowledged(seen, acknowledged);
    setup_.on_milestone();
  }
  if (status.state == seen.state) return;
  setup_.findings.trace("{} is {} {}", seen.label, to_string(status.state), status.error ? status.error->what() : "");
  setup_.findings.require(!seen.is_over(), seen.label, "finishing and failing are for good");
  seen.state = status.state;
  setup_.on_milestone();
  if (status.state == StreamState::stalled) setup_.findings.reach("stalled");
  if (status.state == StreamState::flowing && seen.first_flowed == kNever) {
    seen.first_flowed = setup_.queue.now();
    setup_.stream.delivery.on_first_flow(seen);
  }
  if (seen.is_over()) on_over();
  if (!status.error) return;
  count_pause();
  setup_.stream.failure.on_failed(seen, *status.error);
  if (status.error->code() == ErrorCode::fenced) return reopen_if_latest();
  if (setup_.random.chance(0.3)) return;
  setup_.transport.call_at(setup_.transport.now() + setup_.random.up_to(200ms), [this, failed = incarnation_] {
    if (setup_.faults_are_on && !setup_.is_superseded && incarnation_ == failed) open();
  });
}

// An epoch from another history of its peer can fence it once.
void Application::reopen_if_latest() {
  if (std::exchange(was_fenced_, true)) return;
  setup_.transport.call_at(setup_.transport.now(), [this, failed = incarnation_] {
    if (!setup_.is_superseded && incarnation_ == failed) open();
  });
}

std::unique_ptr<Application> start_application(ApplicationSetup setup, Role role) {
  std::unique_ptr<Application> application;
  if (role == kSender) {
    application = std::make_unique<SendingApplication>(std::move(setup));
  } else {
    application = std::make_unique<ReceivingApplication>(std::move(setup));
  }
  application->open();
  return application;
}

}  // namespace taketurns::faults
