// The two ends of a stream over TCP. The sender writes a preamble on each connection, and then messages, each behind
// its length, in stripes across them all. The receiver writes back each cursor that it commits. Both are on one
// machine, so byte order is no concern.
#pragma once

#include <array>
#include <cstring>
#include <deque>

#include "kernel/tcp_loop.h"

namespace taketurns::kernel {

struct Preamble {
  std::array<char, kMaxStreamNameLength> name;  ///< The stream's, padded with zeros.
  uint8_t index;                                ///< This connection's number.
  uint8_t count;                                ///< How many connections the stream has.
};

/// What both ends share: the connection, the state and the callback.
class TcpEnd {
 public:
  TcpEnd(TcpLoop& loop, std::string name, std::function<void()> on_change);
  TcpEnd(const TcpEnd&) = delete;
  TcpEnd& operator=(const TcpEnd&) = delete;
  virtual ~TcpEnd() { loop_.ends_.erase(token_); }

  /// Reads and writes what it can, then calls the callback, which may destroy it.
  void serve();

 protected:
  virtual void take_in() = 0;

  void attach(Descriptor socket);
  void serve_soon() { loop_.ready_.insert(token_); }
  void queue(Payload bytes);
  /// Reads on into `target`, and says whether it is now full. The next call then starts another.
  bool fill(std::span<std::byte> target);
  void enter(StreamState state);
  void fail(const Error& error);
  void throw_if_failed() const;
  virtual void lose_connection(int cause);

  TcpLoop& loop_;
  const TcpLoop::Token token_;
  std::vector<Descriptor> sockets_;
  size_t preambles_sent_ = SIZE_MAX;  // A sender counts the connections that have had their preamble.
  StreamStatus status_;
  Cursor acknowledged_;
  bool has_changed_ = false;

 private:
  void send_preambles();
  void flush();
  /// The connection that carries this byte of either direction, and how many from there on.
  std::pair<int, size_t> stripe_at(uint64_t offset) const;

  std::function<void()> on_change_;
  std::deque<Payload> outgoing_;
  size_t filled_ = 0;
  uint64_t bytes_written_ = 0;
  uint64_t bytes_read_ = 0;
};

template <class Interface>
class TcpStream : public Interface, public TcpEnd {
 public:
  using TcpEnd::TcpEnd;

  StreamState state() const override { return status_.state; }
  StreamStatus status() const override { return status_; }
  Cursor acknowledged() const override { return acknowledged_; }
  void abort(std::string_view reason) override { fail({ErrorCode::aborted, std::string(reason)}); }
};

class TcpSender : public TcpStream<SendStream> {
 public:
  TcpSender(TcpLoop& loop, std::string name, std::function<void()> on_change, const Address& peer, int connections);

  void send(Payload message) override;
  void finish() override;
  Cursor queued() const override { return queued_; }
  std::optional<Cursor> seek_request() const override { return std::nullopt; }
  void seek(const Cursor& place) override;

 private:
  void connect();
  void take_in() override;
  void lose_connection(int cause) override;

  const int connections_;
  Cursor queued_;
  Cursor incoming_;
};

class TcpReceiver : public TcpStream<ReceiveStream> {
 public:
  TcpReceiver(TcpLoop& loop, std::string name, ReceiverOptions options);
  ~TcpReceiver() override;

  void adopt(std::vector<Descriptor> connections);

  void post(std::span<std::byte> buffer) override;
  void withdraw() override;
  bool has_message() const override { return !arrived_.empty(); }
  std::optional<Message> receive() override;
  void commit(const Cursor& end) override;
  Cursor committed() const override { return acknowledged_; }

 private:
  void take_in() override;
  bool find_buffer();
  void own_buffer(std::vector<std::byte> memory);

  Bytes window_;
  Bytes max_message_;
  std::deque<std::span<std::byte>> posted_;
  std::deque<Message> arrived_;
  Bytes arrived_bytes_;
  Cursor read_;
  uint64_t length_ = 0;  // The length of the message being read.
  bool has_length_ = false;
  std::optional<std::span<std::byte>> buffer_;
  std::shared_ptr<const void> buffer_owner_;
};

}  // namespace taketurns::kernel
