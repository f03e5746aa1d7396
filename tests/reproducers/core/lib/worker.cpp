// One endpoint in a process of its own, which makes the public calls that it reads from standard input.
// A request is "ID CALL STREAM key=value...". Each runs on a thread of its own, and prints "ID JSON" when it ends.
#include <taketurns/endpoint.h>
#include <taketurns/selector.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <iostream>
#include <list>
#include <map>
#include <mutex>
#include <sstream>
#include <thread>
#include <vector>

using namespace taketurns;
using std::string;
using Buffer = std::vector<std::byte>;

struct Request {
  string id, call, stream;
  std::map<string, string> values;
  bool has(const string& key) const { return values.contains(key); }
  string text(const string& key) const { return has(key) ? values.at(key) : ""; }
  double number(const string& key, double otherwise = 0) const { return has(key) ? stod(text(key)) : otherwise; }
  Wait wait() const { return std::chrono::duration<double>(number("wait", 10)); }
};

string hex(std::span<const std::byte> bytes) {
  string text;
  for (const std::byte byte : bytes) (text += "0123456789abcdef"[int(byte) >> 4]) += "0123456789abcdef"[int(byte) & 15];
  return text;
}
Buffer unhex(const string& text) {
  Buffer bytes;
  for (size_t at = 0; at < text.size(); at += 2) bytes.push_back(std::byte(stoi(text.substr(at, 2), nullptr, 16)));
  return bytes;
}
string quote(std::string_view text) {
  string out = "\"";
  for (const char letter : text) out += letter == '"' || letter == '\\' || letter < ' ' ? '\'' : letter;
  return out + '"';
}
string json(bool value) { return value ? "true" : "false"; }
// A cursor travels as its raw bytes, so that its digest may change in form.
string json(const Cursor& place) {
  return "{\"messages\":" + std::to_string(place.messages) + ",\"bytes\":" + std::to_string(place.bytes) +
         ",\"ended\":" + json(place.ended) + ",\"raw\":\"" + hex(std::as_bytes(std::span(&place, 1))) + "\"}";
}
string json(const Message& message) {
  const auto bytes = message.payload.bytes;
  return "{\"end\":" + json(message.end) + ",\"size\":" + std::to_string(bytes.size()) + ",\"head\":\"" +
         hex(bytes.first(std::min<size_t>(bytes.size(), 32))) + "\"}";
}
template <class Value>
string json(const std::optional<Value>& value) {
  return value ? json(*value) : "null";
}
Cursor cursor(const string& raw) {
  Cursor place;
  std::memcpy(static_cast<void*>(&place), unhex(raw).data(), sizeof place);
  return place;
}

struct End {
  std::optional<Sender> sender;
  std::optional<Receiver> receiver;
  Selector selector;
  std::list<Buffer> lent;
  string log;
  StreamHandle& handle() { return sender ? static_cast<StreamHandle&>(*sender) : *receiver; }
};

std::optional<Endpoint> endpoint;
thread_local bool is_calling = false;
std::atomic<int> callbacks_within_calls = 0;
std::mutex mutex;
std::map<string, End*> ends;

template <class Options>
Options options_of(const Request& request) {
  Options options;
  options.durable = request.number("durable");
  options.seekable = request.number("seekable");
  if (request.has("timeout")) options.timeout = from_seconds(request.number("timeout"));
  if (request.has("resume_from")) options.resume_from = cursor(request.text("resume_from"));
  return options;
}

// The bytes of "data", padded with zeros up to "size".
Buffer message_of(const Request& request) {
  Buffer bytes = unhex(request.text("data"));
  bytes.resize(std::max<size_t>(bytes.size(), request.number("size")));
  return bytes;
}

string open(const Request& request) {
  End* const end = new End;
  if (request.call == "open_sender") {
    auto options = options_of<SenderOptions>(request);
    options.urgent = request.number("urgent");
    if (request.has("queue_limit")) options.queue_limit = Bytes(int64_t(request.number("queue_limit")));
    if (request.number("seek_in_callback")) {
      options.on_change = [end] {
        if (const auto place = end->sender ? end->sender->seek_request() : std::nullopt) end->sender->seek(*place);
      };
    }
    Sender sender = endpoint->open_sender(request.text("peer"), request.stream, options);
    endpoint->with_transport([&](Transport&) { end->sender.emplace(std::move(sender)); });
  } else {
    auto options = options_of<ReceiverOptions>(request);
    if (request.has("window")) options.window = Bytes(int64_t(request.number("window")));
    if (request.has("max_message")) options.max_message = Bytes(int64_t(request.number("max_message")));
    if (request.number("count_callbacks")) options.on_change = [] { callbacks_within_calls += is_calling; };
    end->receiver.emplace(endpoint->open_receiver(request.stream, options));
  }
  const std::lock_guard lock(mutex);
  ends[request.stream + (end->sender ? "/sender" : "/receiver")] = end;
  return "null";
}

string run(const Request& request) {
  const string& call = request.call;
  if (call == "endpoint") {
    EndpointOptions options{.listen = Address::resolve(request.text("listen")), .key = Key::from_file("key")};
    options.state_folder = request.text("folder");
    if (request.has("shared_memory")) options.settings.shared_memory = request.number("shared_memory") != 0;
    endpoint.emplace(options);
    return "null";
  }
  if (call == "rejected") return std::to_string(endpoint->statistics().packets_rejected);
  if (call == "fork") {  // A child that only sleeps, as an idle data loader does.
    const pid_t child = fork();
    while (child == 0) pause();
    return std::to_string(child);
  }
  if (call == "open_sender" || call == "open_receiver") return open(request);

  End& end = *[&] {
    const std::lock_guard lock(mutex);
    return ends.at(request.stream);
  }();
  const Wait wait = request.wait();
  if (request.has("in_callback")) {
    Request inner = request;
    inner.values.erase("in_callback");
    string result;
    endpoint->with_transport([&](Transport&) { result = run(inner); });
    return result;
  }
  if (call == "status") {
    const StreamStatus status = end.handle().status();
    return "{\"state\":" + quote(to_string(status.state)) + ",\"cause\":" + quote(status.stall_cause) +
           ",\"code\":" + quote(status.error ? to_string(status.error->code()) : "") +
           ",\"text\":" + quote(status.error ? status.error->what() : "") + "}";
  }
  if (call == "acknowledged") return json(end.handle().acknowledged());
  if (call == "abort") return end.handle().abort("on purpose"), "null";
  if (call == "close") return end.handle().close(), "null";
  if (call == "log") {
    const std::lock_guard lock(mutex);
    return "[" + end.log + "]";
  }

  if (call == "send") {  // It sends the message "times" times, "gap" seconds apart.
    const auto bytes = std::make_shared<const Buffer>(message_of(request));
    bool queued = true;
    for (int left = request.number("times", 1); left > 0 && queued; --left) {
      queued = end.sender->send(Payload{*bytes, bytes}, wait);
      if (request.has("gap")) std::this_thread::sleep_for(from_seconds(request.number("gap")));
    }
    return json(queued);
  }
  if (call == "lend") return json(end.sender->send(Payload{end.lent.emplace_back(message_of(request))}, wait));
  if (call == "reuse_lent_buffers") {
    for (Buffer& buffer : end.lent) std::ranges::fill(buffer, std::byte{'#'});
    return "null";
  }
  if (call == "flush") return json(end.sender->flush(wait));
  if (call == "finish") return json(end.sender->finish(wait));
  if (call == "start_finish") return json(end.sender->start_finish());
  if (call == "wait_acknowledged") return json(end.sender->wait_acknowledged(cursor(request.text("place")), wait));
  if (call == "queued") return json(end.sender->queued());
  if (call == "seek_request") return json(end.sender->seek_request());
  if (call == "seek") return end.sender->seek(cursor(request.text("place"))), "null";
  if (call == "watch_acknowledged") {
    return end.selector.watch_acknowledged(end.handle(), cursor(request.text("place")), 1), "null";
  }

  if (call == "receive") return json(end.receiver->receive(wait));
  if (call == "try_receive") return json(end.receiver->try_receive());
  if (call == "receive_into") {
    Buffer buffer(request.number("size"));
    return json(end.receiver->receive_into(buffer, wait));
  }
  if (call == "commit") return end.receiver->commit(cursor(request.text("place")), wait), "null";
  if (call == "start_commit") {  // It returns how often on_change has run within such a call.
    is_calling = true;
    end.receiver->start_commit(cursor(request.text("place")));
    return std::to_string(callbacks_within_calls);
  }
  if (call == "committed") return json(end.receiver->committed());
  if (call == "watch_receive") return end.selector.watch_receive(*end.receiver, 0), "null";
  if (call == "select") return json(!end.selector.wait(wait).empty());
  // Receives up to "count" messages, "gap" seconds apart, and commits each "every"th and the end. Unless it is "quiet",
  // it keeps them for "log".
  if (call == "drain") {
    for (double left = request.number("count", 1e18); left > 0; --left) {
      const Message message = end.receiver->receive(kForever);
      if (!request.has("quiet") && !message.end.ended) {
        const std::lock_guard lock(mutex);
        end.log += (end.log.empty() ? "" : ",") + json(message);
      }
      if (message.end.ended) return end.receiver->commit(message.end, kForever), "true";
      if (message.end.messages % uint64_t(request.number("every", 1)) == 0) end.receiver->start_commit(message.end);
      if (request.has("gap")) std::this_thread::sleep_for(from_seconds(request.number("gap")));
    }
    return "false";
  }
  throw std::runtime_error("no such call: " + call);
}

int main() {
  for (string line; getline(std::cin, line);) {
    Request request;
    std::istringstream words(line);
    words >> request.id >> request.call >> request.stream;
    for (string word; words >> word;) request.values[word.substr(0, word.find('='))] = word.substr(word.find('=') + 1);
    std::thread([request] {
      string reply;
      try {
        reply = "{\"value\":" + run(request) + "}";
      } catch (const Error& error) {
        reply = "{\"code\":" + quote(to_string(error.code())) + ",\"text\":" + quote(error.what()) + "}";
      }
      const std::lock_guard lock(mutex);
      std::cout << request.id << ' ' << reply << std::endl;
    }).detach();
  }
  _exit(0);
}
