#include "receiver.h"

#include "base/despite_exceptions.h"

namespace taketurns::python {

void SharedReceiver::wait_until_unclaimed(const Deadline& deadline) {
  while (claimant_ != nullptr) {
    if (claimants_thread_ == std::this_thread::get_id())
      throw Error(ErrorCode::invalid_argument, "a call on this thread is already receiving into a buffer");
    deadline.poll("another call was receiving into a buffer", [this](Duration limit) {
      // A call whose message is here is about to return, so even a timeout of zero waits for it.
      if (limit < kSlice && despite_exceptions([this] { wait_for_message(Duration(0)); })) limit = kSlice;
      std::unique_lock lock(mutex_);
      return unclaimed_.wait_for(lock, limit, [this] { return claimant_ == nullptr; });
    });
  }
}

void SharedReceiver::set_claimant(Caller caller) {
  const std::scoped_lock lock(mutex_);
  claimant_ = caller;
  claimants_thread_ = std::this_thread::get_id();
  if (caller == nullptr) unclaimed_.notify_all();
}

void SharedReceiver::claim(Caller caller, pybind11::handle buffer) {
  posted_ = std::make_shared<Loan>();
  set_claimant(caller);
  try {
    const Output bytes = posted_->output(buffer);
    without_gil([&] { post(bytes); });
  } catch (const std::exception&) {
    give_up(caller);
    throw;
  }
}

void SharedReceiver::give_up(Caller caller) {
  if (claimant_ == nullptr || claimant_ != caller) return;
  std::exception_ptr failure;  // Withdrawing fails only with the stream, which has then let go of the buffer.
  try {
    without_gil([this] { withdraw(); });
  } catch (const std::exception&) {
    failure = std::current_exception();
  }
  const std::shared_ptr<Loan> loan = std::move(posted_);
  set_claimant(nullptr);
  loan->give_back();
  if (failure) std::rethrow_exception(failure);
}

// It keeps the GIL, so that no buffer is posted meanwhile. It also allocates first, so that no message is lost.
Borrower<Message> SharedReceiver::take(Caller caller) {
  if (claimant_ != nullptr && claimant_ != caller) return nullptr;
  Borrower<Message> taken(new Message);
  std::optional<Message> message = try_receive();
  if (!message) return nullptr;
  *taken = std::move(*message);
  if (taken->end.ended) give_up(caller);
  if (claimant_ != nullptr) {
    // A message that lies in the posted buffer keeps that alive.
    std::shared_ptr<Loan> loan = std::move(posted_);
    if (!taken->payload.owner) taken->payload.owner = std::move(loan);
    set_claimant(nullptr);
  }
  return taken;
}

}  // namespace taketurns::python
