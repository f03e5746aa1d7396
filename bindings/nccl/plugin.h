#pragma once

#include <future>
#include <mutex>

#include "nccl/connection.h"
#include "nccl/engines.h"
#include "os/home_process.h"
#include "taketurns/outside_wait.h"

namespace taketurns::nccl {

/// The object that NCCL holds as a listener, sender or receiver. The engines stop when their last one is
/// destroyed.
class Comm {
 public:
  Comm(std::shared_ptr<Engines> engines, std::shared_ptr<Connection> connection)
      : engines_(std::move(engines)), connection_(std::move(connection)) {}
  Comm(const Comm&) = delete;
  ~Comm();

  Connection& connection() const;
  /// Until it is, the status files show that this process waits.
  /// Makes a sender's connection, unless the way to its listener is still being searched for. Returns whether it has
  /// one.
  bool dial(const Handle& handle, TrafficClass traffic_class);
  bool is_established();
  /// For a listener: its receiver, or null if no sender has come yet.
  std::unique_ptr<Comm> accept();
  /// A forked child has none of the engine's threads, so it must neither use nor destroy its copy.
  bool is_inherited() const { return !home_.is_current(); }

 private:
  HomeProcess home_;
  std::shared_ptr<Engines> engines_;
  std::shared_ptr<Connection> connection_;
  std::optional<OutsideWait> wait_;
};

/// A process's devices and their engines. Any thread may call it.
class Plugin {
 public:
  /// Never destroyed, since a runtime may close its communicators from an exit handler. A forked child gets a new one.
  static Plugin& instance();

  /// Returns a token for the communicator. Communicators share the devices and the settings, so these are read only if
  /// no other is alive. Under version 8, which has no `config` and no finalize(), they are kept until the environment
  /// changes.
  void* init(const std::optional<CommunicatorConfig>& config);
  /// Drops the communicator's listeners and the connections that are not yet established, as an abort leaves them.
  void finalize(void* context);

  int device_count();
  PropertiesV11 properties(int device);

  /// Returns a token for the listener.
  void* listen(void* context, int device, void* handle);
  /// Null until a sender has come.
  std::unique_ptr<Comm> accept(void* listener);
  void close_listener(void* listener);
  /// Null until the listener has answered.
  std::unique_ptr<Comm> connect(void* context, int device, const void* handle);

  /// As Transport::set_computing(). It does nothing while there is no connection.
  void set_computing(bool is_computing);

 private:
  struct EngineSlot {
    std::weak_ptr<Engines> engine;
    std::shared_future<void> closed;  // An engine holds its port for a while after its last user has gone.

    void await_closing() const {
      if (closed.valid()) closed.wait();
    }
  };

  struct Listener {
    void* context;
    std::unique_ptr<Comm> comm;
  };

  static void drain_at_exit();
  void* new_token();
  const Device& device_at(int index) const;
  std::shared_ptr<Engines> engines_for(int device);

  HomeProcess home_;
  std::mutex mutex_;
  Config config_;
  ptrdiff_t offered_devices_ = 0;  // The most that there have been.
  EngineSlot engines_;
  std::map<void*, Listener> listeners_;
  std::map<std::pair<void*, Token>, std::unique_ptr<Comm>> connecting_;  // By context and stream.
  std::set<std::string> lent_texts_;                                     // NCCL keeps the pointers.
  uintptr_t last_token_ = 0;
  std::map<void*, CommunicatorConfig> contexts_;  // Those that await finalize().
  std::optional<std::set<std::string>> version_8_environment_;
};

}  // namespace taketurns::nccl
