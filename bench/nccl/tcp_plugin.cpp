// Kernel TCP behind NCCL's table, with one socket for each connection, and TLS if WITH_TLS. It moves data inside
// test(). It is the benchmarks' baseline, and stands in for an RDMA plugin beneath the two-class plugin.
//
// A send is done once the kernel has it. With a traffic class, it is done once it is acknowledged, as over RDMA.
#include <fcntl.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <list>
#include <memory>
#include <vector>

#include "base/variables.h"
#include "nccl/guarded.h"
#include "os/descriptor.h"
#include "taketurns/address.h"

namespace taketurns::nccl {
namespace {

constexpr int kMaxGroup = 8;

/// On the wire it goes before the data.
struct Header {
  uint32_t size = 0;
  int tag = 0;
};

struct Message {
  Header header;  // Until a receive is filled, the size is its capacity.
  char* data = nullptr;
  bool is_whole = false;
};

struct Socket;

struct Request {
  Socket* socket;
  int count = 1;
  std::array<Message, kMaxGroup> all;
  uint64_t end = 0;  // A send's place in the socket's bytes.

  std::span<Message> messages() { return std::span(all).first(count); }
  bool is_whole() { return std::ranges::all_of(messages(), &Message::is_whole); }
};

/// It came before its receive, and had to make way for another tag's.
struct EarlyMessage : Message {
  std::vector<char> bytes;
};

struct Socket {
  Descriptor descriptor;
  bool sends = false;
  bool awaits_acks = false;
  std::list<Request> requests;
  std::list<EarlyMessage> early;
  Header header;  // These three describe the message that is crossing the socket.
  Message* message = nullptr;
  size_t moved = 0;
  uint64_t queued = 0;  // A sender's bytes so far, and those of them that the kernel has taken.
  uint64_t total = 0;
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

Socket* make_end(Descriptor connected, bool sends, bool awaits_acks) {
  checked(fcntl(connected.get(), F_SETFL, O_NONBLOCK), "fcntl");
  auto socket = std::make_unique<Socket>(Socket{std::move(connected), sends, awaits_acks});
  if constexpr (WITH_TLS) start_tls(*socket);
  return socket.release();
}

Socket& socket_at(void* comm) { return *static_cast<Socket*>(comm); }
int class_of(void* context) { return static_cast<CommunicatorConfig*>(context)->traffic_class; }
bool has_class(void* context) { return class_of(context) != CommunicatorConfig::kNoTrafficClass; }

void set_option(const Descriptor& socket, int level, int name, int value) {
  checked(setsockopt(socket.get(), level, name, &value, sizeof value), "setsockopt");
}

Descriptor open_socket(int flags) { return Descriptor(checked(socket(AF_INET, SOCK_STREAM | flags, 0), "socket")); }

Result init(void** context, uint64_t /*communicator*/, const CommunicatorConfig* config, Logger write,
            Unused /*profiler*/) {
  logger = write;
  return guarded([&] { *context = new CommunicatorConfig(*config); });
}

Result finalize(void* context) {
  delete static_cast<CommunicatorConfig*>(context);
  return Result::success;
}

Result devices(int* count) {
  *count = 1;
  return Result::success;
}

Result get_properties(int /*device*/, PropertiesV11* properties) {
  *properties = {.name = "tcp",
                 .memory_kinds = kHostMemory,
                 .megabits_per_second = 10'000,
                 .max_connections = 1 << 16,
                 .max_grouped_receives = kMaxGroup,
                 .physical_device_count = 1,
                 .max_point_to_point_bytes = 1 << 30,
                 .max_collective_bytes = 1 << 30,
                 .max_requests_in_one = 1};
  return Result::success;
}

Result listen_on(void* context, int /*device*/, void* handle, void** listener) {
  return guarded([&] {
    sockaddr_in address{.sin_family = AF_INET};
    std::memcpy(&address.sin_addr, &Address::of_interface(std::string(variable("NCCL_SOCKET_IFNAME"))).host[12], 4);
    Descriptor listening = open_socket(SOCK_NONBLOCK);
    socklen_t size = sizeof address;
    checked(bind(listening.get(), reinterpret_cast<sockaddr*>(&address), size), "bind");
    checked(listen(listening.get(), 1), "listen");
    std::memset(handle, 0, kHandleSize);
    checked(getsockname(listening.get(), static_cast<sockaddr*>(handle), &size), "getsockname");
    *listener = new Socket{std::move(listening), false, has_class(context)};
  });
}

Result connect_to(void* context, int /*device*/, void* handle, void** sender, void** /*offload*/) {
  return guarded([&] {
    Descriptor connected = open_socket(0);
    set_option(connected, IPPROTO_TCP, TCP_NODELAY, 1);
    if (has_class(context)) set_option(connected, IPPROTO_IP, IP_TOS, class_of(context));
    checked(connect(connected.get(), static_cast<sockaddr*>(handle), sizeof(sockaddr_in)), "connect");
    *sender = make_end(std::move(connected), true, has_class(context));
  });
}

Result accept_from(void* listener, void** receiver, void** /*offload*/) {
  return guarded([&] {
    Descriptor accepted(accept(socket_at(listener).descriptor.get(), nullptr, nullptr));
    *receiver = accepted ? make_end(std::move(accepted), false, socket_at(listener).awaits_acks) : nullptr;
  });
}

Result start(void* comm, int count, void** data, const size_t* sizes, const int* tags, void** request) {
  Socket& socket = socket_at(comm);
  Request& added = socket.requests.emplace_back(Request{&socket, count});
  for (int i = 0; i < count; ++i)
    added.all[i] = {{static_cast<uint32_t>(sizes[i]), tags[i]}, static_cast<char*>(data[i])};
  added.end = socket.queued += sizeof(Header) + *sizes;
  *request = &added;
  return Result::success;
}

[[noreturn]] void lose_peer() { throw Error(ErrorCode::aborted, "the peer's TCP connection has ended"); }

/// Returns how many bytes it has sent or received, which is zero if it would have to wait.
size_t transfer(Socket& socket, std::array<iovec, 2> parts) {
  if (SSL* const tls = socket.tls.get()) {
    const auto [data, size] = parts[parts[0].iov_len > 0 ? 0 : 1];
    size_t count = 0;
    if ((socket.sends ? SSL_write_ex(tls, data, size, &count) : SSL_read_ex(tls, data, size, &count)) == 1)
      return count;
    if (const int error = SSL_get_error(tls, 0); error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE)
      lose_peer();
    return 0;
  }
  msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  const int number = socket.descriptor.get();
  const ssize_t count = socket.sends ? sendmsg(number, &message, MSG_NOSIGNAL) : recvmsg(number, &message, 0);
  if (count < 0 && errno == EAGAIN) return 0;
  if (count <= 0) lose_peer();
  return count;
}

/// The oldest message that has yet to be sent, or to be received with this tag.
Message* next_message(Socket& socket, int tag) {
  for (Request& request : socket.requests) {
    for (Message& each : request.messages()) {
      if (!each.is_whole && (socket.sends || each.header.tag == tag)) return &each;
    }
  }
  return nullptr;
}

/// Returns the receive for a message, if it is posted, and sets its size.
Message* match(Socket& socket, const Header& header) {
  Message* const posted = next_message(socket, header.tag);
  if (posted == nullptr) return nullptr;
  require(header.size <= posted->header.size, "a message is larger than its receive");
  posted->header = header;
  return posted;
}

void deliver_early_messages(Socket& socket) {
  std::erase_if(socket.early, [&](const EarlyMessage& early) {
    Message* const posted = early.is_whole ? match(socket, early.header) : nullptr;
    if (posted == nullptr) return false;
    std::ranges::copy(early.bytes, posted->data);
    posted->is_whole = true;
    return true;
  });
}

Message* place_for(Socket& socket, const Header& header) {
  if (Message* const posted = match(socket, header)) return posted;
  EarlyMessage& early = socket.early.emplace_back(EarlyMessage{{header}, std::vector<char>(header.size)});
  early.data = early.bytes.data();
  return &early;
}

/// Returns whether it has finished a message.
bool move_message(Socket& socket) {
  if (socket.sends && socket.message == nullptr) {
    socket.message = next_message(socket, 0);
    if (socket.message == nullptr) return false;
    socket.header = socket.message->header;
  }
  while (socket.message == nullptr || socket.moved < sizeof(Header) + socket.header.size) {
    const size_t of_header = std::min(socket.moved, sizeof(Header)), of_data = socket.moved - of_header;
    std::array<iovec, 2> parts{{{reinterpret_cast<char*>(&socket.header) + of_header, sizeof(Header) - of_header}}};
    if (socket.message != nullptr) parts[1] = {socket.message->data + of_data, socket.header.size - of_data};
    const size_t count = transfer(socket, parts);
    if (count == 0) return false;
    socket.moved += count;
    socket.total += count;
    if (socket.message == nullptr && socket.moved == sizeof(Header)) socket.message = place_for(socket, socket.header);
  }
  std::exchange(socket.message, nullptr)->is_whole = true;
  socket.moved = 0;
  if (socket.awaits_acks && !socket.sends) set_option(socket.descriptor, IPPROTO_TCP, TCP_QUICKACK, 1);
  return true;
}

bool is_acknowledged(Socket& socket, const Request& request) {
  while (move_message(socket)) continue;
  int waiting = 0, error = 0;
  checked(ioctl(socket.descriptor.get(), SIOCOUTQ, &waiting), "ioctl");
  if (socket.total >= request.end + waiting) return true;
  socklen_t size = sizeof error;
  checked(getsockopt(socket.descriptor.get(), SOL_SOCKET, SO_ERROR, &error, &size), "getsockopt");
  if (error != 0) lose_peer();
  return false;
}

Result test(void* pointer, int* done, int* sizes) {
  Request& request = *static_cast<Request*>(pointer);
  Socket& socket = *request.socket;
  *done = 0;
  return guarded([&] {
    for (deliver_early_messages(socket); !request.is_whole(); deliver_early_messages(socket)) {
      if (!move_message(socket)) return;
    }
    if (socket.sends && socket.awaits_acks && !is_acknowledged(socket, request)) return;
    *done = 1;
    for (int i = 0; i < request.count; ++i) sizes[i] = static_cast<int>(request.all[i].header.size);
    socket.requests.remove_if([&](const Request& each) { return &each == &request; });
  });
}

Result close_socket(void* comm) {
  delete &socket_at(comm);
  return Result::success;
}

constexpr auto kNothingToDo = [](auto...) { return Result::success; };

}  // namespace

extern "C" const NetV11 ncclNetPlugin_v11{
    .name = "TCP",
    .init = init,
    .devices = devices,
    .get_properties = get_properties,
    .listen = listen_on,
    .connect = connect_to,
    .accept = accept_from,
    .register_memory = kNothingToDo,
    .deregister_memory = kNothingToDo,
    .isend = [](void* comm, void* data, size_t size, int tag, void*, void*,
                void** request) { return start(comm, 1, &data, &size, &tag, request); },
    .irecv = [](void* comm, int count, void** data, size_t* sizes, int* tags, void**, void**,
                void** request) { return start(comm, count, data, sizes, tags, request); },
    .iflush = kNothingToDo,
    .test = test,
    .close_sender = close_socket,
    .close_receiver = close_socket,
    .close_listener = close_socket,
    .finalize = finalize,
};

}  // namespace taketurns::nccl
