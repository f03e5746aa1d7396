#pragma once

#include <atomic>
#include <memory>

#include "base/despite_exceptions.h"
#include "dealing/post_batches.h"

namespace taketurns {

/// The home's handle to a value that lives on another shard. Once the handle is destroyed, so is the value, and no
/// action that is on its way in either direction runs.
template <typename Value>
class OnShard {
 public:
  /// What the shard's thread sees.
  class There : public std::enable_shared_from_this<There> {
   public:
    explicit There(ShardSet& shards) : shards_(shards) {}

    void tell_home(auto action) {
      shards_.post(ShardSet::kHome, [self = this->shared_from_this(), action = std::move(action)](Transport&) {
        if (!self->is_abandoned_) action();
      });
    }
    /// Destroys the value, which spares the home a wait for this shard. Nothing may be posted to it any more.
    void end() {
      value = {};
      has_ended_ = true;
    }

    Value value{};

   private:
    friend class OnShard;

    ShardSet& shards_;
    std::atomic<bool> has_ended_ = false;
    bool is_abandoned_ = false;  // This belongs to the home.
  };

  OnShard(PostBatches& posts, int shard)
      : posts_(posts), shard_(shard), there_(std::make_shared<There>(posts.shards())) {}
  OnShard(const OnShard&) = delete;
  OnShard& operator=(const OnShard&) = delete;
  ~OnShard() {
    there_->is_abandoned_ = true;
    if (!there_->has_ended_) despite_exceptions([this] { there_->shards_.call(shard_, [this] { there_->end(); }); });
  }

  /// `action` takes There and the shard's Transport.
  void post(auto action) {
    posts_.post(shard_, [there = there_, action = std::move(action)](Transport& transport) mutable {
      if (!there->has_ended_) action(*there, transport);
    });
  }
  /// As ShardSet::call(). `action` takes the value.
  void call(const auto& action) {
    there_->shards_.call(shard_, [&] { action(there_->value); });
  }

 private:
  PostBatches& posts_;
  const int shard_;
  const std::shared_ptr<There> there_;
};

}  // namespace taketurns
