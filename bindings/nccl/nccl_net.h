// Versions 8 and 11 of NCCL's interface to network plugins, in this project's names. NCCL fixes the numbers, and the
// order and types of the members.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace taketurns::nccl {

enum class Result : int { success = 0, system_error = 2, internal_error = 3, invalid_usage = 5, remote_error = 6 };
enum class LogLevel : int { warn = 2, info = 3 };

inline constexpr size_t kHandleSize = 128;
/// How many requests a connection must be able to hold.
inline constexpr size_t kMaxRequests = 32;
inline constexpr int kHostMemory = 1;
/// What NCCL leaves in place of a receive's request if the GPU will not wait for that request.
inline constexpr uintptr_t kOptionalCompletion = 1;
/// The subsystems INIT and NET, as NCCL_DEBUG_SUBSYS selects them.
inline constexpr unsigned long kInitAndNet = 1 | 16;
inline constexpr unsigned long kAllSubsystems = ~0UL;

using Logger = void (*)(LogLevel level, unsigned long subsystems, const char* file, int line, const char* format, ...);

struct PropertiesV8 {
  const char* name;
  const char* pci_path;  ///< Null for a virtual interface.
  uint64_t guid;         ///< NCCL takes devices with the same one for a single port.
  int memory_kinds;
  int registration_is_global;
  int megabits_per_second;
  int port;
  float latency_us;
  int max_connections;
  int max_grouped_receives;
  int offload_type;
  int offload_version;
};

struct PropertiesV11 {
  const char* name;
  const char* pci_path;
  uint64_t guid;
  int memory_kinds;
  int registration_is_global;
  int force_flush;
  int megabits_per_second;
  int port;
  float latency_us;
  int max_connections;
  int max_grouped_receives;
  int offload_type;
  int offload_version;
  int physical_device_count;
  std::array<int, 4> physical_devices;
  size_t max_point_to_point_bytes;
  size_t max_collective_bytes;
  int max_requests_in_one;
};

struct CommunicatorConfig {
  static constexpr int kNoTrafficClass = -1;

  int traffic_class = kNoTrafficClass;  ///< An IP packet's whole type-of-service byte, as for RoCE.
};

/// A call that this project never makes or defines.
using Unused = void (*)();
using RegisterDmaBuffer = Result (*)(void* connection, void* data, size_t size, int kind, uint64_t offset,
                                     int descriptor, void** region);

struct NetV8 {
  const char* name;
  Result (*init)(Logger logger);
  Result (*devices)(int* count);
  Result (*get_properties)(int device, PropertiesV8* properties);
  Result (*listen)(int device, void* handle, void** listener);
  Result (*connect)(int device, void* handle, void** sender, void** offload);
  Result (*accept)(void* listener, void** receiver, void** offload);
  Result (*register_memory)(void* connection, void* data, size_t size, int kind, void** region);
  RegisterDmaBuffer register_dma_buffer;
  Result (*deregister_memory)(void* connection, void* region);
  Result (*isend)(void* sender, void* data, int size, int tag, void* region, void** request);
  Result (*irecv)(void* receiver, int count, void** data, int* sizes, int* tags, void** regions, void** request);
  Result (*iflush)(void* receiver, int count, void** data, int* sizes, void** regions, void** request);
  Result (*test)(void* request, int* done, int* sizes);
  Result (*close_sender)(void* sender);
  Result (*close_receiver)(void* receiver);
  Result (*close_listener)(void* listener);
  Unused get_device_region;
  Unused irecv_consumed;
};

struct NetV11 {
  const char* name;
  Result (*init)(void** context, uint64_t communicator, const CommunicatorConfig* config, Logger logger,
                 Unused profiler);
  Result (*devices)(int* count);
  Result (*get_properties)(int device, PropertiesV11* properties);
  Result (*listen)(void* context, int device, void* handle, void** listener);
  Result (*connect)(void* context, int device, void* handle, void** sender, void** offload);
  Result (*accept)(void* listener, void** receiver, void** offload);
  Result (*register_memory)(void* connection, void* data, size_t size, int kind, void** region);
  RegisterDmaBuffer register_dma_buffer;
  Result (*deregister_memory)(void* connection, void* region);
  Result (*isend)(void* sender, void* data, size_t size, int tag, void* region, void* profile, void** request);
  Result (*irecv)(void* receiver, int count, void** data, size_t* sizes, int* tags, void** regions, void** profiles,
                  void** request);
  Result (*iflush)(void* receiver, int count, void** data, int* sizes, void** regions, void** request);
  Result (*test)(void* request, int* done, int* sizes);
  Result (*close_sender)(void* sender);
  Result (*close_receiver)(void* receiver);
  Result (*close_listener)(void* listener);
  Unused get_device_region;
  Unused irecv_consumed;
  Result (*make_virtual_device)(int* device, void* physical_devices);
  Result (*finalize)(void* context);
  Result (*set_attributes)(void* context, void* attributes);
};

static_assert(sizeof(PropertiesV8) == 64 && sizeof(PropertiesV11) == 112);
static_assert(sizeof(NetV8) == 152 && sizeof(NetV11) == 176);

}  // namespace taketurns::nccl
