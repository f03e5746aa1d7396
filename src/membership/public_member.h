#pragma once

#include <optional>
#include <string>

#include "taketurns/address.h"

namespace taketurns::collective {

/// A member that other sites reach at another address than its neighbours do, as a cloud machine is. Its text is
/// "PUBLIC_HOST=" and then its own address, or the list of its NICs' addresses. The port is the same at both.
struct PublicMember {
  /// Returns nothing for any other kind of member. Throws Error(invalid_argument).
  static std::optional<PublicMember> in(std::string_view member);

  Address outside;
  Address inside;
  std::string host;  ///< No other host has this text, although it may have either address.
  std::string name;  ///< Its endpoint answers to this.
  std::string own;   ///< What follows the sign.
};

}  // namespace taketurns::collective
