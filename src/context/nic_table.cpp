#include "context/nic_table.h"

#include <fmt/format.h>

#include <utility>

#include "base/wildcard.h"

namespace taketurns {
namespace {

// Flows find a dead NIC by its silence, so this bounds only how late a repair is seen.
constexpr Duration kPollInterval = std::chrono::milliseconds(100);
// Nothing acknowledges an announcement, and a NIC that has just come up may drop the first.
constexpr int kAnnouncements = 3;

std::string change_to(NicState state) {
  constexpr const char* kChanges[] = {"is up", "gets no answer", "has no address", "is down", "does not exist"};
  return kChanges[static_cast<size_t>(state)];
}

}  // namespace

NicTable::NicTable(Network& network, Clock& clock, EventLog& events, SharedState& shared)
    : network_(network),
      clock_(clock),
      events_(events),
      shared_(shared),
      nics_(network.nics().size()),
      poll_(clock, [this] { poll(); }) {
  if (nics_.empty()) return;
  read();
  poll_.set_now();
}

// Every NIC's best address comes before any second one, since a packet may not have room for all.
bool NicTable::read() {
  ++generation_;
  bool has_new_state = false;
  for (size_t index = 0; index < size(); ++index) {
    const NicStatus& status = network_.nics()[index];
    has_new_state |= std::exchange(nics_[index].status, status).state != status.state;
  }
  const AddressList earlier = std::exchange(addresses_, {});
  for (size_t rank = 0, before = SIZE_MAX; std::exchange(before, addresses_.size()) != addresses_.size(); ++rank) {
    for (const NicIndex index : fastest_first(network_.nics())) {
      const std::vector<Address>& own = nics_[index].status.addresses;
      if (rank < own.size()) addresses_.push_back({index, own[rank]});
    }
    claims_ = addresses_;
    if (addresses_.size() == 1) {
      addresses_.clear();
      return false;
    }
  }
  return !addresses_.empty() && (has_new_state || addresses_ != earlier);
}

void NicTable::poll() {
  poll_.set(clock_.now() + kPollInterval);
  if (network_.refresh_nics() && read()) announcements_left_ = kAnnouncements;
  if (announcements_left_ > 0 && on_news_) {
    --announcements_left_;
    on_news_();
  }
  for (Entry& nic : nics_) {
    const NicState state = nic.status.state;
    if (state != NicState::up || nic.logged != NicState::silent) log_state(nic, state, change_to(state));
  }
}

void NicTable::log_state(Entry& nic, NicState state, const std::string& what) {
  if (std::exchange(nic.logged, state) == state || !shared_.note_nic_state(&nic - nics_.data(), state)) return;
  // One list may serve hosts that have different interfaces.
  const bool never_existed = state == NicState::missing && nic.status.addresses.empty();
  events_.record(state == NicState::up || never_existed ? LogLevel::info : LogLevel::warning, EventKind::nic, {},
                 [&] { return fmt::format("the NIC {} {}", nic.status.name, what); });
}

void NicTable::on_answered(NicIndex nic) {
  if (nic >= size()) return;
  nics_[nic].answered = clock_.now();
  if (nics_[nic].logged == NicState::silent) log_state(nics_[nic], NicState::up, "is answered again");
}

// The fault is the peer's if the NIC has been answered on any other rail meanwhile. Otherwise it may be at either end.
void NicTable::on_rail_silent(const Rail& rail, Time since) {
  if (rail.nic < size()) {
    Entry& nic = nics_[rail.nic];
    if (nic.logged != NicState::up) return;
    if (nic.answered < since)
      return log_state(nic, NicState::silent, fmt::format("gets no answer from {}", to_string(rail)));
  }
  if (silent_hosts_.size() >= SharedState::kMaxSilentHosts) silent_hosts_.clear();
  if (!silent_hosts_.insert({rail.host}).second || !shared_.note_silence({rail.host}, true)) return;
  events_.record(LogLevel::warning, EventKind::nic, rail.peer(),
                 [&] { return fmt::format("the peer's NIC at {} does not answer", to_string(rail)); });
}

void NicTable::on_rail_answered(const Rail& rail) {
  if (silent_hosts_.erase({rail.host}) == 0 || !shared_.note_silence({rail.host}, false)) return;
  events_.record(LogLevel::info, EventKind::nic, rail.peer(),
                 [&] { return fmt::format("the peer's NIC at {} answers again", to_string(rail)); });
}

std::vector<NicStatistics> NicTable::statistics() const {
  std::vector<NicStatistics> all;
  all.reserve(size());
  for (const Entry& nic : nics_) {
    const NicStatus& status = nic.status;
    const auto address = std::ranges::min_element(status.addresses, {}, is_link_local);
    all.push_back({.name = status.name,
                   .address = status.addresses.empty() ? std::nullopt : std::optional(*address),
                   .state = nic.logged == NicState::silent ? nic.logged : status.state,
                   .rate = status.rate,
                   .sent = nic.sent,
                   .received = nic.received});
  }
  return all;
}

}  // namespace taketurns
