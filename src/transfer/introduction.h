// Ends with different names never attach. So a sender that its receiver does not answer sends a Statement on an
// ephemeral stream. The receiver there aborts that stream, with its own Statement as the reason.
#pragma once

#include <functional>

#include "taketurns/transport.h"
#include "transfer/statement.h"

namespace taketurns::transfer {

class Introduction {
 public:
  /// A receiver's `own` is called after `on_heard`, so it can answer what was heard.
  Introduction(Transport& transport, std::function<Statement()> own, std::function<void(const Statement&)> on_heard)
      : transport_(transport), own_(std::move(own)), on_heard_(std::move(on_heard)) {}

  /// Introduces a sender, unless that is under way. Each call after an answer asks again.
  void offer(const std::string& to);
  /// Makes a receiver answer every sender from now on.
  void listen();

 private:
  void read_answer();
  void read_offer();

  Transport& transport_;
  const std::function<Statement()> own_;
  const std::function<void(const Statement&)> on_heard_;
  std::unique_ptr<SendStream> sender_;
  std::unique_ptr<ReceiveStream> receiver_;
};

}  // namespace taketurns::transfer
