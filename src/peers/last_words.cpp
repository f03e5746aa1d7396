#include "peers/last_words.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "crypto/system_crypto.h"

namespace taketurns {
namespace {

using Plain = std::array<uint64_t, 3>;

}  // namespace

std::unique_ptr<Cipher> make_word_cipher(const Key& key, uint64_t from, uint64_t to) {
  return make_system_crypto()->make_cipher(key.derive(fmt::format("last words of {} to {}", from, to)).bytes);
}

SealedWord seal(Cipher& cipher, uint64_t nonce, const Word& word) {
  const Plain plain{word.topic, word.value, word.is_urgent ? 1U : 0U};
  SealedWord sealed;
  std::memcpy(sealed.data(), &nonce, sizeof nonce);
  cipher.seal(nonce, std::span(sealed).first(sizeof nonce), std::as_bytes(std::span(plain)), &sealed[sizeof nonce]);
  return sealed;
}

void WordBook::add(const Word& word) {
  newer_[word.topic] = word.value;
  if (newer_.size() > kTopics) older_ = std::exchange(newer_, {});
}

std::optional<uint64_t> WordBook::find(uint64_t topic) const {
  for (const auto* words : {&newer_, &older_}) {
    if (const auto word = words->find(topic); word != words->end()) return word->second;
  }
  return std::nullopt;
}

bool WordReader::read(ByteSpan bytes, const std::function<void(const Word&)>& on_word) {
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), partial_.size() - filled_);
    std::ranges::copy(bytes.first(size), partial_.begin() + filled_);
    bytes = bytes.subspan(size);
    filled_ = (filled_ + size) % partial_.size();
    if (filled_ > 0) break;
    uint64_t nonce = 0;
    std::memcpy(&nonce, partial_.data(), sizeof nonce);
    const ByteSpan sealed = partial_;
    Plain plain;
    if (!cipher_->open(nonce, sealed.first(sizeof nonce), sealed.subspan(sizeof nonce),
                       std::as_writable_bytes(std::span(plain)).data())) {
      return false;
    }
    on_word({plain[0], plain[1], plain[2] != 0});
  }
  return true;
}

}  // namespace taketurns
