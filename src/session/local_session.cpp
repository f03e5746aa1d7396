#include "session/local_session.h"

#include "base/constant_time.h"
#include "wire/packet.h"

namespace taketurns {
namespace {

// What a record costs beyond its payload, in bytes that could be copied in the same time.
constexpr size_t kRecordCost = 1024;
// This is enough for a frame from each of the most streams that a session can have.
constexpr size_t kMaxHeldRecords = 32'768;

}  // namespace

size_t LocalSession::cost_of(const LinkRecord& record) { return record.payload.size() + kRecordCost; }

LocalSession::LocalSession(Context& context, std::unique_ptr<LocalLink> link, const Key& key, Role role)
    : endpoint_(context), link_(std::move(link)), key_(key), role_(role) {
  Nonce& token = role == Role::initiator ? tokens_.initiator : tokens_.responder;
  token = context.handshake.fresh_nonce();
  if (role == Role::responder) std::ranges::copy(bytes_of(context.handshake.identity()), token.begin());
  link_->write({{LinkRecord::Kind::token}, token});
  context.local_sessions.push_back(this);
}

LocalSession::~LocalSession() { std::erase(endpoint_.local_sessions, this); }

bool LocalSession::receive(size_t budget) {
  for (size_t spent = 0; state_ != State::ended;) {
    if (spent >= budget) return true;
    const std::optional<LinkRecord> record = link_->peek();
    if (record && take(*record)) {
      spent += cost_of(*record);
      link_->consume();
    } else if (record || link_->state() == LocalLink::State::corrupt) {
      end_as_corrupt();
    } else if (link_->state() == LocalLink::State::closed) {
      enter(State::ended);
    } else {
      break;
    }
  }
  return false;
}

void LocalSession::write_frames(ByteSpan frames) {
  if (write_held_frames() && link_->write({{LinkRecord::Kind::frames}, frames})) return;
  if (held_frames_.size() < kMaxHeldRecords) held_frames_.push_back({frames.begin(), frames.end()});
}

bool LocalSession::write_held_frames() {
  while (!held_frames_.empty() && link_->write({{LinkRecord::Kind::frames}, held_frames_.front()})) {
    held_frames_.pop_front();
  }
  return held_frames_.empty();
}

bool LocalSession::take(const LinkRecord& record) {
  const auto& [header, payload] = record;
  if (state_ != State::established) {
    if (payload.size() != sizeof(Nonce)) return false;
    const auto value = read_header<Nonce>(payload);
    return state_ == State::awaiting_token ? header.kind == LinkRecord::Kind::token && take_token(value)
                                           : header.kind == LinkRecord::Kind::proof && take_proof(value);
  }
  if (header.kind == LinkRecord::Kind::data) return on_data(record);
  FrameBuffer frames;  // The frames are decoded from a copy, which the peer cannot change meanwhile.
  if (header.kind != LinkRecord::Kind::frames || payload.size() > frames.size()) return false;
  std::copy_n(payload.data(), payload.size(), frames.data());
  on_frames(std::span(frames).first(payload.size()));
  return true;
}

bool LocalSession::take_token(const Nonce& token) {
  (role_ == Role::initiator ? tokens_.responder : tokens_.initiator) = token;
  enter(State::awaiting_proof);
  return link_->write({{LinkRecord::Kind::proof}, proof_of(role_)});
}

bool LocalSession::take_proof(const Nonce& proof) {
  if (!equal_in_constant_time(proof, proof_of(role_ == Role::initiator ? Role::responder : Role::initiator))) {
    return false;
  }
  enter(State::established);
  return true;
}

Nonce LocalSession::proof_of(Role role) const {
  const struct {
    char purpose[24];
    Role role;
    Tokens tokens;
  } subject{"taketurns shared memory", role, tokens_};
  static_assert(std::has_unique_object_representations_v<std::remove_const_t<decltype(subject)>>);
  return read_header<Nonce>(endpoint_.platform.crypto.authenticate(key_.bytes, bytes_of(subject)));
}

void LocalSession::enter(State state) {
  state_ = state;
  on_state_changed();
}

// Whatever overwrote the ring may have overwritten payload too, so the streams fail instead of reconnecting.
void LocalSession::end_as_corrupt() {
  if (state_ == State::established) abort_streams("the memory that its two ends share is corrupt");
  enter(State::ended);
}

}  // namespace taketurns
