#include "taketurns/prometheus.h"

#include <fmt/format.h>

#include <cmath>

#include "taketurns/fields.h"
#include "telemetry/label.h"

namespace taketurns {
namespace {

std::string joined(const std::string& labels, const std::string& more) {
  return labels.empty() || more.empty() ? labels + more : labels + ',' + more;
}

void check_label_name(const std::string& name) {
  constexpr std::string_view kLetters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ_0123456789";
  if (name.empty() || name.find_first_not_of(kLetters) != std::string::npos || std::isdigit(name[0]) != 0 ||
      name.starts_with("__")) {
    throw Error(ErrorCode::invalid_argument, fmt::format("\"{}\" is not a valid Prometheus label name", name));
  }
  for (const std::string_view taken : {"peer", "activity", "stream", "end", "state", "error", "le"}) {
    if (name == taken) throw Error(ErrorCode::invalid_argument, fmt::format("the label \"{}\" is taken", name));
  }
}

template <typename Type>
const Type& get(const Value& value) {
  return std::get<Type>(value.content);
}

std::string text_of(const Value& value) {
  if (const auto* error = std::get_if<Error>(&value.content)) return std::string(to_string(error->code()));
  return std::holds_alternative<std::string>(value.content) ? get<std::string>(value) : "";
}

class Page {
 public:
  explicit Page(const std::map<std::string, std::string>& labels) : callers_labels_(labels) {
    for (const auto& [name, value] : labels) {
      check_label_name(name);
      common_labels_ = joined(common_labels_, label(name, value));
    }
  }

  /// Adds the samples of the record's fields and of the records within it. It leaves lists to the caller.
  void add(const Record& record, const std::string& labels = "") {
    for (const Field& field : record.fields) {
      std::visit([&](const auto& content) { add_field(field, content, labels); }, field.value.content);
    }
  }

  void add_stream(const Record& stream, std::string_view end) {
    static const Field state{.metric = "stream_state", .help = "1 for each open stream, labelled with its state."};
    const std::string labels = joined(label("stream", text_of(stream["name"])), label("end", end));
    std::string all = labels;
    for (const std::string_view name : {"peer", "state", "error"})
      all = joined(all, label(name, text_of(stream[name])));
    add_sample(state, "", all, 1);
    add(stream, labels);
  }

  std::string text() const { return fmt::to_string(fmt::join(families_, "")); }

 private:
  template <typename Content>
  void add_field(const Field& field, const Content& content, const std::string& labels) {
    if constexpr (std::is_arithmetic_v<Content>) {
      add_sample(field, "", labels, static_cast<double>(content) * field.metric_scale);
    }
  }

  // Text becomes a label that is named as its field is, unless the caller has taken that name.
  void add_field(const Field& field, const std::string& text, const std::string& labels) {
    std::string name(field.name);
    while (callers_labels_.contains(name)) name.insert(0, "taketurns_");
    if (field.choices.empty() && !text.empty()) add_sample(field, "", joined(labels, label(name, text)), 1);
    for (const std::string_view choice : field.choices) {
      add_sample(field, "", joined(labels, label(name, choice)), choice == text ? 1 : 0);
    }
  }

  void add_field(const Field& field, const Record& record, const std::string& labels) {
    if (record.type != "Histogram") return add(record, labels);
    const auto& bounds = get<List>(record["bounds"]);
    double count = 0;
    for (size_t bucket = 0; const Value& in_bucket : get<List>(record["counts"])) {
      count += static_cast<double>(get<int64_t>(in_bucket));
      const std::string bound = bucket < bounds.size() ? fmt::format("{:g}", get<double>(bounds[bucket++])) : "+Inf";
      add_sample(field, "_bucket", joined(labels, label("le", bound)), count);
    }
    add_sample(field, "_sum", labels, get<double>(record["sum"]));
    add_sample(field, "_count", labels, count);
  }

  // Only a histogram's samples have a suffix.
  void add_sample(const Field& field, std::string_view suffix, const std::string& own_labels, double value) {
    if (field.metric.empty()) return;
    const auto [place, is_new] = places_.try_emplace(field.metric, families_.size());
    if (is_new) {
      const std::string_view plain_type = field.metric.ends_with("_total") ? "counter" : "gauge";
      families_.push_back(fmt::format("# HELP taketurns_{0} {1}\n# TYPE taketurns_{0} {2}\n", field.metric, field.help,
                                      suffix.empty() ? plain_type : "histogram"));
    }
    const std::string labels = joined(common_labels_, own_labels);
    families_[place->second] +=
        fmt::format("taketurns_{}{}{} {}\n", field.metric, suffix, labels.empty() ? "" : '{' + labels + '}',
                    std::isnan(value) ? "NaN" : fmt::format("{}", value));
  }

  const std::map<std::string, std::string>& callers_labels_;
  std::string common_labels_;
  std::vector<std::string> families_;  // The format wants all the samples of one metric together.
  std::map<std::string_view, size_t> places_;
};

}  // namespace

std::string to_prometheus(const Statistics& statistics, const std::map<std::string, std::string>& labels) {
  Page page(labels);
  const Record all = to_record(statistics);
  std::map<std::string, int> flows_by_peer;  // Several names may lead to one address.
  for (const Value& flow : get<List>(all["flows"])) {
    std::string peer = text_of(get<Record>(flow)["peer"]);
    if (const int count = ++flows_by_peer[peer]; count > 1) peer += fmt::format("#{}", count);
    page.add(get<Record>(flow), label("peer", peer));
  }
  for (const Value& stream : get<List>(all["senders"])) page.add_stream(get<Record>(stream), "sender");
  for (const Value& stream : get<List>(all["receivers"])) page.add_stream(get<Record>(stream), "receiver");
  const std::string_view nic_label = labels.contains("nic") ? "taketurns_nic" : "nic";
  for (const Value& nic : get<List>(all["nics"]))
    page.add(get<Record>(nic), label(nic_label, text_of(get<Record>(nic)["name"])));
  page.add(all);
  return page.text();
}

}  // namespace taketurns
