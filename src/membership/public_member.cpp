#include "membership/public_member.h"

#include <fmt/format.h>

#include "base/host_and_port.h"

namespace taketurns::collective {

std::optional<PublicMember> PublicMember::in(std::string_view member) {
  const size_t sign = member.find('=');
  if (sign == std::string_view::npos) return std::nullopt;
  const std::string own(member.substr(sign + 1));
  const HostAndPort inside(own);
  const HostAndPort outside(fmt::format("{}:{}", member.substr(0, sign), inside.port));
  if (!inside.address || !outside.address || outside.host.empty() || !outside.others.empty())
    throw unusable_address(member, "write PUBLIC=PRIVATE:PORT, with two numeric addresses");
  const std::string host = fmt::format("{}={}", outside.host, inside.host);
  return PublicMember{*outside.address, *inside.address, host, fmt::format("{}:{}", host, inside.port), own};
}

}  // namespace taketurns::collective
