// The two-class plugin as NCCL drives it: grouped receives, several tags on a connection, refusals and flushes.
#pragma once

#include <deque>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "nccl/proxy.h"
#include "nccl_classes/schedule.h"

namespace taketurns::nccl::classes {

/// The wrapper in this program, whose classes change at random.
extern "C" NetV11 ncclNetPlugin_v11;

inline constexpr ByClass<int> kTrafficClasses{104, 72};
/// Everything that is left to chance draws from this.
inline std::mt19937_64 draws;
inline size_t below(size_t limit) { return draws() % limit; }

std::string plugin_file(const std::string& name);
void set_variables(const std::string& inner_plugin);

/// Its calls throw NetError.
class Communicator {
 public:
  explicit Communicator(const NetV11& table = ncclNetPlugin_v11);
  Communicator(const Communicator&) = delete;
  ~Communicator() { net.finalize(context_); }

  void* listen(HandleBytes& handle) const;
  void* try_connect(HandleBytes& handle) const;
  /// Closes the listener once it succeeds.
  void* try_accept(void* listener) const;
  void* context() const { return context_; }

  const NetV11& net;

 private:
  void* context_ = nullptr;
};

/// What a connection carries. Both ends make the same one.
struct Traffic {
  struct Slice {
    int tag;
    size_t size;
    uint64_t seed;
  };

  Traffic(uint64_t seed, size_t receives, int tag_count, size_t max_size, int group_count = 1);

  std::vector<std::vector<Slice>> groups;
  int tags;
  /// NCCL puts over 8 senders in several groups, and posts each one's receives whether or not another's were refused.
  int receive_queues;
  size_t capacity;
  size_t window;
};

/// It owns the connection, so destroying it early is an abort.
class End {
 public:
  End(const NetV11& net, void* comm, bool sends, const Traffic& traffic);
  End(const End&) = delete;
  ~End() { net_.deregister_memory(comm_.get(), region_); }

  /// Starts or tests one request. Throws std::logic_error for a wrong size or byte.
  void step();
  size_t left() const { return left_; }

 private:
  struct Request {
    std::vector<Traffic::Slice> slices;
    std::vector<void*> data;
    void* started = nullptr;
    bool is_flushing = false;
  };
  /// Requests that are started and tested in order: a tag's sends, or the receives of some tags.
  struct Queue {
    std::deque<Request> requests;
    size_t started = 0;
  };

  void start(Request& request);
  bool test(Request& request);

  const NetV11& net_;
  const bool sends_;
  const Traffic& traffic_;
  std::vector<uint8_t> memory_;
  const std::unique_ptr<void, Result (*)(void*)> comm_;
  void* region_ = nullptr;
  std::vector<Queue> queues_;
  size_t left_ = 0;
};

}  // namespace taketurns::nccl::classes
