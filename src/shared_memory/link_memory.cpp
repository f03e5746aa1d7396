#include "shared_memory/link_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

namespace taketurns {
namespace {

constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;

}  // namespace

Descriptor LinkMemory::create() {
  // Passing this limit would kill the process with SIGXFSZ.
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur < sizeof(LinkMemory)) {
    throw Error(ErrorCode::system, "the limit on the size of files is too low");
  }
  Descriptor file(checked(memfd_create("taketurns", MFD_CLOEXEC | MFD_ALLOW_SEALING), "cannot create a memfd"));
  checked(TEMP_FAILURE_RETRY(fallocate(file.get(), 0, 0, sizeof(LinkMemory))), "cannot reserve memory");
  checked(fcntl(file.get(), F_ADD_SEALS, kSeals), "cannot seal a memfd");
  return file;
}

LinkMemory::Mapping LinkMemory::map(const Descriptor& file) {
  struct stat status {};
  const int seals = checked(fcntl(file.get(), F_GET_SEALS), "a neighbour sent no memfd");
  if ((seals & kSeals) != kSeals || fstat(file.get(), &status) != 0 || status.st_size != sizeof(LinkMemory)) {
    throw Error(ErrorCode::system, "a neighbour sent memory that is not sealed at the right size");
  }
  void* const start = mmap(nullptr, sizeof(LinkMemory), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (start == MAP_FAILED) throw errno_error("cannot map a memfd");
  madvise(start, sizeof(LinkMemory), MADV_DONTFORK);
  return Mapping(static_cast<LinkMemory*>(start));
}

void LinkMemory::Unmap::operator()(LinkMemory* memory) const { munmap(memory, sizeof(LinkMemory)); }

}  // namespace taketurns
