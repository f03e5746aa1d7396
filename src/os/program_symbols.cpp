#include "os/program_symbols.h"

#include <link.h>

#include <span>

namespace taketurns {
namespace {

// NOLINTBEGIN(performance-no-int-to-ptr): the loader gives addresses as numbers.
std::string_view symbol_names(const dl_phdr_info& object) {
  const std::span segments(object.dlpi_phdr, object.dlpi_phnum);
  uintptr_t table = 0;
  size_t size = 0;
  for (const ElfW(Phdr) & segment : segments) {
    if (segment.p_type != PT_DYNAMIC) continue;
    for (auto* entry = reinterpret_cast<const ElfW(Dyn)*>(object.dlpi_addr + segment.p_vaddr); entry->d_tag != DT_NULL;
         ++entry) {
      if (entry->d_tag == DT_STRTAB) table = entry->d_un.d_ptr;
      if (entry->d_tag == DT_STRSZ) size = entry->d_un.d_val;
    }
  }
  // Some loaders have relocated the table's address, so it is read only where it lies within a loaded segment.
  for (const uintptr_t address : {table, table + object.dlpi_addr}) {
    for (const ElfW(Phdr) & segment : segments) {
      const uintptr_t offset = address - (object.dlpi_addr + segment.p_vaddr);
      if (segment.p_type == PT_LOAD && offset < segment.p_memsz && size <= segment.p_memsz - offset)
        return {reinterpret_cast<const char*>(address), size};
    }
  }
  return {};
}
// NOLINTEND(performance-no-int-to-ptr)

}  // namespace

bool program_names_symbol(std::string_view name) noexcept {
  std::string_view names;
  const auto take_first = [](dl_phdr_info* object, size_t, void* result) {
    *static_cast<std::string_view*>(result) = symbol_names(*object);
    return 1;
  };
  dl_iterate_phdr(take_first, &names);
  for (size_t at = names.find(name); at != std::string_view::npos; at = names.find(name, at + 1)) {
    if (names.substr(at + name.size()).starts_with('\0')) return true;
  }
  return false;
}

}  // namespace taketurns
