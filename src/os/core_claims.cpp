#include "os/core_claims.h"

#include <sched.h>

#include <array>
#include <atomic>
#include <utility>

#include "base/prefetch.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using enum std::memory_order;

// A move costs tens of microseconds, and on a crowded machine the scheduler may undo it.
constexpr Duration kTimeBetweenMoves = 500us;
// A thread cannot renew its claim while a newcomer runs on its core.
constexpr Duration kClaimLife = 10ms;

struct alignas(kCacheLine) Claim {
  std::atomic<const void*> holder;  // It is only compared, since the thread may have ended.
  std::atomic<Time> until;
};

struct Claimant {
  Claim* claim = nullptr;
  Time may_move_at = kNever;
};

constinit std::array<Claim, CPU_SETSIZE> claims;
constinit thread_local Claimant self;

Claim& claim_here() { return claims[static_cast<unsigned>(sched_getcpu()) % claims.size()]; }

bool is_taken(const Claim& claim, Time now) {
  const void* const holder = claim.holder.load(relaxed);
  return holder != nullptr && holder != &self && now < claim.until.load(relaxed);
}

// Narrowing a thread's own mask moves it at once, and widening the mask again leaves it where it is.
void move_to_free_core(Time now) {
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0) return;
  cpu_set_t free = allowed;
  for (size_t core = 0; core < claims.size(); ++core) {
    if (CPU_ISSET(core, &allowed) && is_taken(claims[core], now)) CPU_CLR(core, &free);
  }
  if (CPU_COUNT(&free) > 0 && sched_setaffinity(0, sizeof free, &free) == 0) {
    sched_setaffinity(0, sizeof allowed, &allowed);
  }
}

}  // namespace

void allow_moves() { self.may_move_at = {}; }

void claim_core(Time now) {
  if (now >= self.may_move_at && is_taken(claim_here(), now)) {
    self.may_move_at = now + kTimeBetweenMoves;
    move_to_free_core(now);
  }
  // A thread that stays takes the claim over, so that the other tries to move when it runs again.
  Claim& claim = claim_here();
  if (&claim != self.claim) release_core();
  self.claim = &claim;
  claim.holder.store(&self, relaxed);
  claim.until.store(now + kClaimLife, relaxed);
}

void release_core() {
  const void* holder = &self;
  if (Claim* const claim = std::exchange(self.claim, nullptr))
    claim->holder.compare_exchange_strong(holder, nullptr, relaxed);
}

}  // namespace taketurns
