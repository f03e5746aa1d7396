// Any bytes as a receipt, and as a peer's statement. Whatever is accepted must survive being written and read again.
#include "transfer/receipts.h"
#include "transfer/statement.h"
#include "wire/stream_frames.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace taketurns::transfer;
  const std::string input(data, data + size);
  const Receipt receipt = parse_receipt(input).value_or(Receipt{{size, UINT64_MAX}, UINT64_MAX, "./" + input});
  if (parse_receipt(to_bytes(receipt) + input) != receipt) std::abort();
  for (const std::string& text : {input, "transfer=" + input, "transfer=1 2 3 4 " + input}) {
    std::optional<Statement> statement = find_statement(text);
    if (!statement) continue;
    if (to_text(*statement).size() > taketurns::Reset::kMaxReason) std::abort();
    statement->name = statement->name.substr(0, 100);
    if (find_statement(to_text(*statement)) != statement) std::abort();
  }
  return 0;
}
