#include "collective/freight.h"

#include <algorithm>
#include <deque>

#include "collective/channels.h"

namespace taketurns::collective {
namespace {

/// Well within a stream's limit on one message.
constexpr size_t kPiece = 64 << 20;

template <class Buffer, class Action>
void for_each_piece(Buffer buffer, Action action) {
  for (size_t start = 0; start < buffer.size(); start += kPiece)
    action(buffer.subspan(start, std::min(kPiece, buffer.size() - start)));
}

}  // namespace

/// Carries one lane's stripes, on that lane's thread.
class Freight::Carrier {
 public:
  Carrier(Transport& transport, Freight& freight, int lane, const std::vector<Address>& members)
      : freight_(freight),
        lane_(lane),
        channels_(transport, {.name = freight.name_,
                              .rank = freight.rank_,
                              .members = members,
                              .window = Bytes(0),
                              .on_change = [this](int peer) { guarded([&] { advance(peer); }); }}) {}

  void carry(int peer, Input stripe, std::function<void()> on_done) {
    guarded([&] {
      for_each_piece(stripe, [&](Input piece) { channels_.send(peer, {piece}); });
      leaving_[peer].push_back({channels_.messages_sent(peer), std::move(on_done)});
    });
  }

  void carry(int peer, Output stripe, std::function<void()> on_done) {
    guarded([&] {
      for_each_piece(stripe, [&](Output piece) { channels_.post(peer, piece); });
      arriving_[peer].push_back({stripe.size(), std::move(on_done)});
    });
  }

  void release(int peer) {
    channels_.close(peer);
    advance(peer);
  }

  void stop() { channels_.close_all(); }

 private:
  struct Leaving {
    uint64_t last_message;
    std::function<void()> on_done;
  };

  struct Arriving {
    size_t missing;
    std::function<void()> on_done;
  };

  template <class Action>
  void guarded(Action action) {
    try {
      action();
    } catch (const Error& error) {
      freight_.carriers_.report_later(lane_, [&freight = freight_, error] { freight.on_error_(error); });
    }
  }

  template <class Entry>
  void finish_first(std::deque<Entry>& stripes) {
    std::function<void()> on_done = std::move(stripes.front().on_done);
    stripes.pop_front();
    freight_.carriers_.report(lane_, std::move(on_done));
  }

  void advance(int peer) {
    for (auto& arriving = arriving_[peer]; !arriving.empty();) {
      const std::optional<Message> message = channels_.receive(peer);
      if (!message) break;
      arriving.front().missing -= message->payload.bytes.size();
      if (arriving.front().missing == 0) finish_first(arriving);
    }
    channels_.commit(peer);
    auto& leaving = leaving_[peer];
    while (!leaving.empty() && channels_.delivered(peer, leaving.front().last_message)) finish_first(leaving);
  }

  Freight& freight_;
  int lane_;
  Channels channels_;
  std::map<int, std::deque<Leaving>> leaving_;  // By peer, in the order of its stream.
  std::map<int, std::deque<Arriving>> arriving_;
};

Freight::Freight(const std::vector<Lane>& lanes, const GroupOptions& options,
                 std::function<void(const Error&)> on_error)
    : name_(options.name + "/mail"), rank_(options.rank), on_error_(std::move(on_error)), carriers_(lanes) {
  add_lane(options.members);
}

void Freight::add_lane(const std::vector<Address>& members) { carriers_.add(*this, lanes(), members); }

void Freight::connect(const std::vector<std::vector<Address>>& members) {
  for (size_t lane = 1; lane < members.size(); ++lane) add_lane(members[lane]);
}

template <class Buffer>
void Freight::carry(int peer, Buffer data, int used, std::function<void()> on_done) {
  const auto on_stripe_done = [left = std::make_shared<int>(used), on_done = std::move(on_done)] {
    if (--*left == 0) on_done();
  };
  carriers_.run(used, [=](Carrier& carrier, int lane) {
    const Stripe stripe = stripe_of(data.size(), lane, used);
    carrier.carry(peer, data.subspan(stripe.start, stripe.size), on_stripe_done);
  });
}

void Freight::send(int peer, Input data, int lanes, std::function<void()> on_done) {
  carry(peer, data, lanes, std::move(on_done));
}

void Freight::receive(int peer, Output data, int lanes, std::function<void()> on_done) {
  carry(peer, data, lanes, std::move(on_done));
}

void Freight::release(int peer) {
  carriers_.run(lanes(), [peer](Carrier& carrier, int) { carrier.release(peer); });
}

void Freight::stop(std::function<void()> on_stopped) { carriers_.stop(std::move(on_stopped)); }

}  // namespace taketurns::collective
