#pragma once

#include <utility>

namespace roamlink {

/// Returns the calling thread's only `Object`, which ends with that thread.
///
/// Unlike a `thread_local`, it is also usable in the destructor of a global and in an `atexit`
/// handler, which run after the main thread's objects have ended. It is then created again.
template <typename Object>
Object& get_thread_object() {
  // NOLINTNEXTLINE(*-avoid-non-const-global-variables)
  constinit thread_local Object* object = nullptr;
  constinit thread_local bool has_owner = false;
  struct Owner {  // NOLINT(*-special-member-functions)
    ~Owner() { delete std::exchange(object, nullptr); }
  };
  if (object == nullptr) {
    object = new Object();
    if (!std::exchange(has_owner, true)) {
      thread_local const Owner kOwner;
    }
  }
  return *object;
}

}  // namespace roamlink
