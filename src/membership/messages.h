// What the ranks of a group send each other through their endpoints' monitors.
#pragma once

#include "membership/profile.h"

namespace taketurns::collective {

inline constexpr size_t kMaxGroupNameLength = 64;

/// Tells one rank of one group from all others that there have ever been.
struct Seat {
  PeerCard card;
  uint64_t serial = 0;  // An endpoint numbers its groups from 1.

  bool is(const Seat& other) const { return card.id == other.card.id && serial == other.serial; }
};

/// The first field of all that goes through PeerLinks::greet().
enum class GreetingKind : uint8_t { meeting, request, answer };

void code_kind(auto& codec, GreetingKind kind) {
  GreetingKind found = kind;
  codec(found);
  codec.require(found == kind);
}

/// A joining rank sends this to each neighbour's address, and gets the same in reply.
struct Greeting {
  std::string_view name;
  std::optional<uint64_t> generation;
  uint64_t list = 0;  // A checksum of the members.
  uint32_t from = 0;
  uint32_t to = 0;
  Seat seat;       // Its id is that of the note's sender. Without a serial, this is a refusal.
  Address listed;  // The sender's entry in its own list.
  /// Without a generation: how many groups of this name and list the sender has closed.
  uint64_t earlier = 0;
  PeerId partner = 0;           // The process that it takes for rank `to`, or zero if it has never seen one.
  uint64_t met = 0;             // The serial of the recipient's group that it has accepted, or refuses.
  bool partner_is_new = false;  // That process has replaced another.
  /// Why it refuses, or else how its last such group ended; see to_reason().
  std::string_view farewell;
  /// A second process that claims a rank must show that it lives. It is refused with this, and repeats it from then on.
  uint64_t challenge = 0;

  bool is_refusal() const { return seat.serial == 0; }
  Greeting refusal(std::string_view reason) const {
    return {.name = name, .generation = generation, .from = to, .to = from, .met = seat.serial, .farewell = reason};
  }

  static void fields(auto& self, auto& codec) {
    auto& witness = self.seat.card.witness;
    code_kind(codec, GreetingKind::meeting);
    codec(self.name, self.generation, self.list, self.from, self.to, witness.id, witness.port, self.seat.serial,
          self.listed, self.earlier, self.partner, self.met, self.partner_is_new, self.farewell, self.challenge);
    codec.require(self.name.size() <= kMaxGroupNameLength && self.from <= INT32_MAX && self.to <= INT32_MAX);
  }
};

/// A process that wants to become a member sends this to some that are.
struct JoinRequest {
  static constexpr size_t kMaxAhead = 8;

  std::string_view name;
  Profile applicant;  // It is listed at the address that it listens on.
  uint64_t ticket = 0;
  /// The members that it asked first. Programs add up the ranks' counts of applicants, so only one may count it.
  std::vector<PeerId> ahead;
  bool states_site = false;
  std::optional<Address> public_host;

  static void fields(auto& self, auto& codec) {
    code_kind(codec, GreetingKind::request);
    codec(self.name, self.applicant, self.ticket, self.states_site, self.public_host);
    code_list(codec, self.ahead, kMaxAhead);
    codec.require(self.name.size() <= kMaxGroupNameLength && self.applicant.text_size() == 0);
  }
};

struct JoinAnswer {
  uint64_t ticket = 0;
  bool is_member = false;
  std::optional<Profile> referral;  // Another member to ask, in case this one dies.
  bool is_refused = false;          // Only one of the two states a site.

  static void fields(auto& self, auto& codec) {
    code_kind(codec, GreetingKind::answer);
    codec(self.ticket, self.is_member, self.referral, self.is_refused);
  }
};

struct Notice {
  enum class Kind : uint8_t {
    // These are for the recipient alone.
    hello,     // The sender wants the recipient's notices. With a `code`, it is leaving after `number` collectives.
    claimed,   // Another process claims the recipient's rank.
    farewell,  // It answers those two for a group that has closed. The text is as from to_reason().
    heir,      // The sender has read the recipient's departure as a member, and so passes on all that came before.
    awaited,   // The sender needs the recipient's streams for sends and receives.
    // These are flooded.
    last_call,  // Some rank will call no more than `number` collectives.
    failure,    // The group has failed with `code` and the text. Every rank holds the results of `number` collectives.
    timed_out,  // A silence has lasted too long, so it soon will.
    departure,  // `rank` has left after `number` collectives.
    death,      // `rank` has ended after at most `number` collectives. `code` and the text say how it showed.
    inquiry,    // Some rank is close to the deadline of collective `number`, and asks for the next two.
    silent,     // `rank` does not answer.
    late,       // `rank` has not called collective `number`.
    // These are for the endpoint's Registry. With a `code`, nothing follows.
    knowledge,  // It is for `rank` of the generation whose id is the envelope's `to`. The text is a Knowledge.
    probe,      // The same, but the sender asks for the data of CutProbes.
    welcome,    // The newcomer whose ticket is `to` becomes `rank`. The text is a Charter from byte `number` on.
  };

  Kind kind = Kind::hello;
  uint16_t code = 0;  // An ErrorCode, or the round of a notice that may be made again; see RecentNotices.
  int rank = 0;
  uint64_t number = 0;
  std::string text;
  bool blames = false;  // The error that it tells of is the fault of `rank`.
};

struct Envelope {
  uint64_t to = 0;  // These two are serials.
  uint64_t from = 0;
  uint32_t sender = 0;
  Notice notice;

  static void fields(auto& self, auto& codec) {
    auto rank = static_cast<uint32_t>(self.notice.rank);
    std::string_view text = self.notice.text;
    codec(self.to, self.from, self.sender, self.notice.kind, self.notice.code, rank, self.notice.number, text,
          self.notice.blames);
    codec.require(self.notice.kind <= Notice::Kind::welcome && rank <= INT32_MAX && self.sender <= INT32_MAX);
    if constexpr (requires { self.notice.rank = 0; }) {
      self.notice.rank = static_cast<int>(rank);
      self.notice.text = text;
    }
  }
};

inline Blob encode(const Greeting& greeting) {
  Blob bytes;
  append_record(bytes, greeting, greeting.name.size() + greeting.farewell.size());
  return bytes;
}

inline Blob encode(const JoinRequest& request) {
  Blob bytes;
  append_record(bytes, request, request.name.size());
  return bytes;
}

inline Blob encode(const JoinAnswer& answer) {
  Blob bytes;
  append_record(bytes, answer, answer.referral ? answer.referral->text_size() : 0);
  return bytes;
}

inline Blob encode(const Envelope& envelope) {
  Blob bytes;
  append_record(bytes, envelope, envelope.notice.text.size());
  return bytes;
}

}  // namespace taketurns::collective
