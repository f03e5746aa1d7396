#include "runtime/libgcrypt.h"

#include <link.h>
#include <pthread.h>

#include <array>
#include <bit>
#include <mutex>
#include <optional>
#include <span>
#include <string>

#include "taketurns/error.h"

namespace taketurns {
namespace {

// The first use of an algorithm runs its self-test, which fails for good if it finds no memory. In FIPS mode a second
// thread that comes meanwhile aborts the process. Declaring the initialization finished is the application's to do.
gcry_error_t use_first() noexcept {
  gcry_check_version(nullptr);
  constexpr std::array<std::byte, 16> kKey{};
  gcry_cipher_hd_t cipher = nullptr;
  gcry_error_t failure = gcry_cipher_open(&cipher, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_OCB, 0);
  if (failure == 0) failure = gcry_cipher_setkey(cipher, kKey.data(), kKey.size());
  gcry_cipher_close(cipher);
  return failure;
}

constinit std::mutex starting;  // A fork waits for this, so that no child finds Libgcrypt half started.

gcry_error_t failure_at_start() noexcept {
  static constinit std::optional<gcry_error_t> failure;
  const std::lock_guard lock(starting);
  if (!failure) failure = use_first();
  return *failure;
}

/// The names that a loaded program or library imports and exports, each between zero bytes.
std::string_view names_in(const dl_phdr_info& object) {
  uintptr_t address = 0;
  size_t size = 0;
  for (const ElfW(Phdr) & segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    if (segment.p_type != PT_DYNAMIC) continue;
    for (auto* entry = std::bit_cast<const ElfW(Dyn)*>(object.dlpi_addr + segment.p_vaddr); entry->d_tag != DT_NULL;
         ++entry) {
      if (entry->d_tag == DT_STRTAB) address = entry->d_un.d_ptr;
      if (entry->d_tag == DT_STRSZ) size = entry->d_un.d_val;
    }
  }
  if (address < object.dlpi_addr) address += object.dlpi_addr;  // The loader leaves a read-only entry as it is.
  return {std::bit_cast<const char*>(address), size};
}

// Libgcrypt takes its settings, such as FIPS mode, from gcry_control(), and some of them only before its first use.
bool may_be_set_up_by_application() {
  const auto calls_control = [](dl_phdr_info* object, size_t /*size*/, void* /*unused*/) -> int {
    constexpr std::string_view kControl("gcry_control", sizeof "gcry_control");
    const bool is_libgcrypt = std::string_view(object->dlpi_name).find("/libgcrypt") != std::string_view::npos;
    return !is_libgcrypt && names_in(*object).find(kControl) != std::string_view::npos;
  };
  return ::dl_iterate_phdr(calls_control, nullptr) != 0;
}

// It starts at once if it may, since memory may have run out later.
[[maybe_unused]] const bool kIsStartedAtLoading = []() noexcept {
  const auto unlock = [] { starting.unlock(); };
  ::pthread_atfork([] { starting.lock(); }, unlock, unlock);
  return !may_be_set_up_by_application() && failure_at_start() == 0;
}();

}  // namespace

void require_libgcrypt(gcry_error_t failure) {
  if (gcry_err_code(failure) == GPG_ERR_ENOMEM) throw std::bad_alloc();
  if (failure != 0) throw Error(ErrorCode::system, std::string("Libgcrypt failed: ") + gcry_strerror(failure));
}

void start_libgcrypt() { require_libgcrypt(failure_at_start()); }

}  // namespace taketurns
