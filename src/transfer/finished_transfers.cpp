#include "transfer/finished_transfers.h"

namespace taketurns::transfer {
namespace {

// Whatever is wrong with that file must not fail this end's own transfer.
bool is_intact(const Receipt& receipt) try {
  const File file = File::open_to_read(receipt.file);
  const uint64_t size = receipt.contents.size;
  bool is_equal = false;
  const auto compare = [&] {
    is_equal =
        file.stamp().size == size && digest_on_disk(file, DigestKind::fingerprint, size) == receipt.contents.digest;
  };
  return file.read_at_rest(compare) && is_equal && file.is_still_at_its_path();
} catch (const Error&) {
  return false;
}

}  // namespace

void FinishedTransfers::consider(const Statement& asker) {
  Answer& answer = answers_[asker.transfer];
  if (answer.run == asker.run) return;
  if (answer.run != 0) repeated_.insert(asker.transfer);
  answer = {asker.run};
  if (!reader_) reader_.emplace(loop_, handlers_);
  const auto receipt = std::make_shared<std::optional<Receipt>>();
  reader_->run([this, asker, receipt] { *receipt = receipt_for(asker); },
               [this, asker, receipt] { *receipt ? check(asker, **receipt) : note(asker, Answer::Kind::unknown); });
}

Answer FinishedTransfers::answer_for(const Statement& asker) const {
  const auto found = answers_.find(asker.transfer);
  return found != answers_.end() && found->second.run == asker.run ? found->second : Answer{};
}

bool FinishedTransfers::helps(const Statement& asker) const {
  return answer_for(asker).is_progress() && !(has_asker_failed_ && repeated_.contains(asker.transfer));
}

// Only the loop that is ahead answers. If the other did too, the first could run to its end and leave that one alone.
std::optional<Receipt> FinishedTransfers::receipt_for(const Statement& asker) const {
  std::optional<Receipt> receipt = receipts_.find(asker.transfer);
  if (!receipt || receipt->contents.size != asker.size) return std::nullopt;
  const std::optional<Receipt> own = receipts_.find(own_transfer_);
  if (own && own->first_saved < receipt->first_saved) return std::nullopt;
  return receipt;
}

void FinishedTransfers::check(const Statement& asker, const Receipt& receipt) {
  note(asker, Answer::Kind::checking);
  const auto kind = std::make_shared<Answer::Kind>();
  reader_->run([receipt, kind] { *kind = is_intact(receipt) ? Answer::Kind::intact : Answer::Kind::changed; },
               [this, asker, kind, digest = receipt.contents.digest] { note(asker, *kind, digest); });
}

void FinishedTransfers::note(const Statement& asker, Answer::Kind kind, uint64_t digest) {
  Answer& answer = answers_[asker.transfer];
  if (answer.run == asker.run) answer = {asker.run, kind, digest};
}

}  // namespace taketurns::transfer
