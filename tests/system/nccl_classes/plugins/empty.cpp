// A table for a test to fill in.
#include "nccl/nccl_net.h"

extern "C" {
taketurns::nccl::NetV11 TABLE;
}
