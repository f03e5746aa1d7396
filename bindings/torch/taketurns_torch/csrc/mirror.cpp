#include "mirror.h"

#include <ATen/Context.h>

#include <algorithm>

#include "operations.h"

namespace taketurns::pytorch {
namespace {

/// Each copy costs some microseconds, so adjacent pieces are joined. But the first and the last overlap nothing.
constexpr size_t kMaxJoinedBytes = 2 << 20;
constexpr size_t kLeastCopies = 32;

c10::DataPtr pinned_memory(c10::Device device, size_t size) {
  const c10::DeviceGuard guard(device);
  c10::Allocator* const pool = at::globalContext().getPinnedMemoryAllocator(device.type());
  try {
    return pool->allocate(size);
  } catch (const c10::Error& error) {
    C10_THROW_ERROR(OutOfMemoryError,
                    c10::str("taketurns: cannot get ", size, " bytes of pinned host memory for a tensor on ", device,
                             ", so the call has not begun: ", error.what_without_backtrace()));
  }
}

}  // namespace

std::string cause_of(const std::exception& error) {
  const auto* const pytorchs = dynamic_cast<const c10::Error*>(&error);
  return pytorchs != nullptr ? pytorchs->what_without_backtrace() : error.what();
}

Mirror::Mirror(c10::Device device)
    : copier_(Copier::of(device)), home_stream_(current_stream(device)), start_(device.type()) {}

Output Mirror::add(const at::Tensor& tensor, bool is_read, bool is_written) {
  if (tensor.nbytes() == 0) return {};
  Region region{pinned_memory(device(), tensor.nbytes()), Place(tensor), is_read, is_written};
  const Output bytes(static_cast<std::byte*>(region.memory.get()), tensor.nbytes());
  const std::lock_guard lock(mutex_);
  regions_.emplace(bytes.data(), std::move(region));
  size_ += bytes.size();
  return bytes;
}

template <class Action>
void Mirror::for_each_part(Input bytes, Action action) const {
  auto entry = regions_.upper_bound(bytes.data());
  if (entry != regions_.begin()) --entry;
  for (const std::byte* const end = bytes.data() + bytes.size(); entry != regions_.end() && entry->first < end;
       ++entry) {
    const auto& [start, region] = *entry;
    const std::byte* const first = std::max(start, bytes.data());
    const std::byte* const last = std::min(start + region.home.size(), end);
    if (first < last)
      action(region, Piece{const_cast<std::byte*>(first), region.home.bytes().data() + (first - start),
                           static_cast<size_t>(last - first), 0});
  }
}

const std::byte* Mirror::home_of(const std::byte* address) const {
  const std::lock_guard lock(mutex_);
  if (address != nullptr) for_each_part({address, 1}, [&](const Region&, Piece piece) { address = piece.home; });
  return address;
}

void Mirror::run(Operation last, Duration timeout, std::function<void(const std::string&)> on_fault) {
  const std::lock_guard lock(mutex_);
  operation_ = std::move(last);
  timeout_ = timeout;
  on_fault_ = std::move(on_fault);
  copier_.wake(*this);
}

uint64_t Mirror::load(Input bytes) {
  const std::lock_guard lock(mutex_);
  const uint64_t before = last_load_;
  for_each_part(bytes, [this](const Region& region, Piece piece) {
    if (region.is_read) load_once(piece);
  });
  if (last_load_ != before && operation_) copier_.wake(*this);
  return last_load_;
}

// A second copy would overwrite a sum's result.
void Mirror::load_once(Piece piece) {
  const std::byte* const end = piece.host + piece.size;
  for (const std::byte* start = piece.host; start < end;) {
    const auto next = asked_.upper_bound(start);
    if (next != asked_.begin() && std::prev(next)->second > start) {
      start = std::prev(next)->second;
      continue;
    }
    const std::byte* const stop = next == asked_.end() ? end : std::min(end, next->first);
    const ptrdiff_t offset = start - piece.host;
    ways_[Copier::kToHost].due.push_back(
        {piece.host + offset, piece.home + offset, static_cast<size_t>(stop - start), ++last_load_});
    asked_.emplace_hint(next, std::exchange(start, stop), stop);
  }
}

void Mirror::store(Input bytes) {
  const std::lock_guard lock(mutex_);
  for_each_part(bytes, [this](const Region& region, Piece piece) {
    if (region.is_written) ways_[Copier::kToDevice].due.push_back(piece);
  });
  has_stored_ = true;
  if (operation_) copier_.wake(*this);
}

bool Mirror::is_stopped() const { return !fault_.empty() || (!is_finishing_ && operation_->error()); }

bool Mirror::may_launch(Direction direction) const {
  const bool may_store = !is_held_ && (stores_early_ || is_finishing_);
  return !ways_[direction].due.empty() && (may_store || direction == Copier::kToHost) && !is_stopped();
}

// Only an empty send can succeed before the device has reached it. It then has a source.
bool Mirror::is_at_rest() const {
  const auto is_idle = [this](Direction way) { return ways_[way].in_flight == 0 && !may_launch(way); };
  const bool awaits_gate = gate_ && is_finishing_ && !is_stopped();  // The results may be in a staging tensor.
  return is_idle(Copier::kToHost) && is_idle(Copier::kToDevice) && !awaits_gate &&
         (loaded_ > 0 || is_stopped() || operation_->source() >= 0);
}

bool Mirror::is_busy() const {
  const std::lock_guard lock(mutex_);
  if (is_at_rest()) resting_.notify_all();
  return !is_at_rest();
}

bool Mirror::rests_within(Duration limit) const {
  std::unique_lock lock(mutex_);
  return resting_.wait_for(lock, limit, [this] { return is_at_rest(); });
}

void Mirror::await_rest_after_an_abort() {
  std::unique_lock lock(mutex_);
  timeout_ = std::min(timeout_, kPatienceWithStreams);
  resting_.wait(lock, [this] { return is_at_rest(); });
}

bool Mirror::advance() {
  const uint64_t before = loaded_;
  bool has_moved = false;
  try {
    if (before == 0 && start_.query()) {
      start_ = c10::Event(device().type());
      loaded_ = 1;
    }
    for (const Direction direction : {Copier::kToHost, Copier::kToDevice}) {
      while (land(direction)) has_moved = true;
      while (has_passed_gate() && loaded_ > 0 && launch(direction)) has_moved = true;
    }
    give_up_hanging_copies();
    if (loaded_ != before) operation_->resume();
  } catch (const std::exception& fault) {
    note_fault(cause_of(fault));
  }
  return has_moved || loaded_ != before;
}

bool Mirror::launch(Direction direction) {
  Way& way = ways_[direction];
  std::unique_lock lock(mutex_);
  if (!copier_.has_room(direction, way.in_flight == 0) || !may_launch(direction)) return false;
  Piece piece = way.due.front();
  way.due.pop_front();
  for (; !way.due.empty(); way.due.pop_front()) {
    const Piece& next = way.due.front();
    const bool is_adjacent =
        next.host == piece.host + piece.size && next.home == piece.home + piece.size && !regions_.contains(next.host);
    if (!is_adjacent || piece.size + next.size > std::min(kMaxJoinedBytes, size_ / kLeastCopies)) break;
    piece = {piece.host, piece.home, piece.size + next.size, next.number};
  }
  TORCH_CHECK(std::prev(regions_.upper_bound(piece.host))->second.home.is_valid(), Place::kLoss);
  ++way.in_flight;
  lock.unlock();
  // If this fails, the event is never recorded, and so counts as complete.
  way.flights.push_back({piece, c10::Event(device().type())});
  copier_.launch(direction, {piece.host, piece.size}, piece.home, way.flights.back().end);
  return true;
}

bool Mirror::land(Direction direction) {
  Way& way = ways_[direction];
  if (way.flights.empty()) return false;
  try {
    if (!way.flights.front().end.query()) return false;
  } catch (const std::exception& fault) {  // Such a device runs nothing any more.
    note_fault(cause_of(fault));
  }
  const Piece piece = way.flights.front().piece;
  way.flights.pop_front();
  copier_.note_landed(direction, piece.size);
  const std::lock_guard lock(mutex_);
  if (direction == Copier::kToHost && fault_.empty()) loaded_ = piece.number;
  --way.in_flight;
  stuck_since_.reset();
  return true;
}

// Another user of the Copier's stream may have given it a kernel that hangs. The copies can still run, so PyTorch's
// usual means keep the caller's stream and the allocator behind them, and the pinned memory is never freed.
void Mirror::give_up_hanging_copies() {
  const Time now = std::chrono::steady_clock::now();
  const std::lock_guard lock(mutex_);
  const bool has_only_copies_left = !is_at_rest() && (is_stopped() || has_ended(*operation_));
  stuck_since_ = has_only_copies_left ? std::optional(stuck_since_.value_or(now)) : std::nullopt;
  if (!stuck_since_ || now - *stuck_since_ < (is_stopped() ? kPatienceWithStreams : timeout_)) return;
  if (fault_.empty()) fault_ = c10::str("a copy between the host and ", device(), " has not run within the timeout");
  for (const Direction direction : {Copier::kToHost, Copier::kToDevice}) {
    const std::deque<Flight> flights = std::exchange(ways_[direction].flights, {});
    ways_[direction].in_flight = 0;
    for (const Flight& flight : flights) copier_.note_landed(direction, flight.piece.size);
    if (flights.empty()) continue;
    for (auto& [start, region] : regions_) std::ignore = region.memory.release_context();
    if (direction == Copier::kToHost) continue;
    flights.back().end.block(home_stream_);
    for (const auto& [start, region] : regions_) {
      if (region.home.is_valid())
        c10::impl::getDeviceGuardImpl(device().type())
            ->recordDataPtrOnStream(region.home.allocation(), copier_.stream(direction));
    }
  }
}

void Mirror::note_fault(const std::string& cause) {
  const std::string text = c10::str("a copy between the host and ", device(), " has failed: ", cause);
  const std::lock_guard lock(mutex_);
  if (fault_.empty()) on_fault_(fault_ = text);
}

void Mirror::finish() {
  std::map<const std::byte*, Region> freed;  // It outlives the lock.
  std::unique_lock lock(mutex_);
  is_finishing_ = true;
  is_held_ = false;
  if (!is_at_rest()) copier_.wake(*this);
  resting_.wait(lock, [this] { return is_at_rest(); });
  freed.swap(regions_);
  TORCH_CHECK(fault_.empty(), fault_);
}

bool Mirror::hold() {
  const std::lock_guard lock(mutex_);
  return is_held_ = is_held_ || !has_stored_;
}

void Mirror::let_go() {
  const std::lock_guard lock(mutex_);
  if (std::exchange(is_held_, false)) copier_.wake(*this);
}

bool Mirror::has_passed_gate() {
  const std::lock_guard lock(mutex_);
  if (gate_ && gate_->query()) gate_.reset();
  return !gate_;
}

void Mirror::follow_current_stream() try {
  const c10::Stream stream = current_stream(device());
  if (is_capturing(stream)) return;  // It runs none of those kernels.
  c10::Event end = end_of(stream);
  const std::lock_guard lock(mutex_);
  gate_ = std::move(end);
} catch (const std::exception& fault) {
  note_fault(cause_of(fault));
}

}  // namespace taketurns::pytorch
