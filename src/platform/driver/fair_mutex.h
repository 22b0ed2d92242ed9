#pragma once

#include <mutex>

namespace roamlink {

/// A mutex that its holder cannot take again ahead of a thread that is already waiting. With
/// std::mutex, a media thread that is busy with file data would starve `send_frame`.
class FairMutex {
 public:
  void lock() {
    const std::scoped_lock entry_lock(entry_mutex_);
    mutex_.lock();
  }
  void unlock() { mutex_.unlock(); }

 private:
  std::mutex entry_mutex_;
  std::mutex mutex_;
};

}  // namespace roamlink
