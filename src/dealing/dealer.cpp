#include "dealing/dealer.h"

#include "dealing/dealt_receiver.h"
#include "dealing/dealt_sender.h"

namespace taketurns {

std::unique_ptr<SendStream> Dealer::open_sender(const Address& peer, std::string name, SenderOptions options) {
  if (shards_.count() == 1) return home_.open_sender(peer, std::move(name), std::move(options));
  return std::make_unique<DealtSender>(*this, peer, std::move(name), std::move(options));
}

std::unique_ptr<ReceiveStream> Dealer::open_receiver(std::function<std::optional<Address>()> sender, std::string name,
                                                     ReceiverOptions options) {
  if (shards_.count() == 1) return home_.open_receiver(std::move(name), std::move(options));
  return std::make_unique<DealtReceiver>(*this, std::move(sender), std::move(name), std::move(options));
}

TaskHandle Dealer::start_task(size_t size, std::function<void()> work, std::function<void()> done) {
  const auto shard = static_cast<int>(dealing_receivers_ > 0 ? tasks_.stripe_for(size, shards_.count()) : 0);
  if (shard == ShardSet::kHome) return home_.start_task(std::move(work), std::move(done));
  const auto task = std::make_shared<OnShard<TaskHandle>>(posts_, shard);
  task->post([work = std::move(work), done = std::move(done)](auto& there, Transport& transport) mutable {
    there.value = transport.start_task(std::move(work), [&there, done = std::move(done)]() mutable {
      const auto kept = there.shared_from_this();
      auto report = std::move(done);
      kept->end();  // This destroys all that was captured.
      kept->tell_home(std::move(report));
    });
  });
  return task;
}

}  // namespace taketurns
