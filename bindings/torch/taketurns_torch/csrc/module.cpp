// What the Python half of the backend calls.
#include <pybind11/stl.h>
#include <taketurns/fields.h>
#include <taketurns/prometheus.h>
#include <taketurns_python/daemons.h>
#include <taketurns_python/other_threads.h>
#include <torch/csrc/Exceptions.h>
#include <torch/csrc/autograd/python_variable.h>
#include <torch/csrc/distributed/c10d/GroupRegistry.hpp>

#include "backend.h"
#include "environment.h"
#include "exit_status.h"
#include "futures.h"
#include "gloo_calls.h"
#include "host.h"
#include "kernels.h"
#include "leaving.h"
#include "log.h"
#include "signals.h"
#include "taketurns/outside_wait.h"

namespace taketurns::pytorch {
namespace {

struct ClosableWait {
  explicit ClosableWait(std::vector<int> ranks) : wait(std::move(ranks)) {}

  std::optional<OutsideWait> wait;
};

namespace py = pybind11;

/// Groups with the same key, owner, address and settings get the same endpoint, and so share the NIC and their bursts.
std::shared_ptr<GroupEndpoint> share_endpoint(const std::string& key, const std::string& owner,
                                              const std::string& listen, const std::string& interfaces,
                                              const Texts& texts, int local_processes) {
  using Kind = std::tuple<pid_t, std::string, std::string, std::string, std::string, Texts>;
  static std::map<Kind, std::weak_ptr<GroupEndpoint>> shared;
  std::erase_if(shared, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<GroupEndpoint>& slot = shared[{getpid(), owner, key, listen, interfaces, texts}];
  if (auto endpoint = slot.lock()) return endpoint;
  GroupEndpointOptions options{{.listen = Address::resolve(listen), .key = Key::from_text(key)}};
  options.local_processes = local_processes;
  options.interfaces = interfaces;
  options.log.hook = log_event;
  const JobSettings job = settings_from(texts);
  options.settings = job.settings;
  options.lanes = job.lanes;
  options.shards = job.shards;
  options.site = job.site;
  auto endpoint = std::make_shared<GroupEndpoint>(options);
  slot = endpoint;
  return endpoint;
}

/// Takes a backend to Python inside a process group, which PyTorch's own bindings find by name. Deriving from their
/// class instead would need the very pybind11 that PyTorch was built with, which a conda environment may not have.
class Carrier {
 public:
  explicit Carrier(const c10::intrusive_ptr<Backend>& backend)
      : name_(c10::str("taketurns carrier ", static_cast<const void*>(this))),
        id_(backend->id()),
        group_(c10::make_intrusive<c10d::ProcessGroup>(backend->getRank(), backend->getSize())) {
    group_->setBackend(c10::DeviceType::CPU, c10d::ProcessGroup::CUSTOM, backend);
    c10d::register_process_group(name_, group_);
  }
  Carrier(const Carrier&) = delete;
  Carrier& operator=(const Carrier&) = delete;
  ~Carrier() { c10d::unregister_process_group(name_); }

  const std::string& name() const { return name_; }
  const std::string& id() const { return id_; }

 private:
  std::string name_;
  std::string id_;
  c10::intrusive_ptr<c10d::ProcessGroup> group_;
};

void apply_settings(const Texts& texts, GroupOptions& options) {
  const JobSettings job = settings_from(texts);
  options.silence = job.silence;
  options.public_host = job.address;
  options.trust_closed_ports = job.trust_closed_ports;
  options.all_listening = true;                   // They have just told each other their ports.
  options.timeout_after_death = options.silence;  // A script that ends well closes its groups.
  options.callbacks_keep_their_calls = true;      // The threads that run futures' callbacks differ from rank to rank.
}

std::unique_ptr<Carrier> join(const std::string& id, std::shared_ptr<GroupEndpoint> endpoint, const std::string& name,
                              int rank, const std::vector<std::string>& members, std::vector<int> job_ranks,
                              double timeout, const Texts& texts, std::optional<int> anchor) {
  GroupOptions options{.rank = rank, .name = name, .timeout = from_seconds(timeout), .job_ranks = std::move(job_ranks)};
  options.member_names = members;
  options.anchor = anchor;
  apply_settings(texts, options);
  return std::make_unique<Carrier>(c10::make_intrusive<Backend>(id, std::move(endpoint), options));
}

std::unique_ptr<Carrier> carry(const c10::intrusive_ptr<Backend>& backend) {
  return std::make_unique<Carrier>(backend);
}

std::unique_ptr<Carrier> change(SharedGroup& last, std::vector<int> excluded, int newcomers,
                                std::optional<double> patience, bool ends_other_groups,
                                const py::function& release_gloo) {
  const ChangeOptions options{std::move(excluded), newcomers, patience ? from_seconds(*patience) : kForever};
  const auto release = [&](bool has_fault) {
    const py::gil_scoped_acquire gil;
    python::call(release_gloo, has_fault);
  };
  return carry(Backend::follow(last, {options, ends_other_groups, release}));
}

std::unique_ptr<Carrier> join_running(const std::shared_ptr<GroupEndpoint>& endpoint, const std::string& member,
                                      const std::string& name, double timeout, const Texts& texts) {
  GroupOptions options{.name = name, .timeout = from_seconds(timeout), .member_names = {member}};
  apply_settings(texts, options);
  return carry(Backend::await(Group::begin_join(*endpoint, options), endpoint));
}

#ifdef C10D_BACKEND_HAS_RECONFIGURE
std::unique_ptr<Carrier> unconfigured(const std::string& id, const std::shared_ptr<GroupEndpoint>& endpoint, int rank,
                                      int size, std::string addresses, double timeout, const Texts& texts) {
  GroupOptions options{.members = {endpoint->address()}, .timeout = from_seconds(timeout), .job_ranks = {rank}};
  apply_settings(texts, options);
  const auto backend = c10::make_intrusive<Backend>(id, endpoint, options);
  backend->await_reconfiguring(rank, size, std::move(addresses));
  return carry(backend);
}
#endif

template <class Read>
auto read_group(SharedGroup& shared, Read read) {
  std::invoke_result_t<Read, Group&> result{};
  TORCH_CHECK_VALUE(shared.call({}, [&](Group& group) { result = read(group); }),
                    "taketurns: the process group has been destroyed");
  return result;
}

std::string address_of(SharedGroup& shared) {
  return read_group(shared,
                    [](Group& group) { return to_string(group.endpoint().address()) + '/' + group.options().name; });
}

std::tuple<uint64_t, std::vector<int>> generation_of(SharedGroup& shared) {
  return read_group(shared,
                    [&](Group& group) { return std::tuple(group.generation(), group.change().previous_ranks); });
}

/// Returns the candidate that leads to the named endpoint, and the address that this one has there.
std::optional<std::pair<std::string, std::string>> locate(const GroupEndpoint& endpoint, const std::string& name,
                                                          const std::vector<std::string>& candidates, double patience) {
  std::vector<Address> addresses(candidates.size());
  std::ranges::transform(candidates, addresses.begin(), Address::resolve);
  const std::optional<Sighting> found = endpoint.locate(name, addresses, from_seconds(patience));
  if (!found) return std::nullopt;
  return std::pair(candidates[std::ranges::find(addresses, found->address) - addresses.begin()],
                   to_string(found->seen_as));
}

int newcomers_waiting(SharedGroup& shared) { return read_group(shared, std::mem_fn(&Group::newcomers_waiting)); }

bool has_failed_by_silence(SharedGroup& shared) {
  const std::optional<Error> error = read_group(shared, std::mem_fn(&Group::error));
  return error && error->code() == ErrorCode::peer_silent;
}

bool follows_unreached_ranks(SharedGroup& shared) {
  return read_group(shared, [](Group& group) { return group.change().had_unreached; });
}

bool is_busy(const SharedGroup& shared) { return !std::ranges::all_of(shared.unfinished(), &Task::has_ended); }

/// Another thread may be between two calls, as one that saves a checkpoint is.
bool is_done_with_gloo(const std::string& group) {
  return !may_have_gloo_calls(group) && python::other_threads() != python::OtherThreads::some;
}

/// Throws as a send or receive of this tensor would. A subclass may pass another tensor on.
void check_message(py::handle tensor, bool is_receive) {
  if (!THPVariable_CheckExact(tensor.ptr())) return;
  Buffers buffers;
  is_receive ? buffers.written(THPVariable_Unpack(tensor.ptr())) : buffers.shown(THPVariable_Unpack(tensor.ptr()));
}

/// Makes plain dictionaries and lists, which can be saved as JSON.
struct ToPython {
  py::object operator()(const Value& value) const { return std::visit(*this, value.content); }
  py::object operator()(const std::string& text) const { return py::bytes(text).attr("decode")("utf-8", "replace"); }
  py::object operator()(const Error& error) const { return (*this)(std::string(error.what())); }
  py::object operator()(const Record& record) const {
    py::dict fields;
    for (const Field& field : record.fields) fields[py::str(field.name)] = (*this)(field.value);
    return fields;
  }
  py::object operator()(const List& values) const {
    py::list list;
    for (const Value& value : values) list.append((*this)(value));
    return list;
  }
  py::object operator()(auto plain) const { return py::cast(plain); }
};

}  // namespace

PYBIND11_MODULE(taketurns_torch_native, module) {
  const WithoutGil without_gil;
  py::register_local_exception_translator([](std::exception_ptr thrown) {
    try {
      std::rethrow_exception(std::move(thrown));
    } catch (python_error& error) {
      error.restore();
    }
  });
  pass_lazy_views_on();
  note_dispatched_calls();
  bind_exit_status(module);
  bind_futures(module);
  bind_signals(module);
  py::class_<SharedGroup, std::shared_ptr<SharedGroup>>(module, "Group", py::module_local())
      .def("endpoint", &SharedGroup::endpoint, without_gil)
      .def("has_failed", &SharedGroup::has_failed, without_gil)
      .def("address", address_of, without_gil)
      .def("generation", generation_of, without_gil)
      .def("follows_unreached_ranks", follows_unreached_ranks, without_gil)
      .def("calls", &SharedGroup::calls, without_gil)
      .def(
          "note_call_that_never_began", [](SharedGroup& self) { self.note_call(std::nullopt); }, without_gil)
      .def("last_call_took_effect", &SharedGroup::last_call_took_effect, without_gil)
      .def("newcomers_waiting", newcomers_waiting, without_gil)
      .def("is_busy", is_busy, without_gil)
      .def("leave", leave, without_gil)
      .def("abort", &SharedGroup::abort, without_gil)
      .def(
          "name", [](const SharedGroup& self) { return self.options().name; }, without_gil)
      .def("has_deaths", &SharedGroup::has_deaths, without_gil)
      .def("has_failed_by_silence", has_failed_by_silence, without_gil)
      .def("change_among", &SharedGroup::change_among, without_gil)
      .def("loss_among", &SharedGroup::loss_among, without_gil)
      .def(
          "timeout", [](const SharedGroup& self) { return to_seconds(self.timeout()); }, without_gil)
      .def(
          "set_timeout", [](SharedGroup& self, double seconds) { self.set_timeout(from_seconds(seconds)); },
          without_gil);
  py::class_<GroupEndpoint, std::shared_ptr<GroupEndpoint>>(module, "Endpoint", py::module_local())
      .def_property_readonly("port", [](const GroupEndpoint& endpoint) { return endpoint.address().port; })
      .def("answer_to", &GroupEndpoint::answer_to, without_gil)
      .def("locate", locate, without_gil)
      .def_property_readonly("lanes", &GroupEndpoint::lanes)
      .def("declare_burst", [](const GroupEndpoint& endpoint, int64_t size) { endpoint.declare_burst(Bytes(size)); })
      .def("set_computing", &GroupEndpoint::set_computing, py::arg("is_computing").noconvert())
      .def("statistics", [](const GroupEndpoint& endpoint) { return ToPython()(to_record(endpoint.statistics())); })
      .def("events",
           [](const GroupEndpoint& endpoint, uint64_t after) {
             py::list events;
             for (const LogEvent& event : endpoint.events(after)) events.append(ToPython()(to_record(event)));
             return events;
           })
      .def("prometheus", [](const GroupEndpoint& endpoint, const Texts& labels) {
        return to_prometheus(endpoint.statistics(), labels);
      });
  py::class_<Carrier>(module, "Carrier", py::module_local())
      .def_property_readonly("name", &Carrier::name)
      .def_property_readonly("id", &Carrier::id);
  py::class_<ClosableWait>(module, "OutsideWait", py::module_local())
      .def(py::init<std::vector<int>>())
      .def("close", [](ClosableWait& self) { self.wait.reset(); });
  bind_environment(module);
  module.def("addresses_by_interface", addresses_by_interface);
  module.def("connections_to_port", connections_to_port);
  module.def("group_named", SharedGroup::named, without_gil);
  module.def("calls_of_this_thread", SharedGroup::calls_of_this_thread);
  module.def("check_message", check_message);
  module.def("is_done_with_gloo", is_done_with_gloo);
  module.def("silence_in", [](const Texts& texts) { return to_seconds(settings_from(texts).silence); });
  module.def("share_endpoint", share_endpoint);
  module.def("join", join, without_gil);
  module.def("change", change, without_gil);
  module.def("join_running", join_running, without_gil);
#ifdef C10D_BACKEND_HAS_RECONFIGURE
  module.def("unconfigured", unconfigured, without_gil);
#endif
  module.def("begin_exit", begin_exit);
  module.def("leave_at_exit", leave_at_exit, without_gil);
}

}  // namespace taketurns::pytorch
