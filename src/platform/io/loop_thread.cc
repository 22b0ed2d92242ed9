#include "platform/io/loop_thread.h"

#include <pthread.h>

#include <csignal>

namespace roamlink {

LoopThread::LoopThread(EventLoop& loop, const char* name) : loop_(loop) {
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);  // The new thread inherits the mask.
  thread_ = std::thread([&loop] { loop.run(); });
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  pthread_setname_np(thread_.native_handle(), name);
}

LoopThread::~LoopThread() {
  loop_.stop();
  thread_.join();
}

}  // namespace roamlink
