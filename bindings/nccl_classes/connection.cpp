#include "nccl_classes/connection.h"

#include <fmt/format.h>

#include <algorithm>

#include "nccl/guarded.h"

namespace taketurns::nccl::classes {
namespace {

// A caller's data is unlikely to pass for an announcement, should an inner plugin ever mismatch them.
constexpr uint64_t mark_of(uint64_t block) { return block ^ 0x5454'636c'6173'7321; }

Time now() { return std::chrono::steady_clock::now(); }

}  // namespace

/// One inner request.
struct Connection::Part {
  enum class State : uint8_t { done, unposted, posted };

  /// Returns the buffer's index.
  int add(const Buffer& buffer, void* region) {
    state = State::unposted;
    data[count] = buffer.data;
    sizes[count] = buffer.size;
    tags[count] = buffer.tag;
    regions[count] = region;
    profiles[count] = buffer.profile;
    moved[count] = static_cast<int>(buffer.size);
    return count++;
  }
  int add(const Buffer& buffer, Class each) {
    return add(buffer, buffer.region != nullptr ? (*buffer.region)[each].get() : nullptr);
  }
  void clear() {
    state = State::done;
    count = 0;
  }

  State state = State::done;
  int count = 0;
  void* request = nullptr;
  ByBuffer<void*> data{};
  ByBuffer<size_t> sizes{};
  ByBuffer<int> tags{};
  ByBuffer<void*> regions{};
  ByBuffer<void*> profiles{};
  ByBuffer<int> moved{};
};

struct Connection::Stream {
  std::unique_ptr<ClassPolicy> policy;  // Only a sender has one.
  Schedule schedule;
  ByClass<size_t> in_flight{};
  Announcement message{};
  Part announcement;

  bool is_drained() const { return in_flight[high] + in_flight[low] == 0; }
};

struct Connection::Request {
  struct Slice {
    Stream* stream;
    Class traffic_class;
    int index;       // In the part of its class.
    bool announces;  // Its announcement has yet to finish.
  };

  Connection& connection;
  std::vector<Slice> slices;  // A flush has none.
  void* hint = nullptr;
  ByClass<Part> parts;
};

Connection::Connection(const NetV11& inner, End end, ByClass<InnerComm> comms, int max_group)
    : inner_(inner),
      end_(end),
      max_group_(max_group),
      comms_(std::move(comms)),
      announcements_region_(register_in(high, [&](void* comm, void** region) {
        return inner.register_memory(comm, announcements_.get(), sizeof(Announcements), kHostMemory, region);
      })) {
  for (Announcement& room : *announcements_) free_announcements_.push_back(&room);
}

Connection::~Connection() {
  if (end_ == End::receiver || slices_[high] == 0) return;
  log(LogLevel::info,
      fmt::format("a connection sent {} slices, {} in the low class", slices_[high] + slices_[low], slices_[low])
          .c_str());
}

// After a failure the ends may count differently, so nothing more may be matched.
auto Connection::unless_failed(const auto& action) {
  if (failure_) std::rethrow_exception(failure_);
  try {
    return action();
  } catch (...) {
    failure_ = std::current_exception();
    throw;
  }
}

Connection::Stream& Connection::stream_of(int tag) {
  std::unique_ptr<Stream>& stream = streams_[max_group_ == 1 ? 0 : tag];
  if (!stream) stream = std::make_unique<Stream>(Stream{end_ == End::sender ? make_policy() : nullptr});
  return *stream;
}

// It stays among the free ones until the caller is given it.
Connection::Request& Connection::new_request() {
  if (free_requests_.empty())
    free_requests_.push_back(requests_.emplace_back(std::make_unique<Request>(Request{*this})).get());
  Request& request = *free_requests_.back();
  request.slices.clear();
  for (Part& part : request.parts) part.clear();
  return request;
}

Connection::Request* Connection::start(std::span<const Buffer> buffers, void* hint) {
  require(std::ssize(buffers) <= max_group_, "a receive has more buffers than the device allows");
  ByBuffer<Stream*> streams{};
  for (size_t i = 0; i < buffers.size(); ++i) {
    Stream* const stream = &stream_of(buffers[i].tag);
    require(std::ranges::count(streams, stream) == 0, "the buffers of a receive must have different tags");
    streams[i] = stream;
  }
  return unless_failed([&] { return try_start(buffers, streams, hint); });
}

// A refusal leaves nothing behind but announcements, which precede their streams' next slices whatever those are.
Connection::Request* Connection::try_start(std::span<const Buffer> buffers, const ByBuffer<Stream*>& streams,
                                           void* hint) {
  if (half_posted_ != nullptr) post_parts(*half_posted_);
  if (half_posted_ != nullptr) return nullptr;
  Request& request = new_request();
  request.hint = hint;
  for (size_t i = 0; i < buffers.size(); ++i) {
    Stream& stream = *streams[i];
    if (!stream.schedule.knows_next()) return nullptr;
    if (stream.schedule.next_begins_head() && !confirm_head(stream, buffers[i])) return nullptr;
    const Class next = stream.schedule.next_class();
    if (end_ == End::sender && is_held_back(next, stream.in_flight[low])) return nullptr;
    const bool announces = stream.schedule.next_announces();
    if (announces && !start_announcement(stream, buffers[i].tag)) return nullptr;
    request.slices.push_back({&stream, next, request.parts[next].add(buffers[i], next),
                              announces && !stream.schedule.knows_following_block()});
  }
  if (!post_parts(request)) return nullptr;
  for (size_t i = 0; i < buffers.size(); ++i) {
    Stream& stream = *streams[i];
    ++stream.in_flight[request.slices[i].traffic_class];
    ++slices_[request.slices[i].traffic_class];
    stream.schedule.advance();
    if (stream.policy) stream.policy->on_slice(Bytes(buffers[i].size), now());
  }
  free_requests_.pop_back();
  return &request;
}

bool Connection::post(Class each, Part& part, void* hint) {
  assert(part.state == Part::State::unposted);
  // Announcements must not take the inner plugin past the number of requests that it has to hold.
  if (posted_[each] == kMaxRequests * (end_ == End::sender ? max_group_ : 1)) return false;
  void* const comm = comms_[each].get();
  part.request = hint;
  check(end_ == End::sender ? inner_.isend(comm, part.data[0], part.sizes[0], part.tags[0], part.regions[0],
                                           part.profiles[0], &part.request)
                            : inner_.irecv(comm, part.count, part.data.data(), part.sizes.data(), part.tags.data(),
                                           part.regions.data(), part.profiles.data(), &part.request));
  if (part.request == nullptr) return false;
  part.state = Part::State::posted;
  ++posted_[each];
  return true;
}

// Returns whether it has posted any. A posted part cannot be taken back, so the other then goes before all later ones.
bool Connection::post_parts(Request& request) {
  bool has_posted = false;
  for (const Class each : kClasses) {
    if (request.parts[each].state != Part::State::unposted) continue;
    if (!post(each, request.parts[each], request.hint)) {
      if (has_posted) half_posted_ = &request;
      return has_posted;
    }
    has_posted = true;
  }
  half_posted_ = nullptr;
  return has_posted;
}

bool Connection::finish(Class each, Part& part) {
  if (part.state != Part::State::posted) return part.state == Part::State::done;
  int done = 0;
  check(inner_.test(part.request, &done, part.moved.data()));
  if (done == 0) return false;
  part.state = Part::State::done;
  --posted_[each];
  return true;
}

// Returns whether the announcement is under way or has finished.
bool Connection::start_announcement(Stream& stream, int tag) {
  if (stream.schedule.knows_following_block()) return true;
  if (stream.announcement.state == Part::State::posted) {
    // The slice was refused, perhaps for lack of room. Some plugins allow only their oldest request to be tested.
    if (stream.is_drained()) finish_announcement(stream);
    return true;
  }
  if (stream.announcement.state == Part::State::done) {
    const uint64_t block = stream.schedule.known_blocks();
    if (stream.policy) stream.message = {mark_of(block), stream.policy->choose(block)};
  }
  return post_message(stream, tag);
}

bool Connection::finish_announcement(Stream& stream) {
  if (!finish_message(stream, mark_of(stream.schedule.known_blocks()))) return false;
  stream.schedule.add(stream.message.value);
  return true;
}

// Returns whether the head's length is agreed. A head that lies where it should follows a pause, so it finds its stream
// drained.
bool Connection::confirm_head(Stream& stream, const Buffer& first) {
  if (!stream.is_drained()) return false;
  const uint64_t mark = ~mark_of(stream.schedule.known_blocks());
  if (stream.announcement.state == Part::State::done && stream.policy)
    stream.message = {mark, stream.policy->confirm(Bytes(first.size), now())};
  if (stream.announcement.state != Part::State::posted && !post_message(stream, first.tag)) return false;
  if (!finish_message(stream, mark)) return false;
  stream.schedule.limit_head(stream.message.value);
  return true;
}

bool Connection::post_message(Stream& stream, int tag) {
  stream.announcement.state = Part::State::unposted;
  if (free_announcements_.empty()) return false;
  Announcement& room = *free_announcements_.back() = stream.message;
  stream.announcement.clear();
  stream.announcement.add({&room, sizeof room, tag}, announcements_region_.get());
  if (!post(high, stream.announcement, nullptr)) return false;
  free_announcements_.pop_back();
  return true;
}

bool Connection::finish_message(Stream& stream, uint64_t mark) {
  if (!finish(high, stream.announcement)) return false;
  stream.message = *free_announcements_.emplace_back(static_cast<Announcement*>(stream.announcement.data[0]));
  const bool is_whole = end_ == End::sender || stream.announcement.moved[0] == sizeof stream.message;
  if (!is_whole || stream.message.mark != mark)
    throw Error(ErrorCode::system, "the inner plugin delivered something else in place of the peer's next classes");
  return true;
}

bool Connection::test(Request& request, int* sizes) {
  Connection& self = request.connection;
  const bool is_done = self.unless_failed(
      [&] { return request.slices.empty() ? self.finish_flush(request) : self.finish_slices(request, sizes); });
  if (is_done) self.free_requests_.push_back(&request);
  return is_done;
}

bool Connection::finish_slices(Request& request, int* sizes) {
  if (half_posted_ != nullptr) post_parts(*half_posted_);
  for (Request::Slice& slice : request.slices) {
    if (slice.announces && !finish_announcement(*slice.stream)) return false;
    slice.announces = false;
  }
  const bool is_high_done = finish(high, request.parts[high]);
  if (!finish(low, request.parts[low]) || !is_high_done) return false;
  for (const auto& [stream, traffic_class, index, announces] : request.slices) {
    const Part& part = request.parts[traffic_class];
    if (sizes != nullptr) *sizes++ = part.moved[index];
    --stream->in_flight[traffic_class];
    if (end_ == End::sender) {
      if (stream->is_drained()) stream->policy->on_drained(now());
      continue;
    }
    std::erase(filled_in_low_, part.data[index]);
    if (traffic_class == low) filled_in_low_.push_back(part.data[index]);
    if (filled_in_low_.size() > kMaxRequests * max_group_) filled_in_low_.pop_front();
  }
  return true;
}

// A flush orders only what its own inner connection has written.
Connection::Request* Connection::flush(std::span<const Buffer> buffers) {
  return unless_failed([&]() -> Request* {
    Request& request = new_request();
    for (const Buffer& buffer : buffers) {
      const Class each = std::ranges::count(filled_in_low_, buffer.data) > 0 ? low : high;
      request.parts[each].add(buffer, each);
    }
    for (const Class each : kClasses) {
      Part& part = request.parts[each];
      part.request = nullptr;
      if (part.count == 0) continue;
      check(inner_.iflush(comms_[each].get(), part.count, part.data.data(), part.moved.data(), part.regions.data(),
                          &part.request));
    }
    if (request.parts[high].request == nullptr && request.parts[low].request == nullptr) return nullptr;
    free_requests_.pop_back();
    return &request;
  });
}

bool Connection::finish_flush(Request& request) {
  for (Part& part : request.parts) {
    int done = 1;
    if (part.request != nullptr) check(inner_.test(part.request, &done, nullptr));
    if (done == 0) return false;
    part.request = nullptr;
  }
  return true;
}

}  // namespace taketurns::nccl::classes
