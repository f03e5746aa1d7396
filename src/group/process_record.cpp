#include "group/process_record.h"

#include "base/per_process.h"
#include "crypto/system_crypto.h"

namespace taketurns::collective {
namespace {

struct ProcessRecord {
  std::mutex mutex;
  PeerId last_id = make_system_crypto()->random_number();
  std::map<decltype(Key::bytes), std::shared_ptr<SeriesArchive>>
      archives;  // By a derived key, since they outlast the job.
};

}  // namespace

PeerId new_endpoint_id() {
  auto& record = per_process<ProcessRecord>();
  const std::lock_guard lock(record.mutex);
  return (record.last_id += PeerId{1} << kProcessBits) | 1;
}

std::shared_ptr<SeriesArchive> archive_for(const Key& key) {
  auto& record = per_process<ProcessRecord>();
  const std::lock_guard lock(record.mutex);
  return record.archives.try_emplace(key.derive("series of groups").bytes, std::make_shared<SeriesArchive>())
      .first->second;
}

}  // namespace taketurns::collective
