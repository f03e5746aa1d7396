// The network of run.py. Host k has the address 10.0.0.(k + 1), and a TUN device as its cable. A packet meets its
// sender's noise, a drop-tail link, the path's delay and its receiver's noise, and keeps its order.
#include <CLI/CLI.hpp>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <fstream>
#include <map>

#include "base/random.h"
#include "batch.h"
#include "scenario/delay_trace.h"

namespace taketurns::noisy_path {
namespace {

using namespace std::chrono_literals;

constexpr size_t kEthernetHeader = 14;
/// The packets of a batch that cross a link within this time arrive together.
constexpr Duration kPiece = 150us;
constexpr int kBatchesPerRead = 8;

struct Options {
  double bits_per_second = 0;
  double one_way = 0;  // Times are in seconds.
  double buffer = 0;
  double loss = 0;
  double before = 0;
  double after = 0;
  bool caps = false;
  uint64_t seed = 0;
  std::vector<int> cables;
  std::vector<std::string> traces;
};

/// The file has the step and then the delays, all in microseconds.
DelayTrace load_trace(const std::string& path) {
  std::ifstream file(path);
  int step = 0;
  if (!(file >> step) || step <= 0) throw std::runtime_error(path + " does not begin with a step");
  DelayTrace trace{.step = step * 1us};
  for (int delay = 0; file >> delay;) trace.delays.emplace_back(delay * 1us);
  if (!file.eof()) throw std::runtime_error(path + " must hold only whole numbers");
  return trace;
}

/// One way of one host.
struct Noise {
  double start = 0;
  double stretch = 0;
  Duration last_due{};

  Duration after(Duration time, const DelayTrace& trace) {
    return last_due = std::max(last_due, time + trace.at(time, start, stretch));
  }
};

class Wire {
 public:
  explicit Wire(const Options& options)
      : options_(options), random_(options.seed), links_free_at_(2 * options.cables.size()) {
    for (const int cable : options.cables) {
      const std::string& trace = options.traces[hosts_.size() % options.traces.size()];
      hosts_.push_back({trace == "none" ? DelayTrace() : load_trace(trace),
                        {random_.uniform(), options.before},
                        {random_.uniform(), options.after}});
      polled_.push_back({cable, POLLIN, 0});
    }
    polled_.push_back({STDIN_FILENO, POLLIN, 0});
  }

  /// Runs until the input closes.
  void run() {
    prctl(PR_SET_TIMERSLACK, 1);
    while (polled_.back().revents == 0) {
      for (size_t host = 0; host < hosts_.size(); ++host) {
        if (polled_[host].revents != 0) read_from(host);
      }
      for (const Duration time = now(); !pieces_.empty() && pieces_.begin()->first <= time;) {
        const auto next = pieces_.extract(pieces_.begin());
        next.mapped().stage == Stage::arriving ? deliver(next.key(), next.mapped()) : cross(next.key(), next.mapped());
      }
      const Duration wait = pieces_.empty() ? 500ms : std::clamp<Duration>(pieces_.begin()->first - now(), 0s, 500ms);
      const timespec timeout{0, wait.count()};
      ppoll(polled_.data(), polled_.size(), &timeout, nullptr);
    }
  }

  /// The part of the packets that were dropped, their mean wait in queues, and how late this program was on average.
  std::string summary() const {
    return fmt::format("{} {} {}", dropped_ / std::max(packets_, 1.0), to_seconds(queued_) / std::max(packets_, 1.0),
                       to_seconds(lateness_) / std::max(deliveries_, 1.0));
  }

 private:
  struct Host {
    DelayTrace trace;
    Noise sending;
    Noise receiving;
  };

  /// What some packets of a batch reach next: their sender's link, their receiver's link, or their receiver.
  enum class Stage : uint8_t { leaving, entering, arriving };
  struct Piece {
    std::shared_ptr<const Batch> batch;
    size_t from = 0;
    size_t to = 0;
    int first = 0;
    int end = 0;
    Stage stage = Stage::leaving;
  };

  Duration now() const { return std::chrono::steady_clock::now() - began_; }

  void read_from(size_t from) {
    for (int turn = 0; turn < kBatchesPerRead; ++turn) {
      const std::shared_ptr<const Batch> batch = Batch::read(polled_[from].fd);
      if (!batch) return;
      const auto to = static_cast<size_t>(batch->destination() - 1);
      if (to >= hosts_.size()) continue;
      pieces_.emplace(hosts_[from].sending.after(now(), hosts_[from].trace),
                      Piece{batch, from, to, 0, batch->packets()});
    }
  }

  Duration& link_of(const Piece& piece) {
    if (!options_.caps) return links_free_at_[piece.from % 2];
    return links_free_at_[piece.stage == Stage::leaving ? 2 * piece.from : 2 * piece.to + 1];
  }

  void cross(Duration time, const Piece& piece) {
    const bool is_first_link = piece.stage == Stage::leaving;
    Duration& free_at = link_of(piece);
    free_at = std::max(free_at, time);
    Duration began = free_at;
    for (int packet = piece.first, first = packet; packet < piece.end; ++packet) {
      const bool overflows = to_seconds(free_at - time) > options_.buffer;
      const bool is_lost = overflows || (is_first_link && random_.chance(options_.loss));
      packets_ += is_first_link;
      dropped_ += overflows;
      queued_ += free_at - time;
      if (!overflows) free_at += Bytes(piece.batch->size_of(packet) + kEthernetHeader) / rate_;
      if (!is_lost && packet + 1 < piece.end && free_at - began < kPiece) continue;
      if (const int end = is_lost ? packet : packet + 1; end > first) pass_on(free_at, piece, first, end);
      first = packet + 1;
      began = free_at;
    }
  }

  void pass_on(Duration time, Piece piece, int first, int end) {
    piece.first = first;
    piece.end = end;
    piece.stage = options_.caps && piece.stage == Stage::leaving ? Stage::entering : Stage::arriving;
    if (Host& to = hosts_[piece.to]; piece.stage == Stage::arriving) {
      time = to.receiving.after(time + from_seconds(options_.one_way), to.trace);
    }
    pieces_.emplace(time, std::move(piece));
  }

  void deliver(Duration time, const Piece& piece) {
    lateness_ += now() - time;
    ++deliveries_;
    if (!piece.batch->write(polled_[piece.to].fd, piece.first, piece.end)) dropped_ += piece.end - piece.first;
  }

  const Options& options_;
  const Rate rate_ = Rate::bits_per_second(options_.bits_per_second);
  const Time began_ = std::chrono::steady_clock::now();
  Random random_;
  std::vector<Host> hosts_;
  std::vector<pollfd> polled_;  // The hosts' cables, and then the input.
  std::vector<Duration> links_free_at_;
  std::multimap<Duration, Piece> pieces_;
  double packets_ = 0;
  double dropped_ = 0;
  double deliveries_ = 0;
  Duration queued_{};
  Duration lateness_{};
};

}  // namespace
}  // namespace taketurns::noisy_path

int main(int argc, char** argv) try {
  taketurns::noisy_path::Options options;
  CLI::App app("Plays a path between TUN devices until its input closes. Times are in seconds.");
  app.add_option("--rate", options.bits_per_second, "Of each link, in bit/s")->required()->check(CLI::PositiveNumber);
  app.add_option("--one-way", options.one_way, "The path's delay");
  app.add_option("--buffer", options.buffer, "Of each link")->required();
  app.add_option("--loss", options.loss, "The part of the packets that is lost at random");
  app.add_option("--before", options.before, "Stretches a host's trace for what it sends");
  app.add_option("--after", options.after, "Stretches a host's trace for what it receives");
  app.add_flag("--caps", options.caps, "Each host has a link each way. Otherwise a trunk joins even and odd hosts.");
  app.add_option("--seed", options.seed);
  app.add_option("--cables", options.cables, "A descriptor for each host")->required();
  app.add_option("--traces", options.traces, "Files or `none`, which the hosts take in turn")->required();
  CLI11_PARSE(app, argc, argv);
  taketurns::noisy_path::Wire wire(options);
  wire.run();
  fmt::print("{}\n", wire.summary());
} catch (const std::exception& error) {
  fmt::print(stderr, "noisy_wire: {}\n", error.what());
  return 2;
}
