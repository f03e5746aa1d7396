#pragma once

#include "session/local_session.h"
#include "stream/inbox_table.h"

namespace taketurns {

/// The responder's side of a session through shared memory. It copies data out of the link into its inboxes.
class LocalInbound final : public LocalSession, private InboxTable {
 public:
  LocalInbound(Context& context, std::unique_ptr<LocalLink> accepted)
      : LocalSession(context, std::move(accepted), context.key, Role::responder), InboxTable(context, link().peer()) {}

  bool transmit(size_t budget) override;

 private:
  void on_frames(ByteSpan frames) override;
  bool on_data(const LinkRecord& record) override;
  void abort_streams(std::string_view cause) override;
  void transmit_reply(ByteSpan frames) override;

  bool owes_reply_ = false;
};

}  // namespace taketurns
