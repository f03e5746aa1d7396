#pragma once

#include <map>

#include "membership/membership.h"

namespace taketurns::collective {

/// Which ranks will start no more sends or receives, since they ask for a change.
///
/// A rank announces that on its control stream, and so behind its last message. Only ranks that have asked are told,
/// since most pairs have no streams.
class LastCalls {
 public:
  struct Callbacks {
    std::function<void(int peer)> open_streams;
    std::function<void(int peer)> announce;
  };

  LastCalls(Membership& membership, Callbacks callbacks) : membership_(membership), callbacks_(std::move(callbacks)) {}

  /// Makes the peer open its streams with this rank, and announce its last call once it has made it.
  void ask(int peer);
  void on_asked(int peer);
  /// This rank has made its last call.
  void end();
  void announce_to(int peer);
  void on_announced(int peer) { peers_[peer].theirs = Theirs::announced; }
  /// The peer has read this rank's announcement, and so has answered all that came before.
  void on_confirmed(int peer) { peers_[peer].ours = Ours::confirmed; }

  bool has_ended() const { return has_ended_; }
  bool has_ended(int peer) const { return of(peer).theirs == Theirs::announced; }
  bool has_confirmed(int peer) const { return of(peer).ours == Ours::confirmed; }
  /// The lowest other rank that is present, and is not known to have made its last call.
  std::optional<int> first_active();

  /// The error of a send or receive that the last call of `rank`, which may be any source, has doomed.
  Error doom(int rank, std::string_view call) const;
  static bool is_doom(const Error& error);

 private:
  enum class Theirs : uint8_t { unknown, asked, announced };
  enum class Ours : uint8_t { unwanted, wanted, announced, confirmed };
  struct Peer {
    Theirs theirs = Theirs::unknown;
    Ours ours = Ours::unwanted;
  };

  Peer of(int peer) const { return peers_.contains(peer) ? peers_.at(peer) : Peer(); }

  Membership& membership_;
  Callbacks callbacks_;
  std::map<int, Peer> peers_;
  int first_active_ = 0;
  bool has_ended_ = false;
};

}  // namespace taketurns::collective
