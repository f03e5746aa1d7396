// Statements that outlive their process, because they lie in a TCP socket that the kernel drains after an exit.
#pragma once

#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include "platform/platform.h"
#include "taketurns/key.h"

namespace taketurns {

/// It must stay true for ever, since it may be read at any later time. It replaces the last word on its topic.
struct Word {
  uint64_t topic = 0;
  uint64_t value = 0;
  bool is_urgent = false;  // It is sent at once, and its reader is told. Others wait for 0.2 s, or for the exit.
};

/// The cipher for the words of one witness to another. `key` is the reader's.
std::unique_ptr<Cipher> make_word_cipher(const Key& key, uint64_t from, uint64_t to);

/// A nonce, and then the encrypted word with its tag.
using SealedWord = std::array<std::byte, 4 * sizeof(uint64_t) + kTagSize>;

SealedWord seal(Cipher& cipher, uint64_t nonce, const Word& word);

/// The latest words of one peer.
class WordBook {
 public:
  /// A word is kept until at least so many other topics have had one.
  static constexpr size_t kTopics = 4096;

  void add(const Word& word);
  std::optional<uint64_t> find(uint64_t topic) const;

 private:
  std::unordered_map<uint64_t, uint64_t> newer_;
  std::unordered_map<uint64_t, uint64_t> older_;
};

/// Cuts the bytes of one connection into words.
class WordReader {
 public:
  explicit WordReader(std::unique_ptr<Cipher> cipher) : cipher_(std::move(cipher)) {}

  /// Calls `on_word` for each word that the bytes complete. Returns false at one that is not authentic.
  bool read(ByteSpan bytes, const std::function<void(const Word&)>& on_word);

 private:
  std::unique_ptr<Cipher> cipher_;
  SealedWord partial_{};
  size_t filled_ = 0;
};

}  // namespace taketurns
