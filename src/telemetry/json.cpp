// A snapshot's JSON form. Times are whole microseconds, and rates bits per second.
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <charconv>
#include <utility>

#include "taketurns/error.h"
#include "telemetry/snapshot.h"

namespace taketurns::telemetry {
namespace {

using Json = nlohmann::json;
using std::chrono::microseconds;

constexpr const char* kVersionKey = "taketurns_status";
constexpr int kVersion = 1;
// Sums of a few such times still fit a Duration.
constexpr int64_t kMaxMicroseconds = 4'000'000'000'000'000;
constexpr int64_t kMaxCount = int64_t{1} << 62;
constexpr int kMaxInt = 1 << 30;
constexpr size_t kNumbersInASegment = 6;
// Anyone may put a file into a shared folder. These bound its time and memory, and are far above what a process writes.
constexpr size_t kMaxEndpoints = 1024;
constexpr ptrdiff_t kMaxValues = 2'000'000;
constexpr ptrdiff_t kMaxListsAndObjects = 400'000;

template <typename Given, typename Type>
concept Is = std::same_as<std::remove_const_t<Given>, Type>;

/// An identity is written as text, since many readers of JSON round large numbers.
template <typename Number>
struct Hex {
  Number& value;
};
template <typename Number>
Hex(Number&) -> Hex<Number>;

void each_field(Is<TrafficCounts> auto& counts, const auto& field) {
  field("delivered", counts.delivered);
  field("retransmitted", counts.retransmitted);
  field("lost_without_queue", counts.lost_without_queue);
  field("busy", counts.busy);
  field("contested", counts.contested);
  field("queue_there", counts.queue_there);
  field("queue_back", counts.queue_back);
}

void each_field(Is<PeerActivity> auto& peer, const auto& field) {
  field("endpoint", Hex{peer.endpoint});
  field("address", peer.address);
  field("rank", peer.rank);
  field("recent", peer.recent);
  field("nic_rate", peer.nic_rate);
  field("round_trip", peer.round_trip);
  field("noise", peer.noise);
  field("clock_offset", peer.clock_offset);
  field("is_silent", peer.is_silent);
  field("has_unread", peer.has_unread);
  field("is_delivering", peer.is_delivering);
}

void each_field(Is<MessageWait> auto& wait, const auto& field) {
  field("peer", wait.peer);
  field("is_listening", wait.is_listening);
  field("length", wait.length);
}

void each_field(Is<RanksWait> auto& wait, const auto& field) {
  field("ranks", wait.ranks);
  field("length", wait.length);
}

void each_field(Is<GroupActivity> auto& group, const auto& field) {
  field("id", Hex{group.id});
  field("rank", group.rank);
  field("size", group.size);
  field("has_job_ranks", group.has_job_ranks);
  field("is_successor", group.is_successor);
  field("is_over", group.is_over);
  field("opened", group.opened);
  field("called", group.called);
  field("finished", group.finished);
  field("collective_wait", group.collective_wait);
  field("message_waits", group.message_waits);
  field("successes", group.successes);
  field("since_success", group.since_success);
  field("carried", group.carried);
  field("failed_collective", group.failed_collective);
  field("failed_peer", group.failed_peer);
  field("dead", group.dead);
  field("gone", group.gone);
  field("missed", group.missed);
  field("has_aborted", group.has_aborted);
  field("is_excluded", group.is_excluded);
  field("is_outlived", group.is_outlived);
}

void each_field(Is<EndpointActivity> auto& endpoint, const auto& field) {
  field("id", Hex{endpoint.id});
  field("address", endpoint.address);
  field("site", Hex{endpoint.site});
  field("is_closed", endpoint.is_closed);
  field("sampled", endpoint.sampled);
  field("sampled_unix", endpoint.sampled_unix);
  field("total", endpoint.total);
  field("waited", endpoint.waited);
  field("received", endpoint.received);
  field("bursts", endpoint.bursts);
  field("collectives", endpoint.collectives);
  field("unawaited", endpoint.unawaited);
  field("timer_lateness", endpoint.timer_lateness);
  field("nics_down", endpoint.nics_down);
  field("expects_data", endpoint.expects_data);
  field("failure", endpoint.failure);
  field("failed", endpoint.failed);
  field("has_failed_call", endpoint.has_failed_call);
  field("sending", endpoint.sending);
  field("waiting", endpoint.waiting);
  field("peers", endpoint.peers);
  field("groups", endpoint.groups);
}

void each_field(Is<Snapshot> auto& snapshot, const auto& field) {
  field("job", snapshot.process.job);
  field("is_job_named", snapshot.process.is_job_named);
  field("rank", snapshot.process.rank);
  field("launched", snapshot.process.launched);
  field("is_supervised", snapshot.process.is_supervised);
  field("host", snapshot.process.host);
  field("network", Hex{snapshot.process.network});
  field("pid", snapshot.process.pid);
  field("instance", Hex{snapshot.process.instance});
  field("started", snapshot.started);
  field("written", snapshot.written);
  field("folder_clock_lead", snapshot.folder_clock_lead);
  field("has_ended", snapshot.has_ended);
  field("exit_code", snapshot.exit_code);
  field("endpoints", snapshot.endpoints);
  field("outside_waits", snapshot.outside_waits);
  field("busiest_nic", snapshot.nic_load.busiest);
  field("own_traffic", snapshot.nic_load.own);
}

/// Writes the text directly. A tree of values allocates as it is destroyed, which aborts a process without memory.
class Encoder {
 public:
  std::string file(const Snapshot& snapshot) && {
    print("{{\"{}\":{}", kVersionKey, kVersion);
    add_fields(snapshot);
    return std::move(text_) + "}\n";
  }

 private:
  template <typename Value>
  void add(const Value& value) {
    if constexpr (std::is_integral_v<Value>) {
      print("{}", value);
    } else {
      text_ += '{';
      add_fields(value);
      text_ += '}';
    }
  }
  template <typename Item>
  void add(const std::vector<Item>& items) {
    text_ += '[';
    for (const Item& item : items) {
      separate();
      add(item);
    }
    text_ += ']';
  }
  void add(const std::string& text) { text_ += Json(text).dump(-1, ' ', true, Json::error_handler_t::replace); }
  void add(Hex<const uint64_t> id) { print("\"{:x}\"", id.value); }
  void add(Duration time) { add(floor<microseconds>(time).count()); }
  void add(Time time) { add(time.time_since_epoch()); }
  void add(Bytes size) { add(size.count()); }
  void add(Rate rate) { add(static_cast<int64_t>(rate.bits_per_second())); }

  // One flat list, in which each segment begins with the gap before it and its length.
  void add(const std::vector<Segment>& segments) {
    const auto count = [](Duration time) { return floor<microseconds>(time).count(); };
    std::vector<int64_t> numbers;
    int64_t end = 0;
    for (const Segment& each : segments) {
      const int64_t start = count(each.start.time_since_epoch());
      const int64_t gap = start - std::exchange(end, count(each.end.time_since_epoch()));
      numbers.insert(numbers.end(), {gap, end - start, count(each.busy), each.delivered.count(), count(each.queue),
                                     count(each.overlapped)});
    }
    add(numbers);
  }

  void add_fields(const auto& object) {
    each_field(object, [this](const char* name, const auto& field) {
      separate();
      print("\"{}\":", name);
      add(field);
    });
  }
  void separate() {
    if (text_.back() != '{' && text_.back() != '[') text_ += ',';
  }
  template <typename... Values>
  void print(fmt::format_string<Values...> format, Values&&... values) {
    text_ += fmt::format(format, std::forward<Values>(values)...);
  }

  std::string text_;
};

void require(bool condition, const char* cause) {
  if (!condition) throw Error(ErrorCode::invalid_argument, cause);
}

int64_t whole_number(const Json& json, int64_t least, int64_t greatest) {
  require(json.is_number_integer() && (!json.is_number_unsigned() || json.get<uint64_t>() <= uint64_t{INT64_MAX}),
          "a value is not a whole number");
  const auto number = json.get<int64_t>();
  require(number >= least && number <= greatest, "a number is out of range");
  return number;
}

/// A field that is missing keeps its default, and an unknown one is ignored, so releases can add fields.
struct Decoder {
  template <typename Value>
  void operator()(const Json& json, Value& value) const {
    require(json.is_object(), "a value is not an object");
    each_field(value, [&](const char* name, auto&& field) {
      if (const auto found = json.find(name); found != json.end()) (*this)(*found, field);
    });
  }
  template <typename Item>
  void operator()(const Json& json, std::vector<Item>& items) const {
    require(json.is_array(), "a value is not a list");
    require(!std::same_as<Item, EndpointActivity> || json.size() <= kMaxEndpoints, "it lists over 1,024 endpoints");
    for (const Json& item : json) (*this)(item, items.emplace_back());
  }
  void operator()(const Json& json, Hex<uint64_t>& id) const {
    const auto& text = json.get_ref<const std::string&>();
    require(std::from_chars(text.data(), text.data() + text.size(), id.value, 16).ec == std::errc(),
            "an id is malformed");
  }
  void operator()(const Json& json, bool& flag) const { json.get_to(flag); }
  void operator()(const Json& json, std::string& text) const { json.get_to(text); }
  void operator()(const Json& json, int& number) const { number = static_cast<int>(whole_number(json, -1, kMaxInt)); }
  void operator()(const Json& json, uint64_t& number) const { number = whole_number(json, 0, kMaxCount); }
  void operator()(const Json& json, Bytes& size) const { size = Bytes(whole_number(json, 0, kMaxCount)); }
  void operator()(const Json& json, Rate& rate) const {
    rate = Rate::bits_per_second(static_cast<double>(whole_number(json, 0, kMaxCount)));
  }
  void operator()(const Json& json, Duration& time) const { time = length(json, -kMaxMicroseconds); }
  void operator()(const Json& json, Time& time) const { time = Time(length(json)); }

  void operator()(const Json& json, std::vector<Segment>& segments) const {
    require(json.is_array() && json.size() % kNumbersInASegment == 0, "a list of segments is malformed");
    Time end;
    const auto advance = [&end](const Json& step) {
      end += length(step);
      require(end.time_since_epoch() <= microseconds(kMaxMicroseconds), "a time is out of range");
      return end;
    };
    for (size_t at = 0; at < json.size(); at += kNumbersInASegment) {
      Segment& each = segments.emplace_back(Segment{advance(json[at]), advance(json[at + 1])});
      each.busy = std::min(length(json[at + 2]), each.end - each.start);
      (*this)(json[at + 3], each.delivered);
      (*this)(json[at + 4], each.queue);
      each.overlapped = std::min(length(json[at + 5]), each.busy);
    }
  }

  static Duration length(const Json& json, int64_t least = 0) {
    return microseconds(whole_number(json, least, kMaxMicroseconds));
  }
};

}  // namespace

std::string to_json(const Snapshot& snapshot) { return Encoder().file(snapshot); }

Snapshot parse_snapshot(std::string_view text) {
  const auto count = [text](char sign) { return std::ranges::count(text, sign); };
  require(count(',') <= kMaxValues, "it holds over 2,000,000 values");
  require(count('[') + count('{') <= kMaxListsAndObjects, "it holds over 400,000 lists and objects");
  const Json json = Json::parse(text, nullptr, false);
  require(!json.is_discarded(), "it is not JSON, or is cut short");
  require(json.contains(kVersionKey), "it is not a status file");
  require(json[kVersionKey] == kVersion, "it was written by a later release");
  Snapshot snapshot;
  try {
    Decoder()(json, snapshot);
  } catch (const Json::exception&) {
    require(false, "a value has the wrong type");
  }
  return snapshot;
}

}  // namespace taketurns::telemetry
