#include "values.h"

namespace py = pybind11;
using namespace py::literals;

namespace taketurns::python {
namespace {

py::object value_type(const char* name) { return py::module_::import("taketurns.values").attr(name); }
py::object from_errors(const char* name) { return py::module_::import("taketurns.errors").attr(name); }

// A peer's words need not be UTF-8, and may have been cut in the middle of a letter.
py::str text(std::string_view bytes) { return py::bytes(bytes).attr("decode")("utf-8", "replace"); }

py::object flow_to_python(const FlowStatistics& flow) {
  return value_type("FlowStatistics")("peer"_a = to_string(flow.peer), "activity"_a = to_string(flow.activity),
                                      "bits_per_second"_a = flow.rate.bits_per_second(), "weight"_a = flow.weight,
                                      "queueing_delay"_a = to_seconds(flow.queueing_delay),
                                      "round_trip"_a = to_seconds(flow.round_trip), "bytes_sent"_a = flow.sent.count(),
                                      "bytes_retransmitted"_a = flow.retransmitted.count(), "paths"_a = flow.paths,
                                      "slow_paths"_a = flow.slow_paths, "silent_paths"_a = flow.silent_paths);
}

py::object bursts_to_python(const BurstStatistics& bursts) {
  return value_type("BurstStatistics")(
      "completed"_a = bursts.completed, "expected_bytes"_a = bursts.expected_size.count(),
      "last_time"_a = to_seconds(bursts.last_time), "last_time_lost"_a = to_seconds(bursts.last_time_lost),
      "total_time_lost"_a = to_seconds(bursts.total_time_lost));
}

}  // namespace

py::object to_python(const Cursor& place) {
  // Every message needs one, so the type is looked up once. The GIL guards it; a static's own lock could deadlock.
  static PyObject* cursor_type = nullptr;
  if (cursor_type == nullptr) cursor_type = value_type("Cursor").release().ptr();
  return py::handle(cursor_type)(place.messages, place.bytes, place.digest, place.ended);
}

py::object to_python(const Error& error) {
  return from_errors("BY_CODE").attr("get")(static_cast<int>(error.code()), from_errors("Error"))(text(error.what()));
}

py::object to_python(const StreamStatus& status) {
  return value_type("StreamStatus")("name"_a = text(status.name), "state"_a = to_string(status.state),
                                    "peer"_a = status.peer ? std::optional(to_string(*status.peer)) : std::nullopt,
                                    "error"_a = to_python(status.error));
}

py::object to_python(const Statistics& statistics) {
  py::list flows;
  py::list senders;
  py::list receivers;
  for (const FlowStatistics& flow : statistics.flows) flows.append(flow_to_python(flow));
  for (const StreamStatus& stream : statistics.senders) senders.append(to_python(stream));
  for (const StreamStatus& stream : statistics.receivers) receivers.append(to_python(stream));
  return value_type("Statistics")(
      "flows"_a = flows, "senders"_a = senders, "receivers"_a = receivers,
      "bursts"_a = bursts_to_python(statistics.bursts), "timer_lateness"_a = to_seconds(statistics.timer_lateness),
      "packets_rejected"_a = statistics.packets_rejected, "warnings"_a = statistics.warnings);
}

void set_exception(const py::object& exception) {
  PyErr_SetObject(py::type::handle_of(exception).ptr(), exception.ptr());
}

void throw_seek_requested() {
  set_exception(from_errors("SeekRequestedError")("the receiver stands elsewhere: answer seek_request with seek()"));
  throw py::error_already_set();
}

}  // namespace taketurns::python
