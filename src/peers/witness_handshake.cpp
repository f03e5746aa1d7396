#include "peers/witness_handshake.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <cassert>
#include <cstring>

#include "base/constant_time.h"

namespace taketurns {
namespace {

static_assert(std::has_unique_object_representations_v<WitnessHandshake::Greeting>);

template <class Digest>
Digest digest_of(Crypto& crypto, const Secret& secret, ByteSpan bytes) {
  Digest digest;
  std::memcpy(&digest, crypto.authenticate(secret, bytes).data(), sizeof digest);
  return digest;
}

// A zone means nothing to another host.
uint64_t digest_of(Crypto& crypto, const Secret& secret, const Address& address) {
  const std::string text = to_string(Address{address.host, address.port});
  return digest_of<uint64_t>(crypto, secret, std::as_bytes(std::span(text)));
}

// No other bytes of the headers look like that option and such a time, so they need not be parsed.
bool has_timestamp_near(ByteSpan headers, uint32_t tcp_clock) {
  constexpr std::array kOption{std::byte{TCPOPT_TIMESTAMP}, std::byte{TCPOLEN_TIMESTAMP}};
  constexpr uint32_t kMaxTicks = 60'000;
  for (uint32_t time = 0; headers.size() >= kOption.size() + sizeof time; headers = headers.subspan(1)) {
    std::memcpy(&time, &headers[kOption.size()], sizeof time);
    if (std::ranges::equal(headers.first(kOption.size()), kOption) &&
        tcp_clock + kMaxTicks - ntohl(time) < 2 * kMaxTicks)
      return true;
  }
  return false;
}

}  // namespace

Secret witness_secret(const Key& key, uint64_t id) { return key.derive(fmt::format("witness {}", id)).bytes; }

WitnessHandshake::WitnessHandshake(Crypto& crypto, const Secret& secret, const Path& path)
    : crypto_(crypto),
      secret_(secret),
      path_(path),
      view_(digest_of(crypto, secret, path.own) + digest_of(crypto, secret, path.peer)) {}

WitnessHandshake::Greeting WitnessHandshake::open(uint64_t own_id, Need need) {
  assert(steps_ == 0);
  opening_ = {.need = need, .dialler = own_id};
  return write();
}

bool WitnessHandshake::read(const Greeting& greeting) {
  if (is_done() || greeting.step != steps_ || (greeting.is_signed != 0) != path_.is_signed ||
      greeting.need > Need::rail || !equal_in_constant_time(greeting.tag, tag_of(greeting))) {
    return false;
  }
  is_translated_ = greeting.view != view_;
  has_own_syn_ = steps_ == 0 ? has_timestamp_near(path_.syn, greeting.tcp_clock) : greeting.has_own_syn != 0;
  record(greeting);
  return true;
}

std::optional<WitnessHandshake::Greeting> WitnessHandshake::reply() {
  return is_done() ? std::nullopt : std::optional(write());
}

WitnessHandshake::Tag WitnessHandshake::tag_of(Greeting greeting) const {
  greeting.tag = last_tag_;
  return digest_of<Tag>(crypto_, secret_, std::as_bytes(std::span(&greeting, 1)));
}

WitnessHandshake::Greeting WitnessHandshake::write() {
  Greeting greeting{.step = steps_,
                    .need = opening_.need,
                    .is_signed = path_.is_signed,
                    .has_own_syn = has_own_syn_,
                    .tcp_clock = path_.tcp_clock,
                    .dialler = opening_.dialler,
                    .view = view_};
  crypto_.randomize(greeting.nonce);
  greeting.tag = tag_of(greeting);
  record(greeting);
  return greeting;
}

void WitnessHandshake::record(const Greeting& greeting) {
  if (steps_++ == 0) opening_ = greeting;
  last_tag_ = greeting.tag;
}

}  // namespace taketurns
