// What the ends of two different transfers tell each other.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace taketurns::transfer {

/// What an end says of the other end's transfer.
struct Answer {
  enum class Kind : uint8_t {
    none,
    unknown,   ///< It cannot answer for that transfer.
    checking,  ///< Its folder has finished that transfer, and it is reading the file again.
    intact,    ///< The file has the size that the other end stated, and `digest`.
    changed,   ///< The file is missing or unreadable, or is not as it was.
    failed,    ///< Its own transfer has failed, and it answers for no other.
    leaving,   ///< It has finished its own transfer, and answers for no other.
  };

  uint64_t run = 0;  ///< That of the end which it is meant for.
  Kind kind = Kind::none;
  uint64_t digest = 0;

  /// Whether the other end's transfer is on its way to success.
  bool is_progress() const { return kind == Kind::checking || kind == Kind::intact; }
  bool operator==(const Answer&) const = default;
};

struct Statement {
  uint64_t transfer = 0;  ///< See transfer_id().
  uint64_t run = 0;       ///< Each process draws it at random.
  uint64_t size = 0;      ///< Of its file.
  Answer answer;
  std::string name;  ///< For error messages. A long one loses its beginning.

  bool operator==(const Statement&) const = default;
};

/// The text fits into the reason of an abort.
std::string to_text(const Statement& statement);
/// Other text may come before the statement.
std::optional<Statement> find_statement(std::string_view text);

}  // namespace taketurns::transfer
