#include "sockets/netlink.h"

#include <sys/socket.h>
#include <sys/uio.h>

#include <algorithm>

namespace taketurns {
namespace {

thread_local Descriptor* socket_in_use = nullptr;

}  // namespace

NetlinkSocketUse::NetlinkSocketUse(Descriptor& socket) : outer_(std::exchange(socket_in_use, &socket)) {}

NetlinkSocketUse::~NetlinkSocketUse() { socket_in_use = outer_; }

std::optional<ByteSpan> find_attribute(ByteSpan attributes, uint16_t type) {
  while (const std::optional<rtattr> head = value_in<rtattr>(attributes)) {
    if (head->rta_len < sizeof(rtattr) || head->rta_len > attributes.size()) break;
    if ((head->rta_type & NLA_TYPE_MASK) == type) return attributes.first(head->rta_len).subspan(sizeof(rtattr));
    attributes = attributes.subspan(std::min<size_t>(RTA_ALIGN(head->rta_len), attributes.size()));
  }
  return std::nullopt;
}

void NetlinkMessage::append(ByteSpan bytes) {
  const size_t start = body_.size();
  body_.resize(start + RTA_ALIGN(bytes.size()));
  std::ranges::copy(bytes, &body_[start]);
}

void NetlinkMessage::add(uint16_t type, ByteSpan value) {
  const rtattr head{static_cast<uint16_t>(sizeof(rtattr) + value.size()), type};
  append(std::as_bytes(std::span(&head, 1)));
  append(value);
}

std::optional<NetlinkMessage> NetlinkMessage::ask(uint16_t type) const {
  constexpr size_t kMaxAnswer = 8192;
  Descriptor own;
  Descriptor& kernel = socket_in_use != nullptr ? *socket_in_use : own;
  if (!kernel) kernel = Descriptor(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  nlmsghdr head{static_cast<uint32_t>(sizeof(nlmsghdr) + body_.size()), type, NLM_F_REQUEST};
  NetlinkMessage answer = *this;
  answer.body_.reserve(kMaxAnswer);  // A later failure would leave the answer for the next query to read.
  iovec parts[] = {{&head, sizeof head}, {answer.body_.data(), body_.size()}};
  if (writev(kernel.get(), parts, 2) < 0) return std::nullopt;

  answer.body_.resize(kMaxAnswer);
  parts[1] = {answer.body_.data(), kMaxAnswer};
  const ssize_t length = readv(kernel.get(), parts, 2);
  if (length < static_cast<ssize_t>(sizeof head + header_size_) || head.nlmsg_type == NLMSG_ERROR) return std::nullopt;
  answer.body_.resize(length - sizeof head);
  return answer;
}

}  // namespace taketurns
