#include "durable/cursor_file.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace taketurns {
namespace {

constexpr size_t kPages = 128;
// Any two pages in a row hold more than one page's worth.
static_assert((kPages / 2 - 1) * StateCopy::kMaxPlaces > CommitHistory::kMaxCommits);

struct Copy : StateCopy {
  size_t page = 0;
};

// The ring of a migrated file may have been longer.
bool skips_a_page(size_t from, size_t to) {
  return to != from && to != from + 1 && to != (from + 1) % kPages && (from < kPages || to != 0);
}

// A long save writes only one copy of each page, so the other stays from an earlier lap of the ring. The pages that
// followed it are gone, and may have forgotten its places. The copies must be in the order of their pages.
void drop_earlier_laps(std::vector<Copy>& copies) {
  // Among the newer copies of the ring's pages. A migrated file may have more pages, which are left behind.
  uint64_t oldest = std::ranges::max_element(copies, {}, &Copy::writes)->writes;
  for (size_t index = 0; index < copies.size() && copies[index].page < kPages; ++index) {
    uint64_t newer = copies[index].writes;
    if (index + 1 < copies.size() && copies[index + 1].page == copies[index].page)
      newer = std::max(newer, copies[++index].writes);
    oldest = std::min(oldest, newer);
  }
  std::erase_if(copies, [&](const Copy& copy) { return oldest > 0 && copy.writes < oldest - 1; });
}

}  // namespace

CursorFile::CursorFile(Disk* disk, std::string file, Disk::Report on_saved, Duration read_timeout, Gate gate)
    : disk_(disk),
      file_(std::move(file)),
      on_saved_(std::move(on_saved)),
      gate_(std::move(gate)),
      alive_(std::make_shared<CursorFile*>(this)) {
  load(disk_->read(file_, read_timeout));
}

void CursorFile::load(ByteSpan contents) {
  std::vector<Copy> copies;
  for (size_t block = 0; block * kCopyStride < std::min(contents.size(), kMaxSize); ++block) {
    if (auto copy = read_copy(file_, contents.subspan(block * kCopyStride)))
      copies.push_back({*std::move(copy), block / 2});
  }
  // A file with no valid copy is treated as an empty disk. The peer's saved state will reveal what was lost.
  if (copies.empty()) return remember({});
  drop_earlier_laps(copies);
  std::ranges::sort(copies, {}, &Copy::writes);
  const Copy& latest = copies.back();
  for (size_t page = copies.front().page; const Copy& copy : copies) {
    // A page that a power cut or damage has taken may have forgotten the places so far.
    if (skips_a_page(std::exchange(page, copy.page), copy.page)) history_.add({});
    for (const Cursor& place : copy.places) history_.add(place);
    // Every page of a long save has the save's cursor, which lies beyond the places of the next page.
    if (copy.places.empty() || &copy == &latest) history_.add(copy.state.cursor);
  }
  writes_ = latest.writes;
  saved_ = wanted_ = latest.state;
  page_ = latest.page;
  page_places_ = latest.places;
  if (page_places_.empty() || page_places_.back() != saved_.cursor) unwritten_ = 1;
}

std::string CursorFile::name_for(std::string_view stream, std::string_view suffix) {
  return fmt::format("{:02x}.{}",
                     fmt::join(std::span(reinterpret_cast<const uint8_t*>(stream.data()), stream.size()), ""), suffix);
}

void CursorFile::save(const SavedState& state) {
  const bool is_remembered = unwritten_ > 0 && history_.places().back() == state.cursor;
  if (state.cursor != wanted_.cursor && !is_remembered) remember(state.cursor);
  wanted_ = state;
  start_write();
}

void CursorFile::forget_places() {
  ++times_forgotten_;
  remember({});
  saved_.cursor = wanted_.cursor = {};
}

void CursorFile::remember(const Cursor& place) {
  history_.add(place);
  unwritten_ = std::min(unwritten_ + 1, history_.places().size());
}

// Places that do not fit into the present page start a new one, so the page with the last save is not at risk.
void CursorFile::start_write() {
  if (phase_ != Phase::idle || wanted_ == saved_) return;
  phase_ = Phase::writing;
  const Ring<Cursor>& places = history_.places();
  bool needs_page = page_places_.size() + unwritten_ > StateCopy::kMaxPlaces;
  size_t offset = 0;
  std::vector<std::byte> bytes;
  do {
    if (std::exchange(needs_page, true)) {
      page_ = (page_ + 1) % kPages;
      page_places_.clear();
    }
    for (; unwritten_ > 0 && page_places_.size() < StateCopy::kMaxPlaces; --unwritten_) {
      page_places_.push_back(places[places.size() - unwritten_]);
    }
    if (page_ == 0 && !bytes.empty()) write(offset, std::exchange(bytes, {}));
    const size_t position = (2 * page_ + writes_ % 2) * kCopyStride;
    if (bytes.empty()) offset = position;
    bytes.resize(position - offset);
    std::ranges::copy(write_copy(file_, {++writes_, wanted_, page_places_}), std::back_inserter(bytes));
  } while (unwritten_ > 0);
  write(offset, std::move(bytes));
}

void CursorFile::write(size_t offset, std::vector<std::byte> bytes) {
  disk_->write(file_, offset, std::move(bytes),
               [this, alive = std::weak_ptr(alive_), state = wanted_,
                times_forgotten = times_forgotten_](const std::optional<Error>& error) {
                 if (alive.expired() || phase_ == Phase::failed || (--unreported_ > 0 && !error)) return;
                 if (error) {
                   phase_ = Phase::failed;
                   return on_saved_(error);
                 }
                 const auto count = [this, state, times_forgotten] {
                   phase_ = Phase::idle;
                   if (times_forgotten == times_forgotten_) saved_ = state;
                   start_write();
                   on_saved_({});
                 };
                 gate_ ? gate_(count) : count();
               });
  ++unreported_;
}

}  // namespace taketurns
