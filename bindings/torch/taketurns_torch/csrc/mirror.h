// Pinned memory that stands for one call's tensors on a device.
#pragma once

#include <ATen/core/Tensor.h>
#include <taketurns/group.h>

#include <atomic>
#include <deque>
#include <map>

#include "base/steady_condition.h"
#include "copier.h"

namespace taketurns::pytorch {

/// The group asks for each piece shortly before it reads it, and hands each over once it is final. The device's Copier
/// moves them meanwhile, once the caller's stream has reached the call.
///
/// It holds no tensor, so any thread may free it. Its owner must keep the tensors' memory until it is at rest. No
/// stream can then be using that, so neither the allocator nor the caller's stream needs to be told of the copies.
class Mirror final : public Staging, public Copier::Job {
 public:
  explicit Mirror(c10::Device device);

  c10::Device device() const { return copier_.device(); }
  /// The stream that was the caller's at the call.
  const c10::Stream& home_stream() const { return home_stream_; }
  /// A stream that is never busy for long.
  const c10::Stream& idle_stream() const { return copier_.idle_stream(); }

  /// Returns the memory that stands for a contiguous tensor. Throws c10::OutOfMemoryError.
  Output add(const at::Tensor& tensor, bool is_read, bool is_written);
  /// The device's address for one of those. Any other is returned as it is.
  const std::byte* home_of(const std::byte* address) const;
  /// Call it when the caller's stream has been given all that must come before the copies.
  void mark_start() { start_ = end_of(home_stream_); }
  /// Begins to copy for the call that ends with this operation, unless that fails. It may report a fault of the device.
  void run(Operation last, std::function<void(const std::string&)> on_fault);

  /// Once the operation has ended, whether nothing more is copied.
  bool rests_within(Duration limit) const;
  /// Stores all results, even after a failure, and waits for that. Then it frees the pinned memory.
  void finish();

  /// Loads all inputs, and stores nothing until let_go(). Returns false instead if a copy is due, or if one has been
  /// made that may not.
  bool hold(bool may_have_stored);
  void let_go();
  /// Returns once the caller's stream has run all that it has been given, or the operation has failed.
  void await_current_stream();

  uint64_t load(Input bytes) override;
  uint64_t loaded() const override { return loaded_; }
  void store(Input bytes) override;

 private:
  using Direction = Copier::Direction;

  struct Region {
    c10::DataPtr memory;
    std::byte* home;
    size_t size;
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
  void note_fault(const std::exception& fault);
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
  bool has_stored_ = false;
  bool is_held_ = false;
  bool is_finishing_ = false;
};

}  // namespace taketurns::pytorch
