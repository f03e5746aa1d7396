# This part of the PyTorch backend needs nothing of PyTorch.
set(backend ${PROJECT_SOURCE_DIR}/bindings/torch/taketurns_torch/csrc)
taketurns_test(completer_memory taketurns_os)
target_sources(completer_memory_test PRIVATE ${backend}/completer.cpp)
target_include_directories(completer_memory_test PRIVATE ${backend})
