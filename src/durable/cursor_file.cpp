#include "durable/cursor_file.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "durable/digest.h"
#include "wire/packet.h"

namespace taketurns {
namespace {

// A copy begins with a checksum and this record, padded with zeros. Every format keeps that layout, with the version
// first. Format 1 had one page, and nothing after the record.
struct Record {
  uint64_t version = CursorFile::kVersion;
  uint64_t writes = 0;
  SavedState state;

  static void fields(auto& self, auto& codec) { codec(self.version, self.writes, self.state); }
};

// After the record come another checksum, a count, and that many places of the history.
constexpr size_t kRecordSize = 128;
constexpr size_t kChecksumSize = sizeof(uint64_t);
constexpr uint16_t kHasTails = 256;  // This is added to the count if each cursor is followed by its tail.

struct Layout {
  size_t places_in_page;  // This many of the longest places fit into a block.
  size_t pages;

  // Any two pages in a row hold more than one page's worth.
  constexpr bool holds_history() const { return (pages / 2 - 1) * places_in_page > CommitHistory::kMaxCommits; }
};
constexpr Layout kPlain{144, 128};
constexpr Layout kWithTails{88, CursorFile::kMaxSize / (2 * CursorFile::kCopyStride)};
static_assert(kPlain.holds_history() && kWithTails.holds_history() && kPlain.pages <= kWithTails.pages);

constexpr Layout layout_for(const SavedState& state) {
  return state.digest_kind == DigestKind::crc64 ? kWithTails : kPlain;
}

struct Copy {
  Record record;
  size_t page = 0;
  std::vector<Place> places;
};

// The record's checksum covers the file's name too, so that one stream's file is not accepted for another stream.
uint64_t record_checksum(std::string_view file, ByteSpan block) {
  return extend_crc(extend_crc(0, std::as_bytes(std::span(file))), block.first(kRecordSize).subspan(kChecksumSize));
}

std::optional<std::vector<Place>> read_places(ByteSpan block) {
  if (block.size() < kRecordSize + kChecksumSize) return std::nullopt;
  const ByteSpan body = block.subspan(kRecordSize + kChecksumSize);
  Decoder input(body);
  uint16_t count = 0;
  input(count);
  std::vector<Place> places(count % kHasTails);
  for (Place& place : places) count >= kHasTails ? input(place) : input(static_cast<Cursor&>(place));
  const uint64_t sum = extend_crc(read_header<uint64_t>(block), body.first(body.size() - input.rest().size()));
  const bool is_sound = input.ok() && sum == read_header<uint64_t>(block.subspan(kRecordSize));
  return is_sound ? std::optional(std::move(places)) : std::nullopt;
}

std::optional<Copy> read_copy(const std::string& file, ByteSpan block, size_t page) {
  if (block.size() < kRecordSize || read_header<uint64_t>(block) != record_checksum(file, block)) return std::nullopt;
  Record record;
  Decoder input(block.first(kRecordSize).subspan(kChecksumSize));
  input(record);
  if (record.version == 0 || record.version > CursorFile::kVersion) {
    throw Error(ErrorCode::storage,
                fmt::format("the state file {} has format {}, and this release reads formats 1 to {}", file,
                            record.version, CursorFile::kVersion));
  }
  if (!input.ok()) return std::nullopt;
  if (record.version == 1) record.state.digest_kind = DigestKind::crc64;
  std::optional<std::vector<Place>> places = record.version == 1 ? std::vector<Place>() : read_places(block);
  return places ? std::optional(Copy{record, page, *std::move(places)}) : std::nullopt;
}

// A long save writes only one copy of each page, so the other stays from an earlier lap of the ring. The pages that
// followed it are gone, and may have forgotten its places. The copies must be in the order of their pages.
void drop_earlier_laps(std::vector<Copy>& copies) {
  const Record latest =
      std::ranges::max_element(copies, {}, [](const Copy& copy) { return copy.record.writes; })->record;
  // Among the newer copies of the ring's pages. A conversion shortens the ring, and leaves its last pages behind.
  uint64_t oldest = latest.writes;
  for (size_t index = 0; index < copies.size() && copies[index].page < layout_for(latest.state).pages; ++index) {
    uint64_t newer = copies[index].record.writes;
    if (index + 1 < copies.size() && copies[index + 1].page == copies[index].page)
      newer = std::max(newer, copies[++index].record.writes);
    oldest = std::min(oldest, newer);
  }
  std::erase_if(copies, [&](const Copy& copy) { return oldest > 0 && copy.record.writes < oldest - 1; });
}

std::vector<std::byte> write_copy(const std::string& file, const Record& record, const std::vector<Place>& places) {
  std::vector<std::byte> block(CursorFile::kCopyStride);
  Encoder(std::span(block).first(kRecordSize).subspan(kChecksumSize))(record);
  const std::span body = std::span(block).subspan(kRecordSize + kChecksumSize);
  Encoder output(body);
  const bool has_tails = std::ranges::any_of(places, [](const Place& place) { return place.tail.length > 0; });
  output(places.size() + (has_tails ? kHasTails : 0));
  for (const Place& place : places) has_tails ? output(place) : output(static_cast<const Cursor&>(place));
  const uint64_t record_sum = record_checksum(file, block);
  const uint64_t places_sum = extend_crc(record_sum, body.first(output.size()));
  std::memcpy(block.data(), &record_sum, kChecksumSize);
  std::memcpy(&block[kRecordSize], &places_sum, kChecksumSize);
  block.resize(kRecordSize + kChecksumSize + output.size());
  return block;
}

}  // namespace

CursorFile::CursorFile(Disk* disk, std::string file, Disk::Report on_saved, Duration read_timeout)
    : disk_(disk), file_(std::move(file)), on_saved_(std::move(on_saved)), alive_(std::make_shared<CursorFile*>(this)) {
  if (disk_ != nullptr) load(disk_->read(file_, read_timeout));
}

void CursorFile::load(ByteSpan contents) {
  std::vector<Copy> copies;
  for (size_t block = 0; block * kCopyStride < std::min(contents.size(), kMaxSize); ++block) {
    if (auto copy = read_copy(file_, contents.subspan(block * kCopyStride), block / 2))
      copies.push_back(*std::move(copy));
  }
  // A file with no valid copy is treated as an empty disk. The peer's saved state will reveal what was lost.
  if (copies.empty()) return remember({});
  drop_earlier_laps(copies);
  std::ranges::sort(copies, {}, [](const Copy& copy) { return copy.record.writes; });
  const Copy& latest = copies.back();
  DigestKind kind = DigestKind::fingerprint;
  for (const Copy& copy : copies) {
    if (std::exchange(kind, copy.record.state.digest_kind) != copy.record.state.digest_kind) history_.clear();
    for (const Place& place : copy.places) history_.add(place);
    // Every page of a long save has the save's cursor, which lies beyond the places of the next page.
    if (copy.places.empty() || &copy == &latest) history_.add(history_.place_of(copy.record.state.cursor));
  }
  writes_ = latest.record.writes;
  saved_ = wanted_ = latest.record.state;
  page_ = latest.page;
  page_places_ = latest.places;
  if (page_places_.empty() || page_places_.back() != saved_.cursor) unwritten_ = 1;
}

std::string CursorFile::name_for(std::string_view stream, std::string_view suffix) {
  return fmt::format("{:02x}.{}",
                     fmt::join(std::span(reinterpret_cast<const uint8_t*>(stream.data()), stream.size()), ""), suffix);
}

void CursorFile::save(const SavedState& state, const Tail& tail) {
  const bool is_remembered = unwritten_ > 0 && history_.places().back() == state.cursor;
  if (state.cursor != wanted_.cursor && !is_remembered) remember({state.cursor, tail});
  wanted_ = state;
  if (disk_ == nullptr) saved_ = state;
  start_write();
}

void CursorFile::restate(const Cursor& cursor, DigestKind kind) {
  ++restatements_;
  history_.clear();
  page_places_.clear();
  unwritten_ = 0;
  remember({cursor});
  for (SavedState* state : {&saved_, &wanted_}) {
    state->cursor = cursor;
    state->digest_kind = kind;
  }
}

void CursorFile::remember(const Place& place) {
  if (disk_ == nullptr) return;
  history_.add(place);
  unwritten_ = std::min(unwritten_ + 1, history_.places().size());
}

// Places that do not fit into the present page start a new one, so the page with the last save is not at risk.
void CursorFile::start_write() {
  if (phase_ != Phase::idle || wanted_ == saved_) return;
  phase_ = Phase::writing;
  const Ring<Place>& places = history_.places();
  const Layout layout = layout_for(wanted_);
  bool needs_page = page_places_.size() + unwritten_ > layout.places_in_page;
  size_t offset = 0;
  std::vector<std::byte> bytes;
  do {
    if (std::exchange(needs_page, true)) {
      page_ = (page_ + 1) % layout.pages;
      page_places_.clear();
    }
    for (; unwritten_ > 0 && page_places_.size() < layout.places_in_page; --unwritten_) {
      page_places_.push_back(places[places.size() - unwritten_]);
    }
    if (page_ == 0 && !bytes.empty()) write(offset, std::exchange(bytes, {}));
    const size_t position = (2 * page_ + writes_ % 2) * kCopyStride;
    if (bytes.empty()) offset = position;
    bytes.resize(position - offset);
    std::ranges::copy(write_copy(file_, {.writes = ++writes_, .state = wanted_}, page_places_),
                      std::back_inserter(bytes));
  } while (unwritten_ > 0);
  write(offset, std::move(bytes));
}

void CursorFile::write(size_t offset, std::vector<std::byte> bytes) {
  disk_->write(file_, offset, std::move(bytes),
               [this, alive = std::weak_ptr(alive_), state = wanted_,
                restatements = restatements_](const std::optional<Error>& error) {
                 if (alive.expired() || phase_ == Phase::failed || (--unreported_ > 0 && !error)) return;
                 phase_ = error ? Phase::failed : Phase::idle;
                 if (!error) {
                   if (restatements == restatements_) saved_ = state;
                   start_write();
                 }
                 on_saved_(error);
               });
  ++unreported_;
}

}  // namespace taketurns
