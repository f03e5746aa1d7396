// Drives a built plugin through its table, as NCCL's proxy thread does.
#pragma once

#include <dlfcn.h>

#include <algorithm>
#include <cstdarg>
#include <cstdio>
#include <cstring>
#include <deque>
#include <mutex>
#include <span>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

#include "nccl/nccl_net.h"

namespace taketurns::nccl {

using HandleBytes = std::array<std::byte, kHandleSize>;

/// A call's result other than success, with the warning that it logged.
struct NetError : std::runtime_error {
  NetError(Result code, const std::string& warning) : std::runtime_error(warning), result(code) {}
  Result result;
};

/// One communicator's use of a plugin.
class Net {
 public:
  explicit Net(const char* path, int version = 11, const CommunicatorConfig& config = {})
      : library_(dlopen(path, RTLD_NOW | RTLD_LOCAL)) {
    if (library_ == nullptr) throw std::runtime_error(dlerror());
    if (version == 8) {
      v8_ = static_cast<const NetV8*>(dlsym(library_, "ncclNetPlugin_v8"));
      check(v8_->init(write_log));
    } else {
      v11_ = static_cast<const NetV11*>(dlsym(library_, "ncclNetPlugin_v11"));
      check(v11_->init(&context_, 1, &config, write_log, nullptr));
    }
  }
  Net(const Net&) = delete;
  ~Net() {
    if (v11_ != nullptr) v11_->finalize(context_);
    dlclose(library_);
  }

  /// All that this process has logged.
  static std::string log() {
    const std::lock_guard lock(log_mutex_);
    return *log_;
  }

  struct Device {
    std::string name;
    uint64_t guid;
    int memory_kinds, megabits_per_second, max_grouped_receives;
    float latency_us;
  };
  std::vector<Device> devices() const {
    return v8_ != nullptr ? devices_of<PropertiesV8>(*v8_) : devices_of<PropertiesV11>(*v11_);
  }

  void* listen(HandleBytes& handle, int device = 0) const {
    void* listener = nullptr;
    check(v8_ != nullptr ? v8_->listen(device, &handle, &listener)
                         : v11_->listen(context_, device, &handle, &listener));
    return listener;
  }
  void* try_connect(HandleBytes& handle, int device = 0) const {
    void *sender = nullptr, *offload = nullptr;
    check(v8_ != nullptr ? v8_->connect(device, &handle, &sender, &offload)
                         : v11_->connect(context_, device, &handle, &sender, &offload));
    return sender;
  }
  void* try_accept(void* listener) const {
    void *receiver = nullptr, *offload = nullptr;
    check(shared(&NetV8::accept, &NetV11::accept)(listener, &receiver, &offload));
    return receiver;
  }
  void* connect(HandleBytes handle, int device = 0) const {
    return repeat([&] { return try_connect(handle, device); });
  }
  /// Also closes the listener.
  void* accept(void* listener) const {
    void* receiver = repeat([&] { return try_accept(listener); });
    close_listener(listener);
    return receiver;
  }

  void* register_memory(void* comm, std::span<std::byte> memory, int kind = kHostMemory) const {
    void* region = nullptr;
    check(shared(&NetV8::register_memory, &NetV11::register_memory)(comm, memory.data(), memory.size(), kind, &region));
    return region;
  }
  void deregister_memory(void* comm, void* region) const {
    check(shared(&NetV8::deregister_memory, &NetV11::deregister_memory)(comm, region));
  }

  void* isend(void* sender, std::span<std::byte> bytes, void* region = nullptr) const {
    void* request = nullptr;
    check(v8_ != nullptr ? v8_->isend(sender, bytes.data(), static_cast<int>(bytes.size()), 0, region, &request)
                         : v11_->isend(sender, bytes.data(), bytes.size(), 0, region, nullptr, &request));
    return request;
  }
  void* irecv(void* receiver, std::span<std::byte> buffer, void* region = nullptr, bool optional = false) const {
    void* data = buffer.data();
    // Without the hint, NCCL leaves an earlier request here.
    void* request = optional ? reinterpret_cast<void*>(kOptionalCompletion) : &data;  // NOLINT(performance-*)
    void* profile = nullptr;
    size_t size = buffer.size();
    int tag = 0, narrow_size = static_cast<int>(size);
    check(v8_ != nullptr ? v8_->irecv(receiver, 1, &data, &narrow_size, &tag, &region, &request)
                         : v11_->irecv(receiver, 1, &data, &size, &tag, &region, &profile, &request));
    return request;
  }
  /// The size, or -1 if the request is not done.
  int test(void* request) const {
    int done = 0, size = -1;
    check(shared(&NetV8::test, &NetV11::test)(request, &done, &size));
    return done != 0 ? size : -1;
  }
  int wait(void* request) const {
    int size = -1;
    repeat([&] { return (size = test(request)) >= 0 ? request : nullptr; });
    return size;
  }

  void close_sender(void* comm) const { check(shared(&NetV8::close_sender, &NetV11::close_sender)(comm)); }
  void close_receiver(void* comm) const { check(shared(&NetV8::close_receiver, &NetV11::close_receiver)(comm)); }
  void close_listener(void* comm) const { check(shared(&NetV8::close_listener, &NetV11::close_listener)(comm)); }

  static void write_log(LogLevel level, unsigned long /*subsystems*/, const char* /*file*/, int /*line*/,
                        const char* format, ...) {
    std::array<char, 1024> text;
    va_list arguments;
    va_start(arguments, format);
    std::vsnprintf(text.data(), text.size(), format, arguments);
    va_end(arguments);
    if (level == LogLevel::warn) last_warning_ = text;
    const std::lock_guard lock(log_mutex_);
    log_->append(text.data()).push_back('\n');
  }
  static void check(Result result) {
    if (result != Result::success) throw NetError(result, last_warning_.data());
  }

 private:
  template <class Attempt>
  static void* repeat(const Attempt& attempt) {
    for (;; std::this_thread::sleep_for(std::chrono::microseconds(100))) {
      if (void* result = attempt()) return result;
    }
  }
  /// A call that both versions have alike.
  template <class Call>
  Call shared(Call NetV8::*old, Call NetV11::*current) const {
    return v8_ != nullptr ? v8_->*old : v11_->*current;
  }

  template <class Properties, class Table>
  static std::vector<Device> devices_of(const Table& table) {
    int count = 0;
    check(table.devices(&count));
    std::vector<Device> all;
    for (int i = 0; i < count; ++i) {
      Properties each{};
      check(table.get_properties(i, &each));
      all.push_back({each.name, each.guid, each.memory_kinds, each.megabits_per_second, each.max_grouped_receives,
                     each.latency_us});
    }
    return all;
  }

  // These outlast the exit handlers, from which tests also call the plugin.
  static inline std::mutex log_mutex_;
  static inline std::string* const log_ = new std::string;
  static inline thread_local std::array<char, 1024> last_warning_{};

  void* library_;
  const NetV8* v8_ = nullptr;
  const NetV11* v11_ = nullptr;
  void* context_ = nullptr;
};

/// One end of a connection, with a ring of buffers. Each slice's bytes depend on the connection, slice and offset.
class Channel {
 public:
  enum class End : uint8_t { sender, receiver };
  struct Slice {
    size_t size;
    size_t capacity = size;  ///< Of the buffer that receives it.
  };
  struct Options {
    size_t slot_size = 1 << 20;
    size_t slots = 4;
    size_t checked_bytes = SIZE_MAX;  ///< Of each slice.
  };

  /// Both ends give the same `seed`.
  Channel(const Net& net, End end, void* comm, uint64_t seed, const Options& options)
      : net_(net),
        end_(end),
        comm_(comm),
        seed_(seed),
        options_(options),
        memory_(options.slot_size * options.slots),
        region_(net.register_memory(comm, memory_)) {}
  Channel(const Channel&) = delete;
  ~Channel() {
    net_.deregister_memory(comm_, region_);
    memory_ = std::vector<std::byte>();  // NCCL too frees its buffers before it closes.
    end_ == End::sender ? net_.close_sender(comm_) : net_.close_receiver(comm_);
  }

  void queue(std::span<const Slice> slices) { slices_.insert(slices_.end(), slices.begin(), slices.end()); }

  /// Starts a slice and tests the oldest. Returns whether any is left, and throws if one is wrong.
  bool progress() {
    if (requests_.size() < std::min(options_.slots, slices_.size()))
      start(finished_ + requests_.size(), slices_[requests_.size()]);
    const int size = requests_.empty() ? -1 : net_.test(requests_.front());
    if (size < 0) return !slices_.empty();
    if (static_cast<size_t>(size) != slices_.front().size) throw std::logic_error("a slice has the wrong size");
    if (end_ == End::receiver) {
      for_each_word(finished_, size, [](const std::byte* place, uint64_t word, size_t length) {
        if (std::memcmp(place, &word, length) != 0) throw std::logic_error("a slice has the wrong bytes");
      });
    }
    ++finished_;
    requests_.pop_front();
    slices_.pop_front();
    return !slices_.empty();
  }

 private:
  std::byte* slot(uint64_t number) { return memory_.data() + number % options_.slots * options_.slot_size; }

  template <class Action>
  void for_each_word(uint64_t number, size_t size, const Action& action) {
    size = std::min(size, options_.checked_bytes);
    std::byte* const first = slot(number);
    for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
      const uint64_t word = ((seed_ << 48) + (number << 24) + offset + 1) * 0x9e3779b97f4a7c15;
      action(first + offset, word ^ (word >> 32), std::min(sizeof word, size - offset));
    }
  }

  void start(uint64_t number, const Slice& slice) {
    if (end_ == End::sender)
      for_each_word(number, slice.size,
                    [](std::byte* place, uint64_t word, size_t length) { std::memcpy(place, &word, length); });
    void* request = end_ == End::sender ? net_.isend(comm_, {slot(number), slice.size}, region_)
                                        : net_.irecv(comm_, {slot(number), slice.capacity}, region_);
    if (request != nullptr) requests_.push_back(request);
  }

  const Net& net_;
  End end_;
  void* comm_;
  uint64_t seed_;
  Options options_;
  std::vector<std::byte> memory_;
  void* region_;
  std::deque<Slice> slices_;  // From the oldest that is not done.
  std::deque<void*> requests_;
  uint64_t finished_ = 0;
};

using Channels = std::deque<Channel>;

/// Polls all by turns, and returns whether any has slices left.
inline bool progress(Channels& channels) {
  bool busy = false;
  for (Channel& channel : channels) busy |= channel.progress();
  return busy;
}

/// Queues these slices on every channel, and carries them.
inline void carry(Channels& channels, std::span<const Channel::Slice> slices = {}) {
  for (Channel& channel : channels) channel.queue(slices);
  while (progress(channels)) std::this_thread::yield();
}

}  // namespace taketurns::nccl
