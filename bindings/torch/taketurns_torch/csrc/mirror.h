// Pinned memory that stands for one call's tensors on a device.
#pragma once

#include <ATen/core/Tensor.h>
#include <taketurns/group.h>

#include <atomic>
#include <deque>
#include <map>

#include "base/steady_condition.h"
#include "copier.h"
#include "place.h"

namespace taketurns::pytorch {

/// Without the backtrace that PyTorch adds.
std::string cause_of(const std::exception& error);

/// The group asks for each piece shortly before it reads it, and hands each over once it is final. The device's Copier
/// moves them meanwhile, once the caller's stream has reached the call.
///
/// It holds no tensor, so any thread may free it. Its owner must keep the tensors' storages until it is at rest. No
/// stream can then be using those, so the allocator and the caller's stream are told only of copies that hang.
class Mirror final : public Staging, public Copier::Job {
 public:
  explicit Mirror(c10::Device device);

  c10::Device device() const { return copier_.device(); }
  /// The stream that was the caller's at the call.
  const c10::Stream& home_stream() const { return home_stream_; }
  c10::Stream idle_stream() const { return copier_.idle_stream(); }

  /// Returns the memory that stands for a contiguous tensor. Throws c10::OutOfMemoryError.
  Output add(const at::Tensor& tensor, bool is_read, bool is_written);
  /// The device's address for one of those. Any other is returned as it is.
  const std::byte* home_of(const std::byte* address) const;
  /// Call it when the caller's stream has been given all that must come before the copies.
  void mark_start() { start_ = end_of(home_stream_); }
  /// For a receive that must not overtake an earlier one into the same memory. Call it before run().
  void store_only_at_finish() { stores_early_ = false; }
  /// Begins to copy for the call that ends with this operation, unless that fails. It may report a fault of the device.
  /// Once the operation has ended, copies that stand still for the timeout are such a fault.
  void run(Operation last, Duration timeout, std::function<void(const std::string&)> on_fault);

  /// Once the operation has ended, whether nothing more is copied.
  bool rests_within(Duration limit) const;
  void await_rest_after_an_abort();
  /// Stores all results, even after a failure, and waits for that. Then it frees the pinned memory.
  void finish();

  /// For a receive. It stores nothing until let_go(). Returns false instead if part of the message has come.
  bool hold();
  void let_go();
  /// It stores nothing until this thread's stream has run all that it has been given.
  void follow_current_stream();

  uint64_t load(Input bytes) override;
  uint64_t loaded() const override { return loaded_; }
  void store(Input bytes) override;

 private:
  using Direction = Copier::Direction;

  struct Region {
    c10::DataPtr memory;
    Place home;
    bool is_read;
    bool is_written;
  };

  struct Piece {
    std::byte* host;
    std::byte* home;
    size_t size;
    uint64_t number;  // Loads count from two, since reaching the start is the first.
  };

  struct Flight {
    Piece piece;
    c10::Event end;
  };

  struct Way {
    std::deque<Piece> due;
    size_t in_flight = 0;
    std::deque<Flight> flights;  // Only the Copier's thread uses these.
  };

  bool advance() override;
  bool is_busy() const override;
  bool land(Direction direction);
  bool launch(Direction direction);
  bool has_passed_gate();
  void give_up_hanging_copies();
  void note_fault(const std::string& cause);
  /// The rest need the mutex.
  template <class Action>
  void for_each_part(Input bytes, Action action) const;
  void load_once(Piece piece);
  bool is_stopped() const;
  bool may_launch(Direction direction) const;
  bool is_at_rest() const;

  Copier& copier_;
  const c10::Stream home_stream_;
  c10::Event start_;
  std::atomic<uint64_t> loaded_ = 0;

  mutable std::mutex mutex_;
  mutable SteadyCondition resting_;
  std::map<const std::byte*, Region> regions_;
  size_t size_ = 0;
  std::map<const std::byte*, const std::byte*> asked_;  // Maps the start of each load to its end.
  uint64_t last_load_ = 1;
  std::array<Way, 2> ways_;
  std::optional<Operation> operation_;
  std::function<void(const std::string&)> on_fault_;
  std::string fault_;
  Duration timeout_{};
  std::optional<Time> stuck_since_;
  std::optional<c10::Event> gate_;  // See follow_current_stream().
  bool stores_early_ = true;
  bool has_stored_ = false;
  bool is_held_ = false;
  bool is_finishing_ = false;
};

}  // namespace taketurns::pytorch
