#pragma once

#include <future>
#include <mutex>

#include "nccl/connection.h"
#include "os/home_process.h"

namespace taketurns::nccl {

/// The object that NCCL holds as a listener, sender or receiver. A device's engine stops when its last one is
/// destroyed.
class Comm {
 public:
  Comm(std::shared_ptr<Engine> engine, std::shared_ptr<Connection> connection)
      : engine_(std::move(engine)), connection_(std::move(connection)) {}
  Comm(const Comm&) = delete;
  ~Comm();

  Connection& connection() const;
  /// For a listener: its receiver, or null if no sender has come yet.
  std::unique_ptr<Comm> accept();
  /// A forked child has none of the engine's threads, so it must neither use nor destroy its copy.
  bool is_inherited() const { return !home_.is_current(); }

 private:
  HomeProcess home_;
  std::shared_ptr<Engine> engine_;
  std::shared_ptr<Connection> connection_;
};

/// A process's devices and their engines. Any thread may call it.
class Plugin {
 public:
  /// Never destroyed, since a runtime may close its communicators from an exit handler. A forked child gets a new one.
  static Plugin& instance();

  /// Returns a token for the communicator. Communicators share the devices and the settings, so these are read only if
  /// no other is alive. Under version 8, which has no finalize(), they are kept until the environment changes.
  void* init(bool will_be_finalized);
  /// Drops the communicator's connections that are not yet established.
  void finalize(void* context);

  int device_count();
  PropertiesV11 properties(int device);

  std::unique_ptr<Comm> listen(int device, void* handle);
  /// Null until the listener has answered.
  std::unique_ptr<Comm> connect(void* context, int device, const void* handle);

 private:
  struct EngineSlot {
    std::weak_ptr<Engine> engine;
    std::shared_future<void> closed;  // An engine holds its port for a while after its last user has gone.
  };

  static void drain_at_exit();
  const Device& device_at(int index) const;
  int device_toward(const Identity& peer, int preferred);
  std::shared_ptr<Engine> engine_for(int device);

  HomeProcess home_;
  std::mutex mutex_;
  Config config_;
  std::map<int, EngineSlot> engines_;                                    // By device.
  std::map<std::pair<void*, Token>, std::unique_ptr<Comm>> connecting_;  // By context and stream.
  std::set<std::string> lent_texts_;                                     // NCCL keeps the pointers.
  uintptr_t last_context_ = 0;
  std::set<void*> contexts_;  // Those that await finalize().
  std::optional<std::set<std::string>> version_8_environment_;
};

}  // namespace taketurns::nccl
