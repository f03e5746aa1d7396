// Any bytes as the state files of a stream's two ends, mostly with sound checksums. The stream must then finish or
// fail.
#include <fuzzer/FuzzedDataProvider.h>

#include "durable/cursor_file.h"
#include "durable/digest.h"
#include "durable/lease.h"
#include "protocol/state_copy.h"
#include "protocol/testbed.h"
#include "wire/packet.h"

namespace taketurns {
namespace {

constexpr size_t kHistorySize = 256;

// A few places with a sound checksum, as they follow the header. From format 3 on, the state comes before them.
void put_history(FuzzedDataProvider& input, std::span<std::byte> copy) {
  const std::span body = copy.subspan(kStateCopySize + sizeof(uint64_t));
  Encoder output(body);
  if (copy[sizeof(uint64_t)] == std::byte{StateCopy::kVersion}) {
    const uint8_t mask = input.ConsumeBool() ? 0xff : 1;  // Otherwise a flag would seldom let the last fields be read.
    std::vector state = input.ConsumeBytes<uint8_t>(input.ConsumeIntegralInRange<size_t>(0, 128));
    for (uint8_t& byte : state) byte &= mask;
    output(std::as_bytes(std::span(state)));
  }
  const auto count = input.ConsumeIntegralInRange<uint8_t>(0, 4);
  output(count);
  for (uint8_t i = 0; i < count; ++i) {
    const Cursor place{input.ConsumeIntegral<uint8_t>(), input.ConsumeIntegral<uint8_t>(),
                       input.ConsumeIntegral<uint8_t>()};
    output(place);
  }
  const uint64_t sum = extend_crc(read_header<uint64_t>(copy), body.first(output.size()));
  std::memcpy(&copy[kStateCopySize], &sum, sizeof sum);
}

/// The streams here have no receiver's name, so a state with one must be refused, and no other may be.
enum class Refusal : uint8_t { wrong, allowed, due };

Refusal refusal_of(const std::string& name, ByteSpan contents) {
  std::vector<StateCopy> copies;
  try {
    for (size_t offset = 0; offset < contents.size(); offset += CursorFile::kCopyStride) {
      if (std::optional<StateCopy> copy = read_copy(name, contents.subspan(offset))) copies.push_back(*copy);
    }
  } catch (const Error&) {  // Opening it must then fail with Error(storage).
    return Refusal::wrong;
  }
  if (copies.empty()) return Refusal::wrong;
  const uint64_t latest = std::max(copies.front().writes, copies.back().writes);
  std::erase_if(copies, [&](const StateCopy& copy) { return copy.writes < latest; });
  const auto named = std::ranges::count_if(copies, [](const StateCopy& copy) { return copy.state.receiver_name != 0; });
  return named == 0 ? Refusal::wrong : named < std::ssize(copies) ? Refusal::allowed : Refusal::due;
}

/// Returns null if the end is rightly refused.
template <class Open>
auto open_unless_refused(Refusal refusal, Open open) -> decltype(&open()) {
  try {
    auto& end = open();
    if (refusal == Refusal::due) std::abort();
    return &end;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::invalid_argument || refusal == Refusal::wrong) throw;
    return nullptr;
  }
}

Refusal put_state(FuzzedDataProvider& input, Machine& machine, std::string_view role) {
  const std::string name = CursorFile::name_for("s", role);
  std::vector<std::byte> contents(CursorFile::kCopyStride + kStateCopySize + kHistorySize);
  for (const size_t offset : {size_t{0}, CursorFile::kCopyStride}) {
    const std::span copy = std::span(contents).subspan(offset, kStateCopySize);
    input.ConsumeData(&copy[sizeof(uint64_t)], input.ConsumeIntegralInRange<size_t>(0, 64));
    if (input.ConsumeBool())
      copy[sizeof(uint64_t)] = std::byte{input.ConsumeIntegralInRange<uint8_t>(1, StateCopy::kVersion)};
    if (input.ConsumeIntegral<uint8_t>() != 1) fix_checksum(name, copy);
    put_history(input, std::span(contents).subspan(offset, kStateCopySize + kHistorySize));
  }
  if (input.ConsumeBool()) contents.resize(input.ConsumeIntegralInRange<size_t>(0, contents.size()));
  machine.host.disk().put(name, contents);
  return refusal_of(name, contents);
}

bool is_over(const Stream& stream) {
  return stream.state() == StreamState::finished || stream.state() == StreamState::failed;
}

bool awaits_a_lease(const Stream& stream) { return stream.status().stall_cause.find("lease") != std::string::npos; }

void play(FuzzedDataProvider& input) {
  Testbed bed;
  Machine& a = bed.add_machine();
  Machine& b = bed.add_machine();
  const Refusal of_sender = put_state(input, a, "sender");
  const Refusal of_receiver = put_state(input, b, "receiver");
  const StreamOptions options{.durable = true, .no_rivals = true, .timeout = 500ms, .seekable = input.ConsumeBool()};
  const Sink* const sink = open_unless_refused(
      of_receiver, [&]() -> auto& { return b.open_sink(options); });
  SendStream* const opened = open_unless_refused(
      of_sender, [&]() -> auto& { return a.open_sender(b, options); });
  if (sink == nullptr || opened == nullptr) return;
  SendStream& sender = *opened;
  bool has_awaited = false;
  for (Duration time{}; time < 3s + (has_awaited ? kSuccessorsWait : 0s); time += 100ms, bed.run_for(100ms)) {
    has_awaited |= awaits_a_lease(sender) || awaits_a_lease(*sink->stream);
    try {
      if (const std::optional<Cursor> place = sender.seek_request()) sender.seek(*place);
      if (is_over(sender) || sender.queued().ended) continue;
      sender.send(Payload::copy_of(random_bytes(10)));
      if (!is_over(sender)) sender.finish();
    } catch (const Error& error) {  // A state may name another version of the source, or lack one.
      if (error.code() != ErrorCode::diverged || !is_over(sender)) throw;
    }
  }
  if (!is_over(sender) || !is_over(*sink->stream)) std::abort();
}

}  // namespace
}  // namespace taketurns

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  try {
    taketurns::play(input);
  } catch (const taketurns::Error& error) {
    if (error.code() != taketurns::ErrorCode::storage) throw;
  }
  return 0;
}
