// A rank with shards, which sums until every rank deals its messages. Its arguments are its rank and all the members.
#include <algorithm>

#include "taketurns/group.h"

int main(int argc, char** argv) {
  using namespace taketurns;
  GroupOptions options{.rank = std::stoi(argv[1]), .member_names = {argv + 2, argv + argc}};
  const std::string& list = options.member_names[options.rank];
  GroupEndpointOptions own{{.listen = Address::resolve(list.substr(0, list.find(','))), .key = Key::from_file("key")}};
  own.shards = 2;
  own.settings.shared_memory = false;
  const GroupEndpoint endpoint(own);
  Group group(endpoint, options);
  const auto is_stripe = [](const StreamStatus& stream) {
    return stream.name.starts_with("stripes/") && std::ranges::count(stream.name, '/') == 3 &&
           stream.state == StreamState::flowing;
  };
  for (std::vector<int32_t> waiting(1'000'000, 1); waiting[0] > 0;) {
    std::ranges::fill(waiting, std::ranges::count_if(endpoint.statistics().senders, is_stripe) > 2 ? 0 : 1);
    group.all_reduce(std::as_writable_bytes(std::span(waiting)), DataType::int32, Reduction::sum).wait();
  }
}
