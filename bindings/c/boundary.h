// What every C function needs in order to cross into C++ and back.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>
#include <span>
#include <stop_token>
#include <string_view>
#include <type_traits>

#include "base/uncancellable.h"
#include "taketurns/endpoint.h"
#include "taketurns/group.h"
#include "taketurns/taketurns.h"

struct taketurns_cancel {
  std::stop_source source;
};

struct taketurns_endpoint {
  taketurns::Endpoint endpoint;
};

struct taketurns_sender {
  taketurns::Sender stream;
};

struct taketurns_receiver {
  taketurns::Receiver stream;
};

struct taketurns_group_endpoint {
  taketurns::GroupEndpoint endpoint;
};

namespace taketurns::capi {

/// Keeps `cause` for taketurns_last_error(), and returns `result`.
taketurns_result failure(taketurns_result result, std::string_view cause) noexcept;
taketurns_result failure(const Error& error) noexcept;

/// As failure(), for the results that are not errors and have fixed messages.
taketurns_result outcome(taketurns_result result) noexcept;

/// Runs `action` and turns what it throws into a result. It may return a result itself, or false for a seek request.
template <typename Action>
taketurns_result guarded(const Action& action) noexcept {
  const Uncancellable uncancellable;
  try {
    if constexpr (std::is_void_v<decltype(action())>) {
      action();
    } else if constexpr (std::is_same_v<decltype(action()), taketurns_result>) {
      return outcome(action());
    } else if (!action()) {
      return outcome(TAKETURNS_SEEK_REQUESTED);
    }
    return TAKETURNS_OK;
  } catch (const Error& error) {
    return failure(error);
  } catch (const std::exception& error) {
    return failure(TAKETURNS_SYSTEM, error.what());
  }
}

template <typename T>
T* required(T* pointer, const char* name) {
  if (pointer == nullptr) throw Error(ErrorCode::invalid_argument, std::string(name) + " is NULL");
  return pointer;
}

template <typename Handle>
auto& stream_of(Handle* handle) {
  return required(handle, "the stream")->stream;
}

/// Copies the caller's options, which may be of an earlier or a later release.
template <typename Options>
Options read_options(const Options* given, size_t size) {
  const std::span bytes(reinterpret_cast<const std::byte*>(required(given, "options")), size);
  const size_t known = std::min(size, sizeof(Options));
  if (std::ranges::any_of(bytes.subspan(known), [](std::byte byte) { return byte != std::byte{0}; }))
    throw Error(ErrorCode::invalid_argument, "an option is set that this release of the library does not have");
  Options options{};
  std::memcpy(&options, given, known);
  return options;
}

/// Stores the object that `make` returns in `*handle`, or NULL if it fails.
template <typename Handle, typename Make>
taketurns_result create(Handle** handle, const Make& make) noexcept {
  return guarded([&] {
    *required(handle, "the place for the result") = nullptr;
    *handle = make();
  });
}

/// Stores what `get` returns in `*out`. It checks `out` first, so that no result is lost.
template <typename Value, typename Get>
taketurns_result store(Value* out, const Get& get) noexcept {
  return guarded([&] {
    required(out, "the place for the result");
    *out = get();
  });
}

std::span<const std::byte> bytes_at(const void* bytes, size_t size);
std::span<std::byte> bytes_at(void* bytes, size_t size);
inline Cursor from_c(const taketurns_cursor& place) { return std::bit_cast<Cursor>(place); }
Wait from_c(const taketurns_wait& wait);
LogOptions log_options(const taketurns_endpoint_options& options);
EndpointOptions from_c(const taketurns_endpoint_options& options);

}  // namespace taketurns::capi
