// Any bytes as status files, with a NUL between them. Each is read or refused, and the report holds no escape
// character. Some inputs also describe the bursts of a few jobs, whose figures must all be numbers.
#include <fmt/format.h>
#include <fuzzer/FuzzedDataProvider.h>

#include "status/report.h"
#include "taketurns/error.h"

namespace {

/// Each job has one sender, which repeats a few spans.
void report_on_bursts(FuzzedDataProvider input) {
  using namespace taketurns;
  constexpr int64_t kSampled = 4'000'000'000'000'000;
  const auto number = [&] {
    return input.PickValueInArray<int64_t>({0, 1, 300, 10'000, 20'000, 100'000, 3'000'000, 1'000'000'000'000});
  };
  std::vector<telemetry::Snapshot> files;
  for (int job = 1; job <= 3; ++job) {
    std::string burst, spans;
    int64_t period = 0;
    for (int count = input.ConsumeIntegralInRange(1, 3); count > 0; --count) {
      const std::array span{number(), number(), number(), number(), number(), number()};
      period += span[0] + span[1];
      burst += fmt::format(",{}", fmt::join(span, ","));
    }
    const int bursts = input.ConsumeIntegralInRange(1, 40);
    for (int index = 0; index < bursts; ++index) spans += burst;
    const int64_t first = input.ConsumeBool() ? 0 : kSampled - (bursts + 1) * period;
    for (const int end : {0, 1}) {
      files.push_back(telemetry::parse_snapshot(fmt::format(
          R"({{"taketurns_status":1,"job":"j{0}","rank":{1},"endpoints":[{{"id":"{0}{1}","sampled":{3},"sending":[{4}],)"
          R"("peers":[{{"endpoint":"{0}{2}","round_trip":{5},"recent":{{"delivered":9}}}}]}}]}})",
          job, end, 1 - end, first + bursts * period, end == 0 ? fmt::format("{},0,0,0,0,0{}", first, spans) : "",
          input.ConsumeBool() ? -number() : number())));
    }
  }
  const status::Report report = status::analyze(files, {});
  std::string text = to_text(report, {}) + to_json(report);
  try {
    text += to_scenario(report);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): no job has sent anything.
  }
  for (const char* const wrong : {"nan", "inf", "null"}) {
    if (text.find(wrong) != std::string::npos) std::abort();
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace taketurns;
  // Chance would seldom get inside a valid file, so each part is also spliced into this one.
  const std::string valid =
      R"({"taketurns_status":1,"job":"a","rank":0,"host":"h","written":1,"endpoints":[{"id":"1","sampled":90000,)"
      R"("sampled_unix":1,"failure":"","expects_data":true,"sending":[9,9000,9000,7,1,0,9000,9000,9000,7,1,0],)"
      R"("waiting":[1,9,9,0,0,0],"groups":[{"id":"1","size":2,"called":2,"finished":1,"collective_wait":9000000,"dead":[1]}],)"
      R"("peers":[{"endpoint":"12","clock_offset":5,"is_silent":true,"recent":{"delivered":2000000,"busy":5}}]}]})";
  const std::string input(data, data + size);
  std::vector<telemetry::Snapshot> snapshots;
  for (size_t at = 0; at + 2 < size; at = std::min(input.find('\0', at + 2), size) + 1) {
    const size_t place = (data[at] * 256U + data[at + 1]) % valid.size();
    for (const std::string& text : {std::string(&input[at]), std::string(valid).insert(place, &input[at + 2])}) {
      try {
        snapshots.push_back(telemetry::parse_snapshot(text));
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): this is the right way to fail.
      }
    }
  }
  const status::Report report = status::analyze(snapshots, {});
  if ((to_text(report, {}) + to_json(report)).find('\x1b') != std::string::npos) std::abort();
  if (size % 8 == 0) report_on_bursts({data, size});  // It takes far longer.
  return 0;
}
