#include "core/progress_exchange.h"

#include <bit>

#include "wire/codec.h"

namespace taketurns {
namespace {

// While no news is needed, that is looked at again after this long, since it takes the shards' lock.
constexpr Duration kNeedReviewed = std::chrono::microseconds(100);
constexpr unsigned kPartners = 2;

}  // namespace

ProgressExchange::ProgressExchange(Context& context, Send send) : context_(context), send_(std::move(send)) {
  const auto answer = [this](const Address& /*from*/, ByteSpan note) {
    read(note);
    return write();
  };
  context.notes.set_progress_handlers({answer, [this](const Address& /*asked*/, ByteSpan note) { read(note); }});
}

TaskHandle ProgressExchange::join(const JobMembers& members) {
  if (members.rank < 0 || members.rank >= members.size || !members.peer_of)
    throw Error(ErrorCode::invalid_argument, "a job needs peer_of, and a rank from 0 to below its size");
  auto job = std::make_shared<const JobMembers>(members);
  std::erase_if(jobs_, [](const auto& each) { return each.expired(); });
  if (job->size > 2) jobs_.push_back(job);  // Two hear all in their Acks.
  due_ = context_.clock.now();
  return job;
}

std::shared_ptr<const JobMembers> ProgressExchange::widest_job() const {
  std::shared_ptr<const JobMembers> widest;
  for (const auto& each : jobs_) {
    if (auto job = each.lock(); job && (!widest || job->size >= widest->size)) widest = std::move(job);
  }
  return widest;
}

// The ranks that are a power of two further on are asked by turns, so that news crosses the job in few hops. A group
// has sessions with them anyway.
void ProgressExchange::ask() {
  due_ = context_.clock.now() + kNeedReviewed;
  if (!context_.bursts.needs_news()) return;
  const auto job = widest_job();
  due_ = job ? context_.clock.now() + context_.bursts.news_interval() : kNever;
  if (!job) return;
  const unsigned powers = std::bit_width(static_cast<unsigned>(job->size - 1));
  for (unsigned tries = 0, asked = 0; tries < powers && asked < kPartners; ++tries) {
    const int64_t offset = int64_t{1} << (job->rank + turn_++) % powers;
    const std::optional<Peer> peer = job->peer_of(static_cast<int>((job->rank + offset) % job->size));
    if (!peer) continue;
    send_(*peer, write());
    ++asked;
  }
}

std::vector<std::byte> ProgressExchange::write() const {
  const ProgressNote note{.news = context_.bursts.news(context_.clock.now())};
  std::vector<std::byte> bytes(sizeof note);
  Encoder output(bytes);
  output(note);
  bytes.resize(output.size());
  return bytes;
}

void ProgressExchange::read(ByteSpan bytes) {
  Decoder input(bytes);
  ProgressNote note;
  input(note);
  if (input.ok() && note.news) context_.bursts.on_news(*note.news, context_.clock.now());
}

}  // namespace taketurns
