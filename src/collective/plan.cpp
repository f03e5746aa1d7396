#include "collective/plan.h"

#include <fmt/format.h>

#include <array>
#include <map>

#include "collective/note.h"

namespace taketurns::collective {

bool agree(Input own, Input other) {
  if (other.size() != sizeof(Signature)) return false;
  return std::memcmp(own.data(), other.data(), offsetof(Signature, element)) == 0 &&
         read_head<Signature>(own).element.goes_with(read_head<Signature>(other).element);
}

std::string describe(const Signature& call) {
  static constexpr std::array<std::string_view, 10> kNames{"joining", "barrier",        "broadcast",  "all_reduce",
                                                           "reduce",  "reduce_scatter", "all_gather", "gather",
                                                           "scatter", "all_to_all"};
  const auto index = static_cast<size_t>(call.kind);
  if (call.version != Signature().version || index >= kNames.size()) return "a call of another version of Taketurns";
  const std::string_view name = kNames[index];
  const std::string root = call.root < 0 ? "" : fmt::format(" with root {}", call.root);
  switch (call.kind) {
    case CallKind::all_reduce:
    case CallKind::reduce:
    case CallKind::reduce_scatter:
      return fmt::format("{} ({} of {} {}){}", name, to_string(call.reduction), call.size / size_of(call.type),
                         to_string(call.type), root);
    case CallKind::broadcast:
    case CallKind::all_gather:
      return fmt::format("{} ({} bytes){}", name, call.size, root);
    default:
      return fmt::format("{}{}", name, root);
  }
}

int lanes_for(const Step& step, Striping striping) { return striping.lanes_for(step.size * step.siblings); }

Step part_of(Step step, int lane, Striping striping) {
  const int spread = lanes_for(step, striping);
  const int used = striping.lanes_for(step.size);
  const int first = step.sibling * used % spread;
  const Stripe stripe = stripe_of(step.size, lane < spread ? (lane + spread - first) % spread : lane, used);
  if (step.from) step.from += stripe.start;
  if (step.to) step.to += stripe.start;
  step.size = stripe.size;
  return step;
}

void sign(Plan& plan, uint64_t sequence, int rank, int size) {
  plan.call.sequence = sequence;
  if (size == 1) return;
  std::map<std::pair<Step::Kind, int>, uint64_t> totals;
  const auto count = [&](int peer, uint64_t sent, uint64_t received) {
    totals[{Step::Kind::send, peer}] += sent;
    totals[{Step::Kind::expect, peer}] += received;
  };
  count((rank + 1) % size, 0, 0);
  count((rank + size - 1) % size, 0, 0);
  for (const std::vector<Step>* steps : {&plan.quick, &plan.bulk}) {
    for (const Step& step : *steps) {
      if (step.kind == Step::Kind::send) count(step.peer, step.size, 0);
      if (step.kind == Step::Kind::receive) count(step.peer, 0, step.size);
    }
  }
  std::vector<Step> steps;
  steps.reserve(totals.size() + plan.quick.size());
  for (const auto& [link, total] : totals) {
    Signature& signature = plan.signatures.emplace_back(plan.call);
    signature.addressed = total;
    steps.push_back({link.first, link.second, sizeof signature, reinterpret_cast<const std::byte*>(&signature)});
  }
  for (Step step : plan.quick) {
    if (step.after != Step::kNone) step.after += static_cast<int>(totals.size());
    steps.push_back(step);
  }
  plan.quick = std::move(steps);
}

}  // namespace taketurns::collective
