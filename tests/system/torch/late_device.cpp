// An accelerator for tests, of the kind PrivateUse1. Its memory faults if the host touches it. Its streams run only as
// far as somebody asks after, so whatever no event orders comes in the wrong order. Its allocators spoil and reuse what
// is freed as early as CUDA's may, and can fail. late_device.py compiles and loads it.
#include <ATen/EmptyTensor.h>
#include <ATen/detail/PrivateUse1HooksInterface.h>
#include <ATen/native/CPUFallback.h>
#include <ATen/native/Resize.h>
#include <ATen/ops/_reshape_alias_native.h>
#include <ATen/ops/as_strided_native.h>
#include <ATen/ops/from_blob.h>
#include <ATen/ops/set_native.h>
#include <ATen/ops/unfold_native.h>
#include <ATen/ops/view_as_complex_native.h>
#include <ATen/ops/view_as_real_native.h>
#include <ATen/ops/view_native.h>
#include <c10/core/DeviceGuard.h>
#include <c10/core/impl/DeviceGuardImplInterface.h>
#include <sys/mman.h>

#include <condition_variable>
#include <csignal>
#include <deque>
#include <map>
#include <set>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;
using Lock = std::unique_lock<std::mutex>;

constexpr c10::DeviceType kType = c10::DeviceType::PrivateUse1;
constexpr int kDevices = 2;
constexpr int kPoolSize = 8;  // For each priority. Stream zero is the default.
constexpr int kStreams = 1 + 2 * kPoolSize;
constexpr size_t kArenaSize = size_t{8} << 30;
constexpr int kSpoiled = 0x7b;
constexpr int kRelaxedCaptureMode = 2;
constexpr auto kLaziness = std::chrono::seconds(2);  // A step that nobody asks after runs this late.

/// late_device.py mirrors this.
struct Knobs {
  std::atomic<double> lateness = 0.0005;         // Of every step, in seconds.
  std::atomic<double> seconds_per_byte = 0;      // Of copies to and from the host.
  std::atomic<int64_t> device_limit = 1L << 62;  // The largest allocation.
  std::atomic<int64_t> pinned_limit = 1L << 62;
  std::atomic<int64_t> allowed_copies = 1L << 62;  // Further ones with pinned memory stand still in their streams,
  std::atomic<int64_t> working_copies = 1L << 62;  // and further ones are refused.
  std::atomic<int64_t> copies_to_host = 0;         // These count those that have ended.
  std::atomic<int64_t> copies_to_device = 0;
  std::atomic<int64_t> pinned_bytes = 0;
  std::atomic<int64_t> device_bytes = 0;
  std::atomic<int64_t> is_stalled = 0;                  // See late_stall().
  std::atomic<int64_t> working_allocations = 1L << 62;  // Further ones fail, on the device or pinned.
  std::atomic<int64_t> captured_stream = -1;            // While a graph is captured, no thread may ask after a stream.
  std::atomic<int64_t> spoiled_captures = 0;
};
Knobs knobs;
std::atomic<bool> is_unloaded = false;

thread_local int capture_mode = 0;

void check_for_a_capture() {
  if (knobs.captured_stream < 0 || capture_mode == kRelaxedCaptureMode) return;
  ++knobs.spoiled_captures;
  TORCH_CHECK(false, "late: operation not permitted when stream is capturing");
}

Clock::duration seconds(double count) {
  return std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(count));
}

void await(const std::function<bool()>& condition) {
  while (!condition()) std::this_thread::sleep_for(std::chrono::microseconds(200));
}

class Queue {
 public:
  /// The step ends so long after it could begin.
  uint64_t add(std::function<void()> action, double duration = 0) {
    const Lock lock(mutex_);
    if (added_ == 0) std::thread(&Queue::serve, this).detach();
    steps_.push_back({std::move(action), Clock::now() + seconds(knobs.lateness), seconds(duration)});
    changed_.notify_all();
    return ++added_;
  }
  uint64_t added() {
    const Lock lock(mutex_);
    return added_;
  }
  bool has_run(uint64_t count) {
    const Lock lock(mutex_);
    if (std::exchange(asked_, std::max(asked_, count)) < count) changed_.notify_all();
    return run_ >= count;
  }
  void await(uint64_t count) {
    if (has_run(count)) return;
    Lock lock(mutex_);
    changed_.wait(lock, [&] { return run_ >= count; });
  }
  void drain() { await(added()); }

 private:
  struct Step {
    std::function<void()> action;
    Clock::time_point earliest;
    Clock::duration duration;
  };

  void serve() {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, nullptr);
    const at::AutoDispatchBelowADInplaceOrView hidden;
    Clock::time_point end;
    for (Lock lock(mutex_);; changed_.notify_all()) {
      changed_.wait(lock, [&] { return !steps_.empty(); });
      changed_.wait_until(lock, steps_.front().earliest + kLaziness, [&] { return asked_ > run_; });
      Step step = std::move(steps_.front());
      steps_.pop_front();
      lock.unlock();
      std::this_thread::sleep_until(end = std::max(end, step.earliest) + step.duration);
      std::exchange(step.action, nullptr)();
      lock.lock();
      ++run_;
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Step> steps_;
  uint64_t added_ = 0;
  uint64_t asked_ = 0;
  uint64_t run_ = 0;
};

struct Mark {
  Queue* queue;
  uint64_t count;
};

thread_local c10::DeviceIndex current_device = 0;
thread_local std::array<c10::StreamId, kDevices> current_streams{};

Queue& queue_of(c10::DeviceIndex device, c10::StreamId stream) {
  static auto* const queues = new Queue[size_t{kDevices} * kStreams];
  return queues[device * kStreams + stream];
}
Queue& queue_of(const c10::Stream& stream) { return queue_of(stream.device_index(), stream.id()); }
Queue& current_queue(c10::DeviceIndex device) { return queue_of(device, current_streams[device]); }

std::byte* arena(int protection) {
  return static_cast<std::byte*>(
      mmap(nullptr, kArenaSize, protection, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
}
std::byte* const addresses = arena(PROT_NONE);
std::byte* const contents = arena(PROT_READ | PROT_WRITE);
std::byte* const pinned = arena(PROT_READ | PROT_WRITE);

void* content_of(const void* address) {
  return address == nullptr ? nullptr : contents + (static_cast<const std::byte*>(address) - addresses);
}
bool is_pinned(const void* address) { return address >= pinned && address < pinned + kArenaSize; }

/// A block goes back to the stream that it was made for, without waiting for that. Pinned ones have none.
template <bool IsPinned>
class Allocator final : public c10::Allocator {
 public:
  static Allocator& instance() {
    static auto* const allocator = new Allocator;
    return *allocator;
  }

  c10::DataPtr allocate(size_t size) override {
    const c10::Device device = IsPinned ? c10::Device(at::kCPU) : c10::Device(kType, current_device);
    if (size == 0) return {nullptr, device};
    const bool fits = std::cmp_less_equal(size, (IsPinned ? knobs.pinned_limit : knobs.device_limit).load());
    TORCH_CHECK_WITH(OutOfMemoryError, fits && knobs.working_allocations-- > 0, "late: out of memory");
    Block block{(size + 511) / 512 * 512, IsPinned ? nullptr : &current_queue(current_device), {}};
    const Lock lock(mutex_);
    std::vector<std::byte*>& spare = spare_[{block.size, block.home}];
    if (spare.empty()) spare.push_back((IsPinned ? pinned : addresses) + std::exchange(used_, used_ + block.size));
    TORCH_CHECK(used_ <= kArenaSize);
    std::byte* const address = spare.back();
    spare.pop_back();
    bytes() += static_cast<int64_t>(block.size);
    blocks_[address] = block;
    return {address, address, [](void* freed) { instance().release(static_cast<std::byte*>(freed)); }, device};
  }
  void copy_data(void* to, const void* from, size_t size) const override {
    current_queue(current_device).add([=] { std::memcpy(content_of(to), content_of(from), size); });
  }
  void record(void* address, Queue& user) {
    const Lock lock(mutex_);
    const auto block = blocks_.find(static_cast<std::byte*>(address));
    if (block != blocks_.end() && &user != block->second.home) block->second.users.insert(&user);
  }

 private:
  struct Block {
    size_t size;
    Queue* home;
    std::set<Queue*> users;
  };

  static std::atomic<int64_t>& bytes() { return IsPinned ? knobs.pinned_bytes : knobs.device_bytes; }

  void release(std::byte* address) {
    Lock lock(mutex_);
    const Block block = blocks_.extract(address).mapped();
    lock.unlock();
    bytes() -= static_cast<int64_t>(block.size);
    const std::shared_ptr<void> after_users(nullptr, [=, this](void*) {
      if (IsPinned) std::memset(address, kSpoiled, knobs.seconds_per_byte > 0 ? 0 : block.size);
      if (!IsPinned) block.home->add([=, size = block.size] { std::memset(content_of(address), kSpoiled, size); });
      const Lock relock(mutex_);
      spare_[{block.size, block.home}].push_back(address);
    });
    for (Queue* const user : block.users) user->add([after_users] {});
  }

  std::mutex mutex_;
  size_t used_ = 0;
  std::map<std::byte*, Block> blocks_;
  std::map<std::pair<size_t, Queue*>, std::vector<std::byte*>> spare_;
};
using DeviceAllocator = Allocator<false>;
using PinnedAllocator = Allocator<true>;

struct Guard final : c10::impl::DeviceGuardImplInterface {
  static c10::Stream stream(c10::Device device, c10::StreamId id) {
    return c10::Stream(c10::Stream::UNSAFE, {kType, device.has_index() ? device.index() : current_device}, id);
  }

  c10::DeviceType type() const override { return kType; }
  c10::DeviceIndex deviceCount() const noexcept override { return kDevices; }
  c10::Device getDevice() const override { return {kType, current_device}; }
  c10::Device exchangeDevice(c10::Device device) const override {
    return {kType, std::exchange(current_device, device.index())};
  }
  void setDevice(c10::Device device) const override { current_device = device.index(); }
  void uncheckedSetDevice(c10::Device device) const noexcept override { current_device = device.index(); }
  c10::Stream getStream(c10::Device device) const override {
    return stream(device, current_streams[stream(device, 0).device_index()]);
  }
  c10::Stream getDefaultStream(c10::Device device) const override { return stream(device, 0); }
  c10::Stream getStreamFromGlobalPool(c10::Device device, bool is_urgent) const override {
    static std::array<std::atomic<int>, 2> taken;
    return stream(device, 1 + (is_urgent ? kPoolSize : 0) + taken[is_urgent ? 1 : 0]++ % kPoolSize);
  }
  c10::Stream getNewStream(c10::Device device, int priority) const override {
    return getStreamFromGlobalPool(device, priority < 0);
  }
  c10::Stream exchangeStream(c10::Stream next) const override {
    return stream(next.device(), std::exchange(current_streams[next.device_index()], next.id()));
  }
  void record(void** event, const c10::Stream& on, c10::DeviceIndex, c10::EventFlag) const override {
    if (*event == nullptr) *event = new Mark;
    *static_cast<Mark*>(*event) = {&queue_of(on), queue_of(on).added()};
  }
  void destroyEvent(void* event, c10::DeviceIndex) const noexcept override { delete static_cast<Mark*>(event); }
  void block(void* event, const c10::Stream& on) const override {
    if (event != nullptr) queue_of(on).add([mark = *static_cast<Mark*>(event)] { mark.queue->await(mark.count); });
  }
  bool queryEvent(void* event) const override {
    check_for_a_capture();
    const auto* const mark = static_cast<Mark*>(event);
    return mark == nullptr || mark->queue->has_run(mark->count);
  }
  void synchronizeEvent(void* event) const override {
    check_for_a_capture();
    if (const auto* const mark = static_cast<Mark*>(event)) mark->queue->await(mark->count);
  }
  bool queryStream(const c10::Stream& which) const override {
    check_for_a_capture();
    return queue_of(which).has_run(queue_of(which).added());
  }
  void synchronizeStream(const c10::Stream& which) const override {
    check_for_a_capture();
    queue_of(which).drain();
  }
  // NOLINTNEXTLINE(modernize-use-override): early versions of PyTorch lack it.
  virtual bool isStreamCapturing(const c10::Stream& which) const { return which.id() == knobs.captured_stream; }
  void synchronizeDevice(c10::DeviceIndex device) const override {
    for (int id = 0; id < kStreams; ++id) queue_of(device, id).drain();
  }
  void recordDataPtrOnStream(const c10::DataPtr& memory, const c10::Stream& user) const override {
    DeviceAllocator::instance().record(memory.get(), queue_of(user));
  }
};

void resize_storage(const c10::Storage& storage, size_t size) {
  const c10::DeviceGuard guard(storage.device());
  c10::DataPtr memory = DeviceAllocator::instance().allocate(size);
  if (const size_t kept = std::min(size, storage.nbytes()))
    DeviceAllocator::instance().copy_data(memory.get(), storage.data(), kept);
  storage.set_data_ptr_noswap(std::move(memory));
  storage.set_nbytes(size);
}

struct Hooks final : at::PrivateUse1HooksInterface {
  bool isBuilt() const override { return true; }
  bool isAvailable() const override { return true; }
  bool hasPrimaryContext(c10::DeviceIndex) const override { return true; }
  c10::DeviceIndex deviceCount() const override { return kDevices; }
  bool isPinnedPtr(const void* address) const override { return is_pinned(address); }
  c10::Allocator* getPinnedMemoryAllocator() const override { return &PinnedAllocator::instance(); }
  void resizePrivateUse1Bytes(const c10::Storage& storage, size_t size) const override {
    resize_storage(storage, size);
  }
};

const c10::DispatchKeySet kKeys(c10::DispatchKey::PrivateUse1);

at::Tensor empty(c10::IntArrayRef sizes, std::optional<at::ScalarType> type, std::optional<at::Layout>,
                 std::optional<at::Device> device, std::optional<bool>, std::optional<at::MemoryFormat> format) {
  const c10::DeviceGuard guard(device.value_or(kType));
  return at::detail::empty_generic(sizes, &DeviceAllocator::instance(), kKeys, c10::dtype_or_default(type), format);
}

at::Tensor empty_strided(c10::IntArrayRef sizes, c10::IntArrayRef strides, std::optional<at::ScalarType> type,
                         std::optional<at::Layout>, std::optional<at::Device> device, std::optional<bool>) {
  const c10::DeviceGuard guard(device.value_or(kType));
  return at::detail::empty_strided_generic(sizes, strides, &DeviceAllocator::instance(), kKeys,
                                           c10::dtype_or_default(type));
}

const at::Tensor& resize(const at::Tensor& tensor, c10::IntArrayRef sizes, std::optional<at::MemoryFormat>) {
  if (tensor.sizes() == sizes) return tensor;
  tensor.unsafeGetTensorImpl()->set_sizes_contiguous(sizes);
  const size_t needed = (tensor.storage_offset() + tensor.numel()) * tensor.itemsize();
  if (needed > tensor.storage().nbytes()) resize_storage(tensor.storage(), needed);
  return tensor;
}

at::Tensor& set_storage(at::Tensor& tensor, c10::Storage storage, int64_t offset, c10::IntArrayRef sizes,
                        c10::IntArrayRef strides) {
  c10::TensorImpl& self = *tensor.unsafeGetTensorImpl();
  self.set_storage_keep_dtype(std::move(storage));
  self.set_storage_offset(offset);
  strides.empty() ? self.set_sizes_contiguous(sizes) : self.set_sizes_and_strides(sizes, strides);
  return tensor;
}

/// It does not keep the memory alive, just as a real stream would not.
at::Tensor seen_from_a_stream(const at::Tensor& tensor) {
  void* const data = const_cast<void*>(tensor.const_data_ptr());
  at::Tensor view =
      at::from_blob(tensor.is_cpu() ? data : content_of(data), tensor.sizes(), tensor.strides(), tensor.scalar_type());
  view._set_conj(tensor.is_conj());
  view._set_neg(tensor.is_neg());
  return view;
}

at::Tensor copy_from(const at::Tensor& from, const at::Tensor& to, bool non_blocking) {
  if (is_unloaded) std::abort();
  if (to.numel() == 0) return to;
  const at::AutoDispatchBelowADInplaceOrView hidden;
  Queue& queue = current_queue((to.is_cpu() ? from : to).device().index());
  const at::Tensor& host = to.is_cpu() ? to : from;
  const bool is_direct = host.is_cpu() && is_pinned(host.const_data_ptr());
  const bool is_to_host = to.is_cpu();
  TORCH_CHECK(!is_direct || knobs.working_copies-- > 0, "late: the device has fallen off the bus");
  if (is_direct && non_blocking) PinnedAllocator::instance().record(host.storage().data_ptr().get_context(), queue);
  const at::Tensor source = from.is_cpu() && !is_direct ? seen_from_a_stream(from).clone() : seen_from_a_stream(from);
  const auto run = [=, target = seen_from_a_stream(to)] {
    if (is_direct) await([] { return knobs.copies_to_host + knobs.copies_to_device < knobs.allowed_copies; });
    target.copy_(source);
    if (is_direct) ++(is_to_host ? knobs.copies_to_host : knobs.copies_to_device);
  };
  queue.add(run, is_direct ? knobs.seconds_per_byte * static_cast<double>(to.nbytes()) : 0);
  if (is_direct ? !non_blocking : is_to_host) queue.drain();
  return to;
}

at::Tensor resize_and_copy(const at::Tensor& from, const at::Tensor& to) {
  return copy_from(from, to.resize_(from.sizes()), false);
}

void record_stream(at::Tensor& tensor, c10::Stream user) {
  Guard().recordDataPtrOnStream(tensor.storage().data_ptr(), user);
}

/// The host waits for the inputs, and the results arrive late.
void compute_on_the_host(const c10::OperatorHandle& operation, torch::jit::Stack* stack) {
  at::native::cpu_fallback(operation, stack);
}

TORCH_LIBRARY_IMPL(_, PrivateUse1, library) {
  library.fallback(torch::CppFunction::makeFromBoxedFunction<compute_on_the_host>());
}

TORCH_LIBRARY_IMPL(aten, PrivateUse1, library) {
  library.impl("empty.memory_format", empty);
  library.impl("empty_strided", empty_strided);
  library.impl("resize_", resize);
  library.impl("set_.source_Storage", at::native::set_);
  library.impl("set_.source_Storage_storage_offset", set_storage);
  library.impl("_copy_from", copy_from);
  library.impl("_copy_from_and_resize", resize_and_copy);
  library.impl("record_stream", record_stream);
  library.impl("as_strided", at::native::as_strided_tensorimpl);
  library.impl("view", at::native::view);
  library.impl("unfold", at::native::unfold);
  library.impl("_reshape_alias", at::native::_reshape_alias);
  library.impl("view_as_real", at::native::view_as_real);
  library.impl("view_as_complex", at::native::view_as_complex);
}

// Early versions of PyTorch leave this to the device.
TORCH_LIBRARY_IMPL(_, AutogradPrivateUse1, library) {
  if (!c10::Dispatcher::singleton().hasBackendFallbackForDispatchKey(c10::DispatchKey::AutogradPrivateUse1))
    library.fallback(torch::CppFunction::makeFallthrough());
}

// Otherwise PyTorch would resolve a lazy view by a copy, which comes here again.
TORCH_LIBRARY_IMPL(aten, Negative, library) { library.impl("_copy_from", torch::CppFunction::makeFallthrough()); }
TORCH_LIBRARY_IMPL(aten, Conjugate, library) { library.impl("_copy_from", torch::CppFunction::makeFallthrough()); }

}  // namespace

extern "C" void* late_register() {
  const c10::impl::DeviceGuardImplRegistrar registrar(kType, new Guard);
  c10::SetAllocator(kType, &DeviceAllocator::instance());
  at::RegisterPrivateUse1HooksInterface(new Hooks);
  std::atexit([] {  // The streams need PyTorch's kernels, which go next.
    is_unloaded = true;
    knobs.is_stalled = 0;
    knobs.allowed_copies = INT64_MAX;
    for (c10::DeviceIndex device = 0; device < kDevices; ++device) Guard().synchronizeDevice(device);
  });
  return &knobs;
}

/// The library has the name of CUDA's driver, so the backend finds this as it would there.
extern "C" int cuThreadExchangeStreamCaptureMode(int* mode) {  // NOLINT(readability-identifier-naming)
  std::swap(*mode, capture_mode);
  return 0;
}

/// The current stream stands still from here on, until `is_stalled` is cleared.
extern "C" void late_stall() {
  knobs.is_stalled = 1;
  current_queue(current_device).add([] { await([] { return knobs.is_stalled == 0; }); });
}

extern "C" void late_sleep(double duration) {
  current_queue(current_device).add([] {}, duration);
}

extern "C" void late_synchronize() { Guard().synchronizeDevice(current_device); }
