#include "nccl_classes/inner.h"

#include <dlfcn.h>
#include <fmt/format.h>

#include "taketurns/error.h"

namespace taketurns::nccl::classes {

const NetV11& load_plugin(const std::string& name) {
  const bool is_file = name.find('/') != std::string::npos || name.find(".so") != std::string::npos;
  const std::string file = is_file ? name : fmt::format("libnccl-net-{}.so", name);
  void* const library = dlopen(file.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) throw Error(ErrorCode::invalid_argument, dlerror());
  const void* const table = dlsym(library, "ncclNetPlugin_v11");
  if (table != nullptr) return *static_cast<const NetV11*>(table);
  // Version 10 has a class too, but Mellanox's plugin drops it there.
  throw Error(ErrorCode::incompatible,
              fmt::format("{:?} cannot be given a traffic class, since it lacks version 11 of NCCL's network plugin "
                          "interface",
                          file));
}

}  // namespace taketurns::nccl::classes
