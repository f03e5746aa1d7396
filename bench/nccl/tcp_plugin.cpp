// The baselines: kernel TCP behind NCCL's table, with one socket for each connection, and TLS if WITH_TLS. It moves
// data inside test(), and a send is done once the kernel has it. It is only for the benchmark, and aborts on any
// failure.
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <cstring>
#include <deque>
#include <memory>

#include "nccl/nccl_net.h"
#include "os/descriptor.h"
#include "taketurns/address.h"

namespace taketurns::nccl {
namespace {

struct Socket;

struct Request {
  Socket* socket;
  char* data;
  uint32_t size;  // On the wire it goes before the data.
  size_t moved = 0;
};

struct Socket {
  Descriptor descriptor;
  bool sends = false;
  std::deque<Request> requests;
  std::unique_ptr<SSL, void (*)(SSL*)> tls{nullptr, SSL_free};
};

unsigned give_key(SSL* /*connection*/, const char* /*identity*/, unsigned char* key, unsigned /*room*/) {
  constexpr unsigned kKeySize = 32;
  std::memset(key, 1, kKeySize);
  return kKeySize;
}

// The first request makes the handshake. Reading ahead saves OpenSSL most of its system calls.
void start_tls(Socket& socket) {
  const std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_read_ahead(context.get(), 1);
  SSL_CTX_set_default_read_buffer_len(context.get(), 256 << 10);
  SSL_CTX_set_psk_server_callback(context.get(), give_key);
  SSL_CTX_set_psk_client_callback(
      context.get(), [](SSL* connection, const char*, char* identity, unsigned, unsigned char* key, unsigned room) {
        std::memcpy(identity, "job", 4);
        return give_key(connection, identity, key, room);
      });
  socket.tls.reset(SSL_new(context.get()));
  SSL_set_fd(socket.tls.get(), socket.descriptor.get());
  socket.sends ? SSL_set_connect_state(socket.tls.get()) : SSL_set_accept_state(socket.tls.get());
}

Socket* make_end(Descriptor connected, bool sends) {
  checked(fcntl(connected.get(), F_SETFL, O_NONBLOCK), "fcntl");
  auto socket = std::make_unique<Socket>(Socket{std::move(connected), sends});
  if constexpr (WITH_TLS) start_tls(*socket);
  return socket.release();
}

Socket& socket_at(void* comm) { return *static_cast<Socket*>(comm); }

Descriptor open_socket(int flags) { return Descriptor(checked(socket(AF_INET, SOCK_STREAM | flags, 0), "socket")); }

Result listen_on(void* /*context*/, int /*device*/, void* handle, void** listener) noexcept {
  sockaddr_in address{.sin_family = AF_INET};
  std::memcpy(&address.sin_addr, &Address::of_interface(std::getenv("NCCL_SOCKET_IFNAME")).host[12], 4);
  Descriptor listening = open_socket(SOCK_NONBLOCK);
  socklen_t size = sizeof address;
  checked(bind(listening.get(), reinterpret_cast<sockaddr*>(&address), size), "bind");
  checked(listen(listening.get(), 1), "listen");
  std::memset(handle, 0, kHandleSize);
  checked(getsockname(listening.get(), static_cast<sockaddr*>(handle), &size), "getsockname");
  *listener = std::make_unique<Socket>(Socket{std::move(listening)}).release();
  return Result::success;
}

Result connect_to(void* /*context*/, int /*device*/, void* handle, void** sender, void** /*offload*/) noexcept {
  Descriptor connected = open_socket(0);
  const int on = 1;
  checked(setsockopt(connected.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "setsockopt");
  checked(connect(connected.get(), static_cast<sockaddr*>(handle), sizeof(sockaddr_in)), "connect");
  *sender = make_end(std::move(connected), true);
  return Result::success;
}

Result accept_from(void* listener, void** receiver, void** /*offload*/) {
  Descriptor accepted(accept(socket_at(listener).descriptor.get(), nullptr, nullptr));
  *receiver = accepted ? make_end(std::move(accepted), false) : nullptr;
  return Result::success;
}

Result start(void* comm, void* data, size_t size, void** request) {
  Socket& socket = socket_at(comm);
  *request = &socket.requests.emplace_back(Request{&socket, static_cast<char*>(data), static_cast<uint32_t>(size)});
  return Result::success;
}

/// Returns how many bytes it has sent or received, which is zero if it would have to wait.
size_t transfer(Socket& socket, std::array<iovec, 2> parts) {
  if (SSL* const tls = socket.tls.get()) {
    const auto [data, size] = parts[parts[0].iov_len > 0 ? 0 : 1];
    size_t count = 0;
    if ((socket.sends ? SSL_write_ex(tls, data, size, &count) : SSL_read_ex(tls, data, size, &count)) == 1)
      return count;
    if (const int error = SSL_get_error(tls, 0); error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE)
      std::abort();
    return 0;
  }
  msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  const int number = socket.descriptor.get();
  const ssize_t count = socket.sends ? sendmsg(number, &message, 0) : recvmsg(number, &message, 0);
  if (count < 0 && errno == EAGAIN) return 0;
  if (count <= 0) std::abort();
  return count;
}

/// The benchmark tests a connection's requests in order.
Result test(void* pointer, int* done, int* size) noexcept {
  Request& request = *static_cast<Request*>(pointer);
  Socket& socket = *request.socket;
  constexpr size_t kHeader = sizeof request.size;
  *done = 0;
  while (request.moved < kHeader + request.size) {
    const size_t of_header = std::min(request.moved, kHeader), of_data = request.moved - of_header;
    const std::array<iovec, 2> parts{
        {{reinterpret_cast<char*>(&request.size) + of_header, kHeader - of_header},
         {request.data + of_data, socket.sends || of_header == kHeader ? request.size - of_data : 0}}};
    const size_t count = transfer(socket, parts);
    if (count == 0) return Result::success;
    request.moved += count;
  }
  *done = 1;
  *size = static_cast<int>(request.size);
  socket.requests.pop_front();
  return Result::success;
}

Result close_socket(void* comm) {
  delete &socket_at(comm);
  return Result::success;
}

constexpr auto kNothingToDo = [](auto...) { return Result::success; };

}  // namespace

extern "C" const NetV11 ncclNetPlugin_v11{
    .name = "TCP",
    .init = kNothingToDo,
    .listen = listen_on,
    .connect = connect_to,
    .accept = accept_from,
    .register_memory = kNothingToDo,
    .deregister_memory = kNothingToDo,
    .isend = [](void* comm, void* data, size_t size, int, void*, void*,
                void** request) { return start(comm, data, size, request); },
    .irecv = [](void* comm, int, void** data, size_t* sizes, int*, void**, void**,
                void** request) { return start(comm, *data, *sizes, request); },
    .test = test,
    .close_sender = close_socket,
    .close_receiver = close_socket,
    .close_listener = close_socket,
    .finalize = kNothingToDo,
};

}  // namespace taketurns::nccl
