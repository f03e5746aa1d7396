// The user's key, and keys that are derived from another.
#include <bit>

#include "c/boundary.h"

using namespace taketurns;
using namespace taketurns::capi;

taketurns_result taketurns_key_of_user(taketurns_key* key) {
  return store(key, [] { return std::bit_cast<taketurns_key>(find_user_key().key); });
}

taketurns_result taketurns_key_derive(const taketurns_key* key, const char* label, taketurns_key* derived) {
  return store(derived, [&] {
    return std::bit_cast<taketurns_key>(std::bit_cast<Key>(*required(key, "key")).derive(required(label, "label")));
  });
}
