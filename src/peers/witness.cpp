#include "peers/witness.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <algorithm>
#include <list>
#include <map>
#include <mutex>
#include <optional>

#include "base/despite_exceptions.h"
#include "crypto/system_crypto.h"
#include "os/background_thread.h"
#include "os/descriptor.h"
#include "sockets/refused_sends.h"
#include "sockets/route.h"
#include "sockets/socket_address.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

/// A dial that takes longer goes on, but TCP is then probably being dropped, so nobody should wait for it.
constexpr Duration kConnectingTime = 250ms;
constexpr Duration kRedialTime = 1s;
/// The pause after a lack of descriptors, memory or source ports.
constexpr Duration kRetryTime = 50ms;
/// A firewall forgets an idle connection, and then drops its end. Probes keep it known, or make it known again.
constexpr int kSecondsBetweenProbes = 1;
/// After this long without an answer, the connection proves nothing any more. That is within the default silence.
constexpr Duration kMaxUnanswered = 40s;
/// TCP_RTO_MAX_MS, which Linux has from 6.15 on, and its least value.
constexpr int kMaxRetransmissionTimeOption = 44;
constexpr Duration kMaxRetransmissionTime = 1s;
/// The kernel drops what an ended process could not send at all, once its retries have backed off to their limit. With
/// this limit it tries for 25 s.
constexpr Duration kPatientRetransmissionTime = 13s;
/// The connection of an earlier process, which ended during a cut, keeps its two ports until it next retransmits.
constexpr Duration kTimeToFreePorts = kMaxRetransmissionTime + kConnectingTime;
constexpr int kMaxSourcePortTries = 16;
/// Strangers can hold no more connections than this.
constexpr size_t kMaxUngreeted = 64;
/// With more peers than this, those with no connection are forgotten.
constexpr size_t kMaxPeers = 65'536;
/// A connection that brings more warnings than this proves nothing.
constexpr size_t kMaxWarnings = 4096;
/// The words of a line that has closed are kept for at least this long.
constexpr Duration kWordLife = 15min;

Time real_now() { return std::chrono::steady_clock::now(); }

size_t quarter_of_descriptors() {
  rlimit limit{};
  checked(::getrlimit(RLIMIT_NOFILE, &limit), "cannot read the limit on descriptors");
  return limit.rlim_cur / 4;
}

Descriptor open_socket(int family) {
  return Descriptor::open_private([family] { return ::socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0); });
}

void set_option(const Descriptor& socket, int level, int option, int value) {
  ::setsockopt(socket.get(), level, option, &value, sizeof value);
}

// Backing off, the kernel would send a dial or a process's end only long after a cut is mended. Until then the old
// connection would also keep its two ports from the job's next launch.
void limit_backoff(const Descriptor& socket, Duration limit = kMaxRetransmissionTime) {
  set_option(socket, IPPROTO_TCP, kMaxRetransmissionTimeOption, static_cast<int>(limit / 1ms));
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kMaxUnanswered / 1ms);
}

void keep_alive(const Descriptor& socket) {
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kSecondsBetweenProbes);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kSecondsBetweenProbes);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
}

// The peer does not take a reset for the end of this process.
bool reset_on_close(const Descriptor& socket, bool resets = true) {
  const linger at_once{.l_onoff = resets ? 1 : 0, .l_linger = 0};
  return ::setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once) == 0;
}

bool holds(ByteSpan warnings, uint64_t topic) {
  const ByteSpan wanted = std::as_bytes(std::span(&topic, 1));
  return std::search(warnings.begin(), warnings.end(), wanted.begin(), wanted.end()) != warnings.end();
}

bool bind_to(const Descriptor& socket, Address address, int port) {
  address.port = static_cast<uint16_t>(port);
  const SocketAddress own(address);
  return ::bind(socket.get(), own.get(), own.length) == 0;
}

Descriptor listen_near(const Address& address, const PortRange& ports) {
  Descriptor socket = open_socket(SocketAddress(address).family());
  if (!socket && address.host == Address().host) return listen_near(Address::ipv4(0, address.port), ports);
  checked(socket.get(), "cannot open a TCP socket");
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (!address.is_ipv4()) set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  bool is_bound = bind_to(socket, address, address.port);
  for (int port = ports.first; !is_bound && port <= ports.last; ++port) is_bound = bind_to(socket, address, port);
  checked(is_bound ? 0 : -1, "cannot bind a TCP socket");
  checked(::listen(socket.get(), SOMAXCONN), "cannot listen on a TCP socket");
  // It is set only now, so that dials may share the port but another witness may not.
  if (ports.first != 0) set_option(socket, SOL_SOCKET, SO_REUSEPORT, 1);
  return socket;
}

class TcpWitness : public Witness {
 public:
  TcpWitness(const Address& listen, const PortRange& ports, std::function<void()> on_change,
             const std::optional<Key>& key)
      : on_change_(std::move(on_change)),
        key_(key),
        ports_(ports),
        listener_(listen_near(listen, ports)),
        wake_(checked(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "cannot make an eventfd")) {
    make_system_crypto()->randomize(std::as_writable_bytes(std::span(&card_, 1)));
    next_source_port_ = card_.id >> 32;
    card_.id |= 1;
    card_.port = local_address(listener_.get()).port;
    thread_ = start_background_thread("taketurns-watch", [this] { serve(); });
  }

  ~TcpWitness() override { TcpWitness::stop(); }

  Card card() const override { return card_; }

  void watch(const Card& card, const Address& host) override { dial_if_due(card, host, Need::vital); }
  void watch_if_room(const Card& card, const Address& host) override { dial_if_due(card, host, Need::spare); }

  void watch_rails(const Card& card, const std::vector<NamedRail>& rails) override {
    const std::lock_guard lock(mutex_);
    for (const NamedRail& rail : rails) {
      const auto is_it = [&](const Connection& each) { return each.peer.id == card.id && each.rail == rail; };
      if (peers_[card.id].has_ended || !has_room_for(Need::rail) || std::ranges::any_of(connections_, is_it)) continue;
      auto socket = connect_to(rail.peer.with_port(static_cast<uint16_t>(card.port)), Need::rail, rail.interface);
      if (socket && *socket) connections_.push_back({std::move(*socket), Stage::dialling, card, Need::rail, {}, rail});
    }
    wake();
  }

  Sight sight_of(const Card& card) const override {
    const std::lock_guard lock(mutex_);
    const auto peer = peers_.find(card.id);
    if (peer == peers_.end()) return Sight::none;
    if (peer->second.has_ended && peer->second.has_rails) return Sight::ended;
    if (peer->second.connections > 0) return Sight::connected;
    return peer->second.has_ended ? Sight::ended : peer->second.connecting_until ? Sight::connecting : Sight::none;
  }

  void acquit(const Card& card, const Address& host) override {
    const std::lock_guard lock(mutex_);
    const auto peer = peers_.find(card.id);
    if (peer != peers_.end() && std::exchange(peer->second.has_ended, false))
      dial(card, host, peer->second, Need::vital);
  }

  void make_room(const std::function<std::set<uint64_t>()>& needed) override {
    const std::lock_guard lock(mutex_);
    if (connections_.size() < room_ / 2) return;
    const std::set<uint64_t> ids = needed();
    for (Connection& connection : connections_) {
      if (connection.stage != Stage::established || ids.contains(connection.peer.id)) continue;
      if (connection.need == Need::words) {
        close_line(connection);
        continue;
      }
      if (!reset_on_close(connection.socket)) continue;
      connection.stage = Stage::closed;
      peers_.erase(connection.peer.id);
    }
    wake();
  }

  void warn(const Card& card, uint64_t topic) override {
    if (card.id == 0) return;
    const std::lock_guard lock(mutex_);
    if (!warnings_[card.id].insert(topic).second) return;
    for (Connection& connection : connections_) {
      if (connection.peer.id != card.id || connection.need == Need::words) continue;
      if (connection.stage == Stage::established && write(connection, topic)) continue;
      reset_on_close(connection.socket);
    }
  }

  bool has_ended_without_warning(const Card& card, uint64_t topic) const override {
    const std::lock_guard lock(mutex_);
    const auto peer = peers_.find(card.id);
    return peer != peers_.end() && peer->second.has_ended && !holds(peer->second.warnings, topic);
  }

  void open_line(const Card& card, const Address& host, const std::optional<Key>& key) override {
    if (!key_ || card.id == 0) return;
    const std::lock_guard lock(mutex_);
    Lines& lines = lines_with(card.id);
    if (real_now() < lines.next_dial || !has_room_for(Need::words)) return;
    lines.next_dial = real_now() + kRedialInterval;
    Address address = host;
    address.port = static_cast<uint16_t>(card.port);
    std::optional<Descriptor> socket = connect_to(address, Need::words);
    if (!socket || !*socket) return;
    lines.cipher = make_word_cipher(key.value_or(*key_), card_.id, card.id);
    connections_.push_back({std::move(*socket), Stage::dialling, card, Need::words});
    lines.next_dial = kNever;
    wake();
  }

  bool leave_word(const Card& card, const Word& word) override {
    const std::lock_guard lock(mutex_);
    const auto entry = lines_.find(card.id);
    if (entry == lines_.end() || entry->second.outbound == nullptr) return false;
    Lines& lines = entry->second;
    const auto send_rest = [&lines] {
      const ByteSpan rest = std::span(lines.last).last(lines.unsent);
      lines.unsent -= std::max<ssize_t>(0, ::send(lines.outbound->get(), rest.data(), rest.size(), MSG_NOSIGNAL));
      return lines.unsent == 0;
    };
    if (lines.unsent > 0 && !send_rest()) return false;
    lines.last = seal(*lines.cipher, words_sealed_++, word);
    lines.unsent = lines.last.size();
    if (!send_rest()) return false;
    if (word.is_urgent) set_option(*lines.outbound, IPPROTO_TCP, TCP_NODELAY, 1);  // This flushes a corked socket.
    return true;
  }

  void protect_words() override {
    const bool is_refused = last_refused_send.load() > real_now() - kMaxRetransmissionTime;
    if (is_refused == are_lines_patient_) return;
    const std::lock_guard lock(mutex_);
    are_lines_patient_ = is_refused;
    const Duration limit = is_refused ? kPatientRetransmissionTime : kMaxRetransmissionTime;
    for (const auto& [id, lines] : lines_) {
      if (lines.outbound != nullptr) limit_backoff(*lines.outbound, limit);
    }
  }

  std::optional<uint64_t> word_of(const Card& card, uint64_t topic) const override {
    const std::lock_guard lock(mutex_);
    const auto lines = lines_.find(card.id);
    return lines != lines_.end() ? lines->second.words.find(topic) : std::nullopt;
  }

  bool hears_words(const Card& card) const override {
    const std::lock_guard lock(mutex_);
    const auto lines = lines_.find(card.id);
    return lines != lines_.end() && lines->second.inbound > 0;
  }

  void stop() override {
    is_stopping_ = true;
    wake();
    if (thread_.joinable()) thread_.join();
  }

 private:
  enum class Need : uint64_t { vital, spare, words, rail };

  struct Greeting {
    uint64_t to;
    uint64_t from;
    Need need;
  };

  /// A dial that waits for a source port.
  struct PendingDial {
    Card card;
    Address host;
    Need need;
    Time given_up;
  };

  struct Peer {
    int connections = 0;  // Those that are established.
    bool has_ended = false;
    std::vector<std::byte> warnings;  // Those of the connection that has ended last.
    bool has_rails = false;           // Some of its connections may outlast it, because their NIC is dead.
    bool is_dialled = false;
    std::optional<Time> connecting_until;
    Time next_dial{};
    std::optional<PendingDial> pending;
  };

  /// Those to and from one peer.
  struct Lines {
    Time next_dial{};                      // It is kNever while this end's line is being dialled, or is open.
    const Descriptor* outbound = nullptr;  // That line, once it is open.
    std::unique_ptr<Cipher> cipher;
    SealedWord last{};
    size_t unsent = 0;  // So much of that found the socket full.
    int inbound = 0;
    Time inbound_closed{};
    WordBook words;
  };

  struct Connection {
    enum class Stage : uint8_t { dialling, awaits_proof, awaits_greeting, established, closed };

    Descriptor socket;
    Stage stage;
    Card peer;
    Need need = Need::vital;
    std::optional<WordReader> reader;  // A line from the peer has one.
    NamedRail rail{};
    std::vector<std::byte> warnings;  // All that it has brought since it was established.
  };
  using Stage = Connection::Stage;

  void wake() const { ::eventfd_write(wake_.get(), 1); }

  bool has_room_for(Need need) const {
    return need == Need::vital || connections_.size() < (need >= Need::words ? room_ / 2 : room_);
  }

  Lines& lines_with(uint64_t id) {
    if (const auto known = lines_.find(id); known != lines_.end()) return known->second;
    std::erase_if(lines_, [now = real_now(), is_full = lines_.size() > kMaxPeers](const auto& entry) {
      const Lines& lines = entry.second;
      return lines.inbound == 0 && now >= lines.next_dial && (is_full || now >= lines.inbound_closed + kWordLife);
    });
    return lines_[id];
  }

  void dial_if_due(const Card& card, const Address& host, Need need) {
    if (card.id == 0) return;
    const std::lock_guard lock(mutex_);
    if (peers_.size() > kMaxPeers) std::erase_if(peers_, [](const auto& peer) { return peer.second.connections == 0; });
    Peer& known = peers_[card.id];
    const bool is_due =
        known.connections == 0 && !known.has_ended && !known.is_dialled && real_now() >= known.next_dial;
    if (is_due && has_room_for(need)) dial(card, host, known, need);
  }

  void dial(const Card& card, Address host, Peer& peer, Need need) {
    peer.next_dial = real_now() + kRedialTime;
    host.port = static_cast<uint16_t>(card.port);
    const bool was_pending = peer.pending.has_value();
    peer.pending = {card, host, need, real_now() + 2 * kRedialInterval};
    try_pending_dial(peer);
    if (peer.pending && !was_pending) peer.connecting_until = real_now() + kTimeToFreePorts;
    wake();
  }

  void try_pending_dial(Peer& peer) {
    const auto [card, host, need, given_up] = *std::exchange(peer.pending, std::nullopt);
    if (peer.connections > 0 || peer.has_ended || real_now() >= given_up) return;
    std::optional<Descriptor> socket = connect_to(host, need);
    if (!socket) peer.pending = {card, host, need, given_up};
    if (!socket || !*socket) return;
    connections_.push_back({std::move(*socket), Stage::dialling, card, need});
    peer.is_dialled = true;
    peer.connecting_until = real_now() + kConnectingTime;
  }

  // A source port serves any number of peers, but not two connections to one. The listener's own is the last resort,
  // and no line may take it. Returns nothing if all are taken, and an empty descriptor after any other failure.
  std::optional<Descriptor> connect_to(const Address& peer, Need need, const std::string& interface = {}) {
    const SocketAddress address(peer);
    const Address any = peer.is_ipv4() ? Address::ipv4(0, 0) : Address();
    const int size = ports_.first != 0 ? ports_.last - ports_.first + 1 : 0;
    for (int left = std::min(size, kMaxSourcePortTries); left >= (size > 0 && need >= Need::words ? 1 : 0); --left) {
      Descriptor socket = open_socket(address.family());
      if (!socket) return Descriptor();
      limit_backoff(socket);
      if (!interface.empty())
        ::setsockopt(socket.get(), SOL_SOCKET, SO_BINDTODEVICE, interface.data(), interface.size());
      if (size > 0) {
        set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
        set_option(socket, SOL_SOCKET, SO_REUSEPORT, left == 0 ? 1 : 0);
        const uint64_t port = left == 0 ? card_.port : ports_.first + next_source_port_++ % size;
        if (!bind_to(socket, any, static_cast<int>(port))) continue;
      }
      if (::connect(socket.get(), address.get(), address.length) == 0 || errno == EINPROGRESS) return socket;
      if (errno != EADDRNOTAVAIL) return Descriptor();
    }
    return std::nullopt;
  }

  void serve() {
    while (!is_stopping_) {
      const bool worked = despite_exceptions([this] {
        if (wait_and_act()) on_change_();
      });
      if (!worked) std::this_thread::sleep_for(kRetryTime);
    }
  }

  /// Returns whether a sight may have changed. Only this thread removes connections, and others only append them.
  bool wait_and_act() {
    std::unique_lock lock(mutex_);
    const bool accepts = real_now() >= accept_from_;
    Time until = accepts ? kNever : accept_from_;
    std::vector<pollfd> polled{{wake_.get(), POLLIN}, {accepts ? listener_.get() : -1, POLLIN}};
    for (const Connection& connection : connections_) {
      polled.push_back(
          {connection.socket.get(), static_cast<short>(connection.stage == Stage::dialling ? POLLOUT : POLLIN)});
    }
    for (const auto& [id, peer] : peers_)
      until = std::min({until, peer.connecting_until.value_or(kNever), peer.pending ? next_retry_ : kNever});
    lock.unlock();
    const auto timeout = until == kNever ? -1 : std::max<int64_t>(0, (until - real_now()) / 1ms + 1);
    checked(::poll(polled.data(), polled.size(), static_cast<int>(timeout)), "cannot poll");
    lock.lock();

    eventfd_t count = 0;
    ::eventfd_read(wake_.get(), &count);
    auto connection = connections_.begin();
    for (size_t index = 2; index < polled.size(); ++index, ++connection) {
      if (polled[index].revents != 0 && connection->stage != Stage::closed) advance(*connection);
    }
    if (polled[1].revents != 0) accept();
    connections_.remove_if([](const Connection& each) { return each.stage == Stage::closed; });
    const bool retries = real_now() >= next_retry_;
    if (retries) next_retry_ = real_now() + kRetryTime;
    for (auto& [id, peer] : peers_) {
      if (retries && peer.pending) try_pending_dial(peer);
      if (peer.connecting_until && real_now() >= *peer.connecting_until) {
        peer.connecting_until.reset();
        has_changed_ = true;
      }
    }
    return std::exchange(has_changed_, false);
  }

  void accept() {
    Descriptor socket = Descriptor::open_private(
        [this] { return ::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC); });
    if (!socket) {
      if (errno != EAGAIN) accept_from_ = real_now() + kRetryTime;
      return;
    }
    const auto is_ungreeted = [](const Connection& each) { return each.stage == Stage::awaits_greeting; };
    if (static_cast<size_t>(std::ranges::count_if(connections_, is_ungreeted)) >= kMaxUngreeted)
      std::ranges::find_if(connections_, is_ungreeted)->stage = Stage::closed;
    limit_backoff(socket);
    connections_.push_back({std::move(socket), Stage::awaits_greeting});
  }

  // These few bytes travel in one segment, so a part of them means that the other end is no witness.
  template <typename Value>
  static bool write(const Connection& connection, const Value& value) {
    return ::send(connection.socket.get(), &value, sizeof value, MSG_NOSIGNAL) == sizeof value;
  }
  template <typename Value>
  static bool read(const Connection& connection, Value& value, int flags = 0) {
    return ::recv(connection.socket.get(), &value, sizeof value, flags) == sizeof value;
  }

  // The peer counts a connection as established before this end does, and must not see it end until it has the
  // warnings.
  void hide_end_if_warned(const Connection& connection) const {
    if (connection.need != Need::words && warnings_.contains(connection.peer.id)) reset_on_close(connection.socket);
  }

  void repeat_warnings(const Connection& connection) const {
    const auto topics = warnings_.find(connection.peer.id);
    const auto repeat = [&](uint64_t topic) { return write(connection, topic); };
    if (topics != warnings_.end() && std::ranges::all_of(topics->second, repeat))
      reset_on_close(connection.socket, false);
  }

  // A reset or a timeout may be a firewall's answer to a probe, but the kernel closes in order.
  void read_warnings_or_end(Connection& connection, Peer& peer) {
    std::array<std::byte, 256> bytes;
    connection.warnings.reserve(connection.warnings.size() + bytes.size());  // None may be lost once it is read.
    const ssize_t size = ::recv(connection.socket.get(), bytes.data(), bytes.size(), 0);
    if (size > 0 && connection.warnings.size() < kMaxWarnings * sizeof(uint64_t)) {
      connection.warnings.insert(connection.warnings.end(), bytes.begin(), bytes.begin() + size);
      return;
    }
    if (size == 0) {
      peer.has_ended = true;
      peer.warnings = std::move(connection.warnings);
    } else {
      reset_on_close(connection.socket);
    }
    --peer.connections;
    connection.stage = Stage::closed;
    has_changed_ = true;
  }

  void advance(Connection& connection) {
    if (connection.stage == Stage::dialling) hide_end_if_warned(connection);
    if (connection.stage == Stage::dialling &&
        write(connection, Greeting{connection.peer.id, card_.id, connection.need})) {
      connection.stage = Stage::awaits_proof;
      return;
    }
    // Two that dial from their listening ports at once get one connection, on which both greet.
    if (Greeting greeting{}; connection.stage == Stage::awaits_proof && read(connection, greeting, MSG_PEEK) &&
                             greeting.to == card_.id && read(connection, greeting) && write(connection, card_.proof)) {
      return;
    }
    if (connection.stage == Stage::awaits_greeting) {
      Greeting greeting{};
      connection.stage = Stage::closed;
      if (!read(connection, greeting) || greeting.to != card_.id || !has_room_for(greeting.need)) return;
      connection.peer.id = greeting.from;
      if (greeting.need == Need::words) return accept_line(connection);
      if (greeting.need == Need::rail) accept_rail(connection);
      Peer& peer = peers_[greeting.from];
      hide_end_if_warned(connection);
      if (write(connection, card_.proof)) establish(connection, peer);
      return;
    }
    if (connection.need == Need::words) return advance_line(connection);
    Peer& peer = peers_[connection.peer.id];
    if (connection.stage == Stage::established) return read_warnings_or_end(connection, peer);
    has_changed_ = true;
    peer.is_dialled &= connection.need == Need::rail;
    if (!peer.is_dialled) peer.connecting_until.reset();
    if (reads_proof(connection)) return establish(connection, peer);
    connection.stage = Stage::closed;
  }

  static bool reads_proof(const Connection& connection) {
    uint64_t proof = 0;
    return connection.stage == Stage::awaits_proof && read(connection, proof) && proof == connection.peer.proof;
  }

  // On a subnet with several NICs, the route would send every connection's end by the first.
  static void accept_rail(Connection& connection) {
    connection.need = Need::rail;
    SocketAddress peer;
    if (::getpeername(connection.socket.get(), peer.get(), &peer.length) != 0) return;
    const Address own = local_address(connection.socket.get());
    if (const InterfaceIndex interface = interface_at(own); must_name_interface(to_address(peer.get()), own, interface))
      set_option(connection.socket, SOL_SOCKET, SO_BINDTOIFINDEX, static_cast<int>(interface));
  }

  void accept_line(Connection& connection) {
    if (!key_) return;
    Lines& lines = lines_with(connection.peer.id);
    connection.need = Need::words;
    connection.reader.emplace(make_word_cipher(*key_, connection.peer.id, card_.id));
    if (!write(connection, card_.proof)) return;
    connection.stage = Stage::established;
    keep_alive(connection.socket);
    ++lines.inbound;
  }

  void advance_line(Connection& connection) {
    Lines& lines = lines_.at(connection.peer.id);
    if (reads_proof(connection)) {
      connection.stage = Stage::established;
      keep_alive(connection.socket);
      set_option(connection.socket, IPPROTO_TCP, TCP_CORK, 1);
      if (are_lines_patient_) limit_backoff(connection.socket, kPatientRetransmissionTime);
      lines.outbound = &connection.socket;
      return;
    }
    std::array<std::byte, 16 << 10> bytes;
    const ssize_t size = connection.reader ? ::recv(connection.socket.get(), bytes.data(), bytes.size(), 0) : 0;
    const auto keep = [&](const Word& word) {
      lines.words.add(word);
      has_changed_ |= word.is_urgent;
    };
    if (size <= 0 || !connection.reader->read(std::span(bytes).first(size), keep)) close_line(connection);
  }

  void close_line(Connection& connection) {
    Lines& lines = lines_.at(connection.peer.id);
    connection.stage = Stage::closed;
    if (connection.reader) {
      --lines.inbound;
      lines.inbound_closed = real_now();
      has_changed_ = true;
    } else {
      lines.outbound = nullptr;
      lines.unsent = 0;
      lines.next_dial = real_now() + kRedialInterval;
    }
  }

  void establish(Connection& connection, Peer& peer) {
    connection.stage = Stage::established;
    keep_alive(connection.socket);
    repeat_warnings(connection);
    ++peer.connections;
    peer.has_rails |= connection.need == Need::rail;
    peer.has_ended = false;
    has_changed_ = true;
  }

  const std::function<void()> on_change_;
  const std::optional<Key> key_;
  const size_t room_ = quarter_of_descriptors();
  const PortRange ports_;
  const Descriptor listener_;
  const Descriptor wake_;
  Card card_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> are_lines_patient_ = false;
  mutable std::mutex mutex_;  // It guards the next nine.
  std::list<Connection> connections_;
  std::map<uint64_t, Peer> peers_;
  std::map<uint64_t, std::set<uint64_t>> warnings_;  // The topics on which each peer has been warned.
  std::map<uint64_t, Lines> lines_;
  uint64_t words_sealed_ = 0;
  Time accept_from_{};
  Time next_retry_{};
  uint64_t next_source_port_ = 0;
  bool has_changed_ = false;
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<Witness> make_witness(const Address& listen, const PortRange& ports, std::function<void()> on_change,
                                      const std::optional<Key>& key) {
  return std::make_unique<TcpWitness>(listen, ports, std::move(on_change), key);
}

}  // namespace taketurns
