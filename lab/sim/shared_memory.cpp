#include "sim/shared_memory.h"

namespace taketurns::sim {
namespace {

constexpr size_t kPipeCapacity = 256 << 10;

}  // namespace

/// One direction of a link.
struct SharedMemory::Pipe {
  struct Record {
    Time readable_at;
    LinkRecord::Header header;
    std::vector<std::byte> payload;
  };

  std::deque<Record> records;
  size_t size = 0;
  bool has_refused = false;
  bool is_closed = false;
};

class SharedMemory::Link final : public LocalLink {
 public:
  Link(SharedMemory& own, SharedMemory& other, std::shared_ptr<Pipe> in, std::shared_ptr<Pipe> out)
      : own_(own), other_(other), peer_(other.host_.address()), in_(std::move(in)), out_(std::move(out)) {}
  ~Link() override { out_->is_closed = true; }

  const Address& peer() const override { return peer_; }
  State state() const override { return in_->is_closed && in_->records.empty() ? State::closed : State::open; }

  bool write(const LinkRecord& record) override {
    Time copied = own_.queue_.now();
    if (record.header.kind == LinkRecord::Kind::data) {
      out_->has_refused = out_->size + record.payload.size() > kPipeCapacity;
      if (out_->has_refused) return false;
      const Duration copying = Bytes(record.payload.size()) / own_.options_.rate;
      own_.writes_until_ = std::max(own_.writes_until_, copied) + copying;
      other_.reads_until_ = std::max(other_.reads_until_, copied) + copying;
      copied = std::max(own_.writes_until_, other_.reads_until_) + copying;
    }
    const Time readable_at = copied + own_.options_.latency;
    out_->records.push_back({readable_at, record.header, {record.payload.begin(), record.payload.end()}});
    out_->size += record.payload.size();
    other_.wake_at(readable_at);
    return true;
  }

  std::optional<LinkRecord> peek() override {
    if (in_->records.empty() || in_->records.front().readable_at > own_.queue_.now()) return std::nullopt;
    return LinkRecord{in_->records.front().header, in_->records.front().payload};
  }

  void consume() override {
    in_->size -= in_->records.front().payload.size();
    in_->records.pop_front();
    if (std::exchange(in_->has_refused, false)) other_.wake_at(own_.queue_.now() + own_.options_.latency);
  }

 private:
  SharedMemory& own_;
  SharedMemory& other_;
  Address peer_;
  std::shared_ptr<Pipe> in_;
  std::shared_ptr<Pipe> out_;
};

SharedMemory::SharedMemory(EventQueue& queue, Host& host, Machine& machine, SharedMemoryOptions options)
    : queue_(queue), host_(host), machine_(machine), options_(options) {
  machine.push_back(this);
}

SharedMemory* SharedMemory::find(const Address& address) const {
  const auto found = std::ranges::find(machine_, address, [](SharedMemory* each) { return each->host_.address(); });
  return found != machine_.end() ? *found : nullptr;
}

std::unique_ptr<LocalLink> SharedMemory::connect(const Address& peer, const Key& /*key*/) {
  SharedMemory* const other = find(peer);
  if (other == nullptr || other == this) return nullptr;
  const auto there = std::make_shared<Pipe>();
  const auto back = std::make_shared<Pipe>();
  other->unaccepted_.push_back(std::make_unique<Link>(*other, *this, there, back));
  return std::make_unique<Link>(*this, *other, back, there);
}

std::unique_ptr<LocalLink> SharedMemory::accept() {
  if (unaccepted_.empty()) return nullptr;
  std::unique_ptr<LocalLink> link = std::move(unaccepted_.front());
  unaccepted_.pop_front();
  return link;
}

void SharedMemory::wake_at(Time time) {
  if (std::exchange(last_wake_, time) != time) queue_.at(time, [this] { host_.run([] {}); });
}

}  // namespace taketurns::sim
