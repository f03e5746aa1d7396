// The part of Outbox that decides whether the application's source is known to hold the bytes before the queue. The
// application has either read them again, or named the version that the stream was sent from.
#include <fmt/format.h>

#include "stream/outbox.h"

namespace taketurns {

uint64_t Outbox::checksum_of_version(std::string_view version) {
  return version.empty() ? 0 : crc_of(version) | uint64_t{1} << 63;
}

void Outbox::check_source_before(const Cursor& place) {
  has_used_source_ = false;
  if (!checks_source_) source_check_.emplace(*context_.source_checks, place);
}

// An end's record vouches only for bytes that it has had. Another worker's stream may have the same version, and a seek
// would take over its digest. Bytes from before release 0.3 cannot be shown, so their first version is taken on trust.
bool Outbox::is_version_on_record() const {
  const bool has_crc = ledger().crc_bytes > 0 || answer_.crc_bytes > 0;
  const auto names_it = [&](uint64_t saved) { return saved == source_version_ || (saved == 0 && has_crc); };
  return (names_it(ledger().source_version) && source_check_->bytes() <= ledger().bytes_ever_saved()) ||
         (names_it(answer_.source_version) && (!seek_request_ || receiver_has_saved_bytes_ || has_crc));
}

// The sender may queue until the receiver's record has come.
std::string_view Outbox::objection_to_version() const {
  for (const uint64_t saved : {ledger().source_version, answer_.source_version}) {
    if (saved > Ledger::kUnknownVersion && saved != source_version_)
      return "the stream was sent from another `source_version`";
  }
  if (source_version_ == 0 || !has_answer() || has_shown_source() || is_version_on_record()) return {};
  return "neither end has a record that the earlier bytes are of this `source_version`. Pass them to `extend_digest` "
         "first, or set `checks_source` if you know that they are";
}

bool Outbox::is_source_known() const {
  return objection_to_version().empty() && (source_version_ != 0 || has_shown_source());
}

void Outbox::require_known_source() {
  if (!durability_ || has_used_source_) return;
  if (const std::string_view objection = objection_to_version(); !objection.empty()) {
    fail(ErrorCode::diverged, objection);
    throw_if_failed();
    throw Error(ErrorCode::diverged, std::string(objection));  // A finished stream cannot fail.
  }
  if (!is_source_known()) {
    const size_t senders = source_check_->waiting();
    refuse(fmt::format(
        "the sender goes on from byte {}, but has not shown that its source is unchanged before that. After the "
        "opening "
        "or the request to seek, pass those bytes to `extend_digest`, which must give the cursor's digest. {}Or set "
        "`checks_source` if you compare them yourself. A stream that has had a `source_version` need not read them",
        source_check_->bytes(),
        senders > 1 ? fmt::format("{} senders await the same bytes, so pass them once for each. ", senders) : ""));
  }
  has_used_source_ = true;
}

}  // namespace taketurns
