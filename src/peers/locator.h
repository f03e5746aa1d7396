#pragma once

#include <list>
#include <set>

#include "peers/deadline_timer.h"
#include "peers/records.h"
#include "taketurns/address.h"

namespace taketurns {

/// Finds out which of several addresses leads to an endpoint. Private addresses repeat from site to site, so an answer
/// counts only if it comes from an endpoint that goes by the name that was asked for.
class Locator {
 public:
  struct Search {
    std::string name;
    std::vector<Address> candidates;  ///< The best is first.
    Duration patience{};
    std::optional<Key> key;  ///< As SenderOptions::peer_key.
    /// It gets nothing if no candidate has led there in time.
    std::function<void(const std::optional<Sighting>&)> on_end;
  };

  Locator(Core& core, PeerId own) : core_(core), own_(own), timer_(core, [this] { review(); }) {}

  void answer_to(std::string_view name);
  void locate(Search search);
  /// Takes what follows the header of a note of the kind `search`, and returns the reply.
  Blob on_note(const Address& from, bool is_reply, ByteSpan note);

 private:
  struct Running : Search {
    Time began;
    Time ends;
    std::optional<Sighting> best;
  };

  Blob note_with(const Whereabouts& whereabouts) const;
  void on_answer(Running& search, const Address& asked, const Whereabouts& answer);
  void review();

  Core& core_;
  const PeerId own_;
  std::set<uint64_t> names_;
  std::list<Running> searches_;
  DeadlineTimer timer_;
  Time next_round_ = Time::min();
};

}  // namespace taketurns
