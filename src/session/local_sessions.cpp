#include "session/local_sessions.h"

namespace taketurns {
namespace {

// This limit lets the application read and answer a message while it is still in the processor's cache.
constexpr size_t kBytesPerSession = 256 << 10;
// Packets and timers wait while memory is copied, so many sessions get less each.
constexpr size_t kBytesInAll = 4 << 20;

}  // namespace

void LocalSessions::receive() {
  LocalPeers* const local_peers = context_.platform.local_peers;
  if (local_peers == nullptr) return;
  local_peers->refresh();
  while (std::unique_ptr<LocalLink> link = local_peers->accept()) {
    inbound_.push_back(std::make_unique<LocalInbound>(context_, std::move(link)));
  }
  serve_each(&LocalSession::receive);
  std::erase_if(inbound_, [](const auto& session) { return session->state() == LocalSession::State::ended; });
}

void LocalSessions::transmit() {
  serve_each(&LocalSession::transmit);
  if (std::exchange(has_more_, false)) more_.set_now();
}

void LocalSessions::serve_each(bool (LocalSession::*step)(size_t)) {
  const std::vector<LocalSession*>& sessions = context_.local_sessions;
  if (sessions.empty()) return;
  const size_t budget = std::min(kBytesPerSession, kBytesInAll / sessions.size());
  for (LocalSession* session : sessions) has_more_ |= (session->*step)(budget);
}

void LocalSessions::drop_inbound() noexcept {
  for (const auto& session : inbound_) despite_exceptions([&] { session->transmit(0); });
  inbound_.clear();
}

bool LocalSessions::includes(const Nonce& token) const {
  return std::ranges::any_of(inbound_, [&](const auto& session) { return session->responder_token() == token; });
}

}  // namespace taketurns
