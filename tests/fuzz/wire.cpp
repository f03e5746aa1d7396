// Rewrites the packets between two live endpoints. Under the real cipher the stream must still arrive intact. Under
// one that accepts anything, the rewritten packets reach the code behind the seal, which must merely survive.
#include <fuzzer/FuzzedDataProvider.h>

#include "protocol/testbed.h"
#include "wire/packet.h"

namespace taketurns {
namespace {

class CredulousCipher final : public Cipher {
 public:
  void seal(uint64_t /*nonce*/, ByteSpan /*header*/, ByteSpan plain, std::byte* out) override {
    std::fill_n(std::copy(plain.begin(), plain.end(), out), kTagSize, std::byte{});
  }
  bool open(uint64_t /*nonce*/, ByteSpan /*header*/, ByteSpan sealed, std::byte* out) override {
    std::copy(sealed.begin(), sealed.end() - kTagSize, out);
    return true;
  }
};

class CredulousCrypto final : public Crypto {
 public:
  std::unique_ptr<Cipher> make_cipher(const Secret& /*key*/) override { return std::make_unique<CredulousCipher>(); }
  Secret authenticate(const Secret& /*key*/, ByteSpan /*message*/) override { return {}; }
  void randomize(std::span<std::byte> bytes) override { real_->randomize(bytes); }
  uint64_t extend_digest(uint64_t digest, ByteSpan bytes) override { return real_->extend_digest(digest, bytes); }
  uint64_t join_digests(uint64_t first, uint64_t second, uint64_t second_length) override {
    return real_->join_digests(first, second, second_length);
  }

 private:
  std::unique_ptr<Crypto> real_ = sim::make_seeded_crypto(Random(1));
};

/// Returns whether the original goes through as well.
bool tamper(FuzzedDataProvider& input, Testbed& bed, sim::Datagram packet) {
  std::vector bytes(packet.bytes.begin(), packet.bytes.end());
  const auto choice = input.ConsumeIntegral<uint8_t>();
  switch (choice % 8) {
    case 1:
      return false;
    case 2:
      bytes.resize(input.ConsumeIntegralInRange<size_t>(0, 1600));
      break;
    case 3:
    case 4: {
      const size_t offset = input.ConsumeIntegral<uint8_t>() % bytes.size();
      input.ConsumeData(&bytes[offset],
                        std::min<size_t>(bytes.size() - offset, 1 + input.ConsumeIntegral<uint8_t>() % 8));
      break;
    }
    case 5: {
      const auto insertion = input.ConsumeBytes<std::byte>(input.ConsumeIntegral<uint8_t>() % 64);
      bytes.insert(bytes.begin() + input.ConsumeIntegral<uint8_t>() % bytes.size(), insertion.begin(), insertion.end());
      break;
    }
    default:
      return true;
  }
  if ((choice & 0xf0) == 0xf0) std::swap(packet.from, packet.to);
  bed.inject(packet, bytes);
  return (choice & 8) != 0;
}

void play(FuzzedDataProvider& input) {
  const bool behind_seal = input.ConsumeIntegral<uint8_t>() % 4 != 0;
  Testbed bed(behind_seal ? std::make_unique<CredulousCrypto>() : sim::make_seeded_crypto(Random(1)));
  Machine& a = bed.add_machine();
  Machine& b = bed.add_machine();
  a.policy = static_cast<Policy>(input.ConsumeIntegral<uint8_t>() % 3);
  for (Machine* machine : {&a, &b}) {
    bed.add_nics(*machine, input.ConsumeIntegral<uint8_t>() % 4);
    machine->restart();
  }
  const bool durable = input.ConsumeBool();
  const StreamOptions options{.durable = durable, .no_rivals = true, .seekable = durable && input.ConsumeBool()};
  const Sink& sink = b.open_sink(options);
  SendStream& sender = a.open_sender(b, options);
  static const std::vector<std::vector<std::byte>> messages = {random_bytes(5000), {}, random_bytes(30)};
  std::vector<std::byte> posted(messages[0].size());
  if (input.ConsumeBool()) sink.stream->post(posted);
  for (const std::vector<std::byte>& message : messages) sender.send({message});
  sender.finish();

  bed.filter = [&](const sim::Datagram& packet) { return tamper(input, bed, packet); };
  for (int step = 0; step < 10 && sender.state() != StreamState::finished; ++step) {
    bed.run_for(100ms);
    try {
      if (const std::optional<Cursor> place = sender.seek_request()) sender.seek(*place);
    } catch (const Error& error) {  // A forged Answer may name another version of the source.
      if (error.code() != ErrorCode::diverged || !behind_seal) throw;
    }
  }
  bed.filter = nullptr;
  if (behind_seal) return;
  bed.run_until([&] { return sender.state() == StreamState::finished; });
  if (sender.state() != StreamState::finished || sink.messages != messages) std::abort();
}

}  // namespace
}  // namespace taketurns

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  taketurns::play(input);
  return 0;
}
