#pragma once

#include "doctor/measurements.h"

namespace taketurns::doctor {

/// Asks the driver of the host's interface, as `ethtool` does, through any `socket`. It needs no privilege.
void read_nic_settings(int socket, bool is_ipv4, Host& host);

}  // namespace taketurns::doctor
