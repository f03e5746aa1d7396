#include "nccl/plugin.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "base/despite_exceptions.h"
#include "base/variables.h"
#include "nccl/log.h"
#include "sockets/route.h"

namespace taketurns::nccl {
namespace {

constexpr size_t kMaxSlice = 1 << 30;
// What a small slice takes between two hosts, beyond the network's own delay. NCCL adds it to each hop when it plans.
constexpr float kLatencyUs = 15;

}  // namespace

Comm::~Comm() {
  if (connection_) despite_exceptions([this] { connection_->close(); });
}

Connection& Comm::connection() const {
  home_.require_current();
  if (!connection_) throw Error(ErrorCode::invalid_argument, "a listener accepts only one connection");
  return *connection_;
}

bool Comm::dial(const Handle& handle, TrafficClass traffic_class) {
  if (connection_) return true;
  const std::optional<Handle> located = engines_->detector().locate(handle);
  if (located) connection_ = Connection::connect(engines_->next(true), *located, traffic_class);
  return located.has_value();
}

bool Comm::is_established() {
  const bool is_ready = connection().is_established();
  if (is_ready) wait_.reset();
  if (!is_ready && !wait_) wait_.emplace();
  if (wait_) wait_->renew();
  return is_ready;
}

std::unique_ptr<Comm> Comm::accept() {
  return is_established() ? std::make_unique<Comm>(engines_, std::move(connection_)) : nullptr;
}

Plugin& Plugin::instance() {
  static std::atomic<Plugin*> current = (std::atexit(drain_at_exit), new Plugin);
  if (Plugin* plugin = current; !plugin->home_.is_current()) {
    auto* fresh = new Plugin;
    if (!current.compare_exchange_strong(plugin, fresh)) delete fresh;
  }
  return *current;
}

// Many programs end without destroying their communicators.
void Plugin::drain_at_exit() {
  despite_exceptions([] {
    Plugin& plugin = instance();
    std::unique_lock lock(plugin.mutex_);
    const EngineSlot slot = plugin.engines_;
    lock.unlock();
    const std::shared_ptr<Engines> engines = slot.engine.lock();
    engines ? engines->drain() : slot.await_closing();
  });
}

void* Plugin::new_token() {
  return reinterpret_cast<void*>(++last_token_);  // NOLINT(performance-no-int-to-ptr): it is only compared.
}

void* Plugin::init(const std::optional<CommunicatorConfig>& config) {
  if (config && (config->traffic_class < CommunicatorConfig::kNoTrafficClass || config->traffic_class > UINT8_MAX)) {
    throw Error(ErrorCode::invalid_argument,
                fmt::format("the communicator's trafficClass is {}, but must be from 0 to 255", config->traffic_class));
  }
  const std::lock_guard lock(mutex_);
  std::set<std::string> environment = job_variables();
  const bool is_in_use = !contexts_.empty() || version_8_environment_ == environment || !engines_.engine.expired();
  if (!is_in_use) {
    config_ = Config::from_environment(config_);
    offered_devices_ = std::max(offered_devices_, std::ssize(config_.devices));
    version_8_environment_.reset();
  }
  std::string text = fmt::format("policy {}, using", to_string(config_.settings.policy));
  for (size_t i = 0; i < config_.devices.size(); ++i) text += fmt::format(" [{}]{}", i, config_.devices[i].name);
  log(LogLevel::info, text.c_str());
  void* context = new_token();
  if (config) {
    contexts_.emplace(context, *config);
  } else {
    version_8_environment_ = std::move(environment);
  }
  return context;
}

void Plugin::finalize(void* context) {
  std::vector<std::unique_ptr<Comm>> dropped;  // Closing may wait, so it follows the unlocking.
  const std::lock_guard lock(mutex_);
  contexts_.erase(context);
  for (auto& [name, comm] : connecting_) {
    if (name.first == context) dropped.push_back(std::move(comm));
  }
  std::erase_if(connecting_, [](const auto& entry) { return !entry.second; });
  for (auto& [token, listener] : listeners_) {
    if (listener.context == context) dropped.push_back(std::move(listener.comm));
  }
  std::erase_if(listeners_, [](const auto& entry) { return !entry.second.comm; });
}

void Plugin::set_computing(bool is_computing) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Engines> engines = engines_.engine.lock();
  lock.unlock();
  if (engines) engines->set_computing(is_computing);
}

int Plugin::device_count() {
  const std::lock_guard lock(mutex_);
  return static_cast<int>(config_.devices.size());
}

// NCCL may count the devices only once for as long as the plugin is loaded, so a number stays valid.
const Device& Plugin::device_at(int index) const {
  if (index >= 0 && index < offered_devices_) return config_.devices[index % config_.devices.size()];
  throw Error(ErrorCode::invalid_argument, fmt::format("there is no device {}", index));
}

PropertiesV11 Plugin::properties(int device) {
  const std::lock_guard lock(mutex_);
  const Device& chosen = device_at(device);
  const auto lend = [this](const std::string& text) { return lent_texts_.insert(text).first->c_str(); };
  return {.name = lend(chosen.name),
          .pci_path = chosen.pci_path.empty() ? nullptr : lend(chosen.pci_path),
          .guid = static_cast<uint64_t>(device),
          .memory_kinds = kHostMemory,
          .megabits_per_second = static_cast<int>(std::clamp(chosen.rate.bits_per_second() / 1e6, 1.0, 1e9)),
          .latency_us = kLatencyUs,
          .max_connections = static_cast<int>(kMaxStreamsPerPeer),
          .max_grouped_receives = 1,
          .physical_device_count = 1,
          .physical_devices = {device},
          .max_point_to_point_bytes = kMaxSlice,
          .max_collective_bytes = kMaxSlice,
          .max_requests_in_one = 1};
}

std::shared_ptr<Engines> Plugin::engines_for(int device) {
  const std::lock_guard lock(mutex_);
  device_at(device);
  if (std::shared_ptr<Engines> engine = engines_.engine.lock()) return engine;
  engines_.await_closing();
  Config config = config_;
  config.refresh_interfaces();
  const auto closing = std::make_shared<std::promise<void>>();
  std::shared_ptr<Engines> engine(new Engines(config), [closing](Engines* unused) {
    delete unused;
    closing->set_value();
  });
  engines_ = {engine, closing->get_future().share()};
  return engine;
}

void* Plugin::listen(void* context, int device, void* handle) {
  const std::shared_ptr<Engines> engines = engines_for(device);
  Engine& engine = engines->next(false);
  const Handle own = engine.make_handle();
  auto comm = std::make_unique<Comm>(engines, Connection::listen(engine, own));
  own.write(handle);
  const std::lock_guard lock(mutex_);
  return listeners_.emplace(new_token(), Listener{context, std::move(comm)}).first->first;
}

std::unique_ptr<Comm> Plugin::accept(void* listener) {
  const std::lock_guard lock(mutex_);
  const auto found = listeners_.find(listener);
  if (found != listeners_.end()) return found->second.comm->accept();
  throw Error(ErrorCode::invalid_argument, "the listener is closed, or belongs to the process that forked this one");
}

void Plugin::close_listener(void* listener) {
  std::unique_lock lock(mutex_);
  const auto dropped = listeners_.extract(listener);  // Closing may wait, so it follows the unlocking.
  lock.unlock();
}

std::unique_ptr<Comm> Plugin::connect(void* context, int device, const void* handle) {
  const Handle peer = Handle::read(handle);
  const std::pair name(context, peer.stream);
  std::unique_lock lock(mutex_);
  auto earlier = connecting_.extract(name);
  const auto known = contexts_.find(context);
  const TrafficClass traffic_class = config_.class_of(known != contexts_.end() ? known->second : CommunicatorConfig{});
  lock.unlock();
  std::unique_ptr<Comm> comm =
      earlier ? std::move(earlier.mapped()) : std::make_unique<Comm>(engines_for(device), nullptr);
  if (comm->dial(peer, traffic_class) && comm->is_established()) return comm;
  const std::lock_guard relock(mutex_);
  connecting_.emplace(name, std::move(comm));
  return nullptr;
}

}  // namespace taketurns::nccl
