#include "sockets/netlink.h"

#include <sys/socket.h>
#include <sys/uio.h>

#include <algorithm>

namespace taketurns {
namespace {

// A table that changes while it is read can lack entries that never changed, so it is read again.
constexpr int kMaxReadings = 1000;

thread_local NetlinkSocketUse* current_use = nullptr;

}  // namespace

Descriptor open_netlink_socket() {
  return Descriptor(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
}

NetlinkSocketUse::NetlinkSocketUse(Descriptor& socket) : socket_(socket), outer_(std::exchange(current_use, this)) {}

NetlinkSocketUse::~NetlinkSocketUse() {
  current_use = outer_;
  if (outer_ != nullptr) outer_->has_failed_ |= has_failed_;
}

std::string text_in(std::optional<ByteSpan> bytes) {
  if (!bytes || bytes->empty()) return {};
  return {reinterpret_cast<const char*>(bytes->data()), bytes->size() - 1};
}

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
  std::optional<std::vector<NetlinkMessage>> answers = exchange(type, 0);
  return answers && !answers->empty() ? std::optional(std::move(answers->front())) : std::nullopt;
}

std::optional<std::vector<NetlinkMessage>> NetlinkMessage::exchange(uint16_t type, uint16_t flags) const {
  // The socket goes back only once the whole answer has been read, or the next query would read the rest.
  Descriptor kernel =
      current_use != nullptr && current_use->socket_ ? std::move(current_use->socket_) : open_netlink_socket();
  nlmsghdr head{static_cast<uint32_t>(sizeof head + body_.size()), type, static_cast<uint16_t>(NLM_F_REQUEST | flags)};
  const iovec parts[] = {{&head, sizeof head}, {const_cast<std::byte*>(body_.data()), body_.size()}};
  std::vector<NetlinkMessage> answers;
  Outcome outcome = Outcome::interrupted;
  for (int tries = 0; outcome == Outcome::interrupted && tries < kMaxReadings; ++tries) {
    answers.clear();
    outcome = kernel && writev(kernel.get(), parts, 2) >= 0 ? read_answers(kernel.get(), answers) : Outcome::failed;
  }
  if (outcome == Outcome::interrupted) {
    errno = EAGAIN;
    outcome = Outcome::failed;
  }
  if (current_use != nullptr) {
    current_use->has_failed_ |= outcome == Outcome::failed;
    if (outcome != Outcome::failed) current_use->socket_ = std::move(kernel);
  }
  return outcome == Outcome::answered ? std::optional(std::move(answers)) : std::nullopt;
}

NetlinkMessage::Outcome NetlinkMessage::read_answers(int socket, std::vector<NetlinkMessage>& answers) const {
  for (Outcome whole = Outcome::answered;;) {
    const ssize_t length = recv(socket, nullptr, 0, MSG_PEEK | MSG_TRUNC);
    std::vector<std::byte> datagram(std::max<ssize_t>(length, 0));
    if (length <= 0 || recv(socket, datagram.data(), datagram.size(), 0) != length) return Outcome::failed;
    for (ByteSpan rest = datagram; const std::optional<nlmsghdr> head = value_in<nlmsghdr>(rest);) {
      if (head->nlmsg_len < sizeof *head || head->nlmsg_len > rest.size()) return Outcome::failed;
      const ByteSpan body = rest.first(head->nlmsg_len).subspan(sizeof *head);
      if ((head->nlmsg_flags & NLM_F_DUMP_INTR) != 0) whole = Outcome::interrupted;
      if (head->nlmsg_type == NLMSG_ERROR || head->nlmsg_type == NLMSG_DONE) {
        errno = -value_in<int>(body).value_or(0);
        return errno == 0 ? whole : errno == ENOMEM || errno == ENOBUFS ? Outcome::failed : Outcome::refused;
      }
      if (body.size() < header_size_) return Outcome::failed;
      answers.emplace_back(*this).body_.assign(body.begin(), body.end());
      if ((head->nlmsg_flags & NLM_F_MULTI) == 0) return Outcome::answered;
      rest = rest.subspan(std::min<size_t>(NLMSG_ALIGN(head->nlmsg_len), rest.size()));
    }
  }
}

}  // namespace taketurns
