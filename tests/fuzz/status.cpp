// Any bytes as status files, with a NUL between them. Each is read or refused, and the report holds no escape
// character.
#include "status/report.h"
#include "taketurns/error.h"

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
  return 0;
}
