#include "transfer/file_digest.h"

#include <fcntl.h>

#include "crypto/fingerprint.h"
#include "support/temporary_folder.h"
#include "support/throws_error.h"
#include "test_bytes.h"

namespace taketurns::transfer {
namespace {

class FileDigest : public testing::Test {
 protected:
  FileDigest() { file_.write(0, bytes_); }

  const ByteVector bytes_ = random_bytes((20 << 20) + 5);
  const TemporaryFolder folder_;
  File file_ = File::open_to_write(folder_ / "file");
};

TEST_F(FileDigest, IsThatOfOnePassWhetherOrNotTheFileIsCached) {
  const size_t size = bytes_.size();
  for (const auto& [begin, end] :
       {std::pair<size_t, size_t>(7, 7), {0, 1}, {0, size}, {5, size}, {1'000'003, size - 9}}) {
    const uint64_t expected = extend_fingerprint(42, ByteSpan(bytes_).first(end).subspan(begin));
    EXPECT_EQ(digest_range(file_, DigestKind::fingerprint, 42, begin, end), expected) << begin << " to " << end;
  }
  file_.sync();
  ::posix_fadvise(file_.descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  EXPECT_EQ(digest_range(file_, DigestKind::fingerprint, 0, 0, size), extend_fingerprint(0, bytes_));
}

TEST_F(FileDigest, FailsIfAnyThreadFindsTheFileShortened) {
  for (const size_t size : {20 << 20, 17 << 20, 13 << 20, 9 << 20, 5 << 20, 0}) {
    file_.truncate(size);
    EXPECT_THAT([&] { digest_range(file_, DigestKind::fingerprint, 0, 0, bytes_.size()); },
                throws_error(ErrorCode::diverged, "shortened"));
  }
}

}  // namespace
}  // namespace taketurns::transfer
