// The part of Outbox that decides whether the application's source is known to hold the bytes before the queue. The
// application has either read them again, or named the version that the stream was sent from.
#include <fmt/format.h>

#include "stream/outbox.h"

namespace taketurns {

uint64_t Outbox::checksum_of_version(std::string_view version) {
  return version.empty() ? 0 : extend_crc(0, std::as_bytes(std::span(version))) | uint64_t{1} << 63;
}

void Outbox::check_source_before(const Cursor& place) {
  has_used_source_ = false;
  if (durable_ && !checks_source_) source_check_.emplace(*context_.source_checks, place);
}

// A stream that has had no version takes its first on trust. But an end that has lost its state cannot know whether it
// had one, so only the other's record counts. The sender may queue until the receiver's has come.
std::string_view Outbox::objection_to_version() const {
  constexpr uint64_t kUnknown = Ledger::kUnknownVersion;
  for (const uint64_t saved : {ledger_.source_version, answer_.source_version}) {
    if (saved > kUnknown && saved != source_version_) return "the stream was sent from another `source_version`";
  }
  if (source_version_ == 0 || !has_answer() || answer_.source_version != kUnknown || has_shown_source()) return {};
  if (ledger_.source_version != kUnknown && source_check_->bytes() <= ledger_.bytes_ever_saved()) return {};
  return "neither end has a record of the `source_version`, so pass the earlier bytes to `extend_digest` first, or set "
         "`checks_source` if you have compared them";
}

bool Outbox::is_source_known() const {
  return objection_to_version().empty() && (source_version_ != 0 || has_shown_source());
}

void Outbox::require_known_source() {
  if (has_used_source_) return;
  if (const std::string_view objection = objection_to_version(); !objection.empty()) {
    fail(ErrorCode::diverged, objection);
    throw_if_failed();
    throw Error(ErrorCode::diverged, std::string(objection));  // A finished stream cannot fail.
  }
  if (!is_source_known()) {
    refuse(
        fmt::format("the sender goes on from byte {}, but has not shown that its source is unchanged before that. "
                    "Pass those bytes to `extend_digest` first, which must give the cursor's digest. Or open the "
                    "stream with a `source_version`, or with a zero cursor as `resume_from`",
                    source_check_->bytes()));
  }
  has_used_source_ = true;
}

}  // namespace taketurns
