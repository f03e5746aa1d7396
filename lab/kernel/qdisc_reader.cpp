#include "kernel/qdisc_reader.h"

#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

namespace taketurns::kernel {
namespace {

void note_queue(const nlmsghdr* message, std::map<int, QueueCounters>& queues) {
  const auto* queue = static_cast<const tcmsg*>(NLMSG_DATA(message));
  if (queue->tcm_parent != TC_H_ROOT) return;
  auto left = static_cast<int>(TCA_PAYLOAD(message));
  for (const rtattr* attribute = TCA_RTA(queue); RTA_OK(attribute, left); attribute = RTA_NEXT(attribute, left)) {
    if (attribute->rta_type != TCA_STATS) continue;
    tc_stats counters{};
    std::memcpy(&counters, RTA_DATA(attribute), std::min<size_t>(sizeof counters, RTA_PAYLOAD(attribute)));
    queues[queue->tcm_ifindex] = {Bytes(counters.bytes), Bytes(counters.backlog), counters.drops};
  }
}

}  // namespace

QdiscReader::QdiscReader()
    : socket_(checked(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE), "cannot open a netlink socket")) {}

std::map<int, QueueCounters> QdiscReader::read() const {
  const struct {
    nlmsghdr header;
    tcmsg queue;
  } request{{.nlmsg_len = sizeof request, .nlmsg_type = RTM_GETQDISC, .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP}, {}};
  checked(send(socket_.get(), &request, sizeof request, 0), "cannot ask for the queues' counters");

  std::map<int, QueueCounters> queues;
  for (alignas(nlmsghdr) std::array<char, 32768> buffer{};;) {
    ssize_t left = checked(recv(socket_.get(), buffer.data(), buffer.size(), 0), "cannot read the queues' counters");
    for (auto* message = reinterpret_cast<nlmsghdr*>(buffer.data()); NLMSG_OK(message, left);
         message = NLMSG_NEXT(message, left)) {
      if (message->nlmsg_type != RTM_NEWQDISC) return queues;
      note_queue(message, queues);
    }
  }
}

}  // namespace taketurns::kernel
