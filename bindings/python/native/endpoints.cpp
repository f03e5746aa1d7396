// Endpoint and GroupEndpoint.
#include "base/arguments.h"
#include "bindings.h"
#include "digests.h"
#include "taketurns/prometheus.h"

namespace py = pybind11;
using namespace py::literals;

namespace taketurns::python {
namespace {

EndpointOptions options_of(const Key& key, const std::string& listen, int lanes, const std::string& policy,
                           double nic_bits_per_second, uint32_t mtu, double queue_budget, int paths,
                           const std::optional<std::string>& ports, int local_processes, int ack_dscp, bool gso,
                           std::optional<bool> shared_memory, int dscp, bool own_class, const std::string& interfaces) {
  Settings settings{.policy = parse_policy(policy),
                    .nic_rate = Rate::bits_per_second(not_negative(nic_bits_per_second, "nic_bits_per_second")),
                    .mtu = Bytes(mtu),
                    .queue_budget = seconds_argument(queue_budget, "queue_budget"),
                    .paths = paths,
                    .ack_dscp = ack_dscp,
                    .ports = ports ? parse_port_range(*ports) : PortRange(),
                    .gso = gso,
                    .shared_memory = shared_memory,
                    .dscp = dscp,
                    .own_class = own_class};
  if (local_processes < 1) throw Error(ErrorCode::invalid_argument, "local_processes must be at least 1");
  settings.ports.endpoints = local_processes;
  return {.listen = Address::resolve(listen),
          .key = key,
          .settings = settings,
          .lanes = lanes,
          .local_processes = local_processes,
          .interfaces = interfaces};
}

StreamOptions stream_options(bool durable, bool no_rivals, bool seekable, double timeout,
                             const std::optional<Cursor>& resume_from, bool accepts_new_peer,
                             std::optional<uint32_t> attempt, std::optional<uint32_t> peer_attempt,
                             const std::optional<std::filesystem::path>& attempts_folder,
                             const std::string& receiver_name) {
  return {.durable = durable,
          .no_rivals = no_rivals,
          .timeout = seconds_argument(timeout, "timeout"),
          .resume_from = resume_from,
          .seekable = seekable,
          .accepts_new_peer = accepts_new_peer,
          .attempt = attempt,
          .peer_attempt = peer_attempt,
          .attempts_folder = attempts_folder.value_or(""),
          .receiver_name = receiver_name};
}

Endpoint* open_endpoint(EndpointOptions options, const std::optional<std::filesystem::path>& state_folder) {
  options.state_folder = state_folder.value_or("");
  return new Endpoint(options);
}

GroupEndpoint* open_group_endpoint(EndpointOptions options, int shards, const std::string& site) {
  return new GroupEndpoint({std::move(options), shards, site});
}

/// Takes the arguments of `read_options`, and then any of `open`'s own.
template <typename Self, typename... Own, typename... Values>
auto constructor(Self* (*open)(EndpointOptions, Own...), EndpointOptions (*read_options)(Values...)) {
  return py::init([=](Values... values, Own... own) {
    const LogOptions log = log_to_python();
    return Holder<Self>(without_gil([&] {
      EndpointOptions options = read_options(values...);
      options.log = log;
      return open(std::move(options), own...);
    }));
  });
}

Holder<SharedSender> open_sender(Endpoint& endpoint, const std::string& peer, const std::string& name, bool durable,
                                 bool no_rivals, bool seekable, double timeout,
                                 const std::optional<Cursor>& resume_from, bool accepts_new_peer,
                                 std::optional<uint32_t> attempt, std::optional<uint32_t> peer_attempt,
                                 const std::optional<std::filesystem::path>& attempts_folder,
                                 const std::string& receiver_name, bool urgent, std::optional<uint64_t> queue_limit,
                                 std::optional<uint64_t> uncommitted_limit, const std::string& source_version,
                                 bool checks_source) {
  const std::optional<Bytes> limit = queue_limit ? std::optional(bytes_argument(*queue_limit)) : std::nullopt;
  SenderOptions options{stream_options(durable, no_rivals, seekable, timeout, resume_from, accepts_new_peer, attempt,
                                       peer_attempt, attempts_folder, receiver_name),
                        urgent};
  options.source_version = source_version;
  options.checks_source = checks_source;
  if (uncommitted_limit) options.uncommitted_limit = bytes_argument(*uncommitted_limit);
  return Holder<SharedSender>(
      without_gil([&] { return new SharedSender(endpoint.open_sender(peer, name, options, limit)); }));
}

Holder<SharedReceiver> open_receiver(Endpoint& endpoint, const std::string& name, bool durable, bool no_rivals,
                                     bool seekable, double timeout, const std::optional<Cursor>& resume_from,
                                     bool accepts_new_peer, std::optional<uint32_t> attempt,
                                     std::optional<uint32_t> peer_attempt,
                                     const std::optional<std::filesystem::path>& attempts_folder,
                                     const std::string& receiver_name, uint64_t window, uint64_t max_message,
                                     bool at_least_once) {
  ReceiverOptions options{stream_options(durable, no_rivals, seekable, timeout, resume_from, accepts_new_peer, attempt,
                                         peer_attempt, attempts_folder, receiver_name),
                          bytes_argument(window), bytes_argument(max_message)};
  options.at_least_once = at_least_once;
  return Holder<SharedReceiver>(without_gil([&] { return new SharedReceiver(endpoint.open_receiver(name, options)); }));
}

uint64_t extend_digest(Endpoint& endpoint, uint64_t digest, py::handle data) {
  return digest_in_pieces(digest, data, std::bind_front(&Endpoint::extend_digest, &endpoint));
}

/// Takes any mapping, where pybind11's own conversion may insist on a dict.
std::map<std::string, std::string> labels_argument(const py::object& labels) {
  try {
    return py::dict(labels).cast<std::map<std::string, std::string>>();
  } catch (const py::cast_error&) {
    throw py::type_error("labels must map strings to strings");
  }
}

/// Defines a class with the methods that both kinds of endpoint have. Its constructor ends with the `own` arguments.
template <typename Self, typename Open, typename Listen, typename... Own>
py::class_<Self, Holder<Self>> endpoint_class(py::module_& module, const char* name, const char* help, Open open,
                                              const Listen& listen, const Own&... own) {
  const Settings usual;
  py::class_<Self, Holder<Self>> type(module, name, help);
  type.def(constructor(open, &options_of), "key"_a, listen, py::kw_only(), "lanes"_a = 0,
           "policy"_a = to_string(usual.policy), "nic_bits_per_second"_a = 0, "mtu"_a = 0,
           "queue_budget"_a = to_seconds(usual.queue_budget), "paths"_a = usual.paths, "ports"_a = py::none(),
           "local_processes"_a = 1, "ack_dscp"_a = usual.ack_dscp, "gso"_a = usual.gso, "shared_memory"_a = py::none(),
           "dscp"_a = usual.dscp, "own_class"_a = usual.own_class, "interfaces"_a = "", own...)
      .def_property_readonly("lanes", [](Self& self) { return without_gil([&] { return self.lanes(); }); })
      .def_property_readonly("address",
                             [](Self& self) { return without_gil([&] { return to_string(self.address()); }); })
      .def(
          "declare_burst",
          [](Self& self, uint64_t size) { without_gil([&] { self.declare_burst(bytes_argument(size)); }); }, "size"_a,
          "Says that a burst of this many bytes begins. Without this, bursts are learned.")
      .def(
          "set_computing",
          [](Self& self, bool is_computing) { without_gil([&] { self.set_computing(is_computing); }); },
          "is_computing"_a.noconvert(),
          "Say True each time that you hand over data and go on computing, and False when you begin to wait for it.")
      .def("statistics",
           [](Self& self) { return to_python(without_gil([&] { return to_record(self.statistics()); })); })
      .def(
          "events",
          [](Self& self, uint64_t after) { return to_python(without_gil([&] { return self.events(after); })); },
          "after"_a = 0, "The events that are still kept and have a number above `after`, in order.")
      .def(
          "prometheus",
          [](Self& self, const py::object& labels) {
            const auto named = labels_argument(labels);
            return without_gil([&] { return to_prometheus(self.statistics(), named); });
          },
          "labels"_a = py::dict(), "The statistics in Prometheus's text format, with `labels` on every sample.");
  return type;
}

/// Makes the stream that `open` returns keep its endpoint alive. py::keep_alive<0, 1> would, but in pybind11 3.1.0 it
/// also runs when the arguments did not convert, and then crashes for want of a result.
template <typename Stream, typename... Arguments>
auto keeping_endpoint(Holder<Stream> (*open)(Endpoint&, Arguments...)) {
  return [open](Endpoint& endpoint, Arguments... arguments) {
    py::object stream = py::cast(open(endpoint, arguments...));
    py::detail::keep_alive_impl(stream, py::cast(&endpoint, py::return_value_policy::reference));
    return stream;
  };
}

/// Defines a method that opens a stream.
template <typename Open, typename... Names>
auto opener(py::class_<Endpoint, Holder<Endpoint>>& type, const char* name, Open open, const Names&... names) {
  return [=, &type](const auto&... own_options) {
    type.def(name, keeping_endpoint(open), names..., py::kw_only(), "durable"_a = false, "no_rivals"_a = false,
             "seekable"_a = false, "timeout"_a = to_seconds(StreamOptions().timeout), "resume_from"_a = py::none(),
             "accepts_new_peer"_a = false, "attempt"_a = py::none(), "peer_attempt"_a = py::none(),
             "attempts_folder"_a = py::none(), "receiver_name"_a = "", own_options...,
             "The two ends of a stream find each other by name, and may open in either order.");
  };
}

}  // namespace

void bind_endpoints(py::module_& module) {
  auto type =
      endpoint_class<Endpoint>(module, "Endpoint", "A UDP port with a thread that serves its streams.", &open_endpoint,
                               "listen"_a = to_string(EndpointOptions().listen), "state_folder"_a = py::none());
  opener(type, "open_sender", &open_sender, "peer"_a, "name"_a)("urgent"_a = false, "queue_limit"_a = py::none(),
                                                                "uncommitted_limit"_a = py::none(),
                                                                "source_version"_a = "", "checks_source"_a = false);
  opener(type, "open_receiver", &open_receiver, "name"_a)("window"_a = ReceiverOptions().window.count(),
                                                          "max_message"_a = ReceiverOptions().max_message.count(),
                                                          "at_least_once"_a = false);
  type.def("extend_digest", &extend_digest, "digest"_a, "data"_a,
           "A cursor's digest continued over `data`. It starts at zero.");
  type.def(
      "poll", [](Endpoint& self) { return without_gil([&] { return self.poll(); }); },
      "Serves the endpoint for one pass on this thread, and never sleeps. Returns whether more work is ready at once.");
  type.def(
      "fileno", [](Endpoint& self) { return without_gil([&] { return self.descriptor(); }); },
      "A descriptor that is readable whenever poll() has work.");
  define_close(
      type, [](Endpoint& self) { without_gil([&] { self.close(); }); },
      "Closes its streams, and frees the port and the state folder.");

  endpoint_class<GroupEndpoint>(module, "GroupEndpoint", "A process's place on the network, which its groups share.",
                                &open_group_endpoint, "listen"_a, "shards"_a = 0, "site"_a = "");
}

}  // namespace taketurns::python
