# The phone's build

**Problem.** An Android team could not configure the project without the servers' dependencies, and TCP fallback created sockets that the
application could not tie to a network. No NDK was available, so clang 19 with libc++ and bionic's list of symbols stand in for it.

| Decision | Alternative, and why not |
|---|---|
| One option omits both netlink and port mapping | Two options. A router is known only through netlink, so the second would have had no effect by itself. |
| Without netlink, `discovers_links` has no effect | An error. The default options would then fail on the one platform that the build is for. |
| `bind_socket` receives the link's name | The link's id, which does not exist yet when `add_link` creates the first socket. |
| Links share a `SocketBinder` that `close` disables | A copy of the function in each link. A NAT64 probe can outlive the Endpoint, and would call into a freed context. |
| The libc++ build is tested from outside, through the C API | GoogleTest in that build. Debian's GoogleTest and RapidCheck are built for libstdc++. The unit tests therefore never run with libc++. |

**What the checks found.** A reading of the source had named `secure_getenv`, `close_range`, `std::jthread` and `std::char_traits<unsigned char>`.
The real build found two more: libc++ counts durations in `long long`, which `std::min` and `std::max` do not mix with `std::int64_t`. Comparing the
imported symbols with bionic's list (March 2025) found `getdents64` and `strverscmp`.

Debian's Abseil is built for libstdc++ too. It links with libc++ as long as no `std::string` crosses the boundary, which `absl::ByAnyChar` would do.
The symbol check does not cover the dependencies, nor the system calls that Android's seccomp filter denies.
