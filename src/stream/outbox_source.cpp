// The part of Outbox that decides whether the application's source is known to hold the bytes before the queue. The
// application has either shown them again, or named the version that they were sent under.
#include <fmt/format.h>

#include "stream/outbox.h"

namespace taketurns {

uint64_t Outbox::checksum_of_version(std::string_view version) {
  return version.empty() ? 0 : crc_of(version) | uint64_t{1} << 63;
}

void Outbox::check_source_before(const Cursor& place) {
  has_used_source_ = false;
  source_place_ = place;
  source_ = checks_source_ || place.bytes == 0 ? Source::known : Source::unknown;
  if (source_ == Source::unknown && seek_request_)
    source_ = vouches_for_seek(place) ? Source::known : Source::unvouched;
}

// A seek takes over the receiver's digest, so a record must be of those very bytes. Another worker's stream may have
// the same version, so a receiver that is ahead must also have a name, or this end's saved bytes.
bool Outbox::vouches_for_seek(const Cursor& place) const {
  const Cursor own = ledger().history().last_within_bytes(place.bytes).value_or(Cursor{});
  if (is_own_version(ledger().source_version) && own.bytes == place.bytes && own.digest == place.digest) return true;
  const bool is_linked =
      fence_.receiver_name() != 0 || receiver_has_saved_bytes_ || place.bytes < ledger().bytes_ever_saved();
  return place == answer_.held && is_own_version(answer_.source_version) && is_linked;
}

// The queue is compared with the saved cursor and with the receiver's, which links its start to their bytes.
bool Outbox::vouches_for_start() const {
  return is_own_version(answer_.source_version) ||
         (is_own_version(ledger().source_version) && source_place_.bytes <= ledger().bytes_ever_saved());
}

bool Outbox::has_another_version() const {
  return std::ranges::any_of(std::array{ledger().source_version, answer_.source_version}, [&](uint64_t recorded) {
    return recorded > Ledger::kUnknownVersion && recorded != source_version_;
  });
}

// A sender with a version may queue until the receiver's record has come.
bool Outbox::is_source_known() const {
  if (has_another_version()) return false;
  if (source_ != Source::unknown) return source_ == Source::known;
  return source_version_ != 0 && (answer_.credentials.incarnation == 0 || vouches_for_start());
}

Error Outbox::objection_to_source() const {
  if (has_another_version()) return {ErrorCode::diverged, "the stream was sent from another `source_version`"};
  if (source_ == Source::changed) {
    return {ErrorCode::invalid_argument,
            fmt::format("the {} bytes that `show_source` was given are not the ones that the stream has carried",
                        source_place_.bytes)};
  }
  if (source_version_ != 0) {
    return {ErrorCode::diverged,
            "neither end has a record that the earlier bytes are of this `source_version`. Pass them to `show_source` "
            "first, or set `checks_source` if you know that they are"};
  }
  return {
      ErrorCode::invalid_argument,
      fmt::format("the sender goes on from byte {}, but has not been shown that its source is unchanged before that. "
                  "After the opening or the request to seek, pass those bytes to this sender's `show_source`, in "
                  "place of the endpoint's `extend_digest`. Or set `checks_source` if you compare them yourself. A "
                  "stream that has had a `source_version` need not read them",
                  source_place_.bytes)};
}

void Outbox::require_known_source() const {
  if (!durability_ || is_source_known()) return;
  const Error objection = objection_to_source();
  throw Error(objection.code(), fmt::format("stream \"{}\": {}", name_, objection.what()));
}

void Outbox::fail_for_source() { fail(ErrorCode::diverged, objection_to_source().what()); }

void Outbox::use_source() {
  if (!durability_ || has_used_source_) return;
  if (!is_source_known() && objection_to_source().code() == ErrorCode::diverged) fail_for_source();
  throw_if_failed();
  require_known_source();  // A finished stream cannot fail.
  has_used_source_ = true;
}

// A sender that has lost its state learns from its receiver where its cursor's CRC ends.
uint64_t Outbox::crc_bytes_of_source() const {
  if (seek_request_) return crc_bytes_of_request_;
  if (durability_ && ledger().crc_bytes > 0) return ledger().crc_bytes;
  return answer_.crc_bytes <= source_place_.bytes ? answer_.crc_bytes : 0;
}

SourceReading Outbox::begin_reading(uint64_t digest) const {
  if (digest == 0) return {.crc_bytes = crc_bytes_of_source()};
  return digest == reading_.digest ? reading_ : SourceReading{.digest = digest, .is_from_start = false};
}

void Outbox::end_reading(const SourceReading& reading) {
  reading_ = reading;
  if (!durability_ || checks_source_ || !reading.is_from_start || reading.bytes != source_place_.bytes) return;
  const Source found = reading.digest == source_place_.digest ? Source::known : Source::changed;
  if (std::exchange(source_, found) == found || is_over()) return;
  if (found == Source::changed && has_used_source_) return fail_for_source();
  if (is_verified() || is_replaying()) reconcile();
  notify();
  request_soon();
}

uint64_t Outbox::show_source(uint64_t digest, ByteSpan bytes) {
  SourceReading reading = begin_reading(digest);
  reading.read(bytes, std::bind_front(&Crypto::extend_digest, &context_.platform.crypto));
  end_reading(reading);
  return reading.digest;
}

}  // namespace taketurns
