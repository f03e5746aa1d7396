#include "doctor/link.h"

#include <fmt/format.h>

#include "crypto/system_crypto.h"
#include "doctor/doctor.h"
#include "wire/tlv.h"

namespace taketurns::doctor {
namespace {

using namespace std::chrono_literals;

constexpr int kSourcePorts = 32;
constexpr Duration kHelloInterval = 20ms;
// This bounds what replays of a recorded Hello can draw. A doctor that connects needs half as many.
constexpr int kMaxAnswersPerSecond = 100;
// Linux reports a closed port to each host once a second.
constexpr Duration kRefusalLife = 3s;

/// A doctor and a job with the same key cannot open sessions to each other.
Key own_key(Crypto& crypto, const Key& key) {
  return {crypto.authenticate(key.bytes, std::as_bytes(std::span(std::string_view("taketurns doctor"))))};
}

Error silent(const std::string& cause) { return {ErrorCode::peer_silent, cause}; }

Error other_release(const Address& peer) {
  return {ErrorCode::incompatible,
          fmt::format("the doctor at {} is of another release; run one release on both hosts", to_string(peer))};
}

}  // namespace

Link::Link(const Address& local, const PortRange& ports, const Key& key)
    : crypto_(make_system_crypto()),
      network_(local, ports, TransportClock(1)),
      egress_(local),
      poller_(network_.socket().descriptor(), network_.other_sockets()),
      handshake_(*crypto_, network_, own_key(*crypto_, key)) {
  network_.socket().read_dscp();
  network_.socket().on_refusal([this](const Address&) { last_refused_ = now(); });
}

int Link::port_count() const { return std::min(kSourcePorts, network_.port_limit()); }

void Link::start_session(const Secret& secret, bool connects) {
  keys_.emplace(Keys{{*crypto_, secret, connects ? kind::kRequest : kind::kReply},
                     {*crypto_, secret, connects ? kind::kReply : kind::kRequest}});
  last_heard_ = now();
}

// Hellos go from every port in turn, since any one path may be dead.
void Link::connect(const Address& to, Duration timeout) {
  peer_ = to;
  if (!find_route(to, network_.socket().address(), interface())) {
    throw Error(ErrorCode::system, "this host has no route to " + to_string(to));
  }
  HandshakePacket hello{{.kind = kind::kHello, .initiator_nonce = handshake_.fresh_nonce()}};
  bool challenged = false;
  const Time deadline = now() + timeout;
  for (int round = 0; now() < deadline; ++round) {
    handshake_.send(round % port_count(), to, hello);
    const Time repeat = now() + kHelloInterval;
    while (const std::optional<ByteSpan> packet = next_datagram(repeat)) {
      const std::optional<HandshakePacket> reply = handshake_.read(*packet);
      if (!reply || reply->header.initiator_nonce != hello.header.initiator_nonce) continue;
      if (reply->header.kind == kind::kVersionRefusal) throw other_release(to);
      if (reply->header.kind == kind::kWelcome) {
        first_port_ = batch_.port;
        return start_session(handshake_.session_secret(Handshake::encode(hello), Handshake::without_tag(*packet)),
                             true);
      }
      if (reply->header.kind != kind::kChallenge) continue;
      challenged = true;
      hello.header.token = reply->header.token;
      handshake_.send(batch_.port, to, hello);
    }
  }
  const std::string there = to_string(to);
  if (challenged) throw silent(fmt::format("{} answered, but the handshake did not finish", there));
  if (last_refused_ > now() - kRefusalLife) {
    // A listener with another key may have given up meanwhile.
    throw KeyInDoubt(
        fmt::format("{} reports that the port is closed. Start `taketurns doctor --listen` there; if it "
                    "runs, that host's firewall rejects UDP",
                    there));
  }
  throw KeyInDoubt(
      fmt::format("{} did not answer within {}. The host is down, UDP is blocked, or the keys differ; the "
                  "listening doctor says whether any packet reached it",
                  there, to_string(timeout)));
}

// The session's secret depends on the Welcome, which goes to one host only. So a packet that opens proves that the
// holder of the key receives at that host's address.
Incoming Link::accept(Duration timeout, const Warn& warn) {
  Callers callers;
  const Time deadline = now() + timeout;
  while (const std::optional<ByteSpan> packet = next_datagram(deadline)) {
    if (const std::optional<Incoming> first = keys_ ? open(*packet) : std::nullopt) return *first;
    answer_hello(*packet, callers, warn);
  }
  if (callers.with_key) {
    throw silent(
        fmt::format("packets with the right key came from {}, but the answers did not get back. UDP is "
                    "blocked or has no route in that direction",
                    to_string(*callers.with_key)));
  }
  if (callers.with_other_release) throw other_release(*callers.with_other_release);
  if (callers.with_other_key) {
    throw KeyInDoubt(fmt::format("packets came from {}, but with another key, or from another command than `doctor`",
                                 to_string(*callers.with_other_key)));
  }
  throw silent(
      fmt::format("no doctor reached {} within {}. Start `taketurns doctor --to` on the other host; if it "
                  "ran, UDP to this port is blocked",
                  to_string(network_.socket().address()), to_string(timeout)));
}

void Link::answer_hello(ByteSpan packet, Callers& callers, const Warn& warn) {
  if (packet.size() < Handshake::kHelloSize || packet[0] != std::byte{kind::kHello}) return;
  const Address& from = batch_.from;
  const std::optional<HandshakePacket> hello = handshake_.read(packet);
  if (!hello) {
    if (!std::exchange(callers.with_other_key, from) && warn) {
      warn(fmt::format("ignoring {}, which has another key or is not a doctor", to_string(from)));
    }
    return;
  }
  (hello->header.version == kWireVersion ? callers.with_key : callers.with_other_release) = from;
  std::erase_if(callers.answered, [second_ago = now() - 1s](Time time) { return time < second_ago; });
  if (std::ssize(callers.answered) == kMaxAnswersPerSecond) return;
  callers.answered.push_back(now());
  if (hello->header.version != kWireVersion) return handshake_.refuse_version(from, *hello);
  if (!handshake_.has_fresh_cookie(*hello, now())) {
    return handshake_.send(kListeningPort, from, handshake_.challenge(*hello, now()));
  }
  if (!callers.welcome || callers.welcome->header.initiator_nonce != hello->header.initiator_nonce) {
    HandshakePacket& welcome = callers.welcome.emplace(HandshakePacket{hello->header});
    welcome.header.kind = kind::kWelcome;
    welcome.header.token = handshake_.fresh_nonce();
    start_session(handshake_.session_secret(Handshake::without_tag(packet), Handshake::encode(welcome)), false);
    peer_ = from;
  }
  if (from.host == peer_.host) handshake_.send(kListeningPort, from, *callers.welcome);
}

PacketNumber Link::send(const Message& message, const SendOptions& options) {
  return transmit(peer_, {}, message, options);
}

void Link::answer(const Incoming& request, const Message& message) {
  transmit(peer_.with_port(request.from_port), {.is_answer = true, .request = request.number}, message, {});
}

PacketNumber Link::transmit(const Address& to, Envelope envelope, const Message& message, const SendOptions& options) {
  TlvWriter frame;
  frame.add(message);
  to_seal_.resize(std::max(to_seal_.size(), kMaxControlPacket));
  Encoder head(to_seal_);
  head(envelope);
  const size_t overhead = network_overhead(to) + kControlOverhead;
  const size_t length =
      std::max<size_t>(overhead + head.size() + frame.bytes().size(), options.size.count()) - overhead;
  to_seal_.resize(std::max(to_seal_.size(), length));
  std::ranges::copy(frame.bytes(), &to_seal_[head.size()]);  // Earlier messages' bytes serve as the padding.

  const PacketNumber first = next_number_;
  const std::span<std::byte> batch = network_.batch_buffer();
  const size_t stride = length + kControlOverhead;
  size_t size = 0;
  for (int i = 0; i < options.count; ++i) {
    size +=
        keys_.value().sealing.seal_frames(0, next_number_++, std::span(to_seal_).first(length), batch.subspan(size));
  }
  const TxOptions tx{interface(), options.dscp};
  UdpSocket* const socket = network_.ports().find(options.port);
  last_sent_ = now();
  if (socket != nullptr) socket->send(to, batch.first(size), stride, tx);
  return first;
}

std::optional<Incoming> Link::receive(Time deadline) {
  while (const std::optional<ByteSpan> datagram = next_datagram(deadline)) {
    if (std::optional<Incoming> incoming = open(*datagram)) return incoming;
  }
  if (now() - last_heard_ > kMaxSilence) {
    throw silent(fmt::format("the doctor at {} has been silent for {}", to_string(peer_), to_string(kMaxSilence)));
  }
  return std::nullopt;
}

// Datagrams that arrived before the deadline are still returned after it, so a late thread takes none for lost.
std::optional<ByteSpan> Link::next_datagram(Time deadline) {
  while (batch_offset_ == batch_.datagrams.size()) {
    if (batch_.arrived > deadline) return std::nullopt;
    const bool is_over = now() >= deadline;
    if (const std::optional<ReceivedBatch> batch = network_.receive()) {
      batch_ = *batch;
      batch_offset_ = 0;
    } else if (is_over) {
      return std::nullopt;
    } else {
      poller_.wake_by(deadline);
      poller_.wait();
    }
  }
  const ByteSpan rest = batch_.datagrams.subspan(batch_offset_);
  const ByteSpan datagram = rest.first(std::min(batch_.stride, rest.size()));
  batch_offset_ += datagram.size();
  return datagram;
}

std::optional<Incoming> Link::open(ByteSpan datagram) {
  if (datagram.size() < kControlOverhead) return std::nullopt;
  const PacketNumber number = seen_.number_of(read_header<PacketHeader>(datagram));
  const std::optional<ByteSpan> plain =
      seen_.has(number) ? std::nullopt : keys_.value().opening.open_frames(number, datagram, opened_);
  if (!plain) return std::nullopt;
  seen_.add(number);
  last_heard_ = batch_.arrived;

  Incoming incoming{.number = number,
                    .from_port = batch_.from.port,
                    .size = Bytes(datagram.size() + network_overhead(peer_)),
                    .arrived = batch_.arrived,
                    .routers = batch_.routers,
                    .dscp = batch_.dscp,
                    .begins_batch = datagram.data() == batch_.datagrams.data()};
  Decoder input(*plain);
  input(incoming.envelope);
  return read_tlv(input, incoming.message) ? std::optional(incoming) : std::nullopt;
}

}  // namespace taketurns::doctor
