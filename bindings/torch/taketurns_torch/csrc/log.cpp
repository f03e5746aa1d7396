#include "log.h"

#include <c10/util/Logging.h>
#include <taketurns_python/log_queue.h>

#include <thread>

#include "base/despite_exceptions.h"
#include "base/per_process.h"
#include "base/prepare_to_throw.h"

namespace taketurns::pytorch {
namespace {

struct LogWriter {
  [[noreturn]] void serve() {
    pthread_setname_np(pthread_self(), "taketurns-log");
    prepare_to_throw();
    while (true) {
      queue.await_events(kForever);
      for (const LogEvent& event : queue.take()) {
        despite_exceptions([&] {
          if (event.level == LogLevel::warning) {
            LOG(WARNING) << "taketurns: " << event.message;
          } else {
            LOG(INFO) << "taketurns: " << event.message;
          }
        });
      }
    }
  }

  python::LogQueue queue;
  std::once_flag started;
};

}  // namespace

void log_event(const LogEvent& event) {
  auto& writer = per_process<LogWriter>();
  std::call_once(writer.started, [&] { std::thread(&LogWriter::serve, &writer).detach(); });
  writer.queue.push(event);
}

void flush_log(Duration limit) { per_process<LogWriter>().queue.await_written(limit); }

}  // namespace taketurns::pytorch
