#pragma once

#include "support/temporary_folder.h"
#include "support/throws_error.h"
#include "taketurns/endpoint.h"
#include "test_bytes.h"

namespace taketurns {

using namespace std::chrono_literals;

/// Long enough that only a hang runs into it.
inline const Wait kPatient = 60s;

/// Two endpoints on loopback, each with a state folder.
class EndpointPair : public testing::Test {
 protected:
  EndpointOptions options_for(const std::string& end, uint16_t port = 0) const {
    return {.listen = loopback(port), .key = key_, .state_folder = folder_ / end};
  }

  TemporaryFolder folder_;
  Key key_ = Key::generate();
  Endpoint left_{options_for("left")};
  Endpoint right_{options_for("right")};
};

}  // namespace taketurns
