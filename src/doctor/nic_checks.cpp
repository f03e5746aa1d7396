#include "doctor/nic_checks.h"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <array>
#include <bit>
#include <cstring>
#include <fstream>

namespace taketurns::doctor {
namespace {

class Driver {
 public:
  Driver(int socket, const std::string& interface) : socket_(socket), interface_(interface) {}

  /// Whether a feature that `ethtool -k` lists is on, or nothing if the interface lacks it.
  std::optional<bool> feature(std::string_view name) const {
    constexpr uint32_t kBlockBits = 32;
    const std::vector<std::string> all = names(ETH_SS_FEATURES);
    const auto index = static_cast<uint32_t>(std::ranges::find(all, name) - all.begin());
    const uint32_t blocks = index / kBlockBits + 1;
    const auto states = list<ethtool_get_features_block>({ETHTOOL_GFEATURES, blocks}, blocks);
    if (index == all.size() || states.empty()) return std::nullopt;
    const uint32_t bit = 1U << index % kBlockBits;
    if (((states.back().available | states.back().active) & bit) == 0) return std::nullopt;
    return (states.back().active & bit) != 0;
  }

  std::optional<Moderation> moderation() const {
    ethtool_coalesce settings{.cmd = ETHTOOL_GCOALESCE};
    if (!ask(&settings)) return std::nullopt;
    return Moderation{std::chrono::microseconds(settings.rx_coalesce_usecs), settings.use_adaptive_rx_coalesce != 0};
  }

  /// Whether UDP ports choose the receive queue, or nothing if there is only one.
  std::optional<bool> hashes_ports(bool is_ipv4) const {
    ethtool_rxnfc queues{.cmd = ETHTOOL_GRXRINGS};
    ethtool_rxnfc hash{.cmd = ETHTOOL_GRXFH, .flow_type = is_ipv4 ? uint32_t{UDP_V4_FLOW} : uint32_t{UDP_V6_FLOW}};
    if (!ask(&queues) || queues.data < 2 || !ask(&hash)) return std::nullopt;
    return (hash.data & RXH_L4_B_0_1) != 0;
  }

  /// The counters of `ethtool -S` that end in `suffix` and are not zero.
  std::vector<std::string> raised_counters(std::string_view suffix) const {
    const std::vector<std::string> all = names(ETH_SS_STATS);
    const auto counts = list<uint64_t>({ETHTOOL_GSTATS, static_cast<uint32_t>(all.size())}, all.size());
    std::vector<std::string> raised;
    for (size_t i = 0; i < counts.size(); ++i) {
      if (counts[i] > 0 && all[i].ends_with(suffix)) raised.push_back(all[i]);
    }
    return raised;
  }

 private:
  bool ask(void* command) const {
    ifreq request{};
    interface_.copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_data = static_cast<char*>(command);
    return ioctl(socket_, SIOCETHTOOL, &request) == 0;
  }

  /// Runs a command that the kernel answers with `count` items after it. Returns none if it fails.
  template <class Item>
  std::vector<Item> list(std::vector<uint32_t> command, size_t count) const {
    // The kernel ignores the room's length, and a list of counters grows if queues are added meanwhile.
    constexpr size_t kSpareItems = 65'536;
    const size_t head = command.size();
    command.resize(head + (count + kSpareItems) * sizeof(Item) / sizeof(uint32_t));
    if (count == 0 || !ask(command.data())) return {};
    std::vector<Item> items(count);
    std::memcpy(items.data(), &command[head], count * sizeof(Item));
    return items;
  }

  std::vector<std::string> names(ethtool_stringset set) const {
    const auto mask = std::bit_cast<std::array<uint32_t, 2>>(uint64_t{1} << set);
    std::vector<std::string> all;
    for (const uint32_t count : list<uint32_t>({ETHTOOL_GSSET_INFO, 0, mask[0], mask[1]}, 1)) {
      for (const auto& name : list<std::array<char, ETH_GSTRING_LEN>>({ETHTOOL_GSTRINGS, set, count}, count))
        all.emplace_back(name.begin(), std::ranges::find(name, '\0'));
    }
    return all;
  }

  const int socket_;
  const std::string& interface_;
};

int64_t number_in(const std::string& path) {
  int64_t number = 0;
  std::ifstream(path) >> number;
  return number;
}

}  // namespace

void read_nic_settings(int socket, bool is_ipv4, Host& host) {
  const Driver driver(socket, host.interface);
  const std::string tracking = "/proc/sys/net/netfilter/nf_conntrack_";
  host.gro = driver.feature("rx-gro");
  host.udp_segmentation = driver.feature("tx-udp-segmentation");
  host.nic = {.moderation = driver.moderation(),
              .deferred_polling = Duration(number_in("/sys/class/net/" + host.interface + "/gro_flush_timeout")),
              .hashes_ports = driver.hashes_ports(is_ipv4),
              .exceeded_limits = driver.raised_counters("_allowance_exceeded"),
              .tracked_connections = number_in(tracking + "count"),
              .max_tracked_connections = number_in(tracking + "max")};
}

}  // namespace taketurns::doctor
