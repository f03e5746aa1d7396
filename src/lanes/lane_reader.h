#pragma once

#include <deque>

#include "core/core.h"
#include "lanes/lane_pool.h"
#include "sockets/socket_network.h"

namespace taketurns {

/// Lets lanes read the listening socket while batches arrive faster than the serving thread can take them. Lanes never
/// sleep on the socket. Each reads into its own buffers, so that it can decrypt a batch while that is in its cache.
class LaneReader {
 public:
  /// Receives each batch, in the order in which they were read.
  using Ingest = std::function<void(const ReceivedBatch&, const BatchLoan&)>;

  LaneReader(SocketNetwork& network, LanePool& lanes, Ingest ingest);
  LaneReader(const LaneReader&) = delete;
  ~LaneReader();

  /// While this is true the serving thread must not read the listening socket, or it would reorder batches.
  bool is_reading() const { return read_ahead_ > 0 || reading_ > 0; }
  /// While this is true a finished read will wake the serving thread, so the socket need not be watched.
  bool has_reads_out() const { return reading_ > 0; }
  /// Call this when the serving thread has read a batch itself. Lanes take over the reading if the load is high enough.
  void on_read_alone(Bytes batch);
  /// Takes back the buffers that the core has finished with, and submits more reads.
  void replenish();

 private:
  /// A lane holds a batch from reading it until it is opened, and may meanwhile run the other tasks in its mailbox.
  static constexpr size_t kBuffersPerLane = 16;

  struct Buffer {
    std::atomic<bool> is_taken = false;  // Its lane sets this, and the serving thread clears it.
    std::shared_ptr<std::byte[]> bytes;
  };
  struct Read final : Task {
    enum class State : uint8_t { idle, submitted, reported };

    explicit Read(LaneReader& owner) : reader(owner) {}
    void run(LaneIndex on_lane) override;
    void on_finished() override { reader.on_finished(*this); }

    LaneReader& reader;
    State state = State::idle;
    uint64_t sequence = 0;  // Gives the order in which the reads ran.
    LaneIndex lane = kServingLane;
    Buffer* buffer = nullptr;  // Null if the lane had none free.
    UdpSocket::Reading reading;
  };

  void on_finished(Read& read);
  void hand_over(Read& read);

  SocketNetwork& network_;
  LanePool& lanes_;
  const Ingest ingest_;
  std::vector<Buffer> buffers_;  // Each lane has kBuffersPerLane consecutive ones.
  std::vector<Buffer*> lent_;
  std::deque<Read> reads_;
  int read_ahead_ = 0;  // How many reads to keep submitted. It grows while they find batches.
  int reading_ = 0;
  uint64_t next_sequence_ = 0;  // The read whose batch goes to the core next.
  alignas(64) std::atomic<uint64_t> reads_started_ = 0;
};

}  // namespace taketurns
