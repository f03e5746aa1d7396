// The peer to beat: a kernel TCP connection on loopback, plain or with TLS 1.3 through OpenSSL.
#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <span>

#include "os/descriptor.h"

namespace taketurns::bench {

struct TcpEnd {
  void write(std::span<const std::byte> bytes) const;
  void read(std::span<std::byte> bytes) const;

  Descriptor socket;
  std::unique_ptr<SSL, void (*)(SSL*)> tls{nullptr, SSL_free};
};

struct TcpPair {
  TcpPair(int mtu, bool with_tls);

  TcpEnd client;
  TcpEnd server;
};

}  // namespace taketurns::bench
