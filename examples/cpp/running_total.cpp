// A receiver that adds up the bytes of a durable stream. Kill it at any moment and start it again: it counts every
// message exactly once, because one atomic write saves both its total and its place in the stream.
//
// usage: running_total HOST:PORT KEYFILE FOLDER
#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <iostream>

#include "taketurns/endpoint.h"

using namespace std::chrono_literals;
namespace fs = std::filesystem;
namespace tt = taketurns;

struct Saved {
  tt::Cursor cursor;
  uint64_t total = 0;
};

void sync_path(const fs::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY);
  if (descriptor < 0 || fsync(descriptor) != 0) throw std::system_error(errno, std::generic_category(), path);
  close(descriptor);
}

Saved load(const fs::path& folder) {
  Saved saved;
  if (!fs::exists(folder / "total")) return saved;
  sync_path(folder);  // A killed process may have renamed the file without syncing.
  std::ifstream file(folder / "total");
  file.exceptions(std::ios::failbit);
  file >> saved.total >> saved.cursor.messages >> saved.cursor.bytes >> saved.cursor.digest >> saved.cursor.ended;
  file.exceptions(std::ios::goodbit);  // A cursor resumes without its issuer too.
  if (uint64_t issuer = 0; file >> issuer) saved.cursor.issuer = issuer & tt::Cursor::kMaxIssuer;
  return saved;
}

void save(const fs::path& folder, const Saved& saved) {
  std::ofstream file(folder / "total.new");
  file.exceptions(std::ios::failbit | std::ios::badbit);
  const auto& [messages, bytes, digest, ended] = saved.cursor;
  file << saved.total << ' ' << messages << ' ' << bytes << ' ' << digest << ' ' << ended << ' ' << saved.cursor.issuer
       << '\n';
  file.close();
  sync_path(folder / "total.new");
  fs::rename(folder / "total.new", folder / "total");
  sync_path(folder);
}

int main(int argc, char** argv) try {
  if (argc != 4) throw std::invalid_argument("usage: running_total HOST:PORT KEYFILE FOLDER");
  const fs::path folder = argv[3];
  tt::Endpoint endpoint({.listen = tt::Address::resolve(argv[1]),
                         .key = tt::Key::from_file(argv[2]),
                         .state_folder = folder / "streams"});

  Saved saved = load(folder);
  tt::Receiver receiver =
      endpoint.open_receiver("numbers", {{.durable = true, .no_rivals = true, .resume_from = saved.cursor}});
  while (!saved.cursor.ended) {
    const tt::Message message = receiver.receive(tt::kForever);  // The stream's own timeout covers a dead sender.
    for (const std::byte byte : message.payload.bytes) saved.total += std::to_integer<uint64_t>(byte);
    saved.cursor = message.end;
    save(folder, saved);
    receiver.start_commit(message.end);  // Only after the save, since the sender may now forget the message.
  }
  receiver.commit(saved.cursor, 60s);
  std::cout << saved.total << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
