#include <CLI/CLI.hpp>
#include <fmt/format.h>

#include "harness.h"

int main(int argc, char** argv) {
  using namespace taketurns;
  using namespace taketurns::bench;
  endpoint_options(0);  // Makes the key before any process is forked.
  Options options;
  CLI::App app("Times the data path on loopback beside kernel TCP, and checks every byte.");
  app.fallthrough()->require_subcommand(1, 0);
  const auto add_size = [&](const char* name, Bytes& size, const char* help) {
    app.add_option_function<std::string>(
        name,
        [&size](const std::string& text) {
          size = parse_bytes(text);
          if (size <= Bytes(0)) throw CLI::ValidationError("a size must be above zero");
        },
        help);
  };
  add_size("--size", options.size, "Of a burst; 1GB by default");
  add_size("--message", options.message, "Of a burst's messages; 64MB by default");
  add_size("--ping", options.ping, "Of the message that goes there and back; 64B by default");
  app.add_option("--mtu", options.mtus)->delimiter(',')->allow_extra_args(false)->capture_default_str();
  app.add_option("--rounds", options.rounds)->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--threads", options.threads)->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--trips", options.trips)->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--peers", options.peers)->check(CLI::PositiveNumber)->capture_default_str();
  app.add_flag("--polling-peers", options.polling_peers,
               "Peers never sleep, so that the hub does not pay to wake them");
  app.add_option("--only", options.only, "Run only the rows whose names match this regular expression");
  app.add_subcommand("throughput", "One burst, beside TCP")->callback([&] { measure_throughput(options); });
  app.add_subcommand("latency", "Round trips, beside TCP")->callback([&] { measure_latency(options); });
  app.add_subcommand("peers", "Many peers, beside one")->callback([&] { measure_peers(options); });
  app.add_subcommand("memory", "Memory beyond the application's buffers")->callback([&] { measure_memory(options); });
  try {
    CLI11_PARSE(app, argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "datapath_bench: {}\n", error.what());
    return 1;
  }
}
