// What a process's endpoints have in common, so that opening a new one does not look like a restart.
#pragma once

#include "membership/series.h"

namespace taketurns::collective {

/// Any two from one process pass is_same_process(). A forked child is another process.
PeerId new_endpoint_id();
/// Endpoints with different keys are in different jobs, and share nothing.
std::shared_ptr<SeriesArchive> archive_for(const Key& key);

}  // namespace taketurns::collective
