// A still picture of the runs' first iterations, for a README or a slide.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "report/report.h"
#include "workload/json_file.h"

namespace taketurns {
namespace {

constexpr double kWidth = 880;
constexpr double kMargin = 20;
constexpr double kPlotLeft = 84;
constexpr double kPlotRight = kWidth - kMargin;

constexpr std::string_view kStyle =
    "text{font:12px system-ui,sans-serif;fill:#5f6b7a}.label{font-size:15px;font-weight:700;fill:#1b2430}"
    ".paper{fill:#fff;stroke:#e5e8ed}.lane{fill:#f3f5f8}.needed{fill:#2f6fde}.lost{fill:#f5a524}.failed{fill:#d92d3f}";

/// One bad byte would spoil the whole of an XML file, so the JSON library first mends the UTF-8.
std::string xml_text(const std::string& text) {
  std::string safe;
  for (const char letter :
       Json::parse(Json(text).dump(-1, ' ', false, Json::error_handler_t::replace)).get<std::string>()) {
    if (letter == '<' || letter == '>' || letter == '&') {
      safe += fmt::format("&#{};", static_cast<int>(letter));
    } else {
      safe += static_cast<unsigned char>(letter) < ' ' ? '?' : letter;
    }
  }
  return safe;
}

class Picture {
 public:
  explicit Picture(Duration span) : span_(span) {}

  void add_run(const JudgedRun& judged) {
    const std::vector<Job>& jobs = judged.run.scenario.jobs;
    y_ += 14;
    text(kMargin, y_, "start", judged.label, "label");
    text(kPlotRight, y_, "end", caption(judged));
    y_ += 12;

    const double pitch = std::clamp(300.0 / static_cast<double>(jobs.size()), 1.5, 22.0);
    const double height = 0.75 * pitch;
    const auto named_every = static_cast<size_t>(std::ceil(14 / pitch));
    for (size_t row = 0; row < jobs.size(); ++row) {
      const double top = y_ + static_cast<double>(row) * pitch;
      bar("lane", {}, span_, top, height);
      if (row % named_every == 0) text(kPlotLeft - 8, top + height / 2 + 4, "end", jobs[row].name);
    }
    for (const Burst& burst : judged.run.bursts) {
      const double top = y_ + burst.job * pitch;
      const Duration needed = std::min(burst.end, burst.start + jobs[burst.job].steps[burst.step].solo);
      bar(burst.ok ? "lost" : "failed", burst.start, burst.end, top, height);
      if (burst.ok) bar("needed", burst.start, needed, top, height);
    }
    y_ += static_cast<double>(jobs.size()) * pitch + 10;
    add_axis();
    y_ += 18;
  }

  std::string finish() {
    double x = kPlotLeft;
    for (const auto& [kind, meaning] :
         {std::pair("needed", "time that a burst needs alone"), std::pair("lost", "time that it took beyond that")}) {
      box(kind, x, y_, 11, 11);
      text(x + 17, y_ + 10, "start", meaning);
      x += 230;
    }
    const double height = y_ + 11 + kMargin;
    return fmt::format(
        "<svg xmlns=\"http://www.w3.org/2000/svg\" viewBox=\"0 0 {0} {1:.0f}\" width=\"{0}\" role=\"img\">\n"
        "<title>The bursts of each job over time</title>\n<style>{2}</style>\n"
        "<rect class=\"paper\" x=\"0.5\" y=\"0.5\" width=\"{3}\" height=\"{4:.0f}\" rx=\"10\"/>\n{5}</svg>\n",
        kWidth, height, kStyle, kWidth - 1, height - 1, body_);
  }

 private:
  static std::string caption(const JudgedRun& judged) {
    const auto& steady_state = judged.figures.rhythm;
    if (steady_state && steady_state->part_of_workers == 1) {
      return fmt::format("in steady state, iterations take {:.2f} times as long as alone", steady_state->slowdown);
    }
    const std::optional<double> slowdown = judged.figures.whole_run.all.slowdown();
    return slowdown ? fmt::format("over the whole run, iterations take {:.2f} times as long as alone", *slowdown) : "";
  }

  void add_axis() {
    Duration step(1);
    for (int grown = 0; step * 8 < span_; ++grown) step = grown % 3 == 1 ? step * 5 / 2 : step * 2;  // 1, 2, 5, 10...
    for (Duration tick{}; tick <= span_; tick += step)
      text(x(tick), y_, "middle", fmt::format("{:g} s", to_seconds(tick)));
  }

  double x(Duration time) const {
    return kPlotLeft + (kPlotRight - kPlotLeft) * std::min(1.0, to_seconds(time) / to_seconds(span_));
  }

  void bar(std::string_view kind, Duration from, Duration to, double top, double height) {
    if (from < span_) box(kind, x(from), top, x(to) - x(from), height);
  }

  void box(std::string_view kind, double left, double top, double width, double height) {
    body_ += fmt::format("<rect class=\"{}\" x=\"{:.1f}\" y=\"{:.1f}\" width=\"{:.1f}\" height=\"{:.1f}\"/>\n", kind,
                         left, top, width, height);
  }

  void text(double left, double baseline, std::string_view anchor, const std::string& words,
            std::string_view kind = "") {
    body_ += fmt::format("<text class=\"{}\" x=\"{:.1f}\" y=\"{:.1f}\" text-anchor=\"{}\">{}</text>\n", kind, left,
                         baseline, anchor, xml_text(words));
  }

  Duration span_;
  double y_ = kMargin;
  std::string body_;
};

}  // namespace

std::string picture_svg(const Report& report) {
  Picture picture(close_up(report.front().run.scenario, 12));
  for (const JudgedRun& judged : report) picture.add_run(judged);
  return picture.finish();
}

}  // namespace taketurns
