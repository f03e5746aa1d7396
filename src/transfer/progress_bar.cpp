#include "transfer/progress_bar.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <cstdio>
#include <utility>

namespace taketurns::transfer {
namespace {

constexpr Duration kRedrawInterval = std::chrono::milliseconds(100);
constexpr size_t kBarWidth = 24;

size_t terminal_width() {
  winsize size{};
  return ::ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 80;
}

std::string peer_name(const StreamStatus& stream) { return stream.peer ? to_string(*stream.peer) : "the sender"; }

std::string describe_stall(const StreamStatus& stream) {
  return fmt::format("stalled: {}: {}", peer_name(stream), stream.stall_cause);
}

}  // namespace

ProgressBar::ProgressBar() : on_terminal_(::isatty(STDERR_FILENO) != 0) {}

ProgressBar::~ProgressBar() {
  if (visible_) std::fputs("\n", stderr);
}

void ProgressBar::show(const Progress& progress) {
  const Time now = std::chrono::steady_clock::now();
  const StreamState state = progress.stream.state;
  const StreamState before = std::exchange(last_state_, state);
  if (measuring_since_ == Time() || progress.acknowledged < bytes_at_start_ ||
      (state == StreamState::flowing && before != state)) {
    measuring_since_ = now;
    bytes_at_start_ = progress.acknowledged;
  }
  const std::string& cause = progress.stream.stall_cause;
  const bool is_new_stall = std::exchange(last_stall_cause_, cause) != cause && !cause.empty();
  std::string text;
  if (on_terminal_) {
    if (visible_ && state == before && !is_new_stall && now < drawn_at_ + kRedrawInterval) return;
    text = fmt::format("\r{}\x1b[K", line(progress, now).substr(0, terminal_width() - 1));
    visible_ = true;
    drawn_at_ = now;
  } else if (is_new_stall) {
    text = describe_stall(progress.stream) + "\n";
  } else if (state == StreamState::flowing && before == StreamState::stalled) {
    text = fmt::format("flowing: {} answers again\n", peer_name(progress.stream));
  }
  std::fputs(text.c_str(), stderr);
}

void ProgressBar::erase() {
  if (std::exchange(visible_, false)) std::fputs("\r\x1b[K", stderr);
}

std::string ProgressBar::line(const Progress& progress, Time now) const {
  std::string text = to_string(Bytes(progress.acknowledged));
  if (progress.size) {
    const double fraction = *progress.size > 0 ? std::min(1.0, Bytes(progress.acknowledged) / Bytes(*progress.size))
                                               : static_cast<double>(progress.stream.state == StreamState::finished);
    text = fmt::format("[{:<{}}] {:3}%  {} of {}", std::string(static_cast<size_t>(fraction * kBarWidth), '#'),
                       kBarWidth, static_cast<int>(fraction * 100), text, to_string(Bytes(*progress.size)));
  }
  if (!progress.stream.stall_cause.empty()) return text + "  " + describe_stall(progress.stream);
  if (progress.stream.state == StreamState::opening) return text + "  waiting for " + peer_name(progress.stream);
  if (progress.acknowledged == bytes_at_start_) return text;
  const Rate rate = Bytes(progress.acknowledged - bytes_at_start_) / (now - measuring_since_);
  text += fmt::format("  {}/s", to_string(rate * std::chrono::seconds(1)));
  if (progress.size && progress.acknowledged < *progress.size) {
    text += fmt::format("  {:.0f}s left", to_seconds(Bytes(*progress.size - progress.acknowledged) / rate));
  }
  return text;
}

}  // namespace taketurns::transfer
