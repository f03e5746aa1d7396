#include "switch/local_trunks.h"

#include <sys/eventfd.h>

#include <set>

namespace taketurns {
namespace {

std::map<PartId, size_t> numbered(std::span<const PartId> parts) {
  std::map<PartId, size_t> numbers;
  for (const PartId part : parts) numbers.emplace(part, numbers.size());
  return numbers;
}

/// A packet passes from the part that serves a link into a switch, to one that serves a link out of it.
std::vector<std::pair<PartId, PartId>> neighbours(const Scenario& scenario, std::span<const PartId> owners,
                                                  const std::map<PartId, size_t>& local) {
  std::vector<std::set<PartId>> writers(scenario.switches.size());
  std::vector<std::set<PartId>> readers(scenario.switches.size());
  for (LinkId id = 0; id < owners.size(); ++id) {
    if (!local.contains(owners[id])) continue;
    const Link& link = scenario.links[id];
    if (!link.to.is_worker) writers[link.to.id].insert(owners[id]);
    if (!link.from.is_worker) readers[link.from.id].insert(owners[id]);
  }
  std::set<std::pair<PartId, PartId>> pairs;
  for (SwitchId id = 0; id < scenario.switches.size(); ++id) {
    for (const PartId writer : writers[id]) {
      for (const PartId reader : readers[id]) {
        if (writer != reader) pairs.emplace(writer, reader);
      }
    }
  }
  return {pairs.begin(), pairs.end()};
}

}  // namespace

LocalTrunks::LocalTrunks(const Scenario& scenario, std::span<const PartId> owners, std::span<const PartId> parts)
    : numbers_(numbered(parts)),
      pairs_(neighbours(scenario, owners, numbers_)),
      rings_(pairs_.size()),
      readers_(parts.size()) {
  while (wakeup_fds_.size() < parts.size()) {
    wakeup_fds_.emplace_back(checked(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "cannot create an eventfd"));
  }
}

LocalTrunks::End LocalTrunks::end_of(PartId part) const {
  End end;
  end.self_ = &readers_[numbers_.at(part)];
  end.wakeup_fd_ = wakeup_fds_[numbers_.at(part)].get();
  end.outputs_.resize(numbers_.rbegin()->first + size_t{1});
  for (size_t ring = 0; ring < pairs_.size(); ++ring) {
    const auto [writer, reader] = pairs_[ring];
    const size_t number = numbers_.at(reader);
    if (reader == part) end.inputs_.push_back(&rings_[ring]);
    if (writer == part) end.outputs_[reader] = {&rings_[ring], &readers_[number], wakeup_fds_[number].get()};
  }
  return end;
}

// The writer pushes and then checks wants_wakeup. The reader sets wants_wakeup and then checks the ring. So at least
// one sees the other. Only the reader clears the flag, since a writer could be killed between clearing it and waking
// the reader.
void LocalTrunks::End::send(PartId part, ByteSpan bundle) {
  const Output& output = outputs_[part];
  if (!output.ring->push(bundle)) ++output.reader->overflows;
  if (output.reader->wants_wakeup) ::eventfd_write(output.wakeup_fd, 1);
}

bool LocalTrunks::End::listen() {
  self_->wants_wakeup = true;
  return std::all_of(inputs_.begin(), inputs_.end(), [](const BundleRing* ring) { return ring->empty(); });
}

void LocalTrunks::End::stop_listening(bool was_woken) {
  self_->wants_wakeup = false;
  if (eventfd_t count = 0; was_woken) ::eventfd_read(wakeup_fd_, &count);
}

}  // namespace taketurns
