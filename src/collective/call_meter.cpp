#include "collective/call_meter.h"

#include <fmt/format.h>

#include "durable/digest.h"

namespace taketurns::collective {
namespace {

constexpr size_t kMaxDeaths = 8;
constexpr size_t kMaxMessageWaits = 16;

// An address's zone differs between hosts, and so is left out.
uint64_t id_of(const GroupOptions& options) {
  std::string text = fmt::format("{} {}", options.name, options.generation.value_or(0));
  for (const Address& member : options.members) text += fmt::format(" {}:{}", fmt::join(member.host, "."), member.port);
  for (const int rank : options.job_ranks) text += fmt::format(" {}", rank);
  return crc_of(text);
}

bool is_failure(const std::optional<Error>& error) { return error && error->code() != ErrorCode::cancelled; }

bool is_successor(const GroupOptions& options) { return options.generation.value_or(0) > 0; }

}  // namespace

CallMeter::CallMeter(Core& core, const GroupOptions& options)
    : core_(core), meter_(options.members.size() > 1 || is_successor(options) ? core.meter() : nullptr) {
  if (meter_ == nullptr) return;
  job_ranks_ = options.job_ranks;
  group_ = {.id = id_of(options),
            .rank = job_rank(options.rank),
            .size = static_cast<int>(options.members.size()),
            .has_job_ranks = !job_ranks_.empty(),
            .is_successor = is_successor(options),
            .opened = core.now()};
  Meter::Group entry{[this] { return describe(); }};
  for (int rank = 0; rank < group_.size; ++rank) entry.ranks.emplace_back(options.members[rank], job_rank(rank));
  entry_ = meter_->add_group(std::move(entry));
}

CallMeter::~CallMeter() {
  if (meter_ == nullptr) return;
  meter_->waiting().update(core_.now(), -std::exchange(unfinished_, 0));
  messages_.clear();
  meter_->remove_group(entry_);
}

Completion CallMeter::collective(const Plan& plan, Completion completion) {
  if (meter_ == nullptr) return completion;
  Bytes size;
  for (const Input& input : plan.inputs) size += Bytes(input.size());
  for (const Output& output : plan.outputs) size += Bytes(output.size());
  group_.carried += size;
  completion.finish = [this, size, began = core_.now(), attention = completion.attention,
                       finish = std::move(completion.finish)](const std::optional<Error>& error, int source) {
    end_call();
    if (!error && group_.finished++ > 0) meter_->on_collective();
    if (!error && attention && 2 * attention().waited_at_all < core_.now() - began) meter_->on_unawaited_collective();
    if (!error && size > kMaxHeartbeat) meter_->on_step(began, size);
    if (is_failure(error) && group_.failed_collective == 0) group_.failed_collective = group_.finished + 1;
    note(error, began);
    finish(error, source);
  };
  begin_call();
  return completion;
}

void CallMeter::begin_call() {
  if (meter_ == nullptr) return;
  ++group_.called;
  if (unfinished_++ == 0) oldest_since_ = core_.awake();
  meter_->waiting().update(core_.now(), 1);
}

void CallMeter::end_call() {
  if (meter_ == nullptr) return;
  --unfinished_;
  oldest_since_ = core_.awake();
  meter_->waiting().update(core_.now(), -1);
}

// A receive may be posted long before it is needed, so only the application's own wait counts.
Completion CallMeter::message(int peer, size_t size, Completion completion) {
  if (meter_ == nullptr || !completion.attention) return completion;
  group_.carried += Bytes(size);
  const auto entry = messages_.emplace(completion.id, Message{job_rank(peer), size, completion.attention});
  completion.finish = [this, entry, began = core_.now(), finish = std::move(completion.finish)](
                          const std::optional<Error>& error, int source) {
    const Message& message = entry->second;
    const Duration waited = message.attention().waited;
    // A spare receive fails when its peer leaves at the job's end, and nobody need ask for its result.
    const bool is_needed = waited > Duration() || std::ranges::count(group_.dead, message.peer) > 0;
    if (is_failure(error) && is_needed && group_.failed_peer < 0) group_.failed_peer = message.peer;
    if (is_failure(error) && error->code() != ErrorCode::deadline) note_missed(message.peer);
    std::erase(listeners_, std::pair(message.peer, message.size));
    if (meter_->has_stepped_since(core_.now() - waited, Bytes(message.size)) && listeners_.size() < kMaxMessageWaits)
      listeners_.emplace_back(message.peer, message.size);
    messages_.erase(entry);
    meter_->waiting().add_past(core_.now(), waited);
    if (is_needed || !error) note(error, began);
    finish(error, source);
  };
  return completion;
}

bool CallMeter::is_listening(const Message& message) const {
  return std::ranges::count(listeners_, std::pair(message.peer, message.size)) > 0;
}

void CallMeter::on_withdrawn(uint64_t id) { messages_.extract(id); }

void CallMeter::on_vanished(int rank, bool has_vanished) {
  if (meter_ == nullptr) return;
  const size_t before = group_.gone.size();
  if (!has_vanished) std::erase(group_.gone, job_rank(rank));
  if (has_vanished && before < 2) group_.gone.push_back(job_rank(rank));
  if (group_.gone.size() != before) meter_->on_death();
}

void CallMeter::on_departure(int rank) {
  if (meter_ == nullptr) return;
  on_vanished(rank, false);
  departed_.insert(job_rank(rank));
}

void CallMeter::on_stopped(const Error& error) {
  // Another rank's failed message can fail the group before this one has made its own call.
  if (!std::exchange(group_.is_over, true) && error.code() == ErrorCode::aborted) note_missed(-1);
  group_.is_excluded |= error.code() == ErrorCode::excluded || error.code() == ErrorCode::no_quorum;
}

void CallMeter::note_missed(int peer) {
  if (!group_.missed.empty() || group_.has_aborted) return;
  for (const int rank : departed_) {
    if ((peer < 0 || rank == peer) && group_.missed.size() < kMaxDeaths) group_.missed.push_back(rank);
  }
}

void CallMeter::on_death(int rank) {
  if (meter_ == nullptr || group_.dead.size() == kMaxDeaths || std::ranges::count(group_.dead, job_rank(rank)) > 0)
    return;
  group_.dead.push_back(job_rank(rank));
  meter_->on_death();
}

void CallMeter::note(const std::optional<Error>& error, Time began) {
  if (error) {
    if (is_failure(error)) meter_->on_failed_call(error->what());
    return;
  }
  ++group_.successes;
  last_success_ = core_.awake();
  meter_->on_successful_call(began);
}

GroupActivity CallMeter::describe() const {
  constexpr int kMaxMessagesRead = 1024;
  GroupActivity group = group_;
  if (unfinished_ > 0) group.collective_wait = core_.awake() - oldest_since_;
  if (group.successes > 0) group.since_success = core_.awake() - last_success_;
  int left = kMaxMessagesRead;
  for (auto entry = messages_.begin(); entry != messages_.end() && left-- > 0; ++entry) {
    const Message& message = entry->second;
    const Duration waited = message.attention().waited;
    if (waited > Duration() && group.message_waits.size() < kMaxMessageWaits)
      group.message_waits.push_back({message.peer, waited, is_listening(message)});
  }
  return group;
}

}  // namespace taketurns::collective
