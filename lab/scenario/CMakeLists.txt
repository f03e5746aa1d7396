find_package(tomlplusplus REQUIRED)
find_package(ZLIB REQUIRED)
taketurns_module(scenario taketurns_util tomlplusplus::tomlplusplus ZLIB::ZLIB)
