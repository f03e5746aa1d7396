#include "transfer/transfer_end.h"

#include <utility>

namespace taketurns::transfer {
namespace {

constexpr Duration kLinger = std::chrono::milliseconds(20);

EventLoop open_loop(const EndpointOptions& options) {
  const DiskCall call("open", options.state_folder.native());
  return EventLoop(options);
}

}  // namespace

TransferEnd::TransferEnd(const TransferOptions& options) : loop_(open_loop(options.endpoint)), options_(options) {}

void TransferEnd::set_stream_options(StreamOptions& stream, std::function<void()> on_change) const {
  stream.durable = true;
  stream.seekable = true;
  stream.timeout = options_.timeout;
  stream.on_change = std::move(on_change);
}

void TransferEnd::report(const Stream& stream, uint64_t acknowledged, std::optional<uint64_t> size) {
  StreamStatus status = stream.status();
  const std::tuple news(acknowledged, status.state, status.stall_cause);
  if (std::exchange(reported_, news) != news) options_.on_progress({acknowledged, size, std::move(status)});
}

void TransferEnd::warn_if_it_lasts() {
  if (std::exchange(will_warn_, true)) return;
  transport().call_at(transport().now() + std::chrono::seconds(1), [this] {
    for (const std::string& warning : transport().statistics().warnings) options_.on_warning(warning);
  });
}

void TransferEnd::conclude(std::optional<Error> error) {
  if (concluded_) return;
  concluded_ = true;
  error_ = std::move(error);
  transport().call_at(transport().now() + kLinger, [this] { loop_.stop(); });
}

void TransferEnd::abort(Stream& stream, const Error& error) {
  if (concluded_) return;
  if (stream.state() != StreamState::failed && stream.state() != StreamState::finished) stream.abort(error.what());
  conclude(error);
}

void TransferEnd::pass_on_disk_wait(const DiskWatchdog& watchdog, const std::function<Stream*()>& stream) {
  if (Stream* open = stream()) open->report_disk_wait(watchdog.longest_wait());
  transport().call_at(transport().now() + DiskWatchdog::kInterval, [&] { pass_on_disk_wait(watchdog, stream); });
}

void TransferEnd::run(const DiskWatchdog& watchdog, const std::function<Stream*()>& stream) {
  pass_on_disk_wait(watchdog, stream);
  loop_.run();
  if (error_) throw Error(*error_);
}

}  // namespace taketurns::transfer
