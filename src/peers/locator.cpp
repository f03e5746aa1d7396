#include "peers/locator.h"

#include <algorithm>

#include "durable/digest.h"

namespace taketurns {
namespace {

constexpr Duration kSearchInterval = std::chrono::milliseconds(50);
/// Once one candidate has led to the endpoint, the better ones get this long.
constexpr Duration kTimeForBetter = std::chrono::milliseconds(300);
/// An endpoint may answer before it has been told its name. That stretches the patience by up to this factor.
constexpr int kMaxPatiences = 10;

}  // namespace

void Locator::answer_to(std::string_view name) { names_.insert(crc_of(name)); }

void Locator::locate(Search search) {
  const Time now = core_.awake();
  const Time ends = now + search.patience;
  searches_.push_back({std::move(search), now, ends});
  timer_.fire_by(next_round_ = now);
}

Blob Locator::note_with(const Whereabouts& whereabouts) const {
  Blob note;
  append_record(note, NoteHeader{NoteHeader::Kind::search, own_});
  append_record(note, whereabouts);
  return note;
}

Blob Locator::on_note(const Address& from, bool is_reply, ByteSpan note) {
  const std::optional<Whereabouts> read = take_record<Whereabouts>(note);
  if (!read) return {};
  if (!is_reply) return note_with({read->name, names_.contains(read->name), from});
  for (Running& search : searches_) {
    if (crc_of(search.name) == read->name) on_answer(search, from, *read);
  }
  return {};
}

void Locator::on_answer(Running& search, const Address& asked, const Whereabouts& answer) {
  const Time now = core_.awake();
  const auto place = std::ranges::find(search.candidates, asked);
  if (place == search.candidates.end()) return;
  if (!answer.is_here) {
    if (!search.best && asked == search.candidates.back() && (now - search.began) / kMaxPatiences < search.patience)
      search.ends = now + search.patience;
    return;
  }
  search.candidates.erase(place, search.candidates.end());
  search.ends = search.candidates.empty() ? now : now + kTimeForBetter + core_.patience();
  search.best = {asked, answer.asker};
  timer_.fire_by(search.ends);
}

void Locator::review() {
  const Time now = core_.awake();
  const bool asks = now >= next_round_;
  if (asks) next_round_ = now + kSearchInterval;
  for (auto search = searches_.begin(); search != searches_.end();) {
    if (now >= search->ends) {
      search->on_end(search->best);
      search = searches_.erase(search);
      continue;
    }
    if (asks) {
      for (const Address& candidate : search->candidates)
        core_.send_note(candidate, search->key, note_with({crc_of(search->name)}));
    }
    timer_.fire_by(std::min(search++->ends, next_round_));
  }
}

}  // namespace taketurns
