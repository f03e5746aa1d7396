#include "loan.h"

#include <fmt/core.h>
#include <pthread.h>

#include <mutex>

namespace py = pybind11;

namespace taketurns::python {
namespace {

struct Dropped {
  std::mutex mutex;
  std::vector<Loan::View> views;
};

// Never destroyed, since network threads may outlive the interpreter. A forked child starts afresh, since one of those
// may have held the mutex.
Dropped& dropped() {
  static Dropped* instance = nullptr;
  [[maybe_unused]] static const int once =
      (instance = new Dropped, pthread_atfork(nullptr, nullptr, [] { instance = new Dropped; }));
  return *instance;
}

std::string_view format_of(const Py_buffer& view) { return view.format != nullptr ? view.format : "B"; }

// The names of a structure's fields stand between colons.
bool holds_objects(std::string_view format) {
  bool in_name = false;
  for (const char code : format) {
    in_name ^= code == ':';
    if (code == 'O' && !in_name) return true;
  }
  return false;
}

std::optional<DataType> known_type_of(const Py_buffer& view) {
  constexpr std::pair<std::string_view, DataType> kCodes[] = {
      {"?", DataType::boolean}, {"b", DataType::int8},    {"B", DataType::uint8},   {"h", DataType::int16},
      {"H", DataType::uint16},  {"il", DataType::int32},  {"IL", DataType::uint32}, {"lq", DataType::int64},
      {"LQ", DataType::uint64}, {"e", DataType::float16}, {"f", DataType::float32}, {"d", DataType::float64}};
  std::string_view format = format_of(view);
  if (format.find_first_of("@=<") == 0) format.remove_prefix(1);
  for (const auto& [codes, type] : kCodes) {
    const bool named = format.size() == 1 && codes.find(format) != std::string_view::npos;
    if (named && size_of(type) == static_cast<size_t>(view.itemsize)) return type;
  }
  return std::nullopt;
}

DataType type_of(const Py_buffer& view) {
  if (const std::optional<DataType> type = known_type_of(view)) return *type;
  throw Error(ErrorCode::invalid_argument, fmt::format("cannot reduce elements of format '{}'", format_of(view)));
}

ElementType stated_type_of(const Py_buffer& view) {
  if (const std::optional<DataType> type = known_type_of(view)) return *type == DataType::uint8 ? ElementType() : *type;
  std::string_view format = format_of(view);
  if (format.find_first_of("@=<") == 0) format.remove_prefix(1);
  const bool is_number = format.starts_with('Z') || format.starts_with('>');  // Complex, or big-endian.
  return is_number && format.size() <= 3 ? ElementType(fmt::format("format '{}'", format)) : ElementType();
}

}  // namespace

void Loan::Release::operator()(Py_buffer* view) const {
  PyBuffer_Release(view);
  delete view;
}

Loan::~Loan() {
  if (views_.empty()) return;
  const std::scoped_lock lock(dropped().mutex);
  for (View& view : views_) dropped().views.push_back(std::move(view));
}

Output Loan::borrow(py::handle buffer, bool writable) {
  View view(new Py_buffer{});
  if (PyObject_GetBuffer(buffer.ptr(), view.get(), PyBUF_FULL_RO) != 0) throw py::error_already_set();
  const auto refuse = [](const char* cause) { throw Error(ErrorCode::invalid_argument, cause); };
  if (PyBuffer_IsContiguous(view.get(), 'C') == 0) refuse("the buffer is not contiguous in C order");
  if (writable && view->readonly != 0) refuse("the buffer is read-only");
  if (holds_objects(format_of(*view))) refuse("the buffer holds Python objects, which mean nothing to another process");
  const Output bytes(static_cast<std::byte*>(view->buf), view->len);
  views_.push_back(std::move(view));
  return bytes;
}

DataType Loan::element_type() const {
  const DataType type = type_of(*views_.at(0));
  for (const View& view : views_) {
    if (type_of(*view) != type) throw Error(ErrorCode::invalid_argument, "the buffers' element types differ");
  }
  return type;
}

ElementType Loan::stated_type() const {
  ElementType stated;
  for (const View& view : views_) {
    const ElementType type = stated_type_of(*view);
    if (!type.goes_with(stated)) throw Error(ErrorCode::invalid_argument, "the buffers' element types differ");
    if (!type.name().empty()) stated = type;
  }
  return stated;
}

// Releasing a buffer can run any Python code, so these two first take the views out of its reach.
void Loan::give_back() { const std::vector<View> views = std::exchange(views_, {}); }

void return_dropped_loans() {
  std::vector<Loan::View> views;
  const std::scoped_lock lock(dropped().mutex);
  views.swap(dropped().views);
}

}  // namespace taketurns::python
