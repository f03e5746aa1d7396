#include "doctor/json.h"

#include <nlohmann/json.hpp>

#include "taketurns/error.h"

namespace taketurns::doctor {
namespace {

using Json = nlohmann::ordered_json;

template <class Value>
concept Scalar = std::is_arithmetic_v<Value> || std::same_as<Value, std::string>;

struct Writer {
  static Json write(Duration time) { return time.count(); }
  static Json write(Bytes size) { return size.count(); }
  static Json write(Rate rate) { return rate.bits_per_second(); }
  template <class Value>
  static Json write(const std::optional<Value>& value) {
    return value ? write(*value) : Json();
  }
  template <class Value>
  static Json write(const std::vector<Value>& values) {
    Json list = Json::array();
    for (const Value& value : values) list.push_back(write(value));
    return list;
  }
  template <class Value>
  static Json write(const Value& value) {
    if constexpr (Scalar<Value>) {
      return value;
    } else {
      Json record;
      const auto visit = [&](const char* name, const auto& field) { record[name] = write(field); };
      Value::fields(value, visit);
      return record;
    }
  }
};

struct Reader {
  static void read(const Json& json, Duration& time) { time = Duration(json.get<int64_t>()); }
  static void read(const Json& json, Bytes& size) { size = Bytes(json.get<int64_t>()); }
  static void read(const Json& json, Rate& rate) { rate = Rate::bits_per_second(json.get<double>()); }
  template <class Value>
  static void read(const Json& json, std::optional<Value>& value) {
    if (!json.is_null()) read(json, value.emplace());
  }
  template <class Value>
  static void read(const Json& json, std::vector<Value>& values) {
    for (const Json& element : json) read(element, values.emplace_back());
  }
  template <class Value>
  static void read(const Json& json, Value& value) {
    if constexpr (Scalar<Value>) {
      json.get_to(value);
    } else {
      const auto visit = [&](const char* name, auto& field) { read(json.at(name), field); };
      Value::fields(value, visit);
    }
  }
};

// An interface's name need not be UTF-8.
std::string text_of(const Json& json, int indent) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace);
}

}  // namespace

std::string to_json(const End& end) { return text_of(Writer::write(end), -1); }

End end_from_json(std::string_view text) {
  try {
    End end;
    Reader::read(Json::parse(text), end);
    return end;
  } catch (const Json::exception& error) {
    throw Error(
        ErrorCode::incompatible,
        std::string("cannot read the other doctor's measurements; run one release on both hosts: ") + error.what());
  }
}

std::string to_json(const Measurements& measurements, const std::vector<Section>& sections) {
  Json all = Writer::write(measurements);
  for (const Section& section : sections) {
    for (const Finding& finding : section.findings) {
      all["findings"].push_back({{"section", section.title},
                                 {"topic", finding.topic},
                                 {"verdict", name_of(finding.verdict)},
                                 {"text", finding.text},
                                 {"remedy", finding.remedy}});
    }
  }
  return text_of(all, 2);
}

}  // namespace taketurns::doctor
