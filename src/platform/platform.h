// The interfaces through which the core reaches the network, the disk and cryptography. The socket runtime and the
// simulator each implement them.
#pragma once

#include <array>
#include <cstddef>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "control/controller.h"
#include "platform/lanes.h"
#include "platform/local_peers.h"
#include "platform/rail.h"
#include "taketurns/address.h"
#include "taketurns/error.h"
#include "taketurns/key_exchange.h"
#include "taketurns/settings.h"
#include "taketurns/units.h"

namespace taketurns {

using ByteSpan = std::span<const std::byte>;

/// The kernel's limits on one segmented send.
inline constexpr size_t kMaxBatchBytes = 65'507;
inline constexpr size_t kMaxBatchDatagrams = 64;

/// Names one of an endpoint's UDP ports. The Network opens the others when they are first used.
using PortIndex = uint8_t;
inline constexpr PortIndex kListeningPort = 0;
/// Every packet leaves with this TTL or hop limit, whatever the host's default, so its receiver can count the routers.
inline constexpr int kHopLimit = 64;

/// The data that an endpoint has transmitted and that still waits in its host for the NIC.
struct TransmitQueue {
  Bytes size;      ///< It may count the kernel's bookkeeping too.
  Bytes capacity;  ///< The size at which the host would start to drop packets.
  Time measured;   ///< A time just after the reading.
};

/// Sends one batch at a time from any lane. The serving thread calls prepare() before that, and finish() afterwards.
class Transmitter {
 public:
  virtual ~Transmitter() = default;
  virtual void prepare(PortIndex from, const Rail& to, size_t length) = 0;
  /// Returns the lane's own buffer of kMaxBatchBytes.
  virtual std::byte* buffer(LaneIndex lane) = 0;
  /// As Network::transmit(), for that buffer. Sets `sent` just before the system call, and returns the time after it.
  virtual Time transmit(ByteSpan datagrams, size_t stride, std::atomic<Time>& sent) = 0;
  /// After this call, Network::exceeded_mtu() refers to this batch.
  virtual void finish() noexcept = 0;
};

class Network {
 public:
  virtual ~Network() = default;
  /// Returns a buffer of kMaxBatchBytes, in which the core builds the next batch.
  virtual std::span<std::byte> batch_buffer() = 0;
  /// Sends the start of that buffer as datagrams of `stride` bytes, of which the last may be shorter. What cannot be
  /// sent is dropped. Returns the time of sending, which may be later than the time that the core was given.
  virtual Time transmit(PortIndex from, const Rail& to, size_t length, size_t stride) = 0;
  /// Marks all later datagrams with this DSCP, except for replies.
  virtual void set_dscp(int /*dscp*/) {}
  /// As transmit(), for one datagram from the listening port, marked with this DSCP.
  virtual void transmit_reply(const Rail& to, size_t length, int /*dscp*/) {
    transmit(kListeningPort, to, length, length);
  }
  /// How many ports the endpoint may have open at once, the listening one included. Each PortIndex is below it.
  virtual int port_limit() const { return kMaxPaths; }
  /// Says why a port below that limit could not be opened. It is empty if that has never happened.
  virtual std::string_view port_shortage() const { return {}; }
  /// Whether this host may drop the peer's replies to the listening port, and not those to the others.
  virtual bool needs_other_port(const Address& /*peer*/) { return false; }
  /// The UDP number from which this port sends to `peer`. It opens the port, and is empty if that fails.
  virtual std::optional<uint16_t> number_of(PortIndex /*port*/, const Address& /*peer*/) { return std::nullopt; }
  /// Closes a port other than the listening one. The next use of its index opens another, with a different number.
  virtual void close_port(PortIndex /*port*/) {}
  /// The same, but the next use takes the oldest of the index's last `among` numbers, if that is still free.
  virtual void revisit_port(PortIndex /*port*/, size_t /*among*/) {}
  /// A platform with lanes must provide it.
  virtual std::unique_ptr<Transmitter> make_transmitter() { return nullptr; }
  /// These return the MTU and the NIC's rate on the route to `peer`. They are used where the Settings state none.
  virtual Bytes mtu_toward(const Rail& peer) = 0;
  virtual Rate nic_rate_toward(const Rail& peer) = 0;
  /// The NICs that the endpoint was given, whose number never changes. It is empty if the host chooses.
  virtual std::span<const NicStatus> nics() const { return {}; }
  /// Brings those up to date. Returns whether they, or the host's routes, may have changed.
  virtual bool refresh_nics() { return false; }
  /// It also gives a link-local address the zone of the rail's NIC.
  virtual Reach reach_of(Rail& /*rail*/) { return Reach::direct; }
  /// Whether the last batch was refused for being beyond the MTU that mtu_toward() would now give.
  virtual bool exceeded_mtu() const { return false; }
  /// Starts Address::resolve_all() without blocking. The caller polls for the result, and may abandon it.
  virtual std::future<std::vector<Address>> look_up(const std::string& /*name*/) {
    throw Error(ErrorCode::invalid_argument, "this network has no names");
  }
  /// Whether this is an address of the endpoint's own listening port.
  virtual bool listens_at(const Address& /*address*/) const { return false; }
  /// As Statistics::warnings.
  virtual std::vector<std::string> warnings() const { return {}; }
  /// How much may wait unread at this end before datagrams are dropped.
  virtual Bytes receive_capacity() const = 0;
  /// How often that has happened. It may cost a system call.
  virtual uint32_t overflows() const { return 0; }
  /// Returns an empty queue if the platform cannot measure it.
  virtual TransmitQueue transmit_queue() { return {}; }
};

inline constexpr size_t kTagSize = 16;
using Secret = std::array<std::byte, 32>;

/// An authenticated cipher under one key.
class Cipher {
 public:
  virtual ~Cipher() = default;
  /// Writes the ciphertext and then the tag to `out`, which is either `plain` itself or apart from it.
  virtual void seal(uint64_t nonce, ByteSpan header, ByteSpan plain, std::byte* out) = 0;
  /// `sealed` ends with the tag. Writes the plaintext to `out`, whose contents are undefined if the result is false.
  virtual bool open(uint64_t nonce, ByteSpan header, ByteSpan sealed, std::byte* out) = 0;
};

/// One side of a Diffie-Hellman exchange.
struct EphemeralKey {
  KeyExchange::Share share;
  /// Throws Error(invalid_argument) for bytes that are not a share.
  std::function<Secret(ByteSpan peer_share)> agree;
};

/// The core touches payload through this and Cipher alone, so a simulator can leave payload out.
class Crypto {
 public:
  virtual ~Crypto() = default;
  /// Any lane may call this and authenticate().
  virtual std::unique_ptr<Cipher> make_cipher(const Secret& key) = 0;
  /// A keyed pseudo-random function, for handshake tags and key derivation.
  virtual Secret authenticate(const Secret& key, ByteSpan message) = 0;
  virtual void randomize(std::span<std::byte> bytes) = 0;
  uint64_t random_number() {
    uint64_t number = 0;
    randomize(std::as_writable_bytes(std::span(&number, 1)));
    return number;
  }
  /// Any lane may call these two. The second joins the digests of two runs of bytes, of which the later began at zero.
  virtual uint64_t extend_digest(uint64_t digest, ByteSpan bytes) = 0;
  virtual uint64_t join_digests(uint64_t first, uint64_t second, uint64_t second_length) = 0;
  /// Returns nothing in a simulation, which has no key exchange.
  virtual std::optional<EphemeralKey> make_ephemeral_key() { return std::nullopt; }
};

/// Small files that several hosts share. The calls block, and throw Error(storage). A host may go on seeing an old
/// listing until it changes that folder itself, and may remember that a name was missing.
class SharedFiles {
 public:
  /// As Disk::uptime().
  virtual Duration uptime() const = 0;
  /// The folder above it must exist.
  virtual void make_folder(const std::string& folder) = 0;
  virtual std::vector<std::string> list(const std::string& folder) = 0;
  /// Returns false if the file exists. Of several hosts that try one name, only one succeeds.
  virtual bool create(const std::string& file, std::string_view text) = 0;
  /// Reads past every cache. It returns nothing if the file is missing.
  virtual std::optional<std::string> read(const std::string& file) = 0;
  /// Does nothing if the file is missing.
  virtual void overwrite(const std::string& file, size_t offset, std::string_view text) = 0;

 protected:
  ~SharedFiles() = default;
};

/// Runs work on SharedFiles, away from the core's thread.
class SharedFolders {
 public:
  enum class Urgency : uint8_t { opening, urgent, routine };
  using Work = std::function<void(SharedFiles&)>;
  using Report = std::function<void(std::optional<Error>)>;

  /// Work may run in any order, and the more urgent begins first. `report` is called as that of Disk::write() is.
  virtual void run(Urgency urgency, Work work, Report report) = 0;

 protected:
  ~SharedFolders() = default;
};

/// A folder of small files. A crash may lose or tear any write that has not reported.
class Disk {
 public:
  using Report = std::function<void(std::optional<Error>)>;

  virtual ~Disk() = default;
  /// Makes the file's present contents durable and returns them; nothing if it is missing. Throws Error(storage),
  /// also if the disk does not answer within `timeout`.
  virtual std::vector<std::byte> read(const std::string& file, Duration timeout) = 0;
  /// Creates the file if need be, writes and syncs. Writes to one file take effect in order, and before a later
  /// read(). `report` is called later, on the core's thread, and must be followed by Core::poll().
  virtual void write(const std::string& file, size_t offset, std::vector<std::byte> bytes, Report report) = 0;
  /// Names the exclusive lock that this process has on the folder, and is not zero. No two live processes give the same
  /// name, so a copy of the folder has another.
  virtual uint64_t lock() const = 0;
  /// Names the folder itself, and is not zero. It outlasts a reboot. A copy has another name, unless it is a clone of
  /// the whole disk.
  virtual uint64_t folder() const = 0;
  /// The time since the host's boot. It goes on while the host is suspended, which the core's clock does not.
  virtual Duration uptime() const = 0;
  virtual SharedFolders& shared_folders() = 0;
};

struct Platform {
  Network& network;
  Crypto& crypto;
  Disk* disk = nullptr;  // Without one, durable streams cannot be opened.
  // The lab tries other constants and other controllers through these.
  Params params{};
  ControllerFactory make_controller = taketurns::make_controller;
  LocalPeers* local_peers = nullptr;  // Without them, every flow uses the network.
  Lanes* lanes = nullptr;             // Without them, the core does all its work itself, at once.
};

}  // namespace taketurns
