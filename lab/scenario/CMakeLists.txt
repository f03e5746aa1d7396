find_package(tomlplusplus REQUIRED)
find_package(ZLIB REQUIRED)
taketurns_module(scenario taketurns_base tomlplusplus::tomlplusplus ZLIB::ZLIB)
