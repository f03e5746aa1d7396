#include "tcp_pair.h"

#include <netinet/tcp.h>
#include <openssl/err.h>

#include <cstring>

#include "harness.h"
#include "sockets/socket_address.h"

namespace taketurns::bench {
namespace {

void require_openssl(bool succeeded) {
  if (succeeded) return;
  char cause[256];
  ERR_error_string_n(ERR_get_error(), cause, sizeof cause);
  throw Error(ErrorCode::system, std::string("OpenSSL failed: ") + cause);
}

Descriptor tcp_socket(int mtu) {
  Descriptor socket(checked(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  const int on = 1;
  checked(setsockopt(socket.get(), SOL_TCP, TCP_NODELAY, &on, sizeof on), "TCP_NODELAY");
  // BBR's pacing halves the rate on loopback. Where CUBIC needs privilege, Reno is as fast here and is always allowed.
  if (setsockopt(socket.get(), SOL_TCP, TCP_CONGESTION, "cubic", 5) != 0) {
    checked(setsockopt(socket.get(), SOL_TCP, TCP_CONGESTION, "reno", 4), "TCP_CONGESTION");
  }
  const int segment = mtu - 40;
  if (segment <= 32'767) checked(setsockopt(socket.get(), SOL_TCP, TCP_MAXSEG, &segment, sizeof segment), "TCP_MAXSEG");
  return socket;
}

unsigned int give_key(SSL* /*connection*/, const char* /*identity*/, unsigned char* key, unsigned int /*room*/) {
  const Key shared = endpoint_options(0).key;
  std::memcpy(key, shared.bytes.data(), shared.bytes.size());
  return shared.bytes.size();
}

// With a shared key and the same cipher as ours. Reading ahead saves OpenSSL most of its system calls.
void start_tls(TcpEnd& end, int (*handshake)(SSL*)) {
  const std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_read_ahead(context.get(), 1);
  SSL_CTX_set_default_read_buffer_len(context.get(), 256 << 10);
  SSL_CTX_set_psk_server_callback(context.get(), give_key);
  SSL_CTX_set_psk_client_callback(context.get(), [](SSL* connection, const char*, char* identity, unsigned int,
                                                    unsigned char* key, unsigned int room) {
    std::memcpy(identity, "job", 4);
    return give_key(connection, identity, key, room);
  });
  end.tls.reset(SSL_new(context.get()));
  require_openssl(SSL_set_fd(end.tls.get(), end.socket.get()) == 1 && handshake(end.tls.get()) == 1);
}

}  // namespace

TcpPair::TcpPair(int mtu, bool with_tls) {
  const Descriptor listener = tcp_socket(mtu);
  const SocketAddress any_port(endpoint_options(mtu).listen);
  checked(bind(listener.get(), any_port.get(), any_port.length), "bind");
  checked(listen(listener.get(), 1), "listen");
  const SocketAddress address(local_address(listener.get()));
  client.socket = tcp_socket(mtu);
  checked(connect(client.socket.get(), address.get(), address.length), "connect");
  server.socket = Descriptor(checked(accept(listener.get(), nullptr, nullptr), "accept"));
  if (with_tls) run_pinned({[&] { start_tls(client, SSL_connect); }, [&] { start_tls(server, SSL_accept); }});
}

void TcpEnd::write(std::span<const std::byte> bytes) const {
  for (size_t length = 0; !bytes.empty(); bytes = bytes.subspan(length)) {
    if (tls) {
      require_openssl(SSL_write_ex(tls.get(), bytes.data(), bytes.size(), &length) == 1);
    } else {
      length = checked(send(socket.get(), bytes.data(), bytes.size(), 0), "send");
    }
  }
}

void TcpEnd::read(std::span<std::byte> bytes) const {
  for (size_t length = 0; !bytes.empty(); bytes = bytes.subspan(length)) {
    if (tls) {
      require_openssl(SSL_read_ex(tls.get(), bytes.data(), bytes.size(), &length) == 1);
    } else {
      length = checked(recv(socket.get(), bytes.data(), bytes.size(), 0), "recv");
    }
    if (length == 0) throw std::runtime_error("the connection ended early");
  }
}

}  // namespace taketurns::bench
