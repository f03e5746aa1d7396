// Small messages between ranks: a fixed header as it lies in memory, followed by any bytes.
#pragma once

#include <algorithm>
#include <cstring>
#include <vector>

#include "taketurns/group.h"

namespace taketurns::collective {

template <class Header>
requires std::has_unique_object_representations_v<Header> Input bytes_of(const Header& header) {
  return std::as_bytes(std::span(&header, 1));
}

inline Payload owning_payload(std::vector<std::byte> bytes) {
  auto owner = std::make_shared<std::vector<std::byte>>(std::move(bytes));
  return {*owner, owner};
}

template <class Header>
Payload encode_message(const Header& header, Input body = {}) {
  std::vector<std::byte> bytes(sizeof header + body.size());
  std::memcpy(bytes.data(), bytes_of(header).data(), sizeof header);
  std::copy(body.begin(), body.end(), bytes.begin() + sizeof header);
  return owning_payload(std::move(bytes));
}

/// Removes the header from the front of `message`, and returns it. Throws Error(incompatible).
template <class Header>
Header take_header(Input& message) {
  if (message.size() < sizeof(Header)) throw Error(ErrorCode::incompatible, "a peer sent a truncated message");
  Header header;
  std::memcpy(&header, message.data(), sizeof header);
  message = message.subspan(sizeof header);
  return header;
}

}  // namespace taketurns::collective
