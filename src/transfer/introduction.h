// Ends with different names never attach. So that each can say whom it found, a sender that its receiver does not
// answer states its name on an ephemeral stream. A receiver of another transfer aborts that stream with its own name.
#pragma once

#include <functional>
#include <string>

#include "taketurns/transport.h"

namespace taketurns::transfer {

struct OtherTransfer {
  std::string name;  ///< A long one has lost its beginning.
  bool is_unfinished = false;
};

class Introduction {
 public:
  using OnOther = std::function<void(const OtherTransfer&)>;

  Introduction(Transport& transport, const std::string& name, OnOther on_other);

  /// Introduces a sender, unless that is under way. Each call after an answer asks again.
  void offer(const std::string& to);
  /// Makes a receiver answer the next sender. Call it again from time to time.
  void listen();
  /// Says from now on that this end will not wait for its peer for long.
  void note_finished() { has_finished_ = true; }

 private:
  void read_answer();
  void read_offer();

  Transport& transport_;
  const std::string stream_name_;
  const std::string shown_name_;
  const OnOther on_other_;
  bool has_finished_ = false;
  std::unique_ptr<SendStream> sender_;
  std::unique_ptr<ReceiveStream> receiver_;
};

}  // namespace taketurns::transfer
