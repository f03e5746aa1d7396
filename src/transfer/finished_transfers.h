#pragma once

#include <map>
#include <set>

#include "transfer/file_thread.h"
#include "transfer/receipts.h"
#include "transfer/statement.h"

namespace taketurns::transfer {

/// Answers for the transfers that this end's state folder has finished, so that a peer's loop over a batch can be run
/// again from the top. It reads the file again for each process that asks.
class FinishedTransfers {
 public:
  FinishedTransfers(uint64_t own_transfer, const Receipts& receipts, EventLoop& loop, FileThread::Handlers handlers)
      : own_transfer_(own_transfer), receipts_(receipts), loop_(loop), handlers_(std::move(handlers)) {}

  /// Begins the check that this end needs, unless it has been begun.
  void consider(const Statement& asker);
  /// What is known so far.
  Answer answer_for(const Statement& asker) const;
  /// Whether that answer takes the peer's loop further. Once the loop has failed, answers that it has had before do
  /// not.
  bool helps(const Statement& asker) const;
  void note_failed_asker() { has_asker_failed_ = true; }

 private:
  std::optional<Receipt> receipt_for(const Statement& asker) const;
  void check(const Statement& asker, const Receipt& receipt);
  void note(const Statement& asker, Answer::Kind kind, uint64_t digest = 0);

  const uint64_t own_transfer_;
  const Receipts& receipts_;
  EventLoop& loop_;
  const FileThread::Handlers handlers_;
  std::map<uint64_t, Answer> answers_;  // By transfer, for the last process that asked.
  std::set<uint64_t> repeated_;         // The transfers for which more than one process has asked.
  bool has_asker_failed_ = false;
  std::optional<FileThread> reader_;  // Most ends are never asked.
};

}  // namespace taketurns::transfer
