taketurns_module(engine taketurns_core taketurns_crypto taketurns_disk taketurns_lanes taketurns_shared_memory taketurns_dealing
                 taketurns_telemetry)
