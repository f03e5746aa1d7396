// Any bytes as the frames of a control packet. What is read must survive being written and read again.
#include "wire/frames.h"

#include <algorithm>
#include <cstdlib>

#include "wire/address_list.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace taketurns;
  Decoder input(std::as_bytes(std::span(data, std::min(size, sizeof(FrameBuffer)))));
  for (Frame frame; read_tlv(input, frame);) {
    FrameWriter once;
    FrameWriter twice;
    if (!once.add(frame)) std::abort();
    Decoder written(once.bytes());
    Frame copy;
    if (!read_tlv(written, copy) || !written.rest().empty() || !twice.add(copy)) std::abort();
    if (!std::ranges::equal(once.bytes(), twice.bytes())) std::abort();
    if (const auto* addresses = std::get_if<Addresses>(&frame)) {
      const AddressList list = decode_addresses(addresses->list, 1);
      if (decode_addresses(encode_addresses(list, SIZE_MAX), 1) != list) std::abort();
    }
  }
  return 0;
}
