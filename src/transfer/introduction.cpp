#include "transfer/introduction.h"

namespace taketurns::transfer {
namespace {

constexpr char kStreamName[] = "introduction";
constexpr size_t kMaxOfferSize = 512;

}  // namespace

void Introduction::offer(const std::string& to) {
  if (sender_) return;
  SenderOptions options{{.timeout = kForever, .on_change = [this] { read_answer(); }}};
  options.urgent = true;
  sender_ = transport_.open_sender(to, kStreamName, std::move(options));
  const std::string text = to_text(own_());
  sender_->send(Payload::copy_of(std::as_bytes(std::span(text))));
}

void Introduction::read_answer() {
  const std::optional<Error> error = sender_->status().error;
  if (!error) return;
  sender_.reset();
  if (const std::optional<Statement> statement = find_statement(error->what())) on_heard_(*statement);
}

void Introduction::listen() {
  receiver_.reset();
  ReceiverOptions options{{.timeout = kForever, .on_change = [this] { read_offer(); }}};
  options.window = options.max_message = Bytes(kMaxOfferSize);
  receiver_ = transport_.open_receiver(kStreamName, std::move(options));
}

void Introduction::read_offer() {
  if (receiver_->state() == StreamState::failed) return listen();
  const std::optional<Message> message = receiver_->receive();
  if (!message) return;
  const std::span bytes = message->payload.bytes;
  const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  if (const std::optional<Statement> statement = find_statement(text)) on_heard_(*statement);
  receiver_->abort(to_text(own_()));
}

}  // namespace taketurns::transfer
