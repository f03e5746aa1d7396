#include <fmt/format.h>

#include <cstring>
#include <deque>
#include <unordered_map>

#include "c/boundary.h"
#include "taketurns/fields.h"
#include "taketurns/prometheus.h"

using namespace taketurns;
using namespace taketurns::capi;

namespace {

/// The C structure, with all that it points to.
class Snapshot : public taketurns_statistics {
 public:
  explicit Snapshot(Statistics statistics) : source_(std::move(statistics)) {
    for (const Field& field : to_record(source_).fields) add_values(std::string(field.name), field.value);
    values = values_.data();
    value_count = values_.size();
  }

  const Statistics& source() const { return source_; }

  const taketurns_statistic* find(std::string_view name) const {
    const auto found = places_.find(name);
    return found != places_.end() ? &values_[found->second] : nullptr;
  }

 private:
  void add_values(const std::string& name, const Value& value) {
    std::visit([&](const auto& content) { add(name, content); }, value.content);
  }
  void add(const std::string& name, const Record& record) {
    for (const Field& field : record.fields) add_values(fmt::format("{}.{}", name, field.name), field.value);
  }
  void add(const std::string& name, const List& list) {
    for (size_t index = 0; index < list.size(); ++index) add_values(fmt::format("{}[{}]", name, index), list[index]);
  }
  void add(const std::string& name, const std::string& text) { add_value({keep(name), keep(text)}); }
  void add(const std::string& name, const Error& error) {
    add_value({keep(name), keep(error.what()), static_cast<double>(error.code())});
  }
  void add(const std::string& name, std::monostate) { add_value({keep(name), ""}); }
  void add(const std::string& name, auto number) { add_value({keep(name), nullptr, static_cast<double>(number)}); }

  void add_value(const taketurns_statistic& value) {
    places_.emplace(value.name, values_.size());
    values_.push_back(value);
  }

  const char* keep(std::string_view text) { return texts_.emplace_back(text).c_str(); }

  Statistics source_;
  std::deque<std::string> texts_;
  std::vector<taketurns_statistic> values_;
  std::unordered_map<std::string_view, size_t> places_;
};

}  // namespace

taketurns_result taketurns_endpoint_statistics(const taketurns_endpoint* endpoint, taketurns_statistics** statistics) {
  return create(statistics, [&] { return new Snapshot(required(endpoint, "endpoint")->endpoint.statistics()); });
}

taketurns_result taketurns_group_endpoint_statistics(const taketurns_group_endpoint* endpoint,
                                                     taketurns_statistics** statistics) {
  return create(statistics, [&] { return new Snapshot(required(endpoint, "endpoint")->endpoint.statistics()); });
}

const taketurns_statistic* taketurns_statistics_find(const taketurns_statistics* statistics, const char* name) {
  return statistics != nullptr && name != nullptr ? static_cast<const Snapshot*>(statistics)->find(name) : nullptr;
}

taketurns_result taketurns_statistics_prometheus(const taketurns_statistics* statistics, const char* const* labels,
                                                 char** text) {
  return create(text, [&] {
    std::map<std::string, std::string> named;
    for (; labels && labels[0]; labels += 2) named[labels[0]] = required(labels[1], "a label's value");
    const Statistics& source = static_cast<const Snapshot*>(required(statistics, "statistics"))->source();
    char* copy = strdup(to_prometheus(source, named).c_str());
    if (copy == nullptr) throw std::bad_alloc();
    return copy;
  });
}

void taketurns_statistics_free(taketurns_statistics* statistics) { delete static_cast<Snapshot*>(statistics); }
