#include "kernel/tcp_streams.h"

#include <sys/uio.h>

#include "sockets/socket_address.h"

namespace taketurns::kernel {
namespace {

/// In place of a length.
constexpr uint64_t kEndOfStream = UINT64_MAX;
constexpr size_t kStripe = 16 << 10;
constexpr Duration kReconnectDelay = std::chrono::milliseconds(5);

template <class Plain>
Payload bytes_of(const Plain& value) {
  return Payload::copy_of(std::as_bytes(std::span(&value, 1)));
}

template <class Plain>
std::span<std::byte> writable_bytes_of(Plain& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

}  // namespace

TcpEnd::TcpEnd(TcpLoop& loop, std::string name, std::function<void()> on_change)
    : loop_(loop), token_(++loop.last_token_), status_{.name = std::move(name)}, on_change_(std::move(on_change)) {
  loop_.ends_[token_] = this;
}

void TcpEnd::serve() {
  send_preambles();
  flush();
  take_in();
  if (!std::exchange(has_changed_, false) || !on_change_) return;
  const std::function<void()> callback = on_change_;
  callback();
}

void TcpEnd::attach(Descriptor socket) { loop_.watch(sockets_.emplace_back(std::move(socket)), token_); }

std::pair<int, size_t> TcpEnd::stripe_at(uint64_t offset) const {
  if (sockets_.size() == 1) return {sockets_.front().get(), SIZE_MAX};
  return {sockets_[offset / kStripe % sockets_.size()].get(), kStripe - offset % kStripe};
}

// A new connection accepts so short a write whole or not at all.
void TcpEnd::send_preambles() {
  for (; preambles_sent_ < sockets_.size(); ++preambles_sent_) {
    Preamble preamble{.index = static_cast<uint8_t>(preambles_sent_), .count = static_cast<uint8_t>(sockets_.size())};
    status_.name.copy(preamble.name.data(), preamble.name.size());
    if (::send(sockets_[preambles_sent_].get(), &preamble, sizeof preamble, MSG_NOSIGNAL) < 0) {
      return errno == EAGAIN ? void() : lose_connection(errno);
    }
    if (preambles_sent_ + 1 == sockets_.size()) enter(StreamState::flowing);
  }
}

void TcpEnd::queue(Payload bytes) {
  if (!bytes.bytes.empty()) outgoing_.push_back(std::move(bytes));
  serve_soon();
}

void TcpEnd::flush() {
  constexpr size_t kMaxPieces = 64;
  while (!sockets_.empty() && preambles_sent_ >= sockets_.size() && !outgoing_.empty()) {
    std::array<iovec, kMaxPieces> pieces{};
    auto [socket, stripe_left] = stripe_at(bytes_written_);
    size_t count = 0;
    for (; count < std::min(kMaxPieces, outgoing_.size()) && stripe_left > 0; stripe_left -= pieces[count++].iov_len) {
      const std::span<const std::byte> bytes = outgoing_[count].bytes;
      pieces[count] = {const_cast<std::byte*>(bytes.data()), std::min(bytes.size(), stripe_left)};
    }
    const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = count};
    ssize_t written = sendmsg(socket, &message, MSG_NOSIGNAL);
    if (written < 0) return errno == EAGAIN ? void() : lose_connection(errno);
    bytes_written_ += written;
    for (; !outgoing_.empty() && written >= std::ssize(outgoing_.front().bytes); outgoing_.pop_front()) {
      written -= std::ssize(outgoing_.front().bytes);
    }
    if (written > 0) outgoing_.front().bytes = outgoing_.front().bytes.subspan(written);
  }
}

bool TcpEnd::fill(std::span<std::byte> target) {
  while (filled_ < target.size()) {
    if (sockets_.empty()) return false;
    const auto [socket, stripe_left] = stripe_at(bytes_read_);
    const ssize_t length = recv(socket, &target[filled_], std::min(target.size() - filled_, stripe_left), 0);
    if (length <= 0) {
      if (length == 0 || errno != EAGAIN) lose_connection(length == 0 ? ECONNRESET : errno);
      return false;
    }
    filled_ += length;
    bytes_read_ += length;
  }
  filled_ = 0;
  return true;
}

void TcpEnd::enter(StreamState state) {
  status_.state = state;
  has_changed_ = true;
  serve_soon();
}

void TcpEnd::fail(const Error& error) {
  sockets_.clear();
  outgoing_.clear();
  if (status_.state == StreamState::finished || status_.state == StreamState::failed) return;
  status_.error = error;
  enter(StreamState::failed);
}

void TcpEnd::throw_if_failed() const {
  if (status_.error) throw Error(*status_.error);
}

void TcpEnd::lose_connection(int cause) { fail(errno_error("stream " + status_.name, ErrorCode::aborted, cause)); }

TcpSender::TcpSender(TcpLoop& loop, std::string name, std::function<void()> on_change, const Address& peer,
                     int connections)
    : TcpStream(loop, std::move(name), std::move(on_change)), connections_(connections) {
  status_.peer = peer;
  connect();
}

void TcpSender::connect() {
  preambles_sent_ = 0;
  const SocketAddress peer(*status_.peer);
  for (int count = 0; count < connections_; ++count) {
    Descriptor socket = loop_.make_socket();
    if (::connect(socket.get(), peer.get(), peer.length) != 0 && errno != EINPROGRESS) return lose_connection(errno);
    attach(std::move(socket));
  }
}

/// Until the preambles are written, the peer may just not be listening yet.
void TcpSender::lose_connection(int cause) {
  if (status_.state != StreamState::opening) return TcpEnd::lose_connection(cause);
  sockets_.clear();
  loop_.call_at(loop_.now() + kReconnectDelay, [this, &loop = loop_, token = token_] {
    if (loop.ends_.contains(token) && status_.state == StreamState::opening) connect();
  });
}

void TcpSender::send(Payload message) {
  throw_if_failed();
  ++queued_.messages;
  queued_.bytes += message.bytes.size();
  queue(bytes_of(uint64_t{message.bytes.size()}));
  queue(std::move(message));
}

void TcpSender::finish() {
  throw_if_failed();
  ++queued_.messages;
  queued_.ended = true;
  queue(bytes_of(kEndOfStream));
}

void TcpSender::seek(const Cursor& /*place*/) { throw Error(ErrorCode::invalid_argument, "no seek was requested"); }

void TcpSender::take_in() {
  while (fill(writable_bytes_of(incoming_))) {
    acknowledged_ = incoming_;
    has_changed_ = true;
    if (acknowledged_.ended) enter(StreamState::finished);
  }
}

TcpReceiver::TcpReceiver(TcpLoop& loop, std::string name, ReceiverOptions options)
    : TcpStream(loop, std::move(name), std::move(options.on_change)),
      window_(options.window),
      max_message_(options.max_message) {}

TcpReceiver::~TcpReceiver() {
  std::erase_if(loop_.receivers_, [this](const auto& waiting) { return waiting.second == this; });
}

void TcpReceiver::adopt(std::vector<Descriptor> connections) {
  if (status_.state != StreamState::opening) return;
  for (Descriptor& connection : connections) attach(std::move(connection));
  enter(StreamState::flowing);
}

void TcpReceiver::post(std::span<std::byte> buffer) {
  throw_if_failed();
  posted_.push_back(buffer);
  if (has_length_ && !buffer_) serve_soon();
}

void TcpReceiver::withdraw() {
  posted_.clear();
  for (Message& message : arrived_) message.payload = Payload::copy_of(message.payload.bytes);
  if (buffer_) own_buffer(std::vector(buffer_->begin(), buffer_->end()));
}

void TcpReceiver::own_buffer(std::vector<std::byte> memory) {
  const auto owner = std::make_shared<std::vector<std::byte>>(std::move(memory));
  buffer_ = *owner;
  buffer_owner_ = owner;
}

std::optional<Message> TcpReceiver::receive() {
  if (arrived_.empty()) return std::nullopt;
  Message message = std::move(arrived_.front());
  arrived_.pop_front();
  arrived_bytes_ -= Bytes(message.payload.bytes.size());
  if (has_length_ && !buffer_) serve_soon();
  return message;
}

void TcpReceiver::commit(const Cursor& end) {
  throw_if_failed();
  acknowledged_ = end;
  has_changed_ = true;
  queue(bytes_of(end));
  if (end.ended) enter(StreamState::finished);
}

void TcpReceiver::take_in() {
  while (!read_.ended) {
    has_length_ = has_length_ || fill(writable_bytes_of(length_));
    if (!has_length_ || !find_buffer() || !fill(*buffer_)) return;
    read_ = {.messages = read_.messages + 1, .bytes = read_.bytes + buffer_->size(), .ended = length_ == kEndOfStream};
    arrived_.push_back({{*buffer_, std::move(buffer_owner_)}, read_});
    arrived_bytes_ += Bytes(buffer_->size());
    buffer_.reset();
    has_length_ = false;
    has_changed_ = true;
  }
}

bool TcpReceiver::find_buffer() {
  if (buffer_) return true;
  if (length_ == kEndOfStream) {
    buffer_.emplace();
  } else if (posted_.empty() && arrived_bytes_ >= window_) {
    return false;
  } else if (length_ > (posted_.empty() ? static_cast<uint64_t>(max_message_.count()) : posted_.front().size())) {
    fail({ErrorCode::message_too_large, "a message of stream " + status_.name + " does not fit"});
  } else if (posted_.empty()) {
    own_buffer(std::vector<std::byte>(length_));
  } else {
    buffer_ = posted_.front().first(length_);
    posted_.pop_front();
  }
  return buffer_.has_value();
}

}  // namespace taketurns::kernel
