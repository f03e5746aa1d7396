#include "transfer/introduction.h"

#include <fmt/format.h>

#include "transfer/name.h"
#include "wire/codec.h"

namespace taketurns::transfer {
namespace {

constexpr char kStreamName[] = "introduction";
constexpr std::string_view kAnswerPrefix = "transfer named ";
constexpr std::string_view kUnfinished = "unfinished ";  // This goes before the prefix.
constexpr size_t kMaxShownLength = 170;                  // With the prefix, this fits into the reason of an abort.
constexpr size_t kMaxOfferSize = 512;

struct NameOffer {
  std::string_view stream_name;
  std::string_view shown_name;
  bool has_finished = false;

  static void fields(auto& self, auto& codec) { codec(self.stream_name, self.shown_name, self.has_finished); }
};

std::string shortened(const std::string& name) {
  return name.size() <= kMaxShownLength ? name : "..." + name.substr(name.size() - kMaxShownLength);
}

}  // namespace

Introduction::Introduction(Transport& transport, const std::string& name, OnOther on_other)
    : transport_(transport),
      stream_name_(stream_name(name)),
      shown_name_(shortened(name)),
      on_other_(std::move(on_other)) {}

void Introduction::offer(const std::string& to) {
  if (sender_) return;
  SenderOptions options{{.timeout = kForever, .on_change = [this] { read_answer(); }}};
  options.urgent = true;
  sender_ = transport_.open_sender(to, kStreamName, std::move(options));
  std::array<std::byte, kMaxOfferSize> bytes{};
  Encoder output(bytes);
  output(NameOffer{stream_name_, shown_name_, has_finished_});
  sender_->send(Payload::copy_of(std::span(bytes).first(output.size())));
}

void Introduction::read_answer() {
  const std::optional<Error> error = sender_->status().error;
  if (!error) return;
  sender_.reset();
  const std::string text = error->what();
  const size_t start = text.find(kAnswerPrefix);
  if (start == std::string::npos) return;
  on_other_({text.substr(start + kAnswerPrefix.size()), text.substr(0, start).ends_with(kUnfinished)});
}

void Introduction::listen() {
  if (receiver_ && receiver_->state() != StreamState::failed) return;
  receiver_.reset();
  ReceiverOptions options{{.timeout = kForever, .on_change = [this] { read_offer(); }}};
  options.window = options.max_message = Bytes(kMaxOfferSize);
  receiver_ = transport_.open_receiver(kStreamName, std::move(options));
}

void Introduction::read_offer() {
  if (receiver_->state() == StreamState::failed) return;
  const std::optional<Message> message = receiver_->receive();
  if (!message) return;
  NameOffer offer;
  Decoder input(message->payload.bytes);
  input(offer);
  const bool is_other = input.ok() && offer.stream_name != stream_name_;
  receiver_->abort(is_other ? fmt::format("{}{}{}", has_finished_ ? "" : kUnfinished, kAnswerPrefix, shown_name_) : "");
  if (is_other) on_other_({std::string(offer.shown_name), !offer.has_finished});
}

}  // namespace taketurns::transfer
