#include "transfer/unnamed_state.h"

#include <semaphore>

#include "disk/folder_disk.h"
#include "durable/cursor_file.h"
#include "transfer/disk_watchdog.h"
#include "transfer/name.h"
#include "transfer/output_claim.h"

namespace taketurns::transfer {
namespace {

constexpr char kUnnamedStream[] = "file";

void move_if_there(const std::filesystem::path& from, const std::filesystem::path& to) {
  if (::access(from.c_str(), F_OK) == 0 && ::rename(from.c_str(), to.c_str()) != 0) {
    throw errno_error("cannot rename " + from.string(), ErrorCode::storage);
  }
}

// A state file's checksums cover its name, so it is saved again and not renamed. The old one goes last.
void adopt(const TransferOptions& options, std::string_view role, const std::function<void()>& move_other_files) {
  const DiskCall call("open", options.endpoint.state_folder.native());
  const std::filesystem::path path = options.endpoint.state_folder / CursorFile::name_for(kUnnamedStream, role);
  if (::access(path.c_str(), F_OK) != 0) return;

  std::counting_semaphore<> written(0);
  FolderDisk disk(options.endpoint.state_folder, [&] { written.release(); });
  const auto require_success = [](const std::optional<Error>& error) {
    if (error) throw Error(*error);
  };
  const CursorFile unnamed(&disk, path.filename(), require_success);
  CursorFile named(&disk, state_path(options, role).filename(), require_success);
  if (named.saved() == SavedState{}) {
    move_other_files();
    named.save(unnamed.saved());
  }
  while (named.is_writing()) {
    written.acquire();
    disk.report_finished();
  }
  // The stream syncs the folder before its first save, which makes this removal durable.
  if (::unlink(path.c_str()) != 0) throw errno_error("cannot remove " + path.string(), ErrorCode::storage);
}

}  // namespace

void adopt_unnamed_sender(const SendOptions& options) {
  adopt(options, "sender", [] {});
}

void adopt_unnamed_receiver(const TransferOptions& options) {
  adopt(options, "receiver", [&] {
    move_if_there(options.endpoint.state_folder / "output.claim", state_path(options, OutputClaim::kSuffix));
  });
}

}  // namespace taketurns::transfer
