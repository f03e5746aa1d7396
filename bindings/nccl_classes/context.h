// One communicator's use of the plugin: an inner context in each class, and the connections that are being made.
#pragma once

#include <map>
#include <mutex>

#include "nccl_classes/connection.h"
#include "nccl_classes/handle.h"

namespace taketurns::nccl::classes {

/// An inner device, as NCCL may use it through this plugin.
PropertiesV11 properties_of(const NetV11& inner, int device);

/// It owns all that is half made, since NCCL closes none of that after an abort.
class Context {
 public:
  struct Listener {
    int device;
    ByClass<InnerComm> listening;
    ByClass<InnerComm> accepted;
  };

  Context(const NetV11& inner, const ByClass<CommunicatorConfig>& classes, uint64_t communicator, Logger write,
          Unused profiler);

  Listener* listen(int device, void* handle);
  /// These two return null until both classes are connected.
  std::unique_ptr<Connection> connect(int device, void* handle);
  std::unique_ptr<Connection> accept(Listener& listener);
  bool has(const Listener* listener);
  void close(const Listener* listener);
  void set_attributes(void* attributes);

 private:
  /// Its pointer may be null, and must be finalized even then.
  class InnerContext {
   public:
    InnerContext(const NetV11& inner, CommunicatorConfig config, uint64_t communicator, Logger write, Unused profiler);
    InnerContext(const InnerContext&) = delete;
    ~InnerContext() { note_closing(inner_.finalize(pointer_)); }
    void* get() const { return pointer_; }

   private:
    const NetV11& inner_;
    CommunicatorConfig config_;
    void* pointer_ = nullptr;
  };
  struct Attempt {
    ByClass<InnerHandle> handles;  // The inner plugin keeps its progress in these.
    ByClass<InnerComm> connected;
  };

  std::unique_ptr<Connection> join(Connection::End end, int device, ByClass<InnerComm>& comms, const auto& try_open);

  const NetV11& inner_;
  const ByClass<InnerContext> contexts_;
  std::mutex mutex_;
  std::map<const Listener*, std::unique_ptr<Listener>> listeners_;
  std::map<uint32_t, Attempt> attempts_;
  uint32_t last_attempt_ = 0;
};

}  // namespace taketurns::nccl::classes
