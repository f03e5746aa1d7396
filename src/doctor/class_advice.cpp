#include <fmt/format.h>

#include "doctor/advice.h"

namespace taketurns::doctor {
namespace {

// Of the path's rate. The bound needs three quarters, and a rate is measured to about a tenth.
constexpr double kLeastShare = 0.65;
// With more, TCP starves during bursts.
constexpr double kGreatestShare = 0.97;

}  // namespace

Finding judge_class(const End& from) {
  const int dscp = from.settings.dscp;
  const std::string otherwise = fmt::format("If you cannot, set {}.", setting("own_class", "0"));
  const std::optional<BesideTcp>& trial = from.outbound.beside_tcp;
  const std::optional<Load>& alone = from.outbound.load;
  if (!trial && from.outbound.ports_without_class > 0)
    return {"class", Verdict::unknown, "Its packets do not pass, so it was not tried beside TCP."};
  if (!trial || !alone) return {"class", Verdict::unknown, "No load was sent, so it was not tried beside TCP."};
  if (!trial->connected) {
    return {"class", Verdict::unknown, "No TCP connection could be made to the number of the doctor's UDP port."};
  }
  if (!trial->data_queue) {
    return {"class", Verdict::change, fmt::format("Beside TCP, no packet with DSCP {} arrived.", dscp),
            "Give its class a share of every link. " + otherwise};
  }
  const Duration tcp_queue = trial->plain_queue.value_or(Duration());
  if (tcp_queue < std::max(kShortestBuffer / 2, 4 * from.outbound.jitter)) {
    return {"class", Verdict::unknown,
            "TCP built no queue to try it in. Run the doctor across a link that is narrower than the NICs."};
  }
  const std::string text = fmt::format("TCP built a queue of {}, and packets with DSCP {} waited {}",
                                       to_string(tcp_queue), dscp, to_string(*trial->data_queue));
  if (*trial->data_queue > tcp_queue / 2) {
    return {"class", Verdict::change, text + ". They share a class, so TCP would starve the jobs.",
            "Make every switch give that DSCP a queue that nothing else uses. " + otherwise};
  }
  const double share = alone->delivery_rate > Rate() ? trial->data_rate / alone->delivery_rate : 0;
  const std::string both = fmt::format("{}. The class kept {:.0f}% of its rate.", text, 100 * std::min(share, 1.0));
  if (share < kLeastShare)
    return {"class", Verdict::change, both, "Raise its weight to three quarters of a link. " + otherwise};
  if (share > kGreatestShare && alone->saturated()) {
    return {"class", Verdict::note, both + " If it has strict priority, bursts will starve other traffic.",
            "Prefer weighted classes."};
  }
  return {"class", Verdict::ok, both};
}

}  // namespace taketurns::doctor
