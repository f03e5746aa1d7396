// The lab's CSV files: writing a name as a field, and reading rows without passing any over.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <filesystem>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/text.h"
#include "taketurns/error.h"

namespace taketurns {

/// Whether a spreadsheet would evaluate a cell that holds `text`. Quotes do not prevent that.
inline bool is_spreadsheet_formula(std::string_view text) { return trimmed(text).find_first_of("=+-@") == 0; }

/// `text` as one field of a CSV row, which a spreadsheet shows as text. A formula gets an apostrophe in front.
inline std::string csv_field(std::string_view text) {
  std::string field = is_spreadsheet_formula(text) ? "'" : "";
  // In many countries a spreadsheet splits rows at semicolons.
  if (text.find_first_of(",;\"\t\r\n") == std::string_view::npos) return field.append(text);
  for (const char letter : text) field.append(letter == '"' ? 2 : 1, letter);
  return '"' + field + '"';
}

/// Goes through the rows of a CSV file whose columns are known. It accepts a byte order mark, CRLF, empty rows, and
/// blanks or quotes around a field. A header may give the columns in another order, among others, or between semicolons
/// or tabs. No field may span lines.
class CsvReader {
 public:
  /// `text` and `header` must outlive the reader. `file` is for messages.
  CsvReader(std::string_view text, std::string_view header, std::filesystem::path file)
      : rest_(without_byte_order_mark(text)), header_(header), file_(std::move(file)) {
    split(header_, ',', columns_);
  }

  /// Moves to the next row that is neither empty nor the header. Returns false at the end.
  bool next() {
    while (!rest_.empty()) {
      const size_t newline = rest_.find('\n');
      const std::string_view row = rest_.substr(0, newline);
      has_newline_ = newline != std::string_view::npos;
      rest_.remove_prefix(has_newline_ ? newline + 1 : rest_.size());
      ++line_;
      split(row, separator_, fields_);
      if (std::ranges::all_of(fields_, &std::string_view::empty)) continue;
      if (std::exchange(is_first_row_, false) && read_header(row)) continue;
      if (!column_indices_.empty()) put_in_order();
      return true;
    }
    return false;
  }

  size_t line() const { return line_; }
  /// False only for a last row, whose writer may have been killed partway.
  bool has_newline() const { return has_newline_; }
  const std::vector<std::string_view>& fields() const { return fields_; }
  const std::vector<std::string_view>& columns() const { return columns_; }

  /// Whether the row has that column, and all of it is a number that fits. `base` is for whole numbers.
  template <typename Number, typename... Base>
  bool read(size_t column, Number& number, Base... base) const {
    if (column >= fields_.size()) return false;
    const auto [end, error] = std::from_chars(fields_[column].begin(), fields_[column].end(), number, base...);
    return error == std::errc() && end == fields_[column].end();
  }

  /// The error for the current row, whose first bad or missing field is `column`.
  Error unreadable(size_t column) const {
    const std::string cause = column < columns_.size() ? fmt::format("its `{}` is missing or wrong", columns_[column])
                                                       : "it has too many fields";
    return {ErrorCode::invalid_argument,
            fmt::format("{}:{}: cannot read this line: {}. The columns are {}", file_.string(), line_, cause, header_)};
  }

 private:
  static void split(std::string_view row, char separator, std::vector<std::string_view>& fields) {
    fields.clear();
    for (size_t from = 0, to = 0; from <= row.size(); from = ++to) {
      for (bool is_in_quotes = false; to < row.size() && (is_in_quotes || row[to] != separator); ++to) {
        is_in_quotes ^= row[to] == '"';
      }
      const std::string_view field = trimmed(row.substr(from, to - from));
      const bool is_quoted = field.size() >= 2 && field.front() == '"' && field.back() == '"';
      fields.push_back(is_quoted ? field.substr(1, field.size() - 2) : field);
    }
  }

  /// Whether the row names all the columns.
  bool read_header(std::string_view row) {
    std::vector<std::string_view> names;
    for (const char separator : {',', ';', '\t'}) {
      split(row, separator, names);
      std::vector<size_t> indices;
      for (const std::string_view column : columns_) {
        const auto name = std::ranges::find_if(names, [&](auto other) { return equal_ignoring_case(other, column); });
        if (name != names.end()) indices.push_back(name - names.begin());
      }
      if (indices.size() < columns_.size()) continue;
      separator_ = separator;
      if (names.size() > columns_.size() || !std::ranges::is_sorted(indices)) column_indices_ = indices;
      return true;
    }
    return false;
  }

  void put_in_order() {
    const std::vector<std::string_view> written = std::exchange(fields_, {});
    for (const size_t index : column_indices_) fields_.push_back(index < written.size() ? written[index] : "");
  }

  std::string_view rest_;
  std::string_view header_;
  std::filesystem::path file_;
  std::vector<std::string_view> columns_;
  std::vector<std::string_view> fields_;
  std::vector<size_t> column_indices_;  // Where the file has each column. Empty if it has just those, in order.
  char separator_ = ',';
  size_t line_ = 0;
  bool is_first_row_ = true;
  bool has_newline_ = true;
};

}  // namespace taketurns
